# Deposed elders go on after a cut has ended

**Open.** No fix has been tried. It takes a re-founding while the old elders are alive, and cut off. Their chunks stay unreadable until they yield, and they go on acknowledging versions, which are then undone.

**Found by** an independent test of the core, on real processes, in two ways.

| case | they yield after | cause | expected failure |
|---|---|---|---|
| The network has one section, and the new elders restart before the cut ends. | a day, by reading. It was watched for twelve minutes. | Only the new elders remind the old ones, and they keep that list in memory. The first section never looks from outside. | `old_elders_who_went_on_by_themselves_yield_although_the_new_ones_have_restarted` |
| A whole section was cut off, and was re-founded with fresh nodes. | up to ten minutes | Fresh nodes know nobody to remind. | `a_whole_section_that_returns_after_it_was_replaced_yields_within_three_minutes` |

Restarting an old elder ends either.

**A fix to try.** Let the elders take turns at the look from outside, so that a section makes one every 15 s whatever its size. Let the first section make it too, by asking the stable contacts and its tickets' nodes.
