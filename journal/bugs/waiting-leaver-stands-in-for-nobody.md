# A leaver that had to wait stood in for nobody

**P28. Fixed.** A node that had asked to leave fetched nothing in the place of lying, silent or full holders, however long it waited.

**How it showed.** One run of `sim forgery` broke the 180 s. Two holders lied, and the sixth adult was a leaver that was still waiting. The adults behind it had the chunk, so there the judge looked too strict.
But nobody need be behind it. In a network of seven with two liars, two leavers waited for good, and a new chunk kept three true copies where five nodes could serve. So the judge is right, and is unchanged.

**Cause.** A leaver went by the signed state alone, as if it would be gone in a moment.

**Fix.** After 40 to 60 s, a leaver stands in like any adult. It still fetches no spares, and counts other leavers as holders, or each of many would fetch the chunks of all. Those who stay still pass it over.

**Tests.** `waiting_leavers_stand_in_for_lying_holders`, `a_waiting_leaver_that_is_next_in_line_stands_in_for_liars_and_not_for_leavers`. Both fail without the fix.

**Cost.** A leaver must have what it has so fetched proved too, which can put its leave off. Those fetches are as little pressing as spares. No format has changed.

By reading: a leaver that has closed fetches nothing for up to 50 s, and leavers do not look for shirkers among each other.

## The attack

A second developer ran these in the simulator.

- **It held:** three of 20 adults had to wait for two minutes, beside eight full neighbours, among nothing but nearly full disks, or beside two liars. On 32 runs they gained up to 230 files between them, and all got away.
  That took under a minute more, and once 234 s. Every chunk had five true copies or more afterwards.
- **It held:** two liars that say they are leaving, and list chunks that they do not produce, were stood in for within 180 s.
- **Broken, and since fixed:** if they list nothing, there is no claim to challenge. In the network of seven, the leavers had not stood in after 13 minutes, on all four seeds. Those who stay pass every leaver over, so this costs a copy only where too few stay.

## The second fix

Where fewer than five usable adults stay, a waiting leaver counts another only for the chunks that it claims. For each chunk it passes over three at most, as no more may lie. So it looks no farther than the eighth place,
which is within its share anyway if the network has three spares or more. `waiting_leavers_stand_in_for_liars_that_say_they_leave` fails without it.

The first try had no such limit. Each leaver then heard of a new chunk before it heard that the other leavers had it, and fetched it. In the simulator 27 of 30 honest adults asked to leave, with two spares and uplinks of 30 KB/s.
While they waited, 100 chunks were written, and then ten nodes joined. Each figure is of one run:

| | before | with no limit | now |
|---|---|---|---|
| fetches for those 100 chunks | 249 | 2,418 | 503 |
| seconds from the joins until all had left | 117 | 580 | 103 |

**Cost.** While fewer than five stay, a new chunk can get up to three more copies, on leavers that must then have it proved. No format has changed.

**The second fix was attacked by another developer.** Three of 14 adults stayed, three said falsely that they were leaving, and eight leavers had only 15% of room to spare. With no, two or four spares they stopped fetching, kept within their capacities,
and left once others had joined (`small_leavers_that_stand_in_for_false_ones_come_to_rest_and_get_away`). Nothing broke.
