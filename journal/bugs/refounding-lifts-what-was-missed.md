# A re-founding still lifts some notices that its nodes have missed

Found by an independent test of the mends.

**How it showed.** A section that is re-founded from nodes that missed a halt or a new service key ignores it until `steward announce`. So it does with revocations, if a withdrawal was undone meanwhile.

**Cause.** `refound/missed.rs` drops a notice that differs only slightly, compares only the steward's key, and takes an undone withdrawal for a lifted one. An earlier form of [the fix](refounding-lifts-takedowns.md) had none of these, and four other faults.

**Fix.** One rule for both notices, whatever they say: the nodes get the folder's, unless it undoes something that they or the folder's ticket have, or has a purge that was cut short. They then get the ticket's, and the command says why.
A list that the ticket names and the folder no longer has is no doubt, as the folder has made its own from that one.

**Tests.** `a_re_founding_keeps_a_halt`, `a_re_founding_keeps_a_service_key_that_was_replaced_offline` and `a_re_founding_keeps_revocations_that_follow_an_undone_withdrawal`.

**Cost.** A setting that was signed offline and never announced comes with the order, as it does with any other command that has a ticket.

**The attack.** An independent test of this fix found that a backup of 0.4.0, which had replaced a key offline, undid a halt. The comparison lacked one of `announce`'s checks, and now has it (`a_backup_that_has_replaced_a_key_offline_undoes_no_later_notice_by_re_founding`).
