# Many leavers on slow links starved their own proofs

**H21. Fixed.** When many nodes left at once on slow links, their questions about late proofs filled the uplinks, and the proofs never got through.

**How it showed.** In the outside check's `slow-wild` at seed 303, 61 of 88 leavers took over 400 s. The record's censuses show that the next holders had nearly all chunks throughout, so only proofs were lacking.
In a smaller run, 71 of 100 nodes leave, mostly at 60 KB/s. Those that stayed sent 35 KB/s as reads, and 1 KB/s as proofs.

**Cause.** Proofs come last on a link, and leavers made three kinds of traffic that come before them.

- After each proof that timed out, the leaver read a kilobyte from that holder, to see whether it lies. So each late proof delayed the next. **That came with the fix of [H6](liars-keep-a-leaver.md).**
- Each leaver compared chunks with all other leavers every 5 s, and named every leaver each time.
- Each failed attempt made it ask all keepers again whether they have the chunk.

**Fix.** The leaver first asks the holder whether it has the chunk, which takes a few bytes. One that says so and withholds its proof lies as surely as one that serves a read. Only one that says no is read from, and if that
is true, the answer is as short. The rounds leave other leavers out, and a timeout no longer counts as a sign that a holder lacks the chunk. A holder whose proofs come late gets twice as long as its last one took, up to a minute, as a proof that is given up has used the link in vain. The rule for leaving is the same, and so is the proofs' place on the link, behind repair.

| | at 9196d54 | before this fix | with it |
|---|---|---|---|
| real processes: of 71 leavers, still there after 245 s | 65 | 69 | 4 |
| `many_leavers_on_slow_links_get_their_proofs`: the last of 50 has gone after | | 292 s | 105 s |

Each is one run. The first row's were on a crowded machine, and without the longer timeouts. On eleven other seeds the test takes 106 to 181 s.

**Cost.** A holder that lets its proofs time out holds each attempt up for a minute, and not 10 s. One that withholds its proofs, and does not answer that question either, is read from only once no chunk has got its proofs for three minutes. A leaver hears later that another has been restarted and stays.
Leaving still needs four proofs of a kilobyte or two for each copy, and waits while repair fills the links.

## The attack

The test fails on its counts of messages with the reads and the rounds put back, and passes on three other seeds. The run on real processes was not repeated.

An honest holder whose proofs are all late now says that it has the chunk, and is then taken for a liar. To see whether a leaver can go too soon that way, all nine nearest adults left, on twelve seeds and with 0, 2 or 4 spares.
The five next holders lost every proof and three in four copies, and restarted in turn. Whenever a leaver went, all five had the chunk, and nine who stayed. On three seeds some were still waiting after 25 minutes, with five holders proving nothing.
60 new seeds of `sim exodus`, 40 of `sim cramped` and 80 of `sim sweep`, from 8410000 on, broke no promise.

The longer timeouts have a price. With two holders that let every proof time out, a leaver in a section of 14 took 260 s with one chunk in the section, and 1,530 s with 300. At that rate a full share takes days.
