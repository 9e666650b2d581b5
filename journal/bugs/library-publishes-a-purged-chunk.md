# The library published a version with a purged chunk

**Found** by a reading of [the journal](purge-takes-earlier-versions.md#withdrawals-that-a-publisher-cannot-see). `Client::publish` took an edit that was given a purged file's link, and the new version could not be read there.

**Cause.** Only the commands and the gateway looked at the lists of takedowns.

**Fix.** An edit notes the paths at which it was given a link. `publish` fetches the lists, and refuses if a purged chunk lies under any of those, or anywhere in an edit that has not started from the previous version. What an edit keeps of that version is not checked, or no collection could change after a purge.

**Test.** `no_version_names_a_purged_chunk`

**Cost.** `publish` asks for the notices first, and fails without them. Once anything is purged, it reads the manifests of what the edit adds.

**What is left.** Nodes never look into a link, so a program that calls `save_version` and `decide` itself can still do it. `nor_does_one_of_a_program_that_leaves_out_the_check` is expected to fail.
