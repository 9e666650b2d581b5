#!/usr/bin/env python3
"""Putting the originals again "mends whatever is lost or damaged" (D78). Two batches are added to one folder, and the page
that this folder has in version 1 is lost. The first command is then run again. CONTROL=1 adds no second batch."""
from common import *

def case():
    words = ["--into", "letters/box", "--add", "--grant", grant("clerk", "letters")]
    write("one/first-scan")
    write("two/second-scan")
    for batch in ["one"] if CONTROL else ["one", "two"]:
        ok("put", batch, *words)
    ok("dev", "down", "--dir", "net")
    chunks = {file: file.read_bytes() for file in Path("net").rglob("chunks/**/*") if file.is_file()}
    lost = [file for file, data in chunks.items() if b"first-scan" in data and b"second-scan" not in data]
    assert lost
    for file in lost:
        file.unlink()
    ok("dev", "--dir", "net", "--detach", quiet=True)
    ok("put", "one", *words)
    is_mended = readable("letters@1")
    return is_mended, f"the same put succeeds again; version 1 is readable: {is_mended}"

main(case)
