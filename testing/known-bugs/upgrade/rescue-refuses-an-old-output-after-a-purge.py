#!/usr/bin/env python3
"""E77, E78, D151. 0.4.0 ($OLD) has rescued a collection. A folder of it is then purged. The upgraded program, run into the same
OUT, must fill a gap and name the purged letter. The argument `stray` purges nothing, and has a Mac leave a .DS_Store in OUT.
CONTROL=1: the first run is this release's too."""
import os

os.environ["OLD"] = os.environ["BASE"]
from common import *

def case():
    dev("--nodes", 6, "--elders", 4, program=OLD)
    grant("archive", program=OLD)
    files = {"deed": b"a deed", "index": b"an index", "private/letter": b"a letter that a court has ordered down"}
    ok("put", write("scans", files), "--into", "archive", "--no-wait", program=OLD)
    settle()
    early = switch_off(5)
    show(run("rescue", early, "-o", "OUT", program=NEW if CONTROL else OLD))
    assert tree("OUT/archive") == files
    Path("OUT/archive/deed").unlink()
    if stray := "stray" in sys.argv:
        Path("OUT/archive/.DS_Store").write_text("x")
    else:
        steward("withdraw", "archive/private", "--yes", program=OLD)
        steward("purge", 1, "--yes", program=OLD)
        time.sleep(6)
    every = folders()[:5]
    ok("dev", "down", "--dir", "net", program=OLD)
    done = show(run("rescue", *every, "-o", "OUT"))
    now = tree("OUT/archive")
    return "deed" in now, f"rescue exits {done.returncode}, and OUT/archive has {sorted(now)}" + (
        "" if stray or "archive/private" in done.stdout + done.stderr else "; the purged folder is not named")

main(case)
