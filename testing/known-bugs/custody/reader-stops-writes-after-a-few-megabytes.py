#!/usr/bin/env python3
"""D65: "Under a limit or an allowance, one source cannot stop another's reads or writes."

All nodes have an allowance whose hour has about 50 MB for readers, as one of 100 GB has once a new node has fetched its share.
One reader gets a file again and again, until it has had its part of the hour. A publisher at another IP address, who has sent
nothing yet, then puts 6 MB in five parts. All must be saved. An argument gives more readers.
 CONTROL=1 leaves the reader out."""
import calendar
import os
import subprocess
import sys
import time
from pathlib import Path

from common import CONTROL, files, folders, last, main, ok, run, say, status, up


def case():
    if (left := 3600 - time.time() % 3600) < 150:  # a new hour would bring a new budget
        time.sleep(left)
    now = time.gmtime()
    hours = (calendar.monthrange(now.tm_year, now.tm_mon)[1] - now.tm_mday + 1) * 24 - now.tm_hour
    up("--nodes", 5, "--elders", 4, "--gateways", 0, "--monthly-traffic", f"{64 + hours * 67}MB")
    rules = "".join(f"meta skgid {4240 + n} meta l4proto udp snat to 127.{n}.9.9; " for n in range(1, 12))
    subprocess.run(["nft", "table ip own { chain out { type nat hook postrouting priority 100; " + rules + "}; }"], check=True)
    os.setgid(4241)
    Path("film").write_bytes(os.urandom(6 << 20))
    link = ok("put", "film")
    for reader in range(0 if CONTROL else int((sys.argv[1:] or [1])[0])):
        os.setgid(4244 + reader)
        for n in range(40):
            if run("get", link, "-o", f"copy{reader}-{n}", timeout=8).returncode:
                break
            Path(f"copy{reader}-{n}").unlink()
    say([status(it)["traffic"] for it in folders()])
    os.setgid(4243)
    puts = [run("put", files(f"cards{size}", 1, size), "--patience", 20, timeout=90) for size in (3000, 2_000_000, 2_000_001, 2_000_002, 3001)]
    for put in puts:
        say(put.stderr[-600:])
    return not any(it.returncode for it in puts), f"the puts of 3 kB, thrice 2 MB and 3 kB exit {[it.returncode for it in puts]}: {last(puts[-1])}"


main(case)
