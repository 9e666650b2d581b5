#!/usr/bin/env python3
"""Requests "are never answered by stale ... authority" (B6), `revoke --unused` keeps the nodes that have joined (E97), and a rebuilt
folder has "every member and withdrawal" (D154). Five nodes are off while a volunteer joins and a letter is withdrawn. They return
during an outage of the other seven, in which the steward runs its command. That may also refuse, if it then changes nothing.
Usage: census-believes-a-stale-minority.py [rebuild|revoke]. CONTROL=1 leaves the outage out."""
from common import *


def case():
    net = ByHand(11, "--elders", 4, "--split-at", 20)
    link = ok("put", Path(write("box", {"letter": os.urandom(5000)}), "letter"))
    until("all copies", lambda: len({frozenset(chunks(f"n{n}")) for n in range(11)}) == 1)
    time.sleep(3)
    elders = net.sections()[0]["elders"]
    sleepers = [n for n in range(1, 11) if status(f"n{n}")["address"] not in elders][:5]
    for index in sleepers:
        stop(net.nodes[index], signal.SIGKILL)
    net.await_adults(6)
    net.start(11, NEW)
    net.await_adults(7)
    newest = status("n11")["address"]
    ok("steward", "withdraw", link, "--yes")
    others = [] if CONTROL else [net.nodes[n] for n in range(12) if n not in sleepers]
    for node in others:
        node.send_signal(signal.SIGSTOP)
    for index in sleepers:
        net.start(index, NEW)
    time.sleep(8)
    if sys.argv[1:] == ["revoke"]:
        words = ["revoke", newest, "--unused"]
    else:
        words = ["replace-key", "steward", "--overrule", "--dir", "rebuilt", "--root-key", "steward.root-key"]
    done = show(run("steward", *words, "--yes", "--patience", 10))
    for node in others:
        node.send_signal(signal.SIGCONT)
    until("the sleepers' return", lambda: len(net.sections()[0]["adults"]) >= 11)
    is_out = bool(within(20, lambda: newest not in net.sections()[0]["adults"], 1))
    is_served = show(run("get", link, "-o", "out")).returncode == 0
    return not is_out and not is_served, (
        f"the command exits {done.returncode}; the volunteer is removed: {is_out}; the withdrawn letter is served: {is_served}")

main(case)
