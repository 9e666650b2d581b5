#!/usr/bin/env python3
"""An old copy of the steward's folder neither ends a later withdrawal (D87, E100) nor purges what was spared later (B14, D73).
Here the backup first runs `revoke --overrule`, whose help says "What that revokes or withdraws stays so". It then passes for the newest.
Usage: overrule-by-another-command.py [undo|purge]
  undo   the backup undoes its withdrawal of a box; a letter in it was withdrawn by itself after the backup
  purge  the backup purges a withdrawal, which was asked for again with --spare after the backup
CONTROL=1 does the same in the newest folder."""
from common import *

def case():
    folder, other = "net/steward" if CONTROL else "backup", grant("other")
    if sys.argv[1:] == ["purge"]:
        stolen = grant("stolen")
        deed = write("deeds/deed"); write("junk")
        link = ok("put", "deeds", "--grant", stolen)
        ok("put", "junk", "--grant", stolen)
        steward_ok("revoke", stolen, "--yes")
        steward_ok("withdraw", "--written-by", stolen, "--yes")
        shutil.copytree("net/steward", "backup")
        steward_ok("withdraw", "--written-by", stolen, "--spare", link, "--yes")
        steward_ok("revoke", other, "--overrule", "--yes", dir=folder)
        purge = steward("purge", 1, "--yes", dir=folder)
        time.sleep(8)
        return copies(deed) >= 4, f"the purge exits {purge.returncode}, and leaves {copies(deed)} copies of the spared record"
    letter = "letters/box/private"
    write("c/box/private"); write("c/box/other"); write("c/other")
    ok("put", "c", "--into", "letters", "--grant", grant("clerk", "letters"))
    steward_ok("withdraw", "letters/box", "--yes")
    shutil.copytree("net/steward", "backup")
    steward_ok("withdraw", letter, "--yes")
    steward_ok("revoke", other, "--overrule", "--yes", dir=folder)
    assert not readable(letter)
    done = steward("withdraw", "--undo", 1, "--yes", dir=folder)
    time.sleep(6)
    got = readable(letter)
    return not got, f"the undo of the box exits {done.returncode}; the letter that was withdrawn by itself is readable: {got}"

main(case)
