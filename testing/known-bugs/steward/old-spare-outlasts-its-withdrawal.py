#!/usr/bin/env python3
"""A purge deletes every copy (D50), and a link "stays spared until you withdraw that very link" (takedowns.md).
With 0.4.0, whose program is $BASE, a link is spared from one withdrawal, and later withdrawn by itself.
This release then purges that withdrawal. CONTROL=1 leaves out the --spare."""
import common
from common import *

BASE = os.environ["BASE"]

def case():
    deed = write("deed"); write("junk")
    link, junk = ok("put", "deed"), ok("put", "junk")
    ok("steward", "withdraw", junk, *([] if CONTROL else ["--spare", link]), "--yes", "--dir", "net/steward", program=BASE)
    ok("steward", "withdraw", link, "--yes", "--dir", "net/steward", program=BASE)
    purge = steward("purge", 2, "--yes")
    return until(lambda: not copies(deed), 20), f"the purge exits {purge.returncode}, and leaves {copies(deed)} copies"

common.run = lambda *words, **more: run(*words, **more, **({"program": BASE} if words[0] == "dev" else {}))
main(case)
