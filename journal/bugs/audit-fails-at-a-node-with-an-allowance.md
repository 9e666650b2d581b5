# An allowance took an audit's proofs for rubbish

**Found by** an independent test of custody. One new volunteer with 100 GB made `audit` call thousands of sound chunks short.

**Cause.** Repair had taken the hour's budget. The node answered all the same, counted the answers as rubbish, and shut the auditor out.

**Fix.** Answers without a chunk, and stored uploads, are *work*. Repair does not count against that: a source gets half of what other strangers have left of the hour's budget, within the 90% bound. Past that share and half of its rubbish, it hears "busy" before the work is done. We rejected the larger advance of an outage, with which one source could use up the readers' month in nine days.

**Test.** `an_audit_gets_its_proofs_although_repair_has_taken_the_hour_and_is_never_shut_out`, `a_month_of_work_beside_repair_makes_no_node_step_aside`.

**Cost and limits.** With 100 GB an audit can check about 19,000 chunks an hour at one node, and about 1,500 once three quarters are used. The rest stays unverified.
