# Wide purges took honest records

**Closed in 0.6.0.** A purge [takes only the versions and links that are named](../purge-copies.md), and both options below are gone.

**Found** by an independent reading of the guide and the journal. Both cases were documented, with a warning.

## All that a grant has written

The guide's answer to a theft, `withdraw --written-by` and a purge, deleted every record without a name that the grant had saved in its honest years.

**Cause.** A stamp has no time, and the whole register was given up.

**Fix.** The purge deletes only what the steward calls the thief's: records that were listed since `--stolen-since`, and what another chosen withdrawal names. Unlisted records have no date, and stay. A thief who backdates his listings only keeps them withdrawn and undeleted, until the steward gives `always`.

**Test.** `a_stolen_grants_records_are_purged_only_from_the_time_that_the_steward_gives`

**Cost.** A script that purges such a withdrawal deletes nothing until it gives a time. The withdrawal itself still hides honest work, which `--undo` gives back.

## Earlier states of a folder

`--with-earlier-states` covered the folder's path in all earlier versions, whatever lay there. So it deleted chunks that those versions had under other names, also for the other withdrawals of the same purge. With a whole version, no earlier version spared anything.

**Fix.** The option now stands for withdrawing each of the folder's files as `NAME/path`. An earlier version loses a file only if it has the same bytes at the same path.

**Test.** `a_purge_with_earlier_states_spares_what_those_have_at_other_paths_in_the_folder`

**Cost.** A file that was renamed within the folder stays withdrawn until its old path is withdrawn too. So do those pages of a long listing that an earlier state shares.

**What is left.** Citations of the purged files break in every version, as that is what deleting them means. Without the option, a purge still deletes little of a folder that has filled over many versions, and says so. We did not make it the default: an honest folder to which a thief has added has the same history, under the same grant.

## An honest folder to which a thief has added

**Cause.** Nothing in the history tells such a folder from one that has filled over time.

**Fix.** The steward's folder does tell, as the first step after a theft is to revoke the grant. If the grant of any version up to the withdrawn one is revoked, or is not in the ledger, `--with-earlier-states` refuses without `--stolen-since`. With a date, it reaches back only until it meets a version from before then. A thief who backdates a version only keeps files withdrawn and undeleted.

**Test.** `a_purge_with_earlier_states_spares_the_honest_files_of_a_folder_to_which_a_thief_has_added` now runs the commands, and revokes the grant first, as the guide says. Its earlier form had no sign of a theft.

**The attack.** An independent test found that the date limited only the files *in* a changed folder. A withdrawn file or folder that the thief had not touched still went from the versions before it. The date now limits each path that was given by a name (`a_dated_purge_leaves_an_earlier_version_what_the_thief_has_not_changed`).

**Cost.** After a grant was revoked for any other reason, the option needs `--stolen-since always`. The name's versions are read once more for each withdrawal.

**What is left.** If the steward has not revoked the grant and gives no date, the option takes the honest files too, as it was asked to. `a_purge_with_earlier_states_spares_honest_files_although_nothing_shows_the_theft` is expected to fail.

**A slow clock.** An independent test found that the walk back from the newest version stopped at the first time before the date, also above the withdrawn version. That then spared itself, and the purge deleted nothing. The fix above had caused it.
The walk now passes over such a version, which alone stays whole, and the command names it (`a_dated_purge_reaches_past_a_later_version_with_a_slow_clock_and_leaves_that_whole`).
To take it too would have been simpler. But the wrong clock may as well be that of the withdrawn version, and the later one would then be honest and from before the theft. The cost is that files which such a version still has need an earlier date.
