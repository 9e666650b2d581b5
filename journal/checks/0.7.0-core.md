# An outside check of the core, at 419d4922

Each node ran in a network namespace of its own, behind a switch that delays, loses and cuts packets. Routers were nftables NAT.
`homes.py` has that, and the scripts need it beside them, with root, `/dev/net/tun`, `nft` and `curl`. Paths are under `crates/protocol/src`.

## Finds

No byte was wrong, and no saved chunk was destroyed. All three leave saved data unreadable after every fault has ended. Every control passes.

| script | promise | what it takes | cause |
|---|---|---|---|
| `restart-loses-the-deposed-elders.py` | B7, D16, D81 | A network of one section is cut in two, and the side without the quorum is re-founded. Its nodes restart before the cut ends. Both sides then go on: the old side's acknowledged file is unreadable, the deposed elders acknowledge more versions, and `audit` exits with 0. 3 of 3. One run was watched for 12 minutes; by reading it lasts a day. Control: 9 s. | `QuorumWatch::deposed` is only in memory, and the look from outside needs `depth > 0` (node/quorum_watch.rs). The old side has removed the others, so it asks the stable contact only daily. |
| `deposed-section-keeps-its-chunks.py` | B7, D16 | One of two sections is cut off whole, and re-founded with `--fresh` nodes. After the cut its chunks stay unreadable for those who know of the re-founding. 3 of 3; the run that was watched to its end took 520 s. Control: 3 s. SECURITY.md names the ten minutes, but a re-founding is excused only from promises 3 and 4. | Fresh nodes have nobody to remind. Route refreshes between the old nodes and the sibling carry no tip (lookup/table.rs), so only the ten-minute look is left. |
| `move-after-a-long-outage.py` | D149, N8 | No relays, and a gateway as the stable contact. The running nodes lose their provider for 340 s, and return at new addresses. Uploads stay down for over two minutes, 3 of 3; the run that was watched to its end took 296 s. Control (an outage of 20 s): 18 s. | Questions to the contact back off to 600 s (lookup/contacts.rs), and `Node::handle_reach` does not reset that. |

## What held

Seven runs under load had 1,031 acknowledged `put --into`, 1,002 reads by new clients, and 1,410 entries. No generation had two hashes, no
version number had two meanings, no acknowledged file was missing, and no node ended or was banned.

- **43 elders** among 66 nodes, with round trips of 40 to 600 ms. Fourteen at a time were killed, moved, put back to snapshots or given 20% loss, and all were restarted once. Writes resumed within 33 s.
- **Snapshots:** about 130 restores of at most f elders, taken at random moments under load, with the mark's file kept. Some had two witnesses cut off, or a move. They were not aimed at a vote.
- **18 merges and 18 splits** behind routers, with delay. An elder was restored and moved near each.
- **One split of 105 nodes** with 28 elders, after a lost quorum. Both halves were then re-founded, and healed in 71 s once the old nodes were back.
- **Other re-foundings:** twice in a row with merges; with `--force`; behind routers; with a split afterwards; with old nodes that restart or move as they return.
- **Routers,** three kinds (plain, random ports, no UDP), ten changes each: all homes move or swap addresses, a smaller MTU, relays late after a power cut, a start before DHCP, each home reaching one relay, dark relays. All healed within 28 s. So did a relay with a new key at its old address, and round trips of over 600 ms.
- **An outage of 340 s with new addresses** healed within 18 s if a node was the contact, or with relays.
- **Transport:** two runs with about 1,000 random moves, flaps, MTU changes, and spells of duplicates, jitter and loss. 1,482 reads were right, three got 503, two uploads failed, and nothing aborted.
- **A new client's first contact,** in four sections: as at 0da80a8d when calm, and when it could not reach most deputies. 0da80a8d's client works with the new nodes. Reading the changes to lookups and the driver showed no fault.

## Leads

- With half of the nodes dead, a new client's `get` took 2.7 to 4.7 s, against 1.7 to 3.0 s at 0da80a8d (three runs each).
- By reading, the first find needs no restart if the new elders leave, or the old side's elders change and the former ones go.
- `steward refound` saves no map, so the staff's own machine goes on with the deposed section until it next looks it up. Its `get` did, once.
- With all relays gone and every node behind a router, `steward relays` cannot deliver, and prints no ticket. By reading, nodes that still hear each other ask the contact only daily.
- A newcomer that cannot reach four neighbours, as behind one router without hairpinning, was not promoted in two minutes (custody/repair/mod.rs, `has_share`). That rule is meant, but nothing goes round it.
- `audit` took 44 s for 140 versions with round trips of 20 to 110 ms, and did not end in 60 s for 528. That is probably the known cost of many versions. It left that one run without a passing audit.
- For a new key at the same socket, `steward relays` says that the relay "is dropped, as it is not named".
- Rejoining behind a router is sometimes refused as busy, perhaps as a relay no longer knows the source (net/src/tasks/inbound.rs). Six tries all rejoined within 2 s.
- A copied folder that runs beside its original was banned within 2 s, as volunteers.md warns.
- Not tried: IPv6, narrow links, liars, checkpoints, a split or merge with all 43 seats, and more than f snapshots.
