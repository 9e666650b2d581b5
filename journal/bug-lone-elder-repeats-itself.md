# An elder that was alone in a height repeated itself

**P36. Fixed.** A section with nothing to decide is to be quiet, but one elder could go on sending its vote to the others every 5 s.

**How it showed.** In the sweep, at [seed 2007505](bugs.md). Others had asked an elder for an empty entry, and had forgotten that in a power cut. In the test, it still sent 36 messages to three others in the fourth minute.

**Cause.** More than f elders' wish starts a height, and an elder repeats its messages until that is decided. The others ignore one elder's wish, or one liar could keep them busy.

**Fix.** An elder stops repeating itself while all of these hold: it knows of no work, no more than f elders have voted, and neither it nor another has wished for an entry for two minutes. It forgets no vote, so safety is untouched.

The repeats also wake elders that return after a lost quorum, and that stays so: it takes work or more than f voters, and either ends the silence. So does any heartbeat, or a restored elder's request.

**Tests.** `an_elder_that_is_alone_in_an_empty_height_falls_quiet` was the expected failure. `a_quiet_elder_repeats_its_vote_once_others_join_its_height` and
`elders_that_have_all_fallen_quiet_decide_once_there_is_work_or_a_heartbeat_is_due` show that the silence holds nothing up.

**Cost.** If elders have started an empty height while none could hear another, it ends only with the next work or heartbeat. Until then their status says that they wait for a quorum, as a lone elder's always did.
