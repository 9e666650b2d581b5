# A lost record could not be given up

**Found** by an independent test of the steward's commands. `audit` failed again after an unrelated withdrawal. A lost version's record could not be withdrawn at all.

**Cause.** Registers' pages and versions' records were dropped from every withdrawal, as readers need them.

**Fix.** What `--chunks` has found on no node stays withdrawn, whatever it is. A version whose record is given up stops no later withdrawal.

**Test.** `a_lost_versions_record_stays_given_up`

**Cost.** A purge still needs `--give-up` for that version.

**Still open.** A lost version's record can be withdrawn and stays so, which is all that the test checks. But `audit` goes on failing: `steward/lost-record-is-not-given-up.py` shows that.
