# Why the protocol's number is still 5

We built the step to protocol 6, and did not take it. It would stop the writers of 0.3.0 in a network that is upgraded from there, which we promise to keep working. Only one narrow fix needed it, and that waits with it in [a patch](patches/protocol-6.patch).

**What it was for.** Under rules of 6, every collection without a version skips its numbers in a re-founded section, and no state sheds the mark of a name. That closes [two ways](bugs/refounding-drops-versions.md#always-skip) in which `NAME@N` gets other bytes.

| option | outcome |
|---|---|
| Speak 5 and 6, as docs/upgrades.md has it. | Built. The 440 tests of the protocol's crate passed. On real processes, 0.4.0 was upgraded node by node, and a stopped network of 0.3.0 opened in place. But a running one must go through 0.4.0, which weakens D118. |
| Speak 4 as well. | By reading: a program of 0.3.0 saves nothing in a section whose rules are two ahead of its own (`State::takes_writes`), and sections get there by themselves. |
| Sections start on 6 only by a re-founding or the root's word. | By reading: it weakens E84, that they start new rules by themselves. |
| **Stay.** | Chosen. The [hash in the tip](bugs/like-branches-of-a-fork.md) turned out to need no number. |

The patch's rule was compiled, and never run.

## What the step showed of the simulator

One more entry at a network's start gives every seed another path. Of the 615 scenarios that ran with the bare step, 11 failed:

| scenario | what we found |
|---|---|
| `a_leaver_needs_four_proofs_and_needs_them_again_if_a_prover_goes_first` | Luck. Without the step it fails on 10 of 12 other seeds. A leaver waits up to a minute for a dropped proof, and the test gives it 30 s. |
| `a_read_hedges_past_hung_holders_and_then_avoids_them` | Luck. The one holder that answers was the client's first choice, so it never hedged. |
| `a_newcomer_with_a_small_disk_is_promoted_with_a_radius_that_fits` | **An older bug,** on 2 of 30 other seeds. In the run that we traced, the newcomer filled its disk before it cut its radius down, and asked for promotion while it was still deleting. It then lacked a copy that it had to hold. It has [since been fixed](bugs/small-newcomers.md). |
| Two of `s26_…`, `the_order_at_a_source_…`, `fifty_newcomers_are_adults_…`, `a_section_that_restarts_on_little_processor_time_…`, `holders_without_allowance_do_not_keep_…`, `paused_holders_of_a_withdrawn_chunk_…`, and the expected failure `repair_is_in_time_after_eight_neighbours_…` | Not traced. |

The patch has untested mends for the first two. Whoever takes the step should allow for the rest.
