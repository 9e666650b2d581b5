#!/usr/bin/env python3
"""`--written-by` and its purge spare "another grant's record" (E72, D121, B14), also while that has only a bookmark.
A file is uploaded through the gateway. A clerk saves the same file under an honest grant, and the listing runs out of patience.
A bookmark's bytes depend on the link alone, so the clerk's is the gateway's, and goes when the gateway's grant is taken down.
CONTROL=1 has the gateway's grant save the file by `put`, which leaves no bookmark."""
from common import *

def case():
    deed, stolen = write("deed"), info()["grant"]
    if CONTROL:
        ok("put", "deed", "--listing-patience", 60)
    else:
        headers = {"Authorization": "Bearer " + info()["token"], "Content-Type": "application/octet-stream"}
        urllib.request.urlopen(urllib.request.Request(info()["gateways"][0]["url"].rstrip("/") + "/upload", deed, headers))
    ok("put", "deed", "--grant", grant("honest"), "--listing-patience", 0)
    steward_ok("revoke", stolen, "--yes")
    steward_ok("withdraw", "--written-by", stolen, "--yes")
    purge = steward("purge", 1, "--yes")
    time.sleep(8)
    return copies(deed) >= 4, f"the purge exits {purge.returncode}, and leaves {copies(deed)} copies of the honest grant's record"

main(case)
