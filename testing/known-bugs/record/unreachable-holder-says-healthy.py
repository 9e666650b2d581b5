#!/usr/bin/env python3
"""A volunteer's router forgets its forwarded port, in a network without relays: flows that exist or that the node begins go on, and new callers are dropped.

Right: within 200 s the section removes the node, or its `node status` exits with 1, or `audit` can prove its copies.
E33: `node status` "says what to do and exits with 1 if something is wrong". D55: `audit` fails only on a missing copy.
CONTROL=1 keeps the port open. Needs root, nft, $PROJECT and a network namespace of its own."""
import subprocess

from common import CONTROL, end, network

net = network(9, caches=(0, 0))
net.fill(40)
net.settle('the filling', limit=60)
node = next(n for n in net.nodes if n not in net.elders())
if not CONTROL:
    rules = f'table ip router {{\nchain in {{\ntype filter hook input priority 5;\nip daddr {node.ip} ct state new drop\n}}\n}}\n'
    subprocess.run(['nft', '-f', '-'], input=rules, text=True, check=True)


def own_status():
    return net.command('owner', 'node', 'status', '--dir', node.dir)


if net.wait(lambda: own_status()[0]['code'] or node.address not in net.sections[0]['adults'], 200):
    end(0, 'the node was removed, or has told its owner')
audit = net.audit('afterwards', compare=False)
lacking = [c for c in net.wanted() if any(not n.has(c) for n in net.keepers(c))]
assert not lacking
said = [line for line in own_status()[2].splitlines() if line.startswith(('The node', 'Reachable'))]
end(int(bool(audit['code'])), f"node status says {said}, and audit exits with {audit['code']}: {audit['said'][-140:]!r}")
