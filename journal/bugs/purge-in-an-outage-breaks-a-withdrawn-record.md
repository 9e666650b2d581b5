# A purge in an outage broke another withdrawn record

**Found** by an independent test of the steward's commands. Two withdrawn bags shared a file. One was purged while the other's top page was on no member, and the file went.

**Cause.** A withdrawn chunk that no member had counted as lost, and other withdrawals' links were given up without a word.

**Fix.** Only `withdraw --chunks` and `--give-up` give anything up. Otherwise the purge refuses, and names the link.

**Test.** `a_withdrawn_page_that_no_member_has_stops_a_purge_until_it_is_given_up_as_lost`

**Cost.** A lost folder that was withdrawn by its link needs `--give-up` in later purges.
