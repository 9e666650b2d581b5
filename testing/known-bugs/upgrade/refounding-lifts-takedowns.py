#!/usr/bin/env python3
"""No command undoes a purge (D87), a purge deletes "also on a node that was off" (D50), and withdrawals and revocations hold (D47, D51).
Five nodes are off while the steward takes a record down. The others are then lost, the five return, and the steward re-founds the
section from its newest folder. `refound` may also refuse. Usage: refounding-lifts-takedowns.py [purge|revoke]
CONTROL=1: the steward also runs `steward announce`, which nothing tells it to."""
from common import *


def case():
    net, is_grant = ByHand(11, "--elders", 4, "--split-at", 20), sys.argv[1:] == ["revoke"]
    link = ok("put", Path(write("box", {"letter": os.urandom(5000)}), "letter"))
    until("all copies", lambda: len({frozenset(chunks(f"n{n}")) for n in range(11)}) == 1)
    time.sleep(3)
    elders = net.sections()[0]["elders"]
    sleepers = [n for n in range(11) if status(f"n{n}")["address"] not in elders][:5]
    others = set(range(11)) - set(sleepers)
    for index in sleepers:
        stop(net.nodes[index], signal.SIGKILL)
    net.await_adults(6)
    if is_grant:
        ok("steward", "revoke", os.environ["SECTIONSTORE_GRANT"], "--yes")
    else:
        ok("steward", "withdraw", link, "--yes")
        ok("steward", "purge", 1, "--yes")
    def works():
        words = ["put", write("junk", {"junk": os.urandom(99)}), "--patience", 10] if is_grant else ["get", link, "-o", "out"]
        return show(run(*words, "--map-dir", tempfile.mkdtemp(dir="."))).returncode == 0
    time.sleep(2)
    assert not works()
    for index in others:
        stop(net.nodes[index], signal.SIGKILL)
    for index in sleepers:
        net.start(index, NEW, "--refound-after", 2)
    time.sleep(5)
    if CONTROL:
        show(run("steward", "announce", "steward/notice", "--patience", 2, "--map-dir", "new-map"))
    for _ in range(4):
        if (done := show(run("steward", "refound", "/", "--yes"))).returncode == 0:
            break
    else:
        assert "announce" in done.stderr
        return True, "`refound` asks for the notice to be announced"
    time.sleep(25)
    is_lifted = works()
    what = "the revoked grant writes" if is_grant else "`get` fetches the purged record"
    return not is_lifted, f"25 s after `refound` has exited 0, {what}: {is_lifted}"

main(case)
