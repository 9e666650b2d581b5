# Who may join and write

A node's address is the hash of an invite that the steward has drawn and signed, so that no node can choose where it lands. A chunk carries
its publisher's signature wherever it is copied, so that nobody else can fill volunteers' disks. The price is that the steward must be
trusted to invite honestly.

None of these choices was measured. They rest on reasoning, and on the tests that are named.

## An address comes from an invite

A node that chooses its own address can surround a chunk or capture a section. With 25,000 nodes, landing closer to a chunk
than its fifth holder takes about 5,000 tries at making a key, which is a fraction of a second.

| option | why not |
|---|---|
| The address is the hash of the node's key | Free to grind, as above. |
| Proof of work on that key | An attacker with a few servers outspends volunteers with old laptops. |
| Admit anyone, then relocate at random, as the Safe Network did | Every move copies a node's whole share over home links, and it needs agreement between two sections. |
| **The steward draws a key and signs it** | Chosen. An archive knows its volunteers, so a gatekeeper costs it little. |

An address lies in exactly one section, whose history admits one member at a time for it. So an invite is one seat, with no
list of used invites and no relocation. A node that comes back has the same address, and the chunks on its disk count again.
The volunteer makes its own node key and binds it with the invite's, so the steward never holds the key that a volunteer
votes with.

The price: the steward can grind addresses, or invite itself many times, and so capture a section. It cannot write history
with its own key, but it is trusted to invite honestly. And whoever steals an invite can take the address while it is free.

The design before the code hashed the steward's *signature*. The code hashes the network's id and the invite's public key.
A signature covers the network's id, which is the hash of the genesis, and the genesis has to name the founder's address:
that is a circle. The steward draws the key, so the volunteer has no more say than before.

## The genesis names the founder's node key

The first section has one elder, who decides alone. Had the genesis named only the founder's invite, any node with that
invite and an empty folder would be that elder at generation 0. A founder who lost a disk and pasted the invite again, as
every other volunteer may, would certify a second generation 1: a fork by an honest mistake.

A node key lives in the same store as its votes, so to lose the votes is to lose the key. With the key in the genesis, the
founder's invite on an empty folder makes an ordinary newcomer
(`dev::new_and_wiped_nodes_join_after_all_the_first_ones_have_gone`).

The price is that `steward init` must make the founder's folder, which someone then moves to the founder's machine. The
other way, where the founder makes a key first and sends it to the steward, keeps that key from the steward, but takes three
commands on two machines to do the work of one. A copy of the folder that is left behind is the same hazard as any restored
backup, so `init` says to keep none.

## A chunk carries its publisher's stamp

A publisher holds a grant, which is a key that the steward has signed, and signs each chunk's address with it. Checking a
token only at the time of writing would be smaller, but then any one node could feed junk to its neighbours as repair. So the
stamp, 160 bytes, is stored with the chunk and checked wherever it is copied. A grant has no quota, but can be [revoked](notice.md).

## Tickets grow old

The steward is offline, so the first ticket can name only the founder, and invites carry a ticket. `status --fresh-ticket`
makes a new one, and `steward invite --ticket` takes it up. Since 0.3.0, [stable contacts](notice.md) keep the old ones working.

A wrong guess: fresh tickets first named *elders*, as the members most likely to matter. The test that founds a network by
hand made one just after the fifth volunteer became an adult, then let the founder leave, and hung. The handover had not
happened yet, so the only elder was the founder. Any adult can show the way, so tickets now name adults.
