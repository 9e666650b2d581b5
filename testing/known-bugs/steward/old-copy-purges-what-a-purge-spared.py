#!/usr/bin/env python3
"""A purge "runs only in the newest copy of the steward's folder", and a --spare link "stays spared" (takedowns.md; B14, D73).
The folder is backed up after a withdrawal. Then `purge --spare` runs in the folder itself, which signs only a root's notice.
The purge from the backup must refuse, or spare that record. CONTROL=1 runs the second purge in the newest folder."""
from common import *

def case():
    stolen = grant("stolen")
    deed = write("deeds/deed"); write("junk")
    link = ok("put", "deeds", "--grant", stolen)
    ok("put", "junk", "--grant", stolen)
    steward_ok("revoke", stolen, "--yes")
    steward_ok("withdraw", "--written-by", stolen, "--yes")
    shutil.copytree("net/steward", "backup")
    steward_ok("purge", 1, "--spare", link, "--yes")
    time.sleep(5)
    before = copies(deed)
    assert before >= 4
    purge = steward("purge", 1, "--yes", dir="net/steward" if CONTROL else "backup")
    time.sleep(8)
    return copies(deed) >= 4, f"the spared record had {before} copies; the second purge exits {purge.returncode} and leaves {copies(deed)}"

main(case)
