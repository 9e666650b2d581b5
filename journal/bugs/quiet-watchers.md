# Dead members stayed if their watchers kept quiet

**P12. Fixed.** Two lying adults could keep four dead neighbours, or any dead newcomer that they watched, in the section for good.

**How it showed.** An outside review built both cases in the simulator. An hour later the dead were still members.

**Cause.** Each member is watched by two others. Beyond that, only an adult's neighbours miss it, and they keep quiet once four are overdue, as the fault is then likely their own. A newcomer is nobody's neighbour.

**Fix.** Each elder probes one more member a minute, each in turn, and tells the other elders if that one is silent. So a removal no longer depends on any plain member's word.
The review first lifted the limit of four, which did not cure the newcomers' case.

**Tests.** `four_dead_neighbours_are_removed_although_two_adults_say_nothing` and `dead_newcomers_are_removed_although_two_adults_say_nothing`.

**Cost.** A handshake a minute for each elder. Such a member is found within minutes as a rule, and at worst after as many minutes as the section has members.

## The attack

A reviewer read the fix, and ran its tests on eight more seeds. Nothing was found, and no new attack was run.
