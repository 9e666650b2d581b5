#!/usr/bin/env python3
"""`steward ledger` finds an invite by its label (E103), and a grant can be revoked (E104). One label is pasted from a list whose
encoding was once misread, and so has U+FFFD. `invite` may refuse it, but must not leave a ledger that no command can read.
CONTROL=1: the label has the right letter."""
from common import *


def case():
    stolen = grant("stolen")
    invite = steward("invite", "--label", "M\u00fcller" if CONTROL else "M\ufffdller")
    later = [steward(*words).returncode for words in [["revoke", stolen, "--yes"], ["invite"], ["replace-key", "steward", "--yes"]]]
    return later == [0, 0, 0], f"`invite --label` exits {invite.returncode}; then `revoke`, `invite` and `replace-key` exit {later}"

main(case, nodes=5)
