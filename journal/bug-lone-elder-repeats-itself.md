# An elder that was alone in a height repeated itself

**P36. Fixed.** A section with nothing to decide is to be quiet, but one elder could go on sending its vote to the others every 5 s.

**How it showed.** In the sweep, at [seed 2007505](bugs.md). Others had asked an elder for an empty entry, and had forgotten that in a power cut. In the test, it still sent 36 messages to three others in the fourth minute.

**Cause.** More than f elders' wish starts a height, and an elder repeats its messages until that is decided. The others ignore one elder's wish, or one liar could keep them busy.

**Fix.** An elder stops repeating itself while all of these hold: it knows of no work, no more than f elders have voted, and neither it nor another has wished for an entry for two minutes. It forgets no vote, so safety is untouched.

The repeats also wake elders that return after a lost quorum, and that stays so: it takes work or more than f voters, and either ends the silence. So does any heartbeat, or a restored elder's request.

**Tests.** `an_elder_that_is_alone_in_an_empty_height_falls_quiet` was the expected failure. `a_quiet_elder_repeats_its_vote_once_others_join_its_height` and
`elders_that_have_all_fallen_quiet_decide_once_there_is_work_or_a_heartbeat_is_due` show that the silence ends.

**Cost.** If elders have started an empty height while none could hear another, it ends only with the next work, or with heartbeats, which in a long idle section are 80 minutes apart. Until then their status says that they wait for a quorum, as a lone elder's always did.

## The attack

**The first fix could hold up a section that had work.** With seven seats or more, let all elders start an empty height while none hears another, and fall quiet. One then gets work, as from a publisher.
It repeated its vote, but that made only two voters for each of the others, which is no more than f. So they stayed quiet until their heartbeats were due. The first tests had four seats, where two voters are enough.

**Fix.** An elder that has work or a wish of its own, and has heard no more than f voters after 15 s, sends a heartbeat with each repeat to those that it has not heard. That ends their silence.
Another's heartbeat is not passed on, so lone elders do not keep each other talking. It gives a liar nothing new, as a sleeping elder counts a heartbeat as it does a vote.

**Tests.** `work_that_only_one_elder_has_ends_the_silence_of_the_others` and `no_silence_outlasts_a_cut_once_one_elder_has_work` failed before. The second has 200 random runs of wishes, losses and power cuts, with f dead in the end.
`two_elders_that_are_alone_in_an_empty_height_fall_quiet` guards the quiet. By reading, a locked elder is never quiet, as it has seen a quorum's votes, and its log keeps those.

**Cost.** While f elders or fewer can hear each other and have work, they send one more small message with each repeat.
