# `put` said that the disks were full when they were not

**W17. Fixed.** `put` ended with "the disks are full" on a forwarder's word, and for disks that were full only because of an outage.

**How it showed.** Both were found by reading, and now have tests. One forwarder that answered "full" for two holders ended a write after 3 s. In the simulator, with seven large disks among 20, of which two had just died,
a write was refused for full disks and saved a minute later, with no node added. That took a rare seed, so the test uses the plainer case in which the large disks come back.

**Cause.** A write took any "full" for the holder's own, also one that came through a forwarder. In the second case the holders say it themselves, and at that moment they have no room. The shares of the absent nodes have fallen to them.

**Fix.** Only a holder's direct answer counts. Test: `a_forwarders_word_does_not_make_a_holder_full`.

A node also notes if its section loses adults while it has room for publishers. It says so in its answers until three minutes after there are as many again, or for 12 hours after the last such loss.
If a full holder says so, the write fails with another error: "the holders' disks are full until nodes that are away return or are replaced". `put` waits that out like any trouble that may pass, and says why.
Tests: `a_write_is_refused_for_full_disks_only_if_they_stay_full`, `full_disks_are_put_down_to_an_outage_only_for_a_night`, and for `put`, `a_put_gives_up_after_long_without_progress_and_sooner_on_full_disks`.

A node does not keep this over a restart. So if every full holder of a chunk has restarted during the outage, or was full before it, `put` gives the plain error. The disks are full then, but may not stay so.

**Cost.** If two holders are truly full and can be reached only through a forwarder, `put` waits out its patience, and then says that too few holders take the chunk.
For 12 hours after a loss has filled the disks for good, `put` waits its ten minutes before it ends, and one lying holder can have it do so at any time. The answer to a write without bytes has one more field.

## The attack

The fix for a forwarder's word was only read, and nothing was found.

A second developer saw the outage's test fail with that fix taken out, and pass on three other seeds. Five large disks that died in a section that could decide nothing gave no "full", on four seeds.

**The fix of [the room for repair](room-for-repair.md) brought this bug back.** A holder remembers that its neighbours had no room until it next hears from them. So ten minutes after all disks had been enlarged,
holders invited a chunk and then refused it as "full". On a slow uplink that came after a write's 3 s of patience, and ended it, on four seeds of six. A holder's first refusal of the bytes is now not final.
It makes that holder ask its neighbours again, and one that is full itself says so at the next question. That costs a write to full disks one more round at most. The test is `a_write_is_not_refused_for_disks_that_have_been_enlarged_since`.

That mend excused only a holder's first transfer. If that failed for another reason, as when the node was busy, the false error was back. It now excuses the first refusal of the bytes for lack of room, whenever that comes
(`a_write_is_not_refused_for_enlarged_disks_whose_nodes_were_busy_at_first`, seen failing).
