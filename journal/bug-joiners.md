# A crowd of newcomers waits for the adults' uplinks

**P38. Partly fixed.** Newcomers served nobody, so fifty of them needed more than the adults' links carry in three minutes.
They now serve each other, which takes a third off the time in the simulator. `joiners` still fails.

**Who found it.** The release check of 0.4.0, and an independent test at a new seed. In `joiners`, 50 nodes join 30 adults with 1,200 chunks of 16 KiB, at 30 KB/s. Seven neighbours go 25 s later.

**What the links can carry.** The newcomers will keep 9,000 copies, or 151 MB. By the deadline the old adults' links carry 147 MB, with headers, repair and all else. They really sent 8 to 19 KB/s of chunks each, while a newcomer's link had 4 to 7 KB/s of anything.
All 73 links together would need 70 s. The first to be promoted must also have all that they would hold among the old adults, which was up to 470 chunks more.

**Fix.** A newcomer that has been fetching for 5 s offers its chunks to the other newcomers, and asks each for one chunk at a time (`custody/repair/fellows.rs`). An offer counts as no copy, and whoever fails once is not asked again.
A newcomer also takes first what it will keep, and then what it would hold only for now. No message has changed, and older nodes ignore these offers.

| | the simulator: last promotion | real processes: adults of 50 at 188 s | chunks sent by a newcomer |
|---|---|---|---|
| 0.4.0 | 286 s, [as measured then](slow-links.md) | 10 | none |
| first what it will keep | 288 s | not run | none |
| offers | not timed | 17 | 12 to 14 KB/s |
| both | 199 s | 7 | 11 KB/s |
| both, and two chunks at a time from each (rejected) | 214 s | not run | |

Each figure is one run. The real ones have different keys, and cannot be compared: they began with 292, 321 and 613 short chunks. Promise 5 held in all three, within 92, 128 and 89 s.
So **the order's own gain is not shown.** It stays because, with offers alone, over 9,000 copies had moved while 33 newcomers still waited.

**Tests.** `fifty_newcomers_are_adults_within_twice_the_time_that_the_links_need` now allows only 3/2 of that time. `newcomers_that_withhold_what_they_offer_keep_no_other_waiting` has the liars.

**Cost.** Offers take 0.5 to 1 KB/s of a newcomer before headers, and it keeps 10 to 35 more connections. In a crowd, the first promotions can come later. One lost answer ends the use of that newcomer as a source.

**What is left.** In the last run, one half of the section had three adults and 31 newcomers. Those need 6,300 copies from 42 links, and then about 2,500 more for the first promotions. That is 150 s on perfectly used links, and the admissions alone took 25 s.
But sources serve the oldest newcomer first, so after 165 s the youngest had 25 chunks, and little to give. Untried: newcomers serve each other evenly; several are promoted by one entry, and so need only what they will keep. The second changes a rule for entries.
