# A grant's later records spared nothing after its work was withdrawn

**Fixed.** The withdrawal notes the register's number, and only the pages up to that are passed over. A revoked grant's all are.

**Found** by an independent check of the promises. The grant was not revoked, and a later withdrawal took down a record that it had listed since.

**Cause.** Its whole register was passed over for good.

**Test.** `what_a_grant_lists_after_its_work_was_withdrawn_spares_from_later_withdrawals`

**Cost.** Under such a withdrawal of 0.6.0 the whole register is still passed over, until that is asked for again. The first fix had it all spare, and an independent test showed that another withdrawal's undo then served the grant's record (`a_record_that_is_given_back_stays_down_under_the_withdrawal_of_its_grants_work`).
