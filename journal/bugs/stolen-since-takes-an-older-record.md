# `--stolen-since` took an older record

**Closed in 0.6.0.** [No date decides anything](../purge-copies.md), and the option is gone.

**Found** by an independent test of the fixes to purges. No release has it. An honest record was listed only after the theft, by the next `put` or by the thief, and was purged. A time with a zone's name was read as UTC.

**Cause.** The time of the listing was taken for that of the saving.

**Fix.** A bookmark's nonce begins with the time, and a record with an earlier bookmark is kept. A zone's name is refused.

**Test.** `a_stolen_grants_records_are_purged_only_from_the_time_that_the_steward_gives`

**Without a bookmark.** 0.4.0 leaves none, and the next `put` lists its record beside that `put`'s own. So a page's time now dates a link without a bookmark only if it is the only such link there (`a_page_dates_no_link_of_several_that_have_no_bookmark`).
That keeps a thief's records withdrawn and undeleted if he has listed several at once, until the steward gives their links or `always`.

**What is left.** Such a record still goes if it is listed late and alone, which looks the same as saving it then. To demand a bookmark would leave `--stolen-since` nothing to delete, as a `put` that is listed at once leaves none.
`an_old_record_without_a_bookmark_is_kept_although_it_is_listed_late_and_alone` is expected to fail.

**An attempt.** [A patch](../patches/every-put-leaves-a-bookmark.patch) has every `put` leave a bookmark, and `--stolen-since` demand one. The 53 tests of registers, audits and the nearest purges that we ran pass with it. But it stores one more chunk for each record for good, and a date would delete nothing that a thief has saved with an earlier release, the library or a gateway that lists at once. The rest of the tests were not run with it, so it was not kept.
