# A lost record could not be given up

**Found** by an independent test of the steward's commands. `audit` failed again after an unrelated withdrawal. A lost version's record could not be withdrawn at all.

**Cause.** Registers' pages and versions' records were dropped from every withdrawal, as readers need them.

**Fix.** What `--chunks` has found on no node stays withdrawn, whatever it is. A version whose record is given up stops no later withdrawal.

**Test.** `a_lost_versions_record_stays_given_up`

**Cost.** A purge still needs `--give-up` for that version.

## An earlier version's record

`audit` went on failing after such a record had been given up. It held every version's record to be due until purged, and counted the name as not walked. Now each is due until withdrawn, and a withdrawn record that no node gives ends no walk. `a_lost_versions_record_stays_given_up` ends with an audit. It costs nothing.
