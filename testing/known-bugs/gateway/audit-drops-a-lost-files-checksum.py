"""D56; the journal: "only a whole one replaces an earlier list", as that may be all that is left to check a recovered file by.
A file is lost, and given up with `withdraw --chunks`. The usual `audit --sha256 sums` must not drop its checksum in silence.
With the argument `full`, nothing is lost, but the list's disk is full. CONTROL=1: not given up, or not full."""

import json
import subprocess
import sys
from pathlib import Path

from common import CONTROL, main, ok, run, until, write

LETTER = b"a letter whose original is mislaid"


def full():
    Path("disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={64 if CONTROL else 8}k", "none", "disk"], check=True)
    try:
        ok("put", write("in", {f"z{n}": str(n) for n in range(100)}), "--into", "archive", "--no-wait")
        assert until(lambda: run("audit", "archive", "--sha256", "disk/sums").returncode == 0)
        before = set(Path("disk/sums").read_text().splitlines())
        ok("put", write("in", {f"a{n}": str(n) for n in range(150)}), "--into", "archive", "--no-wait")
        assert until(lambda: run("audit", "archive").returncode == 0)
        done = run("audit", "archive", "--sha256", "disk/sums")
        gone = before - set(Path("disk/sums").read_text().splitlines())
    finally:
        subprocess.run(["umount", "disk"], check=True)
    return not gone, f"audit exits with {done.returncode}, and {len(gone)} of {len(before)} earlier checksums are gone"


def case():
    ok("put", write("in", {"letter": LETTER, "deed": "a deed"}), "--into", "archive", "--no-wait")
    assert until(lambda: run("audit", "archive@1", "--sha256", "sums").returncode == 0)
    assert "letter" in Path("sums").read_text()
    ok("dev", "down", "--dir", "net")
    lost = [it for it in Path("net").rglob("chunks/**/*") if it.is_file() and it.read_bytes().startswith(LETTER)]
    for file in lost:
        file.unlink()
    ok("dev", "--dir", "net", "--detach")
    ok("rm", "archive/letter", "--yes", "--no-wait")
    if not CONTROL:
        ok("steward", "withdraw", "--chunks", lost[0].name, "--yes", "--dir", "net/steward")
    done = run("audit", "archive@1", "--sha256", "sums")
    print(done.stdout, done.stderr)
    names = [line.split()[1] for line in Path("sums").read_text().splitlines()]
    return "letter" in names, f"audit exits with {done.returncode}, and the list now has {json.dumps(names)}"


main(full if sys.argv[1:] == ["full"] else case)
