# The upgrade steps, followed to the letter, lost a record and stopped a gateway

**Fixed.** Found by an independent test of the operator's tools, on a running network of 0.4.0.

**How it showed.** A link that 0.4.0's `purge --spare` had spared went from six copies to none in the next purge. An upgraded gateway did not start on a shared `--map-dir`. Three commands failed as printed.

**Cause.** 0.4.0 kept no note of such a spare, and the step that declares the spares whole did not say to give them again. The `chmod` came after the gateway's upgrade, and no step upgraded the programs that undo it.

**Fix.** [The steps](../../CHANGELOG.md#upgrade-steps) are in a working order, with whole commands. No program can recover a spare that was never written down. So a folder in which an earlier release has purged now refuses another purge until `withdraw --again` has run, and asks for the spares.

**Test.** `a_folder_in_which_an_earlier_release_has_purged_asks_for_that_purges_spares`. The steps' text has none.

**Cost.** One refusal for staff who skip that step. Those who give no `--spare` there still lose the record.
