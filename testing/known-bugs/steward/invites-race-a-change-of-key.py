#!/usr/bin/env python3
"""`replace-key steward` voids only the invites "that the ledger lacks" (E101). A long `steward invite` runs in the same folder
meanwhile. One of the two may refuse, but invites that are printed and in the ledger must work. The `invite` is paused only to fix
the order of events. CONTROL=1 lets it end first."""
from common import *


def case():
    first = members()
    invite = subprocess.Popen([PROGRAM, "steward", "invite", "-n", "20000", "--label", "batch", "--dir", "net/steward"], stdout=os.open("invites", os.O_WRONLY | os.O_CREAT))
    if CONTROL:
        invite.wait()
    while invite.poll() is None and int(Path(f"/proc/{invite.pid}/stat").read_text().split()[13]) < 10:
        time.sleep(0.005)
    invite.send_signal(signal.SIGSTOP)
    replace = subprocess.Popen([PROGRAM, "steward", "replace-key", "steward", "--yes", "--dir", "net/steward"])
    until(lambda: replace.poll() is not None, 15)
    invite.send_signal(signal.SIGCONT)
    if invite.wait() != 0 or replace.wait() != 0:
        return True, "one of the two commands refuses"
    with open("invites") as invites:
        word = invites.readline().strip()
    assert "batch" in steward_ok("ledger", word)
    node = subprocess.Popen([PROGRAM, "node", "--dir", "node", "--no-page", "--listen", "127.0.0.1:0", "--invite", word], stderr=os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC))
    has_joined = bool(until(lambda: members() - first, 15))
    node.kill()
    print(Path("log").read_text()[-600:])
    return has_joined, f"both commands exit 0, and the invite is in the ledger; its node joins: {has_joined}"

main(case, nodes=5)
