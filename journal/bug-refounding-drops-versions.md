# A re-founding dropped acknowledged versions

**L12. Partly fixed.** Versions that cut-off elders had acknowledged stayed lost after a re-founding, although the nodes that had them came back.

Still open: if a name gets a new version after a re-founding and before the old nodes are back, the versions that only they knew of stay out of its history, though their links still work, and so do such versions whose grant has since been revoked, or that follow one whose record is on no node. Expected to fail: `versions_come_back_although_their_name_has_moved_on`, `versions_come_back_although_their_grant_has_since_been_revoked`, `a_version_comes_back_although_the_record_before_it_is_on_no_node`.

**How it showed.** An outside review built it in the simulator, with no liar. Ten minutes after every node was back, the name was at version 1 and not 2. One of our own tests asserted that.

**Cause.** A node that yielded to a re-founding replaced its state, and nothing sent the later versions again.

**Fix.** Such a node stores the hash of the head that it abandons, in the same write as the new head. It reads the entries behind that hash from its own disk, which have each version with its stamp.
It then sends the elders the versions that their names lack, in order, until they are taken. A restart begins that again. The elders judge them as any others, so one whose grant has since been revoked stays out.

**Versions that are older than the entries.** The first fix looked only in the entries, which nodes keep for about four weeks. The node now also stores the newest version of each name that was further on in the state that it abandons.
If it lacks the version that a name needs next, it fetches the newest record from its holders, and follows the pointers back, in log n steps. It checks each by its hash and its stamp.

**What is left.** A name that has moved on: see [below](#why-no-fix-is-possible). A [revoked grant](#a-grant-that-has-since-been-revoked) keeps its versions out, and [a record that is on no node](#a-record-that-is-on-no-node) the later ones.
In all three cases [the old nodes say so](#nobody-was-told), and the publisher can publish the links again.

**Tests.** `versions_come_back_with_the_nodes_that_have_decided_them` and `versions_come_back_although_those_nodes_restart_after_they_have_yielded`. `a_name_comes_back_although_its_versions_are_older_than_the_entries_that_are_kept` failed until the second fix.

**Cost.** A node reads its archive once after a re-founding. Its journal has a new value, `abandoned`, with up to 110 KB of names. Each old node asks five holders for each record that it lacks, for 16 names at a time.

## The attack

In the simulator, versions came back to both halves of a section that had split first, and to a section that had been replaced whole and had no names.
But they did not if the first missing version was older than the entries that nodes keep, which is now fixed. Nothing was tried on real processes.

A node saw only to the names of its own section. So if that had split since, a half without any of the old nodes never got its versions back (`versions_come_back_to_a_half_that_has_none_of_the_old_nodes`, seen to fail).
A node now follows such a name by a lookup in each round, and sends its versions to the elders there. The argument below was read again, and holds.
That also held with 20 names, and with 12 versions of one, when the old nodes restarted while cut off from that half, and it changed its elders meanwhile.

## Why no fix is possible

This is about a name that gets a new version before the old nodes are back. Say that it was at version 1, that the old elders have acknowledged a version 2, and that a publisher now offers the new elders another version 2.

1. **The new elders must take it.** Take a run in which the old elders died without deciding anything, and one in which they are cut off. The staff, the new elders and that publisher get the same messages in both.
   In the first, a section that waits for the old nodes never takes a version again, and a re-founding exists to end that wait. A limited wait only changes how long the cut must last.
2. **Then no chain holds both.** Each record is signed by its publisher, with its number and the address of the one before. Both say "I am version 2, and follow version 1", and a chain has one such record. To put the old one in the new one's place loses an acknowledged version just the same.
3. **No node can make a third record.** The lost content could come back as version 3, but that takes a signature and a stamp by a grant for the name, which no node has. If elders could make versions, they could publish under any name.
   And it would put the older content in front of the newer, so that the newest version lost the files of the other 2. Which of them should win is for the publisher to say.

So it takes a publisher, or names whose history may branch. The second would keep the version within a purge's sight, but `NAME@2` would still have been acknowledged for two contents.

A third reader checked this argument, and it holds. It does not cover the two lesser losses, which follow.

## A grant that has since been revoked

**No fix is possible** that keeps a thief out. The old entry's certificate was the obvious evidence, together with the number of the notices in the state that decided it, which is from before the revocation.
Take two runs in which a section is re-founded while its old elders are cut off.

| | first | then |
|---|---|---|
| honest | The publisher has the old elders decide version 2. | The steward revokes the grant, and the new section adopts that. |
| stolen | The steward revokes the grant, the new section adopts that, and the command reports success. | The thief has the old elders decide version 2. |

No message crosses the cut, so neither side can know which came first. `a_thiefs_version_that_cut_off_elders_have_decided_looks_like_an_honest_one_and_stays_out` makes both runs, with no liar. It asserts that the
old section ends with the same entry and state in both, and so does the new. A quorum has certified that entry in both, under the same old notices. So a rule that reads these takes both versions or neither.

Signed clocks do not help. A re-founding is also how a captured section is taken back, and its deposed elders can certify a thief's version for ever, with any date. A list that the steward signs with the revocation
does not either: the steward sees the same in both runs. So it takes a person who knows the content to be good, and that is to publish its link again under a new grant.

## A record that is on no node

**A fix was tried, and let a thief in.** A re-founded section took any version that points straight at its name's head, with all the pointers that the next version must have, or any version of a name that it lacks.
That keeps every decided version within reach. A node sent such a version once it had sought the record before it for two minutes.

`a_version_comes_back_although_the_record_before_it_is_on_no_node` then passed. But a version says no more of the one before it than its address, so the elders cannot see who has signed that. They took a live grant's
version 2 on top of a revoked grant's version 1, which thereby became `NAME@1`. No collusion is needed: an honest publisher behind the cut builds on whatever the old elders have decided, and anyone may send that on.
The thief's record can be stored afterwards, as a small file. And any publisher could give the skipped numbers to records that nobody has signed.
We took the rule out. `a_live_version_does_not_bring_a_revoked_grants_into_a_re_founded_history` failed with it, and stays as a guard.

The same holds for every rule that lets readers follow a pointer to a record which no elder has seen, as the elders get the same whether that is honest and lost, or a thief's and withheld. The old state's
certificate does not change that, for the reason above. Two other ways were only reasoned.

| way | why not |
|---|---|
| Nodes keep every version for good, and not just for the four weeks of their entries. | It would pass the test, but only by making more copies, on the nodes that were members at the time. Once those have gone the bug is as it was, and any publisher could fill their journals without limit. |
| The state lists the numbers that a name has skipped, and readers refuse those. | This could be sound, and is **the fix that is left to try**. But a record that is gone looks like one whose holders are not back yet, so elders must be able to fill a gap later, or versions would be lost that come back today. It changes the state, and every reader of versions: `get`, `log`, gateways, `audit` and purges. |

## Nobody was told

A node said nothing of a version that stayed out for either of these reasons, nor of a lost one whose name had passed its number. A purge after a re-founding refuses until the steward
has given `--spare` for what is missing, but the steward could not learn what that was.

- A node now warns of each name that is not back after four minutes without progress, and goes on trying. It warns again after a restart.
- If a name is past the undone number, the node follows the present records back to that number, in log n fetches, and warns if another version is there.
- The warning names the record. If `bring-back` fails for that, it lists the link of each version that stays out and can be read, for `cp` and `purge --spare`.

**A purge still does not spare them by itself.** Their nodes may not be back when it runs, so only the steward's `--after-refounding` can stand for that. And a warning is only in the logs of those nodes.

**Tests.** `owners_hear_of_versions_that_stay_out_as_their_grant_is_revoked`, `owners_hear_of_a_version_that_stays_out_behind_a_record_that_is_on_no_node`,
`owners_hear_of_a_lost_version_whose_name_is_past_its_number_and_of_no_other`, and on real processes `bring_back_lists_the_links_of_versions_that_stay_out`.

**Cost.** A node that yields late asks five holders for each of log n records, for each name that has moved on. No format has changed.

## The attack on the warnings

**A second re-founding could go untold.** A node warns in its ninth round without progress, and did not count anew when it passed another re-founding. So one whose warning was spent said nothing of the next name that stayed out.
It now counts anew (`owners_hear_of_versions_that_stay_out_after_a_second_re_founding_too`, seen to fail). That test also shows that the warning does not come again in an hour.
A second reader also saw it fail without the fix, and found no fault: the count begins anew only at a start or a re-founding, so the warning cannot be put off for good.

No false warning came for versions that return (`owners_hear_nothing_of_versions_that_come_back`), nor from a node that had only slept while 40 names moved on (`an_owner_whose_node_has_only_slept_through_a_re_founding_hears_of_no_version`).
By reading, a node that cannot fetch a record for four minutes warns of a version that may be in the history after all. The warning says only that it has not been seen, and `bring-back` lists no link that the history has.

**The argument about a revoked grant holds,** for a second reader. The twin runs show only that entries and states cannot tell the two versions apart. That clocks cannot either rests on the deposed elders being possible liars, which is reasoned and not run.
It does not cover a record that is on no node, for which a fix is left to try.
