#!/usr/bin/env python3
"""E69, and takedowns.md: "If you correct a folder, its unchanged files stay denied." The line is the folder's reported URL
under the collection's link, or the folder's own link. A file is then added to it. CONTROL=1 adds the file elsewhere."""
import time
from pathlib import Path

from common import CONTROL, Gateway, main, ok, until, write


def case():
    root = ok("put", write("in", {"private/letter.txt": "Harbour Lane 4", "open/list.txt": "list"}))
    ok("put", "in", "--into", "archive")
    gateways = {}
    for name, line in [("url", f"https://archive.example/a/{root}/private/"), ("own-link", ok("put", "in/private"))]:
        Path(f"{name}.txt").write_text(line + "\n")
        gateways[name] = Gateway("--deny-list", f"{name}.txt", "--collection", "archive", name=name)
    assert until(lambda: all(it.get("/c/archive@1/private/letter.txt")[0] == 451 for it in gateways.values()))
    ok("put", write("new", {"note.txt": "note"}), "--into", "archive/" + ("open" if CONTROL else "private"), "--add")
    time.sleep(3)
    seen = {name: it.get("/c/archive@2/private/letter.txt")[0] for name, it in gateways.items()}
    return 200 not in seen.values(), f"in version 2 the denied letter gives {seen}"


main(case)
