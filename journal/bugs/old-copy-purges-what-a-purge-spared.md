# A backup purged what a later purge had spared

**Closed in 0.6.0.** A spared link is [a bookmark in the network](../purge-copies.md#old-folders), and the doubts below are gone. A link that only an earlier release's lost folder knew is an unlisted record like any other, and the purge's copy covers it.

**Found** by an independent test of earlier fixes. After `purge 1 --spare LINK`, the same purge in a backup deleted every copy of that record.

**Cause.** A purge signed only a notice of the root, so the backup's steward's notice was still the network's.

**Fix.** A purge with `--spare` also signs a steward's notice, with the next [revision](overrule-by-another-command.md).

**Test.** `a_backup_cannot_purge_what_a_later_purge_has_spared`

**Cost.** If such a purge is killed between signing and delivering, `withdraw --again` must come before the next try.

## Three more ways to pass for the newest

| way | now | test |
|---|---|---|
| `--lift` gave the network the backup's revision. | The folder notes that it may lack spared links, and purges nothing until `withdraw --again`. | `a_backup_that_lifts_purges_nothing_until_it_is_told_what_to_spare` |
| An earlier release overruled in it, and dropped the revision. | A notice without a revision is a doubt for a record that has one. | `a_folder_in_which_an_earlier_release_has_signed_may_be_a_backup` |
| A backup of 0.4.0 signed offline. | To sign offline with takedowns and no revision leaves the same note. | `so_may_a_folder_of_an_earlier_release_that_signs_offline` |

Each costs an honest folder one `withdraw --again`.

## A lift that the folder does not hear of

The folder learned nothing if `announce --lift` ran on another machine. An independent test then showed the same for a run as root in another user's folder.

**Fix.** The doubt is noted where the notice is signed. A folder with takedowns that signs a steward's notice offline purges nothing until it has seen that announced without `--lift`, or until `withdraw --again`.

**Test.** `a_backup_whose_notice_is_lifted_into_place_on_another_machine_purges_nothing`, and `a_folder_that_has_announced_its_own_offline_notice_purges_at_once` for the honest case.

**Cost.** One `withdraw --again` before the next purge, if such a notice is announced from elsewhere or delivered by a later command.

**Two more cases.** A backup still passed if it had no takedown when it signed, or if it later announced any notice itself. The doubt is now also noted for each offline revocation or change of key, as only those can outrank another copy's takedown.
It names the notice that the folder had before, and `announce` ends it only if the network has none later than that (`nor_does_one_that_had_no_takedown_when_it_signed_that_notice`, `nor_does_one_that_has_since_announced_a_notice_itself`). The cost is the same, for more folders.

**What is left.** A backup in which only 0.4.0 has signed has no revision to compare. To doubt every such folder would cost each upgraded archive a refusal that it cannot check, and was not done. `a_backup_in_which_only_an_earlier_release_has_signed_purges_nothing` is expected to fail.

**A fault of the last fix (open).** An independent test found that a folder is also doubted if its own `withdraw` has delivered its offline revocation. Only `announce` and `--again` end the doubt. The fix stays, as it prevents a loss, and the advised `--again` works.
`the_only_folder_purges_after_it_has_delivered_its_own_offline_revocation` is expected to fail.
