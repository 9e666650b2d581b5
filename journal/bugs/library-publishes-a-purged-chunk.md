# The library published a version with a purged chunk

**Closed for the library in 0.6.0.** That a changed program can do it has no fix.

**Found** by a reading of [the journal](purge-takes-earlier-versions.md#withdrawals-that-a-publisher-cannot-see). `Client::publish` took an edit that was given a purged file's link, and the new version could not be read there.

**Cause.** Only the commands and the gateway looked at the lists of takedowns.

**Fix.** An edit notes the paths at which it was given a link. `publish` fetches the lists, and refuses if a purged chunk lies under any of those, or anywhere in an edit that has not started from the previous version. What an edit keeps of that version is not checked, or no collection could change after a purge.

**Test.** `no_version_names_a_purged_chunk`

**Cost.** `publish` asks for the notices first, and fails without them. Once anything is purged, it reads the manifests of what the edit adds.

**In 0.6.0** the check has moved into `save_version`, which a program could call without it. The commands and S3 call `save_version_unchecked`: they have their own checks against lists that they hold already,
a second would cost each S3 commit a round trip, and `restore` must be able to bring back a version of which one file is purged.

**What has no fix.** A publisher's own program can sign any link. Elders could refuse it only by reading every manifest under it from other sections while they vote, and the publisher could then still name a chunk that was never saved, or a purge could follow.
Readers get an error for that file and never wrong bytes, and no other record is harmed.

**Bookmarks by default.** The library's records were also the last that had neither a listing nor a bookmark. We had planned a new `Client::save`, and to rename `put` to `draft`. Every program would then have stopped compiling.
Now `put` itself leaves the bookmark, so an unchanged program is safe, and `Publisher::draft` opts out. It costs a millisecond of hashing and one small write for each link.

**Checked.** [An independent test](../checks/0.6.0-desk.md) finds that the argument holds: a purge can follow any check, so readers must cope anyway. A bookmark costs a small save a second round trip, 30 ms for 15 on a busy machine.
