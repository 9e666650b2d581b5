# Up to 43 elders

A section seats up to 43 elders, within two thirds of its adults, and splits when each half has 64. A sudden loss of a tenth of 25,000 nodes then stops some section once in 400 times, and not every second time.
The root's notice sets both numbers, in a new network too, and the genesis is as it was.

## The problem

A stopped section waits for a person with the root key, and no automatic recovery is safe. So it must be rare. These are by formula, over 20 draws of the sections' sizes among 25,000 nodes.
A section stops if more than f of its seats are lost. For captures, each seat is drawn anew 0.04 times an hour, and zones are left out.

| most elders, split at | sections | some stop after 5%; 10%; 15% | captures a year by 5% of liars; by 10% |
|---|---|---|---|
| 19, 45 | 391 | 0.9%; 49%; 99.8% | 19; 1,200 |
| 31, 64 | 256 | 0.004%; 3.2%; 64% | 0.14; 91 |
| **43, 64** | 256 | 0.00003%; **0.25%**; 23% | **0.0014**; 9.6 |
| 61, 91 | 201 | 0; 0.005%; 2.7% | 0.000001; 0.25 |
| 61, 128 | 128 | 0; 0.003%; 1.7% | 0.0000007; 0.15 |
| 43, in sections that have split at 45 | 391 | 0.004%; **2.8%**; 64% | 0.13; 82 |

With 18,000 nodes the default's 0.25% is 0.21%, and with 36,000 it is 0.42%.

## What each size costs

`examples/elders.rs` runs one section on home links, in three seeds. Signatures take no time there. A month has 2% of the nodes replaced each hour.

| elders of adults | 19 of 62 | 31 of 98 | **43 of 98** | 61 of 124 | 61 of 195 | aim |
|---|---|---|---|---|---|---|
| a write of 16 KiB, ms | 179 | 185 | **187** | 190 | 196 | 197 |
| of 1 MiB | 2,297 | 2,300 | 2,296 | 2,302 | 2,309 | |
| a fifth dies: s until all are replaced, mean and worst | 12.5, 13.4 | 14.5, 15.9 | **13.9, 15.2** | 15.8, 16.6 | 16.8, 17.1 | 14.5 |
| all that is sent meanwhile, MB | 3 | 9 | 13 | 53 | 75 | |
| votes for an entry, MB | 0.18 | 0.48 | 0.93 | 1.9 | 1.9 | |
| a step of proof, KB | 2.4 | 3.6 | 4.9 | 6.8 | 6.9 | |
| a day's steps for all sections, which a new gateway fetches, MB | 15 | 35 | **62** | 77 | 50 | |
| a month of history on a node, MB | 10 | 26 | 39 | 66 | 92 | |
| a day's entries for an audit, MB | 130 | 220 | 330 | 440 | 390 | |
| a checkpoint, KB | 27 | 18 | 18 | 14 | 9 | |

The last four rows are scaled up from 36 replacements, or calculated.

**Upkeep on real processes,** in one run each on loopback, with the default build on a busy machine. Each section idled for 100 s, took one node, and lost one elder. The month is scaled up from that.

| | 19 of 62 | **43 of 98** | 61 of 124 | aim |
|---|---|---|---|---|
| idle, bytes sent a second: an elder; a plain adult | 1,050; 880 | 1,110; 1,040 | 980; 830 | |
| what an elder sends for a join and a death, MB | 0.39 | 1.08 | 2.56 | |
| GB a month beyond an idle adult's | 0.8 | **1.7** | 5.0 | 2 |
| GB a month in all | 3.1 | 4.4 | 7.1 | |
| % of a core | 0.31 | **0.36** | 0.40 | 1 |

**So 43.** 31 misses the 1%. 61 would nearly bear 15%, but misses the aims for upkeep and for replacing a fifth. `--elders 61` is there for an archive that wants it. The worst of 43's three seeds misses the 14.5 s too.
There the dead were found in three batches, after 8.7, 13.4 and 14.8 s, so the time goes on finding them.

## Where the numbers live

| option | why not |
|---|---|
| In the genesis of new networks, and in a notice for old ones | Two ways to one end. 0.3.0 refuses a genesis with over 31 elders, so its readers could not open a new archive. And "never fewer than 19" would need a constant of its own. |
| **Always in the root's notice** | Chosen. The genesis has the floor, and still ties the size for a merge to that. Every scenario with the old defaults keeps its case. The price is that a root's notice which 0.3.0 signs drops the sizes. |

## The attack on the design

- **Seats for nodes that cannot vote. It hit.** After `require-protocol`, most adults may be too old to vote. Two thirds of the adults would then include so many of them that no set gets ready, and no dead elder is ever replaced.
  So further seats go only to adults that are not ranked last. Without that, `a_section_in_which_most_adults_lack_the_rules…` fails.
- **Entries that do not fit. It hit.** 29 of the longest reports and the largest state are 498 KiB, where a change may have 480. An elder now makes and takes reports of at most 128 × 31 / seats observations, which is 92.
  A merge's commit had carried every report, which did not fit at 31 either. It now has a quorum's.
- **An old network does not get the whole gain. It hit,** and stays: the last row of the first table. Merging its sections would need a higher size for merges, at which sections merge every night.
- **One very large zone. It hit.** Such a section now seats fewer: see [the zones](bugs/zone-and-one-more.md#with-up-to-43-elders).
- A client with an older notice never works out seats, as it follows signed terms. A plain adult of 0.3.0 follows by proofs, which `an_upgraded_network_seats_more_elders…` shows.
- A merged section may fall back to protocol 4. It then keeps the target's elders, who are as few as that protocol wants.
- A re-founding still needs only 19 candidates, and seats as many as they allow.
- Seats flap as a section crosses 64 and 65 adults. Two in three such changes bring a handover anyway, so there is no rule against it.
- **A forwarder's quota. It hit, narrowly.** A stored chunk earned 32 requests, and a round through one member takes 43. It now earns 74, which covers 61 elders. A publisher that reaches all 55 plain adults spreads
  its rounds over them, and met no refusal in 1,600 single writes even with 32.
- Not changed: a gateway that follows names in 64 sections asks each elder, so it makes about 1,400 calls a second, and not 600.

## Wrong guesses

- We expected the simulator to give the upkeep. It has 0.25 GB a month for an elder of 43, and real processes send six times that for the same churn. The simulator has no handshakes or keep-alives.
- `lab idle` gave 6.8 KB/s both ways for such an elder, three times the figure above. It begins 30 s after the growth, and ours waited for 150 s.
- Passing votes on more cheaply changed nothing at 43: both builds gave the same figures, as no height lasted long enough.
- We expected 100 drops among 300 nodes to stand in for the full size. [Three stopped a section](../docs/scale.md#a-tenth-is-lost-at-once), where the drawn drops predict 0.6. A node each second is a fifth of that network each minute, so its sections
  are far smaller than those of 25,000. That may explain the drawn figure. A later run of 42 drops had two stops, which were traced second by second:
  - A section of 34 had 22 seats, and one dead elder. The drop took five more, which a draw counts as borne. Churn took two more within 7 s, before any was removed. So the draws miss those who die while the dead are being found.
  - The other section merged twice within 19 s of the drop, and still listed a dead member at 35 s. It was deciding entries all the while, so it counts as stopped only by the run's definition. A later trace, with smaller sections, had dead adults stay for 43 s
    through two merges and two splits. Each of those seats mostly new elders, and a new elder counts 7 to 11 probes of its own before it reports anyone. We left that, as nobody is removed on hearsay.
- So the small run does not test the formula. Its first three drops, in sections of full size, drew no lost quorum in 6,000. But its joiners all go to one section, so by the fifth drop others had 19 seats, and about 1% of the draws lost one.
  Ten nodes also die of churn while a drop's dead are being found. These are one section's chances, by formula:

  | seats | the drop alone | and ten more deaths among 25,000 | among 300 |
  |---|---|---|---|
  | 43 | 0.001% | 0.001% | 0.02% |
  | 19 | 0.17% | 0.17% | **0.76%** |

  Two or three sections of 19 give the 2% of lost quorums that was seen.
- We hoped that a profile would make 100 drops at full size cheap. It is flat: hashing has 9%, and no other function has 6%. So `--worst-of` plays each section's worst draw of many in one drop.

## What was run

`sim resize` passed 166 seeds, and `sim defaults` 42. Real processes have run with up to 124 nodes. The run with 400 sections was not made again.

Each section's worst of 100 drops was played once at 25,000 nodes, at 2e96b45e: none of 257 sections stopped, and the closest had no elder to spare. Of 2,000 further draws, 8 would have left some section no quorum.
At 6,400 nodes none of 64 stopped, and all were whole after 19 s. A new run with 400 sections got no further than its calm phase, for lack of processor time.

## The details, as of 0.4.0

**How many elders** follows from the state, and is always 3f + 1. A young network has 1, 4, 7 and so on, as its adults allow, up to the 19 of its genesis. Further seats
take at most two thirds of the adults, and go to none that is ranked last: 22 from 33 adults on, and 43 from 65. They are added only as far as no more zones then exceed their cap, or f, than with 19. A section goes by the root's notice that it has adopted,
and only under the rules of protocol 5 ([why 43](seats.md)).

**Who the elders are** follows from the state too. They are the adults with the lowest hashes of their addresses, with no
more than f - 1 from one zone while there are other candidates. It is f if f is 1, or if two zones have over three fifths of the adults ([why](bugs/zone-and-one-more.md)). An adult that has been ranked last comes behind all others,
for 1,000 entries, not counting those that only publish versions. A node's zone is its invite's label, or else its provider by [the steward's table](../docs/commands.md),
or else the /16 (/32 in IPv6) that its packets come from.

- **The odds for 43 elders leave zones out.** A section with only 13 to 28 adults outside one zone seats 19 to 40.
- **A section that merges or splits several times in a row can list a dead adult for over 40 s** ([seats](seats.md)).

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

With `--elders 31` or fewer, every section that has so many adults seats that number, and `--split-at` is 45 or twice `--merge-at` by default. So `--elders 19` gives the sections of 0.3.0.
With more, a section seats 19, and further elders as far as they are within two thirds of its adults, and it bears the loss of a zone as well as 19 would.

- **No sections merge for it.** So 25,000 nodes that have split at 45 stay in about 390 sections, which then seat 28 to 43. A sudden loss of a tenth stops one of them with a chance of 2.8%. That was 49%, and is 0.25% in a network
  that has split at 64. Resize early.
