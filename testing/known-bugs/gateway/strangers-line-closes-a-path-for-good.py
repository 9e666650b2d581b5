"""D48, D37: a line denies only its own record. The deny list has LINK/index.html of a stranger's upload, which the steward
then withdraws. The gateway restarts. The collection's own index.html, with other bytes, must still be served.
With the argument `folder`, the line is LINK/letters, and the gateway is a new one. CONTROL=1: no withdrawal."""

import sys
from pathlib import Path

from common import CONTROL, Gateway, info, main, ok, until, write

IS_FOLDER = sys.argv[1:] == ["folder"]
LINE, PATH = ("letters", "letters/deed") if IS_FOLDER else ("index.html", "index.html")


def case():
    own = write("own", {"index.html": "welcome", "letters/deed": "a deed", "other": "other"})
    ok("put", own, "--into", "archive", "--no-wait")
    link = ok("put", write("leak", {"index.html": "libel", "letters/x": "secret"}), "--grant", info()["grant"])
    Path("deny").write_text(f"{link}/{LINE}\n")
    flags = ["--collection", "archive", "--deny-list", "deny"]
    gateway = Gateway(*flags)
    assert until(lambda: gateway.get(f"/c/archive/{PATH}")[0] == 200)
    assert gateway.get(f"/a/{link}/{LINE}")[0] == 451
    if not CONTROL:
        ok("steward", "withdraw", link, "--yes", "--dir", "net/steward")
        assert until(lambda: gateway.get(f"/a/{link}/")[0] == 451)
    gateway.process.terminate()
    gateway.process.wait()
    gateway = Gateway(*flags, name="new" if IS_FOLDER else "gateway")
    assert until(lambda: gateway.get("/c/archive/other")[0] == 200)
    is_served = until(lambda: gateway.get(f"/c/archive/{PATH}")[0] == 200, 35)
    status, _, body = gateway.get(f"/c/archive/{PATH}")
    listing = gateway.get("/c/archive/")[0]
    print(gateway.log.read_text())
    return is_served, f"the collection's {PATH} gives {status} {body[:130]}, and its top listing {listing}"


main(case)
