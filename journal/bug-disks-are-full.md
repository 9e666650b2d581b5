# `put` said that the disks were full when they were not

**W17. Partly fixed.** `put` ended with "the disks are full" on a forwarder's word, and still does for disks that are full only because of an outage.

Still open: during or just after an outage of a section's few large disks, `put` can end with "the disks are full", although it would succeed some minutes later. Expected to fail: `a_write_is_refused_for_full_disks_only_if_they_stay_full`.

**How it showed.** Both were found by reading, and now have tests. One forwarder that answered "full" for two holders ended a write after 3 s. In the simulator, with seven large disks among 20, of which two had just died,
a write was refused for full disks and saved a minute later, with no node added. That took a rare seed, so the test uses the plainer case in which the large disks come back.

**Cause.** A write took any "full" for the holder's own, also one that came through a forwarder. In the second case the holders say it themselves, and at that moment they have no room. We have not traced what frees it.

**Fix.** Only a holder's direct answer counts. Test: `a_forwarders_word_does_not_make_a_holder_full`.

**What is left to try.** The second case has had no attempt yet. A holder could say "making room" for as long as its section is still adjusting to a loss. Or `put` could wait the three minutes that repair may take,
but it is documented to end at once on full disks.

**Cost.** If two holders are truly full and can be reached only through a forwarder, `put` waits out its patience, and then says that too few holders take the chunk.

## The attack

The fix was only read, and nothing was found. The open case has still had no attempt. Its test fails for the stated reason on each of four more seeds.
