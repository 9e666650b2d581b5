# The bugs of 0.4.0, and of its fixes

Each file says whether its bug is fixed. The [README](../README.md#known-issues) lists the open ones.

- [Members that were off counted as unused](bugs/absent-members-count-as-unused.md)
- [`put --add` neither won a race nor gave up](bugs/add-never-wins-a-race.md)
- [`put --add` ran out of memory](bugs/add-runs-out-of-memory.md)
- [`put --add` published a scan under the name of its folder](bugs/add-turns-a-folder-into-a-file.md)
- [`put --add` undid a colleague's removal](bugs/add-undoes-a-removal.md)
- [A file from `put --add` could not be withdrawn](bugs/added-file-cannot-be-withdrawn.md)
- [`steward adopt` lists the parts of an open multipart upload](bugs/adopt-lists-an-unfinished-upload.md)
- [A purge destroyed an adopted scan](bugs/adopted-scan-is-purged.md)
- [An allowance never renewed after a wrong first date](bugs/allowance-never-renews-after-a-wrong-first-date.md)
- [An allowance began anew with a wrong clock](bugs/allowance-starts-anew-with-the-clock.md)
- [`audit --sha256` can still lose earlier checksums](bugs/audit-drops-a-lost-files-checksum.md)
- [An allowance took an audit's proofs for rubbish](bugs/audit-fails-at-a-node-with-an-allowance.md)
- [`audit --from-start` spoilt the kept files if one was missing](bugs/audit-from-start-overwrites-kept-entries.md)
- [A slow `audit --keep` overwrote the files of later ones](bugs/audit-keep-breaks-for-good.md)
- [`audit` raised a fork alarm on a sound history](bugs/audit-raises-a-false-fork-alarm.md)
- [A backup listed a purged record as withdrawn](bugs/backup-lists-a-purged-record-as-withdrawn.md)
- [A backup of 0.4.0 passed for the newest](bugs/backup-of-0.4.0-passes-for-the-newest.md)
- [One bad sector in the index aborted the gateway](bugs/bad-sector-in-the-index-kills-the-gateway.md)
- [DeleteObjects got 200 in an outage](bugs/batch-delete-says-200-in-an-outage.md)
- [A blackout just after a version hides the whole name](bugs/blackout-after-a-version-hides-the-whole-name.md)
- [An honest grant's bookmark went with a stolen grant](bugs/bookmark-goes-with-a-stolen-grant.md)
- [The census believed a stale minority](bugs/census-believes-a-stale-minority.md)
- [A change of metadata undid a write](bugs/change-of-metadata-undoes-a-write.md)
- [`audit --sha256` failed on a slow link](bugs/checksums-fail-on-a-slow-link.md)
- [A citation hid a corrected text](bugs/citation-hides-a-correction.md)
- [A cited scan is called the same after its text is corrected](bugs/citation-misses-a-corrected-text.md)
- [`clear-alarm` delivered a killed purge](bugs/clear-alarm-delivers-a-killed-purge.md)
- [`clear-alarm` retired another network's founder](bugs/clear-alarm-retires-another-networks-founder.md)
- [`get` and `put` gave up too soon in outages](bugs/commands-give-up-in-outages.md)
- [A restored folder could go unnoticed on FAT under Windows](bugs/copies-on-fat.md)
- [`/copies` said that an announced path did not exist](bugs/copies-page-denies-an-announced-path.md)
- [`/copies` failed after a withdrawal](bugs/copies-page-fails-after-a-withdrawal.md)
- [A copy of lost bytes got 200](bugs/copy-of-lost-bytes-gets-200.md)
- [`cp` ignored `--patience`](bugs/cp-ignores-its-patience.md)
- [Repair is late while a crowd joins on slow links](bugs/crowds.md)
- [A section that is cut off takes a revoked grant's writes](bugs/cut-off-section-takes-a-revoked-grants-writes.md)
- [A cut ZIP opened as the ZIP within it](bugs/cut-zip-opens-as-another.md)
- [A date before 1970 aborted a node](bugs/date-before-1970-aborts-a-node.md)
- [A deletion dated another key's upload late](bugs/delete-dates-another-upload-late.md)
- [DeleteObjects dropped CDATA](bugs/delete-drops-cdata.md)
- [DeleteObjects passed over its checksum](bugs/delete-ignores-its-checksum.md)
- [A deleted key could be confirmed by guessing it](bugs/deleted-keys.md)
- [Denied bytes could get a new S3 key](bugs/denied-bytes-get-a-new-key.md)
- [A download under way ignored a new deny line](bugs/denied-download-goes-on.md)
- [Adding a file to a denied folder brought the others back](bugs/denied-folder-returns-with-a-new-file.md)
- [One covered page hid the rest of a large folder](bugs/denied-page-hides-the-rest-of-a-folder.md)
- [A large denied folder closes listings once it has changed](bugs/denied-pages-close-listings.md)
- [A new version's page showed a denied README](bugs/denied-readme-shown-in-a-new-version.md)
- [A URL with a remark denies nothing](bugs/deny-line-with-a-remark.md)
- [A desk's invite outlasted its week](bugs/desk-invite-outlasts-its-week.md)
- [A desk's volunteer could not mend a lost journal](bugs/desk-volunteer-cannot-mend-a-lost-journal.md)
- [`diff` called a new file replaced](bugs/diff-calls-a-new-file-replaced.md)
- [A double click lost a desk's invite](bugs/double-click-loses-an-invite.md)
- [A repair storm on slow uplinks fed itself](bugs/drops.md)
- [A second purge could not finish the first](bugs/earlier-states-fail-after-a-plain-purge.md)
- [An edit published a version too deep to read](bugs/edit-publishes-an-unreadable-depth.md)
- [An empty folder went with another key](bugs/empty-folder-goes-with-another-key.md)
- [`--exclude` with a whole path only warned, if the folder was spelt otherwise](bugs/exclude-misses-a-whole-path.md)
- [`put --exclude '**/work/**'` was refused under any folder called `work`](bugs/exclude-refuses-by-a-folder-above.md)
- [A failed `audit --sha256` destroyed the earlier list](bugs/failed-audit-cuts-its-checksums.md)
- [A slow entry failed every audit, and a failed first audit kept nothing](bugs/failed-audit.md)
- [Failed deletions were never tried again](bugs/failed-deletions-are-never-tried-again.md)
- [A failed disk under the index ended the gateway](bugs/failed-disk-kills-the-gateway.md)
- [A folder that was denied by a link came back with a new file](bugs/folder-denied-by-link-returns-with-a-new-file.md)
- [A denied folder returns if the collection is given by a link](bugs/folder-denied-by-link-still-returns.md)
- [The steward's folder has both keys for checkpoints](bugs/folder-has-both-checkpoint-keys.md)
- [A power cut undid a fork alarm](bugs/fork-alarm-is-undone-by-a-power-cut.md)
- [A gathered purge forgot its `--spare`](bugs/gathered-purge-forgets-its-spare.md)
- [`get` gave up in an outage that left one node](bugs/get-gives-up-if-one-node-is-left.md)
- [`get` gave up in outages that it should outlast](bugs/get-gives-up-in-an-outage.md)
- [`get` gave up while a file's keepers were off](bugs/get-gives-up-while-keepers-are-off.md)
- [A read-only half file blocked `get`](bugs/get-is-blocked-by-a-read-only-half-file.md)
- [`get` was blocked by its own half files](bugs/get-is-blocked-by-its-own-half-files.md)
- [A power cut undid a verified `get`](bugs/get-is-undone-by-a-power-cut.md)
- [`get` mixed two folders that differ in case](bugs/get-mixes-two-folders-that-differ-in-case.md)
- [`get NAME` gave up at once if its name's section was silent](bugs/get-name-gives-up-at-once.md)
- [`get` refused a disk that had room](bugs/get-refuses-a-disk-that-has-room.md)
- [`get` renamed another command's half file](bugs/get-verifies-anothers-half-file.md)
- [`get` called another folder's bytes verified](bugs/get-verifies-wrong-files-on-ntfs.md)
- [`get` went on for hours after its ten minutes](bugs/get-waits-for-hours.md)
- [Half a change of key stopped all writes](bugs/half-a-key-change-stops-the-network.md)
- [A halted release was still taken](bugs/halted-release-is-still-taken.md)
- [A release that hung emptied a section](bugs/hanging-release-empties-a-section.md)
- [A hanging release took more nodes each time that it was signed](bugs/hanging-release-signed-again-takes-more.md)
- [A hit led to the wrong scan](bugs/hit-leads-to-the-wrong-scan.md)
- [A holder that could make no more files stayed short](bugs/holder-out-of-inodes-stays-short.md)
- [Members at home counted as abroad](bugs/home-members-count-as-abroad.md)
- [A hung disk froze a gateway that takes uploads](bugs/hung-disk-freezes-the-gateway.md)
- [A hung disk under the spool froze the gateway](bugs/hung-spool-freezes-the-gateway.md)
- [An idle index kept words that were taken down](bugs/idle-index-keeps-withdrawn-words.md)
- [A resumed download joined two objects](bugs/if-range-joins-two-objects.md)
- [A manifest gave upright pages as lying](bugs/iiif-gives-upright-pages-as-lying.md)
- [A manifest silently lacked sound TIFFs](bugs/iiif-leaves-out-sound-tiffs.md)
- [A search index keeps names that it should have dropped](bugs/index-keeps-old-names.md)
- [`steward invite --ticket` undid a revocation](bugs/invite-with-a-ticket-undoes-a-revocation.md)
- [Invites raced a change of key](bugs/invites-race-a-change-of-key.md)
- [A crowd of newcomers waits for the adults' uplinks](bugs/joiners.md)
- [The outside judge excused late answers, and never read S3's versions](bugs/judge-excused-late-answers.md)
- [Killed get leaves a private file open](bugs/killed-get-leaves-a-private-file-open.md)
- [A killed purge closed gateways for good](bugs/killed-purge-closes-gateways-for-good.md)
- [A killed purge and an offline notice locked the steward's folder](bugs/killed-purge-locks-the-folder.md)
- [A killed `withdraw` closed every gateway](bugs/killed-withdraw-closes-gateways.md)
- [A label locked the ledger](bugs/label-locks-the-ledger.md)
- [Large ZIPs were cut for lack of memory](bugs/large-zips-cut-each-other-off.md)
- [The last sound copy was given up for rotten ones](bugs/last-sound-copy-is-given-up.md)
- [A late confirmation of a handshake aborted a node](bugs/late-confirmation-aborts-a-node.md)
- [A completion's late failure was no XML](bugs/late-failure-of-a-completion-is-no-xml.md)
- [A late list took 30 s for each hop](bugs/late-lists.md)
- [A restart forgot a late re-founding](bugs/late-order-is-forgotten.md)
- [`node leave` reported a failure while the node left](bugs/leave-fails-at-an-update.md)
- [A leaver forgot a file that had failed at its start](bugs/leaver-forgets-a-file-that-failed-at-its-start.md)
- [A node whose `chunks` was moved away left at once](bugs/leaver-forgets-moved-chunks.md)
- [A node that had left rejoined at the next boot](bugs/left-node-rejoins-under-its-unit.md)
- [A lying proposer could seat successors that had just died](bugs/liar-seats-a-dead-successor.md)
- [The library published a version with a purged chunk](bugs/library-publishes-a-purged-chunk.md)
- [`--lift` ended the folder's own revocation](bugs/lift-ends-the-folders-own-revocation.md)
- [Like branches of a fork did not notice each other](bugs/like-branches-of-a-fork.md)
- [`withdraw --list` blames another copy after a purge and an undo](bugs/list-blames-another-copy-after-an-undo.md)
- [A listing called a spared file denied](bugs/listing-calls-a-spared-file-taken-down.md)
- [A listing changed a carriage return](bugs/listing-changes-a-carriage-return.md)
- [S3's listings dropped keys beside a deny line](bugs/listing-drops-keys.md)
- [The JSON of `log` and `ls` passed an old version off](bugs/log-passes-an-old-version-off.md)
- [`log` on a minority's side passed an old history off](bugs/log-passes-off-an-old-history.md)
- [A killed takedown with a long list closed the gateways](bugs/long-lists.md)
- [A member that was off for a night counted as unused](bugs/long-serving-member-counts-as-unused.md)
- [A joiner is removed before it hears that it is admitted](bugs/lost-joiner.md)
- [The dialogue stranded the chunks of a node without its journal](bugs/lost-journal-strands-the-chunks.md)
- [A lost part of the ledger went unseen](bugs/lost-ledger-file-goes-unseen.md)
- [A lost newest version could not be given up](bugs/lost-newest-version-is-not-given-up.md)
- [A lost record closed its name or register](bugs/lost-record-closes-its-name.md)
- [A lost record could not be given up](bugs/lost-record-is-not-given-up.md)
- [Many files dated every S3 object anew](bugs/many-files-date-every-object-anew.md)
- [`mc mirror -a` copied nothing](bugs/mc-mirror-copies-nothing.md)
- [A merge hid sleeping members](bugs/merge-hides-sleeping-members.md)
- [A merge with 43 elders never committed](bugs/merge-with-43-elders-never-commits.md)
- [A moved folder gave receipts for files that were not on its disk](bugs/moved-folder-gives-receipts-for-unsynced-files.md)
- [An edit over another's reader published pages that no node had](bugs/nested-edit-publishes-unsaved-pages.md)
- [Sections stayed apart when all their nodes returned at new addresses](bugs/network-returns-at-new-addresses.md)
- [A misled node did not ask a new stable contact for a day](bugs/new-contact-is-not-asked.md)
- [A new gateway served a denied folder at first](bugs/new-gateway-serves-a-denied-folder-at-first.md)
- [A night ended a release's trial](bugs/night-ends-a-releases-trial.md)
- [A node deleted its owner's files](bugs/node-deletes-its-owners-files.md)
- [A node in a container was called stopped](bugs/node-in-a-container-is-called-stopped.md)
- [`node key` trusted a failed sync](bugs/node-key-trusts-a-failed-sync.md)
- [A new node refused a disk that a desktop had only looked at](bugs/node-refuses-a-desktops-empty-disk.md)
- [A node without its journal called itself healthy](bugs/node-without-its-journal-says-healthy.md)
- [The node's page contradicted itself, and lost the keyboard's focus](bugs/nodes-page-contradicts-itself.md)
- [Odd images had wrong canvases, and a late accent a wrong label](bugs/odd-images-and-late-accents.md)
- [Any withdrawal made an old folder the newest](bugs/old-copy-is-newest-after-any-withdrawal.md)
- [A backup purged what a later purge had spared](bugs/old-copy-purges-what-a-purge-spared.md)
- [An old steward's folder brought back old settings](bugs/old-folder-brings-back-settings.md)
- [The program of 0.3.0 dropped the home region](bugs/old-program-drops-the-home-region.md)
- [Proofs that were too old still counted](bugs/old-proofs.md)
- [An old request by SigV2 was taken](bugs/old-sigv2-request-is-taken.md)
- [A link that 0.4.0 had spared, and then withdrawn, could not be purged](bugs/old-spare-outlasts-its-withdrawal.md)
- [0.3.0's purge destroyed a bucket's record](bugs/old-steward-purges-a-buckets-record.md)
- [0.3.0's purge destroyed a whole bucket](bugs/old-steward-purges-a-whole-bucket.md)
- [A backup's ticket undoes a halt of 0.4.0](bugs/old-ticket-undoes-a-halt.md)
- [One request for a manifest took 1,200 MiB](bugs/one-iiif-request-takes-gigabytes.md)
- [One large aws-chunked piece filled the memory](bugs/one-large-aws-chunk.md)
- [One rclone joins two versions](bugs/one-rclone-joins-two-versions.md)
- [One reader stopped all writes at nodes with an allowance](bugs/one-reader-stops-all-writes.md)
- [One write through S3 hid a collection from 0.3.0](bugs/one-s3-write-hides-a-collection-from-0.3.0.md)
- [Another completion got 200](bugs/other-completion-gets-200.md)
- [A backup of the steward's folder passed for the newest](bugs/overrule-by-another-command.md)
- [`--overrule` lifted withdrawals after half a change of key](bugs/overrule-lifts-after-half-a-key-change.md)
- [`--overrule` lifted withdrawals](bugs/overrule-lifts-withdrawals.md)
- [`--overrule` in a backup withdrew an undone record again](bugs/overrule-withdraws-an-undone-record-again.md)
- [Paging back from `mets.xml` skipped every scan](bugs/paging-back-skips-every-sheet.md)
- [A part without its id replaced the object](bugs/part-without-its-id-replaces-the-object.md)
- [A paused leaver went on sending](bugs/paused-leaver-goes-on-sending.md)
- [A paused node does not leave on an older command or a signal](bugs/paused-node-does-not-leave.md)
- [A paused sole elder vouched for a snapshot](bugs/paused-sole-elder-vouches-for-a-snapshot.md)
- [A presigned URL's query was passed over](bugs/presigned-url-ignores-its-query.md)
- [Allowances shut a publisher out](bugs/publisher-is-shut-out-by-allowances.md)
- [A purge destroyed an acknowledged upload](bugs/purge-destroys-an-acknowledged-upload.md)
- [A second purge destroyed what the first had spared](bugs/purge-forgets-spare.md)
- [A purge ran in an old copy of the folder](bugs/purge-from-an-old-copy.md)
- [A purge ignored `--spare` for a folder around its target](bugs/purge-ignores-spare.md)
- [A purge in an outage broke another withdrawn record](bugs/purge-in-an-outage-breaks-a-withdrawn-record.md)
- [A purge during an outage could break an unlisted record](bugs/purge-in-an-outage-takes-an-unlisted-record.md)
- [A purge missed the drafts that 0.4.0 had left](bugs/purge-misses-old-drafts.md)
- [A purge skipped its wait when the clock jumped](bugs/purge-skips-its-wait-when-the-clock-jumps.md)
- [A purge took silence for its own grant's stamp](bugs/purge-takes-silence-for-consent.md)
- [A purge waited for nodes that had left in good order](bugs/purge-waits-for-nodes-that-have-left.md)
- [A repeated `put --add` no longer mended an earlier version](bugs/put-add-no-longer-mends-an-earlier-version.md)
- [A repeated `put --add` that publishes mends no earlier version](bugs/put-add-that-changes-mends-nothing.md)
- [A put shared its date with a deleted object](bugs/put-after-a-delete-shares-a-date.md)
- [`rm` and `put` bring an object's S3 metadata back](bugs/put-brings-removed-metadata-back.md)
- [`put` gave up although it had patience left](bugs/put-gives-up-in-small-outages.md)
- [A `put` that was interrupted at its end undid a correction](bugs/put-interrupted-at-its-end-undoes-a-correction.md)
- [`put --into` gave up at once if its name's section was silent](bugs/put-into-gives-up-at-once.md)
- [`put --into` gave up at three nodes that were behind](bugs/put-into-gives-up-at-three-stale-nodes.md)
- [`put` listed another grant's links](bugs/put-lists-under-another-grant.md)
- [A loop of `put`s left records that a purge destroyed](bugs/put-loop-leaves-records-unlisted.md)
- [`put` missed a file that moved within its folder](bugs/put-misses-a-moved-file.md)
- [`put` saved a folder that nobody could read](bugs/put-saves-an-unreadable-folder.md)
- [`put` saved half a scan](bugs/put-saves-half-a-scan.md)
- [Put still trips over its own map](bugs/put-still-trips-over-its-own-map.md)
- [`put -` took an unreadable input for an empty one](bugs/put-takes-a-read-error-for-the-end.md)
- [`put` saved a torn file on a disk with coarse times](bugs/put-tears-a-file-on-a-coarse-disk.md)
- [`put` saved a torn file that was written through a mapping](bugs/put-tears-a-mapped-file.md)
- [A `put` that had failed at its start undid a correction](bugs/put-that-failed-at-its-start-undoes-a-correction.md)
- [`put` of a home folder failed on its own map](bugs/put-trips-over-its-own-map.md)
- [`put` undoes a version that was dated before its start, and decided after](bugs/put-undoes-a-version-that-was-stamped-earlier.md)
- [A `put` with a slow start overwrote a colleague's page](bugs/put-with-a-slow-start-overwrites-a-rival.md)
- [Quick versions dated a key in the future](bugs/quick-versions-date-a-key-in-the-future.md)
- [rclone cannot fetch a listing as JSON](bugs/rclone-cannot-fetch-a-json-listing.md)
- [rclone could not seek in a corrected file](bugs/rclone-cannot-seek-in-a-corrected-file.md)
- [`rclone check` passes a cut file in an outage](bugs/rclone-check-passes-a-cut-file-in-an-outage.md)
- [rclone gave nothing for a saved file, and exited with 0](bugs/rclone-copies-nothing-and-succeeds.md)
- [rclone fails behind several gateways](bugs/rclone-fails-behind-several-gateways.md)
- [rclone joined two versions if a change was undone during its run](bugs/rclone-joins-two-versions-after-a-restore.md)
- [rclone joined two versions through a redirect](bugs/rclone-joins-two-versions-through-a-redirect.md)
- [rclone joined two versions of a file](bugs/rclone-joins-two-versions.md)
- [A mirror by rclone lacked folders with a colon](bugs/rclone-mirror-drops-folders-with-a-colon.md)
- [A mirror by rclone skipped files in an outage](bugs/rclone-mirror-skips-files-in-an-outage.md)
- [`rclone sync --http-no-slash` emptied a mirror](bugs/rclone-no-slash-empties-a-mirror.md)
- [rclone saved a folder's listing as a file](bugs/rclone-saves-a-folder-as-a-file.md)
- [rclone still joined two versions after a restore](bugs/rclone-still-joins-two-versions.md)
- [A reader delivered a notice without its list](bugs/reader-delivers-a-notice-without-its-list.md)
- [Reader stops writes after a few megabytes](bugs/reader-stops-writes-after-a-few-megabytes.md)
- [A rebuild called grants void that it kept](bugs/rebuild-says-void-but-keeps.md)
- [A rebuild takes a grant's name](bugs/rebuild-takes-a-grants-name.md)
- [After a re-founding, a gateway of 0.3.0 refuses earlier versions](bugs/refounding-breaks-citations-at-0.3.0.md)
- [A re-founding lifted takedowns](bugs/refounding-lifts-takedowns.md)
- [A re-founding still lifts some notices that its nodes have missed](bugs/refounding-lifts-what-was-missed.md)
- [Naming relays twice forgot the former ones](bugs/relays-twice-forgets-the-former.md)
- [A release that froze was not undone](bugs/release-that-freezes-is-not-undone.md)
- [A removed folder's key came back](bugs/removed-folder-key-comes-back.md)
- [A removed node served what was withdrawn](bugs/removed-node-serves-what-is-withdrawn.md)
- [A replaced steward's key could still write](bugs/replaced-key-still-writes.md)
- [Acknowledged writes were in no version](bugs/replaced-object-is-in-no-version.md)
- [`rescue` believed another network's journal](bugs/rescue-believes-another-networks-journal.md)
- [`rescue` believed any journal](bugs/rescue-believes-any-journal.md)
- [`rescue` called adopted pieces records](bugs/rescue-calls-adopted-pieces-records.md)
- [`rescue` refused an output of 0.4.0](bugs/rescue-cannot-resume-an-output-of-0.4.0.md)
- [`rescue` destroyed the newest version on a disk that ignores case](bugs/rescue-destroys-the-newest-on-ntfs.md)
- [`rescue` dropped honest files beside a thief's](bugs/rescue-drops-honest-files-beside-a-thiefs.md)
- [`rescue` stopped searching after 128 rotten chunks](bugs/rescue-gives-up-after-128-rotten-files.md)
- [`rescue` hid an error in listing a disk](bugs/rescue-hides-a-read-error.md)
- [`rescue` kept a withdrawn file under a link](bugs/rescue-keeps-a-withdrawn-file-under-a-link.md)
- [`rescue` moved a withdrawn file, and called it left out](bugs/rescue-leaves-a-withdrawn-file.md)
- [`rescue` moved a withdrawn file after naming it](bugs/rescue-moves-a-withdrawn-file-back.md)
- [An old journal hid listed files from `rescue`](bugs/rescue-old-journal-hides-listed-files.md)
- [`rescue` wrote the names in a withdrawn folder](bugs/rescue-opens-a-withdrawn-folder.md)
- [`rescue` passed over a missing register](bugs/rescue-passes-over-a-missing-register.md)
- [Rescue refuses an old output after a purge](bugs/rescue-refuses-an-old-output-after-a-purge.md)
- [`rescue` refuses an old output of which all is purged](bugs/rescue-refuses-an-output-whose-box-is-purged.md)
- [A second `rescue` put old files over corrected ones](bugs/rescue-second-run-puts-old-files-back.md)
- [A `rescue` with more folders mixed versions](bugs/rescue-with-more-folders-mixes-versions.md)
- [`rescue` wrote a bucket once for each lost race](bugs/rescue-writes-a-bucket-once-for-each-lost-race.md)
- [`rescue` wrote nothing of a collection that is larger than the disk](bugs/rescue-writes-nothing-of-a-large-collection.md)
- [A restarted desk replaced an invite that was in use](bugs/restarted-desk-replaces-a-live-invite.md)
- [A gateway that was killed went back a version](bugs/restarted-gateway-goes-back.md)
- [Restarted nodes forgot who hung in a bad release](bugs/restarted-nodes-forget-who-hangs.md)
- [A resting node left without proofs](bugs/resting-node-leaves-without-proofs.md)
- [Restoring a spared version closed its bucket](bugs/restore-closes-the-bucket.md)
- [`restore` undid a change of metadata](bugs/restore-drops-a-change-of-metadata.md)
- [`restore` and `mv` of thousands of folders lost every race](bugs/restore-of-many-folders-starves.md)
- [A restore of the same bytes turned the time back](bugs/restore-of-same-bytes-turns-time-back.md)
- [A restore starved beside S3's writers](bugs/restore-starves-beside-s3-writers.md)
- [A restored desk gave a key twice](bugs/restored-desk-gives-a-key-twice.md)
- [A copy of a desk gave an issued key twice](bugs/restored-desk-gives-an-issued-key-twice.md)
- [A restored object lost its metadata](bugs/restored-object-loses-its-metadata.md)
- [A restored part kept later metadata](bugs/restored-part-keeps-later-metadata.md)
- [After a leave and `node resume`, commands said that no node had run](bugs/resume-forgets-the-node.md)
- [A resumed `get` trusted bytes that a failed sync had left in the cache](bugs/resumed-get-trusts-a-failed-sync.md)
- [A resumed PUT kept only the tail](bugs/resumed-put-keeps-only-the-tail.md)
- [A resumed `put` undid a colleague's correction](bugs/resumed-put-undoes-a-correction.md)
- [Revoked keys changed uploads](bugs/revoked-keys-change-uploads.md)
- [A revoked volunteer returned by the desk](bugs/revoked-volunteer-returns-by-the-desk.md)
- [Revoking a node's key removed nobody](bugs/revoking-a-nodes-key-removes-nobody.md)
- [`rm` said that a saved path does not exist](bugs/rm-misses-a-path-in-a-removed-folder.md)
- [The root key's note held up a halt](bugs/roots-note-blocks-a-halt.md)
- [A part's rotten note was published](bugs/rotten-note-of-a-part-is-published.md)
- [A rotten part was published](bugs/rotten-part-is-published.md)
- [An object's time went back with the clock](bugs/s3-date-goes-back-with-the-clock.md)
- [A small PutObject took 86 s to fail](bugs/s3-put-waits-over-a-minute.md)
- [A read through S3 waited for over 20 s](bugs/s3-read-waits-over-20-seconds.md)
- [S3 said 404 once its keys were ended](bugs/s3-says-404-once-its-keys-are-ended.md)
- [The saved map delivered a failed purge](bugs/saved-map-delivers-a-failed-purge.md)
- [A complete search lacked a text whose deny line was lifted](bugs/search-complete-without-a-record-that-is-back.md)
- [A complete search missed words with markup in them](bugs/search-cuts-words-at-markup.md)
- [A complete search gave one of two twins](bugs/search-drops-a-twin.md)
- [A complete search missed words in CDATA](bugs/search-garbles-cdata.md)
- [A complete search ignored declared encodings](bugs/search-ignores-declared-encodings.md)
- [A complete search lost the text after a script](bugs/search-loses-html-after-a-script.md)
- [Search misread vowels, XML's names, and a DTD's entities](bugs/search-misreads-vowels-tags-and-entities.md)
- [A search missed, for good, a text that was corrected while it was indexed](bugs/search-misses-a-correction-made-while-indexing.md)
- [A complete search misses more words](bugs/search-misses-more-words.md)
- [A complete search missed hOCR with a box for each letter](bugs/search-misses-ocr-with-letter-boxes.md)
- [A complete search missed words at four kinds of break](bugs/search-misses-words-at-breaks.md)
- [A complete search missed words in Khmer and Burmese](bugs/search-misses-words-in-khmer-and-burmese.md)
- [The pages of one search skipped hits](bugs/search-pages-skip-hits.md)
- [A complete search skipped plain texts](bugs/search-skips-plain-texts.md)
- [A complete search still missed four kinds of word](bugs/search-still-trusts-a-guess.md)
- [A complete search missed words in a wrongly guessed encoding](bugs/search-trusts-a-guessed-encoding.md)
- [A second purge forgot the thief's files](bugs/second-dated-purge-forgets-the-thiefs-files.md)
- [A second purge took another grant's record](bugs/second-purge-takes-another-grants-record.md)
- [A section served a withdrawn record as it returned](bugs/section-serves-a-withdrawn-record-as-it-returns.md)
- [A new service's key erased an old backup's own notice](bugs/service-key-empties-an-old-backup.md)
- [`replace-key service` in an old copy lifted revocations](bugs/service-key-from-an-old-copy-lifts.md)
- [Another user's `status` erased a fork alarm](bugs/shared-map-loses-the-alarm.md)
- [Two reads with a shared window hung if they were polled in turn](bugs/shared-window-hangs.md)
- [A short stop moves a whole share (open)](bugs/short-stop-moves-a-whole-share.md)
- [A signed file outlasted a later notice](bugs/signed-file-outlasts-a-later-notice.md)
- [The signer took an old notice for the newest](bugs/signer-follows-an-old-notice.md)
- [A slow start without a map trusted a rival's clock](bugs/slow-start-trusts-a-rivals-clock.md)
- [220 slow readers of ZIPs shut all other ZIPs out](bugs/slow-zip-readers-shut-others-out.md)
- [A disk for a few chunks never shrank its radius](bugs/small-disk-never-shrinks.md)
- [A newcomer with a small disk is promoted without a holder's copy](bugs/small-newcomers.md)
- [A record was reported as spared, and stayed down](bugs/spared-record-stays-down.md)
- [The judge took an old map for the truth](bugs/stale-census.md)
- [`node status` gave old news of updates](bugs/stale-news-of-updates.md)
- [`--stolen-since` took an older record](bugs/stolen-since-takes-an-older-record.md)
- [A stored page ran its script](bugs/stored-page-runs-its-script.md)
- [A deny line for a stranger's link closes a path for good](bugs/strangers-line-closes-a-path-for-good.md)
- [A new reader could not find a section's survivors](bugs/survivors-are-in-no-routing-table.md)
- [A sync by checksum passed over a correction](bugs/sync-by-checksum-skips-a-correction.md)
- [A sync by checksum passed over a correction of a large file](bugs/sync-by-checksum-skips-a-large-correction.md)
- [A sync passed over a file that was corrected on its way](bugs/sync-skips-a-file-corrected-during-its-upload.md)
- [Texts were served as PDFs or images](bugs/texts-served-as-pdf-or-image.md)
- [A ticket lacks new contacts after an offline `resize`](bugs/ticket-lacks-new-contacts-after-a-resize.md)
- [A key's time went back](bugs/time-goes-back.md)
- [A withdrawn version moves files' times forward](bugs/time-goes-forward.md)
- [A newcomer that is too small for the least radius is promoted](bugs/tiny-newcomer-is-promoted.md)
- [The same `rm`, run twice, removed both twins](bugs/twins.md)
- [Two gateways dated a key in the future](bugs/two-gateways-date-a-key-in-the-future.md)
- [After an upgrade, `--undo` left a bag broken](bugs/undo-after-upgrade-leaves-a-bag-broken.md)
- [`--undo` delivered an interrupted purge](bugs/undo-delivers-an-interrupted-purge.md)
- [`--undo` ended another withdrawal](bugs/undo-ends-another-withdrawal.md)
- [Undoing `--written-by` left a record broken](bugs/undo-of-written-by-leaves-a-record-broken.md)
- [Calls that S3 did not know destroyed the object](bugs/unknown-calls-destroy-the-object.md)
- [A record was taken for an edit's leftover](bugs/unlisted-folder-taken-for-a-leftover.md)
- [A holder that no new caller reaches said that it was healthy](bugs/unreachable-holder-says-healthy.md)
- [One unreadable version closes all outside the collection](bugs/unread-lines.md)
- [An unsigned read said 404](bugs/unsigned-read-says-404.md)
- [An update ended a node whose settings had been moved](bugs/update-ends-a-node-whose-settings-have-moved.md)
- [An update forgot a leave](bugs/update-forgets-a-leave.md)
- [An updated node ended when its disk was unplugged](bugs/updated-node-ends-when-unplugged.md)
- [A node on trial that had lost its journal waited for its disk](bugs/updated-node-without-a-journal-hangs.md)
- [An upgrade dates a busy key far ahead](bugs/upgrade-dates-a-busy-key-far-ahead.md)
- [An upgrade forgot a later `--spare`](bugs/upgrade-forgets-a-later-spare.md)
- [The upgrade steps, followed to the letter, lost a record and stopped a gateway](bugs/upgrade-steps.md)
- [An upload after a deletion turned the time back](bugs/upload-after-a-delete-turns-time-back.md)
- [An upload ignored a wrong xxHash](bugs/upload-ignores-an-xxhash.md)
- [An upload turned the time back after a restore](bugs/upload-turns-time-back-after-all.md)
- [Valid calls were refused](bugs/valid-calls-are-refused.md)
- [A disk image brought the owner's word back](bugs/vouched-images.md)
- [`wget -c` is refused an unchanged file after a withdrawal](bugs/wget-is-refused-after-a-withdrawal.md)
- [wget joined two different ZIPs](bugs/wget-joins-two-zips.md)
- [A mirror by wget was empty without a quorum](bugs/wget-mirror-is-empty-without-a-quorum.md)
- [A mirror by wget took a cut listing for whole](bugs/wget-mirror-takes-a-cut-listing-for-whole.md)
- [Wide purges took honest records](bugs/wide-purges.md)
- [`withdraw --again` dropped `--spare`](bugs/withdraw-again-drops-spare.md)
- [A withdrawal beside S3's writes covered nothing](bugs/withdrawal-beside-s3-writes-covers-nothing.md)
- [A withdrawal succeeded, and its folder stayed open](bugs/withdrawn-folder-stays-open.md)
- [A lost file failed the audit of its version for ever](bugs/withdrawn-loss-fails-audits.md)
- [A write dropped the metadata that was withdrawn meanwhile](bugs/withdrawn-rows.md)
- [Withdrawn strays kept a node above its capacity](bugs/withdrawn-strays-pass-the-capacity.md)
- [Withdrawn words stayed in an index after a quick restart](bugs/withdrawn-words-stay-after-a-quick-restart.md)
- [A write passed over its condition](bugs/write-ignores-its-condition.md)
- [A write misread a list of ETags](bugs/write-misreads-a-list-of-etags.md)
- [An XML file that ends in zeros took 1,400 MiB to index](bugs/zero-filled-xml-takes-gigabytes.md)
- [A ZIP's names could lead out of its folder on Windows](bugs/zip-names-leave-the-folder.md)
- [A ZIP sent a small file long after it was taken down](bugs/zip-sends-a-letter-after-its-takedown.md)
