# A leaver that had to wait stood in for nobody

**P28. Fixed.** A node that had asked to leave fetched nothing in the place of lying, silent or full holders, however long it waited.

**How it showed.** One run of `sim forgery` broke the 180 s. Two holders lied, and the sixth adult was a leaver that was still waiting. The adults behind it had the chunk, so there the judge looked too strict.
But nobody need be behind it. In a network of seven with two liars, two leavers waited for good, and a new chunk kept three true copies where five nodes could serve. So the judge is right, and is unchanged.

**Cause.** A leaver went by the signed state alone, as if it would be gone in a moment.

**Fix.** After 40 to 60 s, a leaver stands in like any adult. It still fetches no spares, and counts other leavers as holders, or each of many would fetch the chunks of all. Those who stay still pass it over.

**Tests.** `waiting_leavers_stand_in_for_lying_holders`, `a_waiting_leaver_that_is_next_in_line_stands_in_for_liars_and_not_for_leavers`. Both fail without the fix.

**Cost.** A leaver must have what it has so fetched proved too, which can put its leave off. Those fetches are as little pressing as spares. No format has changed.

By reading: a leaver that has closed fetches nothing for up to 50 s, and leavers do not look for shirkers among each other.
