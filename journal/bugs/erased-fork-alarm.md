# A gateway erased the fork alarm of a command on the same machine

**W7. Fixed.** Each process replaced the shared map's file with what it alone knew, and so could erase a fork alarm.

**How it showed.** `status` failed with `FORK`. A gateway with the same map folder, which is the default, then ran for 30 s. `status` ended well, with no word.

**Cause.** `MapFile::save` wrote the process's own map over the file, every ten seconds. By the same means it undid later generations and notices.

**Fix.** A process locks the file, merges it with its own map, and writes the result. That has the later notices, for each address the later anchor, and the alarms of both. An alarm is left out only
if either side has seen what ends one: the root's word, a re-founding, or a new key for the checkpoint that it rested on. A running process takes the others' alarms up at its next save, so a gateway stops its uploads too.

A process that is stopped while it has the lock must not hang every command. So the others go on after five seconds, and everyone looks once more that the file is unchanged just before replacing it.

**Tests.** `fork_alarm_overwritten`, and those in `map::tests::merges`.

**Cost.** Each save reads the file twice. There is a new, empty `.lock` file beside it, and its format is the same.

## The attack

Two forks still left no alarm, and both are mended. Two processes that had each seen one branch merged their maps in silence: each map is now first shown the other's sections
(`two_processes_that_have_each_seen_one_branch_raise_the_alarm`). And a fork that only an audit's replay found never reached the map: it now raises the alarm, for no more addresses than the
entry's own section has, and not for a term that a re-founding has ended (`a_fork_that_only_the_replay_finds_raises_an_alarm_that_is_saved`). That test checks the replay and the saving apart; no test has real nodes fork so.

The reviewer's script passes once its twin of the founder is vouched for. The merge across checkpoints and replaced keys was only read.

A second reviewer looked for a false alarm from the merge, which would stop writes, and found none. `no_two_maps_of_one_history_raise_an_alarm` compares every pair of maps that have followed
parts of one history through splits, merges, re-foundings and checkpoints.
