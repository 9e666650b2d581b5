"""B3, D69. One rclone, alone at its address, offers /c/NAME/ to others (`serve http`, which reads as `mount` does). While a
scan is read, it is corrected, and somebody lists the folder. The reader must get one version or an error. No fault.
The two flags only scale rclone's 128 MB and five minutes down. CONTROL=1: nobody lists the folder."""

import http.client
import os
import socket
import subprocess
import time
from urllib.request import urlopen

from common import CONTROL, Gateway, main, ok, started, until, write

MIB, PORT = 1 << 20, 18099


def is_listening():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", PORT)) == 0


def case():
    old, new = os.urandom(40 * MIB), os.urandom(40 * MIB)
    ok("put", write("box", {"scan.tif": old}), "--into", "archive", "--no-wait")
    gateway = Gateway()
    assert until(lambda: gateway.get("/c/archive/")[0] == 200)
    flags = ["--vfs-read-chunk-size", "30M", "--dir-cache-time", "2s", "--http-url", f"{gateway.url}/c/archive/"]
    started.append(subprocess.Popen(["rclone", "serve", "http", "--addr", f"127.0.0.1:{PORT}", *flags, ":http:"]))
    assert until(is_listening)
    answer = urlopen(f"http://127.0.0.1:{PORT}/scan.tif", timeout=100)
    got = answer.read(1000)
    ok("put", write("box", {"scan.tif": new}), "--into", "archive")
    time.sleep(2)
    if not CONTROL:
        urlopen(f"http://127.0.0.1:{PORT}/").read()
    try:
        got += answer.read()
    except (OSError, http.client.HTTPException):
        return True, "the reader gets an error"
    parts = [sum(got[at : at + MIB] == it[at : at + MIB] for at in range(0, len(it), MIB)) for it in (old, new)]
    return got in (old, new), f"the reader gets no error, and {parts} MiB of the two versions"


main(case)
