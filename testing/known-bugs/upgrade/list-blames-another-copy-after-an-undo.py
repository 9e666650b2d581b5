"""After a purge and the `--undo` that it advises, `--list` in the only folder says that another copy has signed.
CONTROL=1: no undo."""
from common import *

def case():
    dev("--nodes", 5)
    Path("file").write_bytes(os.urandom(99))
    steward("withdraw", ok("put", "file"), "--yes")
    steward("purge", 1, "--yes")
    CONTROL or steward("withdraw", "--undo", 1, "--yes")
    steward("withdraw", "--again", "--overrule", "--yes")
    said = show(run("steward", "withdraw", "--list", "--dir", "net/steward"))
    is_right = "another copy" not in said.stdout
    return is_right, "right" if is_right else "BUG: the only folder is told to use the newest copy"
main(case)
