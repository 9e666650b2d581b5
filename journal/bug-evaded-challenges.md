# A holder that gave nothing to anyone was never found out

**P4. Partly fixed.** A lying holder could answer every challenge with an excuse, and then nobody stood in for it.

Still open: nobody stands in for a lying holder that tells the next node in line that it has no chunks, so only the spares make up for it. Expected to fail: `a_holder_that_claims_nothing_is_stood_in_for`, `a_holder_that_disowns_the_chunks_around_a_challenged_one_is_stood_in_for`.

**How it showed.** In an outside review's scenarios, without spares, chunks still had four true copies after 180 s.

**Cause.** After a failed read, a challenge asks whether the chunk is still listed. "Busy", silence, and a list without that one chunk all ended it without a verdict, however often.

**Fix.** Each of those is an excuse, and is followed by another challenge after 3 s. Three without a proof between them are a failure. An honest node that has deleted many chunks must not fail for the challenger's
old news. So a claim that is taken back starts a reconciliation, and the next challenge is for what the neighbour claims then. A chunk that only another member has named may be made up, so it counts only if the
neighbour lists it in bulk and not alone. A first trial counted it always, with which one member's gossip could have made honest nodes fail.

**Tests.** `a_holder_that_is_always_busy_when_challenged_is_stood_in_for`, `a_holder_that_disowns_each_chunk_that_is_challenged_is_stood_in_for`, `a_holder_that_answers_all_but_challenges_is_stood_in_for`.

**What is left.** An adult stands in only for what it has seen itself, and it sees only the chunks of its own share. So it cannot catch a liar that claims none of those. To close that, the holders would name a
chunk that the liar has lacked for a minute, the next adult would have them prove that it exists, and would then treat the liar as full. That was not tried.

**Cost.** An honest node that is too swamped to answer three challenges is stood in for until it passes one. No format has changed.

## The attack

A holder that disowns the chunks *around* a challenged one too is found out by its fellow holders, but the next adult does not stand in unless they share another chunk
(`a_holder_that_disowns_the_chunks_around_a_challenged_one_is_stood_in_for`). That is the open case by another route: the liar need claim nothing only towards that adult. No list can close it, as the liar sees who asks.
By reading, false suspicions cannot make an honest node fail, and one that has failed is cleared by its next proof. Real overload was not tried. The three fixed cases pass six other seeds.
