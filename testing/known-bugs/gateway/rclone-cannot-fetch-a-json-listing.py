"""http.md: `?json` gives a folder's listing as JSON. `rclone copyurl` must get it, as curl does. CONTROL=1: with a final slash."""

import subprocess

from common import CONTROL, Gateway, main, ok, until, write


def case():
    ok("put", write("in", {"box/scan": "scan"}), "--into", "archive", "--no-wait")
    gateway, path = Gateway(), "/c/archive/box/?json" if CONTROL else "/c/archive/box?json"
    assert until(lambda: gateway.get(path)[0] == 200)
    done = subprocess.run(["rclone", "copyurl", gateway.url + path, "list.json"], capture_output=True, text=True, check=False)
    return done.returncode == 0, f"rclone exits with {done.returncode}: {done.stderr.strip()[-40:]}"


main(case)
