# Repair misses its three minutes after some drops of 5%

**P9. Open.** If a drop takes more neighbours than a chunk has spares, the few that are left cannot send their share over home links in 180 s.

Still open: after a sudden loss of 5% of all nodes, some chunks can take over three minutes to have five copies again. Expected to fail: `repair_is_in_time_after_six_neighbours_have_gone_at_once`.

**How it showed.** In `sim outage`, and on real processes with slow links when six neighbours of 150 went at once.

**Cause.** The bytes do not fit the links. With those used perfectly, an outside review found 97.5% of the drops in time, against 97.0% now.

**What is left to try.** Six spares in place of four. In the review's small samples, that took the share in time from 97% and 86% to over 99.9%, for 22% more disk and 5 to 19% more traffic.
The intervals were wide, so it must first be measured on more sections.

**Cost.** Nothing has changed.
