"""D78: putting the originals again "mends whatever is lost". Version 1 has the first batch whole, and its page is lost after a
second batch has come and a file has been removed. The first command is run again. CONTROL=1: no file is removed."""

from pathlib import Path

from common import CONTROL, main, ok, run, write


def case():
    words = ["--into", "archive/box", "--add", "--no-wait"]
    ok("put", write("one", {"first-scan": "1", "index": "i"}), *words)
    ok("put", write("two", {"second-scan": "2"}), *words)
    if not CONTROL:
        ok("rm", "archive/box/index", "--yes", "--no-wait")
    ok("dev", "down", "--dir", "net")
    chunks = {file: file.read_bytes() for file in Path("net").rglob("chunks/**/*") if file.is_file()}
    lost = [file for file, data in chunks.items() if b"first-scan" in data and b"second-scan" not in data]
    assert lost
    for file in lost:
        file.unlink()
    ok("dev", "--dir", "net", "--detach")
    ok("put", "one", *words)
    is_mended = run("get", "archive@1", "-o", "out").returncode == 0
    return is_mended, f"the same put succeeds again; version 1 is readable: {is_mended}"


main(case)
