# A zone could hold all of a section's spare seats

**P13. Partly fixed.** A zone could have six of 19 seats, so its loss left the section nothing to spare.

Still open: a section that has over three fifths of its adults in two zones, or too few outside its largest zones to fill the seats, takes no writes if one of those is cut off and one more elder dies before the handover, until the zone is back. Expected to fail: `a_section_that_is_mostly_in_two_zones_survives_the_loss_of_one_and_one_more_elder`.

**How it showed.** In 2 of 386 sections of a large run, with a node dying every second. An outside review built it in the simulator, with five equal zones.

**Cause.** `State::preferred` moved an adult back only if f of its zone were ahead of it.

**Fix.** It does so after f - 1, which is five of 19, unless the two largest zones have over three fifths of the adults. With 7 or 13 elders it is one or three seats.

**Test.** `a_section_survives_the_loss_of_its_largest_zone_and_one_more_elder`, in twelve sections.

**Cost.** The rule for seats has changed, so a history from before can have a handover that is now invalid. Seats that large zones give up go to others, and liars take care to be alone in their zones.
These are the times a year that some section seats too many of them, if 2% of all nodes lie (`examples/capture.rs`):

| honest homes | elders | before | always f - 1 | now |
|---|---|---|---|---|
| each in a zone of its own | 19 | 0.06 | 0.06 | 0.06 |
| providers with 20%, 15% and 10% | 19 | 0.07 | 0.06 | 0.06 |
| | 13 | 3.0 | 3.7 | 3.7 |
| two providers with 40% each | 19 | 0.20 | **1.5** | 0.21 |
| | 13 | 10 | **85** | 9.4 |

## What is left, and why

The first trial always allowed f - 1. That ended the bug wherever a section has four zones, but made a capture seven times as likely where two providers have most homes.
No rule avoids that. To outlast either zone and one more elder, a section must give at least nine seats to the ten or so adults outside them, and cannot tell the liars among those from the others.
A capture can fork the history for good, and this bug only makes writes wait. So those sections keep the old rule. With three zones or fewer, no choice of seats outlasts even the zone alone.

## The attack

Nine sections with one to seven zones, 4 to 19 seats and 8 to 24 nodes each lost three elders in turn, and gained three nodes. That took four to six handovers, and there was none in the 200 s after. By reading, the rule does not look at who sits, so it cannot go round in circles.

What is left was put too narrowly. A zone also gets f seats if the others cannot fill the rest: with seven seats and five zones, one had two. By counting, so it is with 19 seats and zones of 9, 9, 9 and 3 adults. No choice of seats avoids that.

## With up to 43 elders

A quorum of 43 takes 29 adults outside a zone, where 19 take 13. So at first a section of 66 stopped with a zone of 42, which it had outlasted in 0.3.0. That broke a promise.

**Fix.** A section takes the most seats at which no more zones exceed their cap, and no more exceed f, than with the seats of the genesis.

| large zones among 98 adults | none | 39 and 39 | 44 and 44 | 69 | 70 | 78 | 85 | 86 or more |
|---|---|---|---|---|---|---|---|---|
| seats | 43 | 43 | 28 | 43 | 40 | 28 | 19 | 43 |

| option | why not |
|---|---|
| Always 43, and `--elders 19` for an archive with one large provider | The default would be worse than 0.3.0. |
| Only so many that those outside the largest zone are a quorum | It misses two large zones. And where all nodes are of unknown zone, it gives up seats for nothing. |

**Cost.** A section with 28 seats is captured by ten liars, and not 15. In 0.3.0 it was seven. Liars can bring that about: where all honest adults are in one zone, 13 from elsewhere become a quorum of 19, as in 0.3.0.
A section that hovers between 12 and 13 adults outside its one zone goes between 43 seats and 19, by ordinary handovers. The odds in [seats.md](../seats.md) leave all this out.

**Tests.** `a_section_outlasts_as_many_of_its_zones_as_it_would_with_19_seats` tries up to three large zones among 40, 66 and 98 adults. Without the fix it first fails with zones of only 17 and 15 among 40, so the fault was wider than we had thought.
We had also thought that 19 seats outlast a zone with 78% and one more elder. They never did, as such a zone has f seats.

**A second cause.** With 38 of 66 adults cut off and one more elder dead, the 27 others were just a quorum, and still removed nobody in three seeds of four. In the one that we traced, an elder had watched only dead members.
An elder that hears nobody sends eight probes at a time, in turns. But turns were dealt only among the probes that were due at one instant, so the same dead members took them all, and that elder never gave a verdict. A member now keeps its turn until its probe is due, and all four seeds pass.

## The details, as of 0.4.0

- **The cap on a zone's seats holds only while other candidates exist.** When a fifth of 9,900 nodes was cut off, two of some 400 small
  sections had no quorum until it was back, probably for that reason ([fleets](../fleets.md#9900-on-34-machines)). A zone at the cap leaves one seat to spare,
  and none where two zones have most of a section's adults. A section with 13 to 28 adults outside one zone seats fewer than 43, so that they are a quorum. It then bears fewer liars and deaths ([why](zone-and-one-more.md)).

## Tried again with 43 elders

With f - 1 seats for every zone, both expected failures pass, also that with 42 of 66 adults in one zone, and so do the three other scenarios with one more dead elder. It was not kept.
The odds of a capture are those of the table above. And every node works the seats out for itself, so 0.4.0 would refuse such a handover: the rule needs [another protocol](../protocol-6.md).
