"""A thief adds junk in version 2. Version 3 takes it out, with a clock that is two minutes slow. A purge of letters@2/box with the
date of the theft must delete the junk. CONTROL=1: the clock is right."""
from common import *


def case() -> tuple[bool, str]:
    dev("--nodes", 5, "--gateways", 0)
    grant("letters")
    honest = {"box/deed": os.urandom(3000)}
    ok("put", write("d", honest), "--into", "letters")
    time.sleep(2)
    theft = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(1)
    ok("put", write("d", honest | {"box/junk": os.urandom(3000)}), "--into", "letters")
    steward("revoke", os.environ["SECTIONSTORE_GRANT"], "--yes")
    grant("letters")
    slow = {"LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1", "FAKETIME": "-120s", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_DISABLE_SHM": "1"}
    ok("restore", "letters@1", env=os.environ | ({} if CONTROL else slow))
    steward("withdraw", "letters@2/box", "--yes")
    done = show(run("steward", "purge", 1, "--with-earlier-states", "--stolen-since", theft, "--yes", "--dir", "net/steward"))
    assert done.returncode == 0
    is_right = "deletes 0 chunks" not in done.stdout + done.stderr
    return is_right, "right" if is_right else "BUG: the purge deletes nothing"


main(case)
