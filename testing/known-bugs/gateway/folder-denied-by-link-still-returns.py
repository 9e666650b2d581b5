"""D37, E68, E69; takedowns.md: "If you correct such a folder, its unchanged files stay denied." A folder is denied by
a link, and a file is added to it. A new gateway then starts with that list, and must never serve the denied letter.
  link    the collection is given by its new link
  top     the denied folder is the collection's top
CONTROL=1: the file is added to another folder, or for `top` not at all."""

import sys
import time
from pathlib import Path

from common import CONTROL, Gateway, main, ok, write

MODE = (sys.argv[1:] or ["link"])[0]


def case():
    write("in", {"private/letter.txt": "Harbour Lane 4", "open/list.txt": "list"})
    root = ok("put", "in")
    ok("put", "in", "--into", "archive", "--no-wait")
    if not (CONTROL and MODE == "top"):
        write("in", {f"{'open' if CONTROL else 'private'}/note.txt": "note"})
        ok("put", "in", "--into", "archive", "--no-wait")
    Path("deny.txt").write_text(root + ("\n" if MODE == "top" else "/private\n"))
    gateway = Gateway("--deny-list", "deny.txt", "--collection", ok("put", "in") if MODE == "link" else "archive")
    url = f"/a/{ok('put', 'in')}" if MODE == "link" else "/c/archive"
    began, served, status = time.time(), [], 0
    while time.time() < began + 15:
        status, _, body = gateway.get(f"{url}/private/letter.txt")
        served += [time.time() - began] * (body == b"Harbour Lane 4")
        time.sleep(0.02)
    if served:
        return False, f"the denied letter is served from {served[0]:.1f} to {served[-1]:.1f} s of 15 s after /readyz"
    return True, f"the denied letter is never served, and gives {status}"


main(case)
