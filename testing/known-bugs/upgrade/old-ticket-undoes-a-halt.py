#!/usr/bin/env python3
"""A halt keeps nodes from a release (E91), and b8390bd7 says that no backup's ticket undoes it. Here 0.4.0 ($OLD) has signed the
release, and after the backup its halt and three more notices. The backup signs `require-protocol` once, offline, with the root key's
second copy, and the printed ticket is used as advised. CONTROL=1 signs that with 0.4.0. With the argument `new`, this release halts."""
import os

os.environ["OLD"] = os.environ["BASE"]
from common import *


def case():
    net = ByHand(5, "--elders", 4, "--split-at", 20, program=OLD)
    offline = {name: value for name, value in os.environ.items() if name != "SECTIONSTORE_TICKET"}
    release("9.0.0")
    ok("steward", "release", "9.0.0", "9.0.0", "--yes", program=OLD)
    net.start(5, NEW)
    net.await_adults(6)
    shutil.copytree("steward", "backup")
    shutil.copy("steward.root-key", "backup.root-key")
    for words in [["release", "--halt", "--yes"]] + [["contacts", "--none"]] * 3:
        ok("steward", *words, program=NEW if sys.argv[1:] else OLD)
    until("the halt", lambda: "halted" in news("n5"))
    signed = show(run("steward", "require-protocol", 5, "--dir", "backup", env=offline, program=OLD if CONTROL else NEW))
    if signed.returncode == 0:
        ok("status", "--ticket", signed.stdout.strip())
    is_lifted = within(15, lambda: "halted" not in news("n5"))
    return not is_lifted, f"a node of this release says: {news('n5')}"


main(case)
