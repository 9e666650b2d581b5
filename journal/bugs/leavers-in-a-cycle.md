# Two waves of leavers took the last copies

**L1. Fixed.** Two waves of leavers counted on each other's copies, and all were let go, with no liar and no failure.

**How it showed.** The nine keepers of a chunk left on the proofs of the next nine, which had extra copies. Those asked to leave too, before the first had gone. No copy was left.

**Cause.** There were two rules. For its share a leaver needed proofs, which leavers refuse, and it counted them again after every entry. For an extra copy it needed only four
who *said* that they had it, which leavers do, and it never looked at those again.

**Fix.** There is one rule, in `custody/leave.rs`: for every file that it has, a leaver needs four proofs from adults that stay.

- Extra copies are proved like the others, also those of another section. `handoff` still brings them to their holders, but no longer decides anything.
- A proof lapses when its prover goes, or is heard to be leaving. All proofs lapse at a split or merge. A chunk that arrives after the node has closed is owed too.
- A leaver that is unsafe again says so, and the elders then drop its request. One that is let go all the same joins again, as before.
- `node leave` says what holds it up: too few adults, no room, copies that it cannot read, another section, or its own admission.

A trial fix remembered who had said yes. That closes the cycle, but keeps two rules, and takes a file's length for a sound copy.

**What is not exact.** A prover may have begun to leave without this node having heard.
That cannot close a cycle: such a prover owes the chunk itself, and cannot count on this node. And no stranger gets a byte of a *withdrawn* chunk. So if that belongs to another section, four holders' word must do. They [check their copies first](leaver-with-a-rotten-withdrawn-copy.md).

**Tests.** `later_leavers_do_not_count_on_earlier_ones_that_count_on_them`, `an_extra_copy_needs_four_proofs_too`, `a_proof_counts_only_while_its_prover_stays`.
`a_leaver_does_not_wait_for_proofs_of_a_withdrawn_chunk_that_no_stranger_gets` guards the exception.

**Cost.** Four proofs of a kilobyte for each extra copy. By the estimate in [leaving.md](../leaving.md), that is two more minutes for each 17 GB of them on a home link. An audit needs one more request for each copy on a leaver. `status.json` has a new field, `held_up`.

## The attack

The exception for other sections was real: a node gave up its copy on the proofs of adults who had all asked to leave (`a_leaver_does_not_count_on_leavers_in_another_section`). A leaver now proves
nothing to anyone, and an audit reads from it instead (`a_holder_that_is_leaving_counts_until_it_has_gone`). Splits, merges, late requests and chunks that arrive after closing were attacked by reading, and by
new seeds of `sim exodus`, `sweep`, `defaults` and `cramped`. They showed no cycle.
