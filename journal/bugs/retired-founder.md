# The founder's key signs another past

**S16. Fixed for networks that are founded from now on.** The founder decides alone at first, so its key can sign another history at any later time. A network now takes no writes until the root has named the true one, and
from then on no map follows another. The price is that `steward clear-alarm`, which the guide already had, can no longer be left out.

Still open for a trial, and for a network of 0.3.0 whose staff do nothing. Expected to fail: `the_founders_key_alone_stops_no_writes_in_a_network_that_need_not_retire_it`, `the_founders_key_loses_no_write_in_a_network_that_need_not_retire_it`, `the_founders_key_misleads_no_new_node_in_a_network_that_need_not_retire_it`.

**How it showed.** An outside review built it in the simulator. There were three cases: a fork alarm stopped a client's writes to every section; a new publisher that no honest node answered had its writes acknowledged and lost; and a new node joined the false network.

## Some other key must speak

Let the founder's key sign two first handovers, A and B, each to invited nodes that go on from there. In one run the archive's volunteers are under A, and in the other under B. A new publisher that is shown only B gets the same messages in both.
It must save in the second run, and must not in the first. So a network cannot both take writes with no word from the staff after its nodes have joined, and be safe from a thief who has the founder's key and a few invites.

| option | outcome |
|---|---|
| Count every ended term with f = 0 as retired | Tried for 0.3.0. A party that is misled *first* then only logs the true history, and goes on in the false one. Four unit tests failed. |
| The root *may* name the true entries (`RootNotice::cleared`) | 0.3.0. It ends the alarm, but the step could be skipped. And it did not help a party that met the false past alone: a map took that all the same. |
| A new client compares the pasts of its ticket's nodes (`Map::begin_with`) | 0.3.0. It needs an honest node that answers within a second of the thief's, and nodes did not do it. |
| The founder erases its key after its term | Not built. Any copy or snapshot of its folder has the key, and the lone seat can pass to the first volunteers. |
| Proofs carry the first elders' invites | Not built. It needs no staff, but two invites beside the founder's make a quorum of four, and invites are handed to thousands. |
| `steward grant` gathers the word, and the grant carries it | Not built. A grant's encoding is fixed, and grants are made offline, often before any node runs. |
| A one-time witness key, which `init` leaves outside the founder's folder | Not built. It needs a fourth series of notices, and helps only if the founder runs where `init` did. |
| **No write counts before the root's word** | Taken. |

## The rules

`RootNotice::founding` has two fields. The first notice sets `is_required`, and `clear-alarm` fills in `retired`, the ids of the lone terms. `protocol/map/founding.rs` has the rules.

1. A map with the word follows a retired term only by the named entry.
2. A client without the word saves nothing. Keeping the word back therefore gains a thief nothing.
3. A client that gets the word late starts its map again, unless that shows the true founding. A node that has followed another past drops its section and stops, and joins the true network at its next start.

**Trials.** By the argument above, a script that founds a network, starts nodes and writes cannot be safe. `dev`, the lab and many tests do that. So `steward init --trial` leaves `is_required` out, and it is the default if the founder's address and every contact are on loopback, which no other
machine can dial. `--trial=false` founds a network there as any other. With `--elders 1` every term is a lone one, so such a network is always a trial.

**What stays.** `begin_with` still guards trials and older networks, and gives the staff an alarm if their own map is shown two pasts. Zeros at a notice's end are not signed, so one that says nothing of the founding keeps its bytes, whatever fields follow later.

## Attacks on the design

All were found by reading before it was built. Each has a test, but for the mixed map.

| attack | answer |
|---|---|
| The thief's ticket leaves out the root's notice, so the network looks like an old one. | Every released `init` signs a first notice. A client that has seen none saves nothing. |
| The false past is so long that the map forgets how it began, and then the thief passes the word on itself. | Our first rule looked for a false entry. A client now needs the true ones. |
| Two clients that share a file merge a true founding with a false section. | Maps are not merged before the word. |
| The thief misleads the staff, and lists the true members' addresses with keys of its own. We had thought that the count of members, which `clear-alarm` prints, would show a false past. | `clear-alarm` replays the founding with its evidence, and the founder's key makes no invite. |
| The thief misleads both signers of a checkpoint before the word. | `checkpoint` signs nothing until then. |
| The guide's backup of the steward's folder is older than the word. A key that is replaced from it outranks the word, and writes stop. | The word ranks as a purge does. |

## Attacks on what was built

| attack | outcome |
|---|---|
| The founder's key copies the true volunteers' joins, which are public, into another founding. | **The replay cannot refuse that,** and `clear-alarm` asked no elder. This was found by reading, and the test stops a false network's elders instead. The root would have named a past that no node has, and every true node would have dropped its section. The elders must now confirm the map. A term's id covers the entry that began it, so they confirm the founding too. |
| A real network's founder is on loopback, behind a tunnel. | **It was a trial.** A contact elsewhere now prevents that. Without one, `status` warns as soon as a node is not on loopback. |
| The staff run `status` to see why nothing is saved. | **It showed a healthy network.** It now names the step, as `put` and `/upload` (503) did. |
| The next release adds a field to the root's notice. | **`founding` was left out when empty,** so a later field would have been read in its place. Trailing zeros are dropped instead, and no fixture changed. |
| 0.3.0's `steward contacts` signs after the retirement. | Writes go on, but the network is a trial from then on. `status` warns, and `clear-alarm` retires the key again. |
| A network of 0.3.0, with its first ticket, grant and saved map, before and after each release's `clear-alarm`. | Both releases' `put` worked, and a new node joined. |
| The founder is dead before the retirement, or the lone elder is, and the root re-founds. | The others give the founding's entries, and writes work afterwards. |
| A node crashes while it drops its section. | By reading: the word is stored first, the drop is one transaction, and each start looks again. |

## Limits

- The founding's entries must still be kept, so `clear-alarm` must run within the first 4,096 entries.
- A node or a reader whose invite or ticket is older than the word, and whom neither an honest node nor the stable contact answers in time, can be led into the false network. No write is acknowledged there, but a reader can be shown an old version as the newest.
- Such a node leaves when it hears the word. It does not if the false past has stayed in a lone term, or is over 4,096 entries long and the node has restarted. It then needs a new folder.
- Whoever has the founder's key *and a few invites* before the word, and is the only one to answer the staff, can have the root name a false past. With the key alone, it can hold the founding up.
- Programs of 0.3.0 know none of these rules. Their `steward` commands drop the word from any root's notice that they sign.
- A later term with one elder, after a network has shrunk below four adults or been re-founded so, is not covered. `clear-alarm` ends its alarms as before. See [the attempt](#a-later-lone-term).

## A new party that hears of no checkpoint

These were the wrong turns in 0.3.0's comparison of pasts.

- To compare whole proofs stops only a careless thief. The founder can make its past 4,096 generations long, and the true one is then only logged. So the proofs are followed side by side, for 96 steps at most.
- A fork that the root had ended by a re-founding raised the alarm again, as anyone can show the founder's two old entries. A re-founding of all addresses is now followed first.
- A new party used to stop at the first node that gave a checkpoint. It now waits for all of its ticket's nodes, for up to a second after the first. That wait also brings a new node the root's word.

## A later lone term

A network that shrinks to one elder and grows again has a second key that can sign another past. A new map follows that, even after `clear-alarm`. Expected to fail: `a_later_lone_elder_misleads_no_new_map_once_the_root_has_cleared_its_term`.

**Tried: the root retires such a term as it does the founder's.** The test is in [this patch](../patches/checkpoints-name-orders.patch). A new map then refuses the false past. But if the thief has misled the staff's map, every true node takes its own history for the false one, and drops it.
For the founding that is safe, as nothing is saved before the word. Here years of records are. So it was not landed. It would need a second list, which binds only maps that have not passed the term.

A checkpoint after the term already guards new parties (`a_later_lone_elder_misleads_no_map_from_a_later_checkpoint`).
