#!/usr/bin/env python3
"""D22, D57. A paused node is asked to leave by 0.4.0's `node leave`, which is the installed program of every node that has updated
itself ($BASE). With the argument `signal` it is asked by SIGUSR1 instead. It must leave, as at 0.4.0. CONTROL=1 leaves the pause out."""
import os
import signal
import subprocess
import sys

from common import CONTROL, files, is_adult, last, main, ok, status, until, up, volunteer


def case():
    up("--nodes", 6, "--elders", 4, "--gateways", 0)
    node = volunteer("home")
    assert until(lambda: is_adult("home"), 60)
    ok("put", files("cards", 5, 3000))
    if not CONTROL:
        ok("node", "pause", "--dir", "home")
    if sys.argv[1:] == ["signal"]:
        node.send_signal(signal.SIGUSR1)
        said = "SIGUSR1"
    else:
        words = [os.environ["BASE"], "node", "leave", "--dir", "home"]
        said = last(subprocess.run(words, capture_output=True, text=True, timeout=90, check=False))
    has_left = until(lambda: node.poll() == 0, 30)
    return has_left, f"left: {has_left}, rest: {status('home')['rest']}, after: {said}"


main(case)
