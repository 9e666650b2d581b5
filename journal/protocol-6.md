# The step to protocol 6

0.6.0 speaks protocols 5 and 6, and no longer 4. Under the new rules every collection without a version skips its numbers in a re-founded section, and no state sheds the mark of a name. That closes [two ways](bugs/refounding-drops-versions.md#always-skip) in which `NAME@N` got other bytes.

## Why 0.5.0 stayed at 5

The step stops the writers of 0.3.0 in a network that is upgraded from there, and only this one fix needed it then.

| option | outcome |
|---|---|
| Speak 4 as well. | By reading: a program of 0.3.0 saves nothing in a section whose rules are two ahead of its own (`State::takes_writes`), and sections get there by themselves. |
| Sections start on 6 only by a re-founding or the root's word. | By reading: it weakens E84, that they start new rules by themselves. |
| Stay. | Chosen for 0.5.0. The [hash in the tip](bugs/like-branches-of-a-fork.md) turned out to need no number. |
| **Speak 5 and 6.** | Chosen for 0.6.0, which has new messages too. A running network of 0.3.0 goes by way of 0.5.0. |

## What the rule needs around it

**An order seats only upgraded nodes,** and starts under the newest rules. The steward's ledger is then no longer read for the names to close: a name is either in the stopped state and marked, or has no version and skips by the rule.

**A merge goes on under its target's rules,** which may be those of 5. A new name could then get a version 1.

| option | verdict |
|---|---|
| Upgraded elders of the merged section hold back first versions under a re-founded prefix. | The plan. But its elders are the target's, and all may be old. |
| The merged section takes the higher rules. | Old elders compute the commit, by their own rules. |
| **A re-founded section under the rules of 6 does not seal until its target has them too.** | Chosen. Those who decide that are all upgraded. Both sides go on working meanwhile, but a target that is short of adults waits for its own upgrade. |

`a_re_founded_section_merges_only_once_its_target_has_the_rules_of_6` shows it.

## What the step showed of the simulator

One more entry at a network's start gives every seed other addresses. Eleven scenarios failed with that. To tell luck from harm, we ran each of the measuring ones on further seeds, with nodes that stop at protocol 5 and with those that go on to 6.

| scenario | under 5 | under 6 | cause, and what we did |
|---|---|---|---|
| `a_leaver_needs_four_proofs_…` | fails on 10 of 12 seeds | | A leaver waits up to a minute for a dropped proof. The test now waits until it asks again. |
| `a_read_hedges_past_hung_holders_…` | | | The one holder that answers was the client's first choice, so it never hedged. That one now hangs. |
| `a_newcomer_with_a_small_disk_…` | 2 of 30 | | [An older bug,](bugs/small-newcomers.md) since fixed. |
| `paused_holders_of_a_withdrawn_chunk_…`, `holders_without_allowance_…` | | | Both holders were among four elders, so the section stopped and could not remove them. That is [another bug's](bugs/liars-keep-a-leaver.md) case. The set-up now leaves a quorum. |
| `a_section_that_restarts_on_little_processor_time_…` | 27 to 30 peers | 30 to 45 | The restart came a second after the joins. In the run that we traced, 945 pairs met only to fetch entries that they had skipped as newcomers. The section now comes to rest first. |
| `the_order_at_a_source_…` | 2 to 40 s | 10 to 43 s | The limit was 15 s. The time is that which the busiest source's link needs, 0.42 s for each chunk, and the addresses decide its part. The limit is now the same multiple of that time. |
| `fifty_newcomers_…` | 1.13 to 1.42 times the links' time | 1.08 to 1.61 | Both have a mean of 1.3, and the limit is 1.5. It now holds for the mean of three layouts. |
| The expected failure `repair_is_in_time_after_eight_neighbours_…` | late | in time | It takes addresses that leave much to a few. It keeps its old ones. |
| `s26_last_copies_go_first_…` | 3 to 62% early | 0 to 52% | See below. The limit is 25%, and each protocol passes 5 or 4 of 10 seeds. |
| `s26_after_thirty_crowded_deaths_…` | 14.2 to 20.8% early | 16.4 to 18.1% | See below. The limit is 14.3%, and only the test's own seeds under 5 pass. |

Four of those changes had made a test laxer for its old run. An [independent test](checks/0.6.0-protocol.md) has put each old run back beside the new ones, with its old limit.

**The last two show a weakness that is older than the step, and that we did not mend then.** Last copies go first less strictly than those tests claim. A source gives one copy in four to its askers in turn, as a need is only the asker's word, and the traces show that very pattern.
In some layouts the others' share then grows further. By reading, that is when few nodes fetch the last copies: each has two requests out, and these wait behind a second of the link's backlog.
The cures to try are a rarer turn, which gives liars more of a link, and a wider window for last copies. Either moves every scenario of repair.

[Both cures were tried later](last-copies-first.md), and the tests now hold the shipped rules. [The others' outcomes](loosened.md) are recorded too.
