# An elder that is alone in a height repeats itself

**P36. Fixed.** A section with nothing to decide is to be quiet, but one elder could go on sending its vote to the others every 5 s.

**How it showed.** In the sweep, at [seed 2007505](../bugs.md). In the test, the elder still sent 36 messages to three others in the fourth minute.

**Cause.** More than f elders' wish starts a height, and an elder repeats its messages until that is decided. The others ignore one elder's wish, or one liar could keep them busy.

**Fix.** An elder falls quiet after 100 s in a height that has no work, and no round with more than f voters. It has precommitted nothing, so it still confirms, and it reports no stall. Work that comes later is now taken into the running height, and
[passed to three elders in turn](../gossip.md), whether or not they have voted. Each that gets it wakes. An elder's next heartbeat wakes it too. The test is `an_elder_that_is_alone_in_an_empty_height_falls_quiet`.

## Two fixes that failed

Both could hold up a section that had work, which is worse than the bug, so both were undone.

**Falling quiet.** An elder stopped repeating itself while it knew of no work, no more than f elders had voted, and nobody had wished for an entry for two minutes.
With seven seats or more, let all elders start an empty height while none hears another, and fall quiet. One then gets work, as from a publisher.
Its vote made only two voters for each of the others, which is no more than f, so they stayed quiet until their heartbeats were due. In a long idle section those are 80 minutes apart.

**Waking the quiet.** An elder that had work, and had heard no more than f voters, then also sent a heartbeat to those that it had not heard.
But it counted the voters of all rounds, and repeats only the votes of its own round. So f liars could each send it one vote of the next round and go silent. It then sent no heartbeat, and the others still saw too few voters.
With 7 and with 19 seats the work waited 421 s after the cut had ended, until the first heartbeats. Without either fix it waits 6 s. With four seats it took 11 s.

**Tests.** These pass now, and a later fix must keep them so. `work_that_only_one_elder_has_is_decided_after_a_long_cut_in_an_empty_height` and `no_silence_outlasts_a_cut_once_one_elder_has_work` failed with the first fix.
`liars_do_not_keep_work_waiting_after_a_long_cut_in_an_empty_height` failed with the second.
