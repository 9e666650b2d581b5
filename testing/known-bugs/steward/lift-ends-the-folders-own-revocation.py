#!/usr/bin/env python3
"""Revoking cannot be undone (D73), and `--lift` ends only what "the network revokes or withdraws and this folder does not" (its help).
A grant is revoked, and the folder is lost. Its backup takes the revocation over with `--overrule`, and signs it as its own.
Later the key is stolen, and `replace-key steward --lift` ends the thief's revocation (E121). The old grant must stay revoked.
CONTROL=1: the backup is from after the revocation."""
from common import *


def case():
    old, honest = grant("old"), grant("honest")
    shutil.copytree("net/steward", "backup")
    steward_ok("revoke", old, "--yes")
    if CONTROL:
        shutil.copytree("net/steward", "backup", dirs_exist_ok=True)
    steward_ok("withdraw", "--again", "--overrule", "--yes", dir="backup")
    shutil.copytree("backup", "thief")
    steward_ok("revoke", honest, "--yes", dir="thief")
    steward_ok("replace-key", "steward", "--lift", "--yes", dir="backup")
    time.sleep(5)
    write("one"); write("two")
    ok("put", "one", "--grant", honest)
    put = run("put", "two", "--grant", old)
    return put.returncode != 0, f"`put` with the grant that this folder's own notice had revoked exits {put.returncode}"

main(case, nodes=5)
