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
Elders make it wait longer for each growth, up to a day.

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
- Two adults that shrink in the same entry each count on the other, so coverage can end below the plan, and even below five.
