# A leaver that had to wait stood in for nobody

**P28. Partly fixed.** A node that had asked to leave fetched nothing in the place of lying, silent or full holders, however long it waited.

Still open: a waiting leaver does not stand in for a liar that says it is leaving too and lists no chunk, so where fewer than five honest adults stay, a chunk can keep fewer true copies than it could. Expected to fail: `waiting_leavers_stand_in_for_liars_that_say_they_leave`.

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
- **Broken, and open:** if they list nothing, there is no claim to challenge. In the network of seven, the leavers had not stood in after 13 minutes, on all four seeds. Those who stay pass every leaver over, so this costs a copy only where too few stay.
  No fix has been tried. Leavers could count each other only for the chunks that they claim. But then each of many would reconcile a far wider share with all the others, which once held them up on slow links.
