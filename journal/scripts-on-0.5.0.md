# The scripts of 0.4.0's bugs, on 0.5.0

Independent testers wrote 167 scripts that fail on 0.4.0. These are their verdicts on the release build of 2ca1607d, in every mode and with each control, 22 at a time on ten cores.
[The last check](last-check-0.5.0.md) has the rest. An *adapted* case is a copy with the one change that its row names.

| script | result | control | why |
|---|---|---|---|
| agreement/audit-from-start-overwrites-kept-entries | pass | pass |  |
| agreement/audit-keep-breaks-for-good | pass | pass |  |
| agreement/audit-raises-a-false-fork-alarm | pass | pass |  |
| agreement/get-name-gives-up-at-once | pass | pass |  |
| agreement/network-returns-at-new-addresses | pass | pass |  |
| agreement/put-into-gives-up-at-once | pass | pass |  |
| agreement/shared-map-loses-the-alarm | pass | pass |  |
| commands/add-never-wins-a-race | pass | pass |  |
| commands/add-runs-out-of-memory | pass | pass |  |
| commands/add-turns-a-folder-into-a-file | pass | pass |  |
| commands/add-undoes-a-removal | pass | pass |  |
| commands/add-undoes-a-removal `mv` | pass | pass |  |
| commands/added-file-cannot-be-withdrawn | pass | pass |  |
| commands/checksums-fail-on-a-slow-link | pass | pass |  |
| commands/cp-ignores-its-patience | pass | pass |  |
| commands/diff-calls-a-new-file-replaced | pass | pass |  |
| commands/edit-publishes-an-unreadable-depth | pass | pass |  |
| commands/exclude-misses-a-whole-path | pass | pass |  |
| commands/get-is-blocked-by-its-own-half-files | pass | pass |  |
| commands/get-is-undone-by-a-power-cut | pass | pass |  |
| commands/get-verifies-anothers-half-file | pass | pass |  |
| commands/get-waits-for-hours | pass | pass |  |
| commands/put-lists-under-another-grant | pass | pass |  |
| commands/put-loop-leaves-records-unlisted | pass | pass |  |
| commands/put-misses-a-moved-file | pass | pass |  |
| commands/put-saves-half-a-scan | pass | pass |  |
| commands/put-takes-a-read-error-for-the-end | pass | pass |  |
| commands/put-tears-a-mapped-file | pass | pass |  |
| commands/resumed-get-trusts-a-failed-sync | pass | pass |  |
| commands/resumed-put-undoes-a-correction | pass | pass |  |
| custody/audit-fails-at-a-node-with-an-allowance | pass | pass |  |
| custody/failed-deletions-are-never-tried-again | pass | pass |  |
| custody/holder-out-of-inodes-stays-short | pass | pass |  |
| custody/last-sound-copy-is-given-up | pass | pass |  |
| custody/last-sound-copy-is-given-up `leave` | pass | pass |  |
| custody/leaver-forgets-a-file-that-failed-at-its-start | pass | pass |  |
| custody/paused-leaver-goes-on-sending | pass | pass |  |
| custody/publisher-is-shut-out-by-allowances | pass | pass | The `put` is still refused, now naming the limit on traffic, and a `get` from that address afterwards, which the script does not judge, did not end within 20 s. |
| custody/resting-node-leaves-without-proofs | no set-up | pass | The nodes' random keys gave no chunk whose keepers could die without the quorum. A second run set its case up, and passed. |
| custody/withdrawn-strays-pass-the-capacity | pass | pass |  |
| disks/allowance-starts-anew-with-the-clock | pass | pass |  |
| disks/date-before-1970-aborts-a-node | pass | pass | A jump during a handshake, which the script does not aim at, is still open as "1969" in the known issues. |
| disks/fork-alarm-is-undone-by-a-power-cut | pass | pass |  |
| disks/moved-folder-gives-receipts-for-unsynced-files | pass | pass |  |
| disks/moved-folder-gives-receipts-for-unsynced-files `3` | pass | pass |  |
| disks/node-key-trusts-a-failed-sync | pass | pass |  |
| disks/node-without-its-journal-says-healthy | pass | pass |  |
| disks/paused-sole-elder-vouches-for-a-snapshot | pass | pass |  |
| disks/purge-skips-its-wait-when-the-clock-jumps | pass | pass |  |
| disks/s3-date-goes-back-with-the-clock | pass | pass |  |
| disks/s3-date-goes-back-with-the-clock `put` | pass | pass |  |
| gateway/bad-sector-in-the-index-kills-the-gateway | pass | pass |  |
| gateway/copies-page-fails-after-a-withdrawal | pass | pass |  |
| gateway/cut-zip-opens-as-another | pass | pass |  |
| gateway/denied-download-goes-on | pass | pass |  |
| gateway/denied-folder-returns-with-a-new-file | pass | pass |  |
| gateway/denied-page-hides-the-rest-of-a-folder | pass | pass |  |
| gateway/denied-readme-shown-in-a-new-version | pass | pass |  |
| gateway/hit-leads-to-the-wrong-scan | pass | pass |  |
| gateway/iiif-leaves-out-sound-tiffs | pass | pass |  |
| gateway/large-zips-cut-each-other-off | pass | pass |  |
| gateway/listing-calls-a-spared-file-taken-down | pass | pass |  |
| gateway/one-iiif-request-takes-gigabytes | pass | pass |  |
| gateway/rclone-mirror-drops-folders-with-a-colon | pass | pass |  |
| gateway/search-complete-without-a-record-that-is-back | pass | pass |  |
| gateway/search-drops-a-twin | pass | pass |  |
| gateway/search-ignores-declared-encodings | pass | pass |  |
| gateway/search-loses-html-after-a-script | pass | pass |  |
| gateway/search-skips-plain-texts | pass | pass |  |
| gateway/slow-zip-readers-shut-others-out | pass | pass |  |
| gateway/texts-served-as-pdf-or-image | pass | pass |  |
| gateway/wget-joins-two-zips | pass | pass |  |
| gateway/withdrawn-words-stay-after-a-quick-restart | pass | pass |  |
| gateway/zero-filled-xml-takes-gigabytes | pass | pass |  |
| gateway/zip-names-leave-the-folder | pass | pass |  |
| record/blackout-after-a-version-hides-the-whole-name | pass | pass | The script no longer finds a version whose top folder is not abroad; the case of silent keepers abroad is open as "dark version". |
| record/copies-page-denies-an-announced-path | pass | pass |  |
| record/known-two-nodes-and-a-gateway-serve-what-is-withdrawn | FAIL | pass | Open as W10 in the known issues: nodes and a gateway that are cut off together serve what was withdrawn meanwhile. |
| record/put-into-gives-up-at-three-stale-nodes | pass | pass |  |
| record/put-with-a-slow-start-overwrites-a-rival | pass | pass |  |
| record/s3-read-waits-over-20-seconds | pass | pass |  |
| record/section-serves-a-withdrawn-record-as-it-returns `kill` | pass | pass |  |
| record/section-serves-a-withdrawn-record-as-it-returns `pause` | pass | pass |  |
| record/withdrawal-beside-s3-writes-covers-nothing | pass | pass |  |
| reports/iiif-gives-upright-pages-as-lying | pass | pass |  |
| reports/s3-says-404-once-its-keys-are-ended | pass | pass |  |
| reports/search-cuts-words-at-markup | pass | pass |  |
| reports/search-garbles-cdata | pass | pass |  |
| reports/search-misses-ocr-with-letter-boxes | pass | pass |  |
| reports/search-misses-words-in-khmer-and-burmese | pass | pass |  |
| reports/sync-by-checksum-skips-a-correction | pass | pass |  |
| s3/change-of-metadata-undoes-a-write | pass | pass |  |
| s3/copy-of-lost-bytes-gets-200 | pass | pass |  |
| s3/delete-drops-cdata | pass | pass | XML with CDATA is now refused with 501. |
| s3/delete-ignores-its-checksum | pass | pass |  |
| s3/denied-bytes-get-a-new-key | pass | pass |  |
| s3/empty-folder-goes-with-another-key | pass | pass |  |
| s3/if-range-joins-two-objects | pass | pass |  |
| s3/late-failure-of-a-completion-is-no-xml | pass | pass |  |
| s3/listing-changes-a-carriage-return | pass | pass |  |
| s3/listing-drops-keys | pass | pass |  |
| s3/old-sigv2-request-is-taken | pass | pass |  |
| s3/old-steward-purges-a-buckets-record | pass | pass | 0.3.0 stops, as it cannot read a steward's folder of this release; a copy that this release has never opened is not guarded. |
| s3/old-steward-purges-a-whole-bucket | pass | pass | 0.3.0 stops, as it cannot read a steward's folder of this release; a copy that this release has never opened is not guarded. |
| s3/one-large-aws-chunk `memory` | pass | pass |  |
| s3/one-large-aws-chunk `slow` | pass | pass |  |
| s3/other-completion-gets-200 | pass | pass |  |
| s3/part-without-its-id-replaces-the-object | pass | pass |  |
| s3/presigned-url-ignores-its-query | pass | pass |  |
| s3/replaced-object-is-in-no-version | pass | pass |  |
| s3/restore-closes-the-bucket | pass | pass |  |
| s3/restored-object-loses-its-metadata | pass | pass |  |
| s3/resumed-put-keeps-only-the-tail | pass | pass |  |
| s3/revoked-keys-change-uploads | pass | pass |  |
| s3/rotten-note-of-a-part-is-published | pass | pass |  |
| s3/rotten-part-is-published | pass | pass |  |
| s3/stored-page-runs-its-script | pass | pass |  |
| s3/sync-skips-a-file-corrected-during-its-upload | pass | pass |  |
| s3/time-goes-back | pass | pass |  |
| s3/unknown-calls-destroy-the-object | pass | pass |  |
| s3/valid-calls-are-refused `120-small-metadata` | pass | pass |  |
| s3/valid-calls-are-refused `copy-in-a-short-name` | FAIL | pass | Open as "S3 refusals" in the known issues: a copy from a name of two letters is clearly refused. |
| s3/valid-calls-are-refused `long-path-from-put` | FAIL | pass | Open as "S3 refusals" in the known issues: a path of over 1,024 bytes is clearly refused. |
| s3/valid-calls-are-refused `sigv2-listing` | pass | pass |  |
| s3/valid-calls-are-refused `upload-of-type-multipart` | pass | pass |  |
| s3/withdrawn-folder-stays-open | pass | pass | The folder stays readable while its writers go on, and `withdraw` now fails and says so. |
| s3/write-ignores-its-condition | pass | pass |  |
| steward/absent-members-count-as-unused `rebuild` | pass | pass |  |
| steward/absent-members-count-as-unused `revoke` | pass | pass |  |
| steward/adopted-scan-is-purged | pass | no set-up | The control withdraws a path that another record wholly spares, for which `withdraw` now signs and rightly exits with 1. |
| steward/adopted-scan-is-purged (adapted) | pass | pass | This copy goes on if `withdraw` has signed but says that the path stays readable. |
| steward/desk-invite-outlasts-its-week | pass | pass |  |
| steward/killed-purge-closes-gateways-for-good | pass | pass | The gateway stays open after every kill, as the notice and its list travel in one message. |
| steward/killed-withdraw-closes-gateways | pass | pass | No kill parts the notice from its list any more, as they travel in one message. |
| steward/lost-record-is-not-given-up `register` | pass | pass |  |
| steward/lost-record-is-not-given-up `version` | pass | pass |  |
| steward/merge-hides-sleeping-members | no set-up | pass | The sections had not merged in the time that the script allows, which we did not trace. A second run set its case up, and passed. |
| steward/overrule-lifts-withdrawals `backup` | pass | pass | No kill parts a notice from its list any more; `a_list_that_has_not_come_is_not_taken_for_an_empty_one` builds that state for a backup, but not for a rebuilt folder. |
| steward/overrule-lifts-withdrawals `rebuilt` | pass | pass | No kill parts a notice from its list any more; `a_list_that_has_not_come_is_not_taken_for_an_empty_one` builds that state for a backup, but not for a rebuilt folder. |
| steward/overrule-lifts-withdrawals `undo` | pass | pass |  |
| steward/purge-destroys-an-acknowledged-upload | pass | pass |  |
| steward/purge-destroys-an-acknowledged-upload `put` | pass | pass |  |
| steward/purge-forgets-spare | pass | pass | This pass shows little, as a purge now keeps a grant's records anyway without `--stolen-since`: see the adapted copy. |
| steward/purge-forgets-spare (adapted) | pass | pass | This copy gives its purges `--stolen-since always`. |
| steward/purge-from-an-old-copy | pass | pass |  |
| steward/purge-from-an-old-copy (adapted) | pass | pass | This copy gives its purges `--stolen-since always`. |
| steward/purge-ignores-spare | pass | no set-up | The control withdraws a path that another record wholly spares, for which `withdraw` now signs and rightly exits with 1. |
| steward/purge-ignores-spare (adapted) | pass | pass | This copy goes on if `withdraw` has signed but says that the path stays readable. |
| steward/purge-in-an-outage-breaks-a-withdrawn-record | pass | pass |  |
| steward/purge-takes-silence-for-consent | pass | pass |  |
| steward/rebuild-takes-a-grants-name | pass | pass | Still open as "rebuilt grants" in the known issues: the script accepts the new warning, and the project's stricter copy is expected to fail. |
| steward/restarted-desk-replaces-a-live-invite | pass | pass |  |
| steward/revoked-volunteer-returns-by-the-desk | pass | pass |  |
| steward/second-purge-takes-another-grants-record `backup` | pass | pass |  |
| steward/second-purge-takes-another-grants-record `nested` | pass | pass |  |
| steward/service-key-from-an-old-copy-lifts | pass | pass |  |
| steward/spared-record-stays-down | pass | pass | The record stays withdrawn, but the command now says so and names the withdrawal to undo. |
| steward/undo-delivers-an-interrupted-purge | pass | pass |  |
| steward/undo-ends-another-withdrawal `rebuilt` | pass | pass |  |
| steward/undo-ends-another-withdrawal `twice` | pass | pass |  |
| steward/undo-ends-another-withdrawal `url` | pass | pass |  |
| steward/unlisted-folder-taken-for-a-leftover | pass | no set-up | The control withdraws a path that another record wholly spares, for which `withdraw` now signs and rightly exits with 1. |
| steward/unlisted-folder-taken-for-a-leftover (adapted) | pass | pass | This copy goes on if `withdraw` has signed but says that the path stays readable. |
| steward/withdraw-again-drops-spare | pass | pass | This pass shows little, as a purge now keeps a grant's records anyway without `--stolen-since`: see the adapted copy. |
| steward/withdraw-again-drops-spare (adapted) | pass | pass | This copy gives its purges `--stolen-since always`. |
| upgrade/get-verifies-wrong-files-on-ntfs | pass | pass |  |
| upgrade/halted-release-is-still-taken | pass | pass |  |
| upgrade/hanging-release-empties-a-section | pass | pass |  |
| upgrade/left-node-rejoins-under-its-unit | pass | pass |  |
| upgrade/lost-journal-strands-the-chunks | pass | pass |  |
| upgrade/node-deletes-its-owners-files | pass | pass |  |
| upgrade/node-in-a-container-is-called-stopped | pass | pass |  |
| upgrade/one-s3-write-hides-a-collection-from-0.3.0 | pass | pass |  |
| upgrade/refounding-breaks-citations-at-0.3.0 | pass | pass | Still open, as the fault is in 0.3.0: the script accepts the new warning of `refound`. |
| upgrade/release-that-freezes-is-not-undone | pass | pass |  |
| upgrade/rescue-believes-another-networks-journal | pass | pass |  |
| upgrade/rescue-calls-adopted-pieces-records | pass | pass | The pieces still come out as records, but `rescue` now warns that they may be pieces. |
| upgrade/rescue-destroys-the-newest-on-ntfs | pass | pass |  |
| upgrade/rescue-gives-up-after-128-rotten-files | pass | pass |  |
| upgrade/rescue-hides-a-read-error | pass | pass |  |
| upgrade/rescue-keeps-a-withdrawn-file-under-a-link | pass | pass |  |
| upgrade/rescue-leaves-a-withdrawn-file | pass | pass |  |
| upgrade/rescue-old-journal-hides-listed-files | pass | pass |  |
| upgrade/rescue-opens-a-withdrawn-folder | pass | pass |  |
| upgrade/rescue-passes-over-a-missing-register | pass | pass |  |
| upgrade/rescue-second-run-puts-old-files-back | pass | pass |  |
| upgrade/rescue-with-more-folders-mixes-versions `kind` | pass | pass |  |
| upgrade/rescue-with-more-folders-mixes-versions `removed` | pass | pass |  |
| upgrade/rescue-writes-nothing-of-a-large-collection | pass | pass |  |
| upgrade/short-stop-moves-a-whole-share | FAIL | pass | Open as "short stops" in the known issues: a patch was tried, and not kept as three scenarios failed with it. |
| upgrade/update-forgets-a-leave | pass | pass |  |
| upgrade/updated-node-ends-when-unplugged | pass | pass |  |

| first runs | all | pass | FAIL | no set-up |
|---|---|---|---|---|
| original cases | 186 | 180 | 4 | 2 |
| original controls | 186 | 183 | 0 | 3 |
| adapted cases | 6 | 6 | 0 | 0 |
| adapted controls | 6 | 6 | 0 | 0 |
