# Repair misses its three minutes after some drops of 5%

**P9. Partly fixed.** If a drop takes more neighbours than a chunk has spares, the few that are left cannot send their share over home links in 180 s. Six spares make that over a hundred times rarer than four.

Still open: after about one in 5,000 sudden losses of 5% of all nodes, and more often after larger ones, some chunks take over three minutes to have five copies again. Expected to fail: `repair_is_in_time_after_eight_neighbours_have_gone_at_once`.

**How it showed.** In `sim outage`, and on real processes with slow links when six neighbours of 150 went at once.

**Cause.** The bytes do not fit the links. With those used perfectly, 97.8% of the drops would be in time, against 97.4%.

**Fix.** New networks have six spares, where they had four. A network keeps the number that it was founded with. Small sections take four as before, and more only if they still have room to shrink.

These are the chances that all 512 sections are in time, with 95% intervals. The custody code is that of `99184d57`. Both rows of a pair meet the same churn, from seeds that were fixed beforehand:

    sim outage --condition return --hours 168 --spares S --seed 2000 --seeds N | sim chances
    sim outage --condition gone --settle 24 --hours 48 --spares S --seed 2006 --seeds 12 | sim chances

| | spares | sections | after 2% | after 5% | GB that a node sends in 720 hours | copies online |
|---|---|---|---|---|---|---|
| Return | 4 | 48 | 99.96% | **97.4%** (93.9 to 98.2) | 26.7 | 12.5 |
| | 6 | the same 48 | 100% | **99.99%** (96.2 to 100) | 30.2 | 14.8 |
| | 6 | 108, with those | 100% | **99.98%** (98.3 to 99.99) | 29.3 | 14.8 |
| Gone | 4 | 12 | 99.7% | **85.2%** (51 to 93) | 423 | 11.1 |
| | 6 | the same 12 | 100% | **99.98%** (58 to 100) | 509 | 13.4 |

An interval allows for one more late look than was seen, so its lower end says only how many sections were run. In each of the four groups of twelve that ran both ways, Return gave 97.0 to 97.7% with four spares, and 99.97 to 100% with six.
The [earlier run](../custody.md#the-result) of 512 sections with four gave 97.4% (96.9 to 97.6). Night was not run again.

The bench takes the quorums for granted. By arithmetic, some section loses seven of its 19 elders in 1.2% of the drops of 5%, which is now the larger risk. It still makes copies, on the first five that can serve.

**Test.** `repair_is_in_time_after_six_neighbours_have_gone_at_once`.

**Cost.** 22% more disk: 26.4 GB a node for 21.6 at full size, and the same disks hold 18% less. 13% more traffic under Return, and 20% more under Gone. A steward who is short of either can give `--spares 4`.
With eleven keepers a made-up link would have cost over 20 calls. So a reader asks only one member beyond them, unless it has a reason to look further. Those are the same twelve as before.

## Why no fix is possible

Whatever the number of spares, a drop can take more of one neighbourhood. The chunks there then have only the uplinks of the few that are left, and no rule makes those faster.

## A lookup that gave up too soon

The new default gave other addresses to `a_network_splits_merges_and_shrinks_to_five_nodes_with_its_chunks`, and a read failed. All 45 members that the client knew of the chunk's section had left, and it asked only four of the
other section, where five were alive. A lookup now goes on asking other sections' members in turn with its own. That makes it likelier to find one within its 20 s, and not certain.

## The attack

By reading only. A search for what assumed fewer copies found the volunteers' guide (17 GB, which was seven copies), custody.md, scale.md, the depth of a read in promises.md, and the count of copies that `lab`'s figures on loopback wait for. They are corrected.
No limit in the protocol depends on nine. The scrub reads 17 GB a day as before, so it takes a day and a half for a full-sized share. `sim cramped` and the sweep draw at most four spares.

The lookup's change has a price. Where there is one other section and all of its members are silent, the target's own section gets about 21 of a lookup's 40 questions, where it had 36. If only five of its 45 are alive,
one lookup in 30 then misses them, by arithmetic. The case that was mended, with the five in the other section, failed more than half of the time.
