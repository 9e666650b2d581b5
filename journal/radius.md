# The radius, and how a node divides its disk

Each adult has an XOR radius in the signed state, and shrinks it when its share does not fit its disk. It gives up only addresses that
enough other adults cover, so a section that fills up keeps its radii and refuses publishers. The disk itself is a cache that is ordered
by rank, so the room of the spares is always there for repair.

The figures at full size are in [custody.md](custody.md), and the rules are in [docs/custody.md](../docs/custody.md).

## The problem

In 0.2.0 a section was full once two of some chunk's five closest adults were. With 7 of 60 disks a tenth of the others, `put` stuck at
11% of what the disks could hold. Lowering `--capacity` freed nothing.

Trials before the code gave the share of the best possible that a section of 49 holds:

| | the closest keep it | a full adult steps down | radius |
|---|---|---|---|
| equal disks | 66% | 66% | 99% |
| 7 of 49 are a tenth of the others | 12% | 66% | 99% |
| 20 GB to 2 TB, evenly on a log scale | 5% | 43% | 94% |

## Choices within the design

**A radius is absolute, in sixteenths of a halving.** One that was relative to the section would move chunks at each split. One step
gives up 3 to 6% of the addresses, and the least radius is a thousandth of the section, so a member can cause 160 entries by shrinking.
Elders let it grow by 320 steps without a wait, and then by 240 a day.

**Shrinking asks for the next holders' word, and not their proofs.** The plan was a partial leave, with four proofs for each chunk. But the
node keeps its copies until five adults ahead of it have proved theirs anyway, so proofs would add no safety. They would add a second
stage, for the chunks that are written meanwhile. The word is still wanted: without it, one shrinking after another could make holders of
nodes that have yet to fetch anything.

**A floor on coverage, in place of a reserve.** The plan was for holders to keep back room for a night's absences. A node now shrinks only
where the planned number of other adults cover the addresses. Once it cannot, its share grows to 90% of its disk and it refuses publishers.
At that point the section still has room for all its spares, and those yield to a holder's copies. With 8 planned copies, two thirds of the
disks hold five. It also lets an elder tell from the signed state whether "full" is an excuse, which replaced a census of all adults.

A young network plans for half its adults, but at least five copies. Otherwise one small disk among eight would make it full.

**Growing is joining again.** An adult with room to spare aims at an unlimited radius, and cuts that down as it learns what there is,
exactly as a newcomer does. Doubling step by step would have needed an estimate of what lies outside the radius, and six days to undo one bad hour.

**Real free space counts.** The node's capacity is the lesser of its owner's limit and what the disk has. So a disk that fills up with
holiday films shrinks the radius before any write fails.

## Shrinking together, and below five

Neighbours fill up together, and each counted on the others. At first elders kept in mind who had seen the last entry. An attack on that found three holes:

| the case | before | now | test |
|---|---|---|---|
| 15 adults trim at once, and their first requests keep arriving. A lying elder could do the same. | The least coverage fell to 5, for a plan of 7. | 7 | `a_late_request_does_not_count` |
| Three of the seven disks that cover half of a section are cut to a tenth. | The last to shrink stopped at addresses that four others cover, and stayed far above its capacity. | All get below it. | `small_disks_over_the_same_addresses` |
| Four neighbours in a full section are cut to a quarter. | The same. | The same. | `nodes_get_below_a_lowered_capacity` |

**The request says what it counts on.** A *trim* is valid only if the planned number of others cover what it gives up, after the entry's earlier trims.
That is a function of the signed state, so elders remember nothing, and a lying one can do nothing.

**A node that cannot keep a holder's copies has no floor.** There was one of five, because what fewer cover fell to the *closest* of the rest, which is
nearly always a small disk. Now the rest go by distance divided by the square of the radius. What we tried on the way:

| option | |
|---|---|
| A floor of five, as a rule of validity | By reasoning: it stops the lying elder, and leaves the other two cases. |
| One trim in each entry | 150 adults that filled up together needed an entry each, and each entry has them all plan afresh. |
| No floor for anyone, and the radius only as a weight | By reasoning: the least code, but sparse addresses would always be far from covered, and whoever is near them overfull. |
| Distance divided by the radius itself | By arithmetic: where the large disks are three radii away, a small one gets three times its share. |
| No floor once a holder's copies take 85% | A section that only fills up went below five (`s41_a_section_that_fills_up`). At 98% it does not. |
| Not counting what falls to a node from outside its radius | In 5 of 10 runs of the last two cases, a large disk stayed a holder of more than it could store. Counting it leaves 1. |

## Wrong guesses

- We first checked coverage at each chunk that was given up. A small disk has only two or three chunks in one step, so addresses between
  them lost their cover unseen. It is now worked out exactly, from the ends of the ranges that the radii cover.
- A test filled a section to 1,499 chunks of a possible 1,500, which looked like success. It meant that nobody had refused in time: one
  holder took the chunk, the others fetched it as repair, and the publisher's retry then got its receipts. A publisher now asks for room first.
- In a section that was full, honest nodes were demoted. They had said "busy" while they tried to make room, and could not, as too few others
  had the copies that should go. There they now say "full".

## Limits

- A publisher that has a grant can use the room for repair, by sending its chunks as a node that hands them over would.
- Four colluding neighbours can make a newcomer, or an adult whose disk is 80% full, shrink by all claiming chunks that do not exist.
- What falls to a node from outside makes it shrink only until its own addresses take 3% of its disk, if four neighbours are full too. With room for fewer than six copies it can stay overfull ([the deadlock that there was](bugs/full-section-deadlock.md)).
- Where holders' copies alone nearly fill every disk, one forced shrinking forces the next. Among 150 adults without spares, at 91%, that made three entries a second, and the scenario took
  four times the processor time. So nobody is forced in a network without spares. With spares it takes the loss of about a third of a full section, and we have not measured how many entries follow.

## The details, as of 0.4.0

A node *trims* its radius when its share does not fit its disk, giving up only addresses that enough other adults with room cover. It waits until four of the next holders say that they have the chunks. If even its copies as a holder do not fit, it is *forced*: it shrinks at once, whoever covers the rest, and just so far that they do. To grow, it makes room and fetches first. If radii have been forced so far down that under four adults cover some address, an adult with room grows to relieve its full neighbours, and fetches first only what it has room for.

| of the capacity | what happens |
|---|---|
| 50% | If its share takes less, a limited radius grows, at most once a day. In a section that has no adult to spare, the threshold is 72%. A newcomer, or an adult that grows, widens the radius that it aims at until the copies that it has really fetched take half. |
| 3% | A radius is forced no further once a holder's copies within it take less, if four neighbours are full too. |
| 85% | If its share takes more, the radius shrinks until it takes 80%. Where four neighbours are full and under four cover some address, it grows every ten seconds for as long as its copies as a holder stay below this. Liars could invent chunks, so those that an adult lacks count only once its own copies take 80%. |
| 90% | If its share takes more even so, it refuses publishers. It fetches no spares beyond this. |
| 95% | If all its files take more, it deletes down to 92%: extra copies first, and then spares. |
| 98% | If its copies as a holder take more, the radius shrinks until they do not, even if too few others cover what it gives up, unless the network has no spares. |
| 100% | Only the copies that it needs as a holder may go this far. If spares keep a node above this for lack of proofs, it trims its radius until they fit. |

In a section that has no adult to spare, a holder also refuses a new chunk for which two of its other holders have no room. Repair would
only copy it into the room that those have kept.

Each grant has a **quota** on each node, for chunks of the last three minutes that under three neighbours claim yet. Such a chunk counts as all its copies, and together they may take half of
the room that publishers have left, or four chunks. Beyond that the node answers "busy", except to an elder. So single copies cannot outrun repair, and take its room.
