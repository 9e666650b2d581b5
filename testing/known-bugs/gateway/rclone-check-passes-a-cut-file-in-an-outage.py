"""B12, D69; readers.md: `rclone check` compares lengths. The mirror has a file that is cut short. The nodes pause after
rclone has listed the folder. The check must not pass. CONTROL=1: no pause."""

import os
import signal
import subprocess
import time
from pathlib import Path

from common import CONTROL, Gateway, info, main, ok, started, until, write


def signal_nodes(number):
    for node in info()["nodes"]:
        os.kill(node["pid"], number)


def case():
    ok("put", write("in", {"deed.txt": "the whole deed"}), "--into", "archive", "--no-wait")
    gateway, log = Gateway(), Path("rclone.log")
    assert until(lambda: gateway.get("/c/archive@1/")[0] == 200)
    # The limit and rclone's own pause only fix the order of events.
    flags = ["--tpslimit", "0.3", "--dump", "headers", "--log-file", log, "--http-url", f"{gateway.url}/c/archive@1/"]
    rclone = subprocess.Popen(["rclone", "check", *flags, ":http:", write("mirror", {"deed.txt": "the"})])
    started.append(rclone)
    assert until(lambda: log.exists() and "HTTP RESPONSE" in log.read_text(), 20, 0.01)
    time.sleep(0.3)
    rclone.send_signal(signal.SIGSTOP)
    try:
        if not CONTROL:
            signal_nodes(signal.SIGSTOP)
            assert until(lambda: gateway.get("/c/archive@1/")[0] == 503, 60)
        rclone.send_signal(signal.SIGCONT)
        code = rclone.wait(100)
    finally:
        signal_nodes(signal.SIGCONT)
    said = [line.rsplit(": ", 1)[1] for line in log.read_text().splitlines() if "differences found" in line]
    return code != 0, f"for 3 bytes of 14, rclone check exits with {code}: {said[:1]}"


main(case)
