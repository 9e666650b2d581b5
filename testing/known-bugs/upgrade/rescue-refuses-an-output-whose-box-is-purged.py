"""E78, D151. 0.4.0 ($BASE) has rescued a collection of one box. A second box comes, and the first is purged. A rescue into the
same OUT must bring the second, and delete or name the purged letter. CONTROL=1: the first version has one more file."""

import os
import time
from pathlib import Path

from common import (
    CONTROL,
    dev,
    folders,
    grant,
    main,
    ok,
    run,
    settle,
    show,
    steward,
    switch_off,
    write,
)


def case() -> tuple[bool, str]:
    dev("--nodes", 6, "--elders", 4, "--gateways", 0)
    grant("archive")
    first = {"box/letter": "private"} | ({"index": "an index"} if CONTROL else {})
    ok("put", write("scans", first), "--into", "archive", "--no-wait")
    settle()
    ok("rescue", switch_off(5), "-o", "OUT", program=os.environ["BASE"])
    ok("put", write("more", {"deed": "a deed"}), "--into", "archive/second", "--no-wait")
    steward("withdraw", "archive/box", "--yes")
    ok("rm", "archive/box", "--yes", "--no-wait")
    steward("purge", 1, "--yes")
    time.sleep(10)
    every = folders()[:5]
    ok("dev", "down", "--dir", "net")
    done = show(run("rescue", *every, "-o", "OUT"))
    has_deed = Path("OUT/archive/second/deed").exists()
    is_told = "letter" in done.stdout + done.stderr or not Path("OUT/archive/box/letter").exists()
    return has_deed and is_told, f"rescue exits with {done.returncode}; new box: {has_deed}; letter gone or named: {is_told}"


main(case)
