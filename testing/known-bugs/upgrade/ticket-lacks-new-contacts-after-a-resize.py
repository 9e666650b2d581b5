#!/usr/bin/env python3
"""Without --ticket, commands only sign, and `announce` delivers (E103). `steward contacts` and `relays` print a ticket by which nodes hear
of them (staff.md, step 2). Here a `resize` has been signed offline and announced before. CONTROL=1 leaves that out."""
from common import *
import select, socket


def case():
    ByHand(5, "--elders", 4, "--split-at", 20)
    offline = {name: value for name, value in os.environ.items() if name != "SECTIONSTORE_TICKET"}
    if not CONTROL:
        ok("steward", "resize", "--elders", 7, "--split-at", 30, env=offline)
        ok("steward", "announce", "steward/notice")
    contact = socket.create_server(("127.0.0.1", 8001))
    done = show(run("steward", "contacts", "127.0.0.1:8001", env=offline))
    assert done.returncode == 0
    ok("status", "--ticket", "steward/ticket", "--map-dir", "new-map")
    is_asked = bool(select.select([contact], [], [], 20)[0])
    return is_asked, f"once the folder's ticket is used, somebody asks the new contact: {is_asked}"


main(case)
