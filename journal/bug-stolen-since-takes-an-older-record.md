# `--stolen-since` took an older record

**Found** by an independent test of the fixes to purges. No release has it. An honest record was listed only after the theft, by the next `put` or by the thief, and was purged. A time with a zone's name was read as UTC.

**Cause.** The time of the listing was taken for that of the saving.

**Fix.** A bookmark's nonce begins with the time, and a record with an earlier bookmark is kept. A zone's name is refused.

**Test.** `a_stolen_grants_records_are_purged_only_from_the_time_that_the_steward_gives`

**What is left.** A record that an earlier release or the library left unlisted has no bookmark, and goes if it is listed after that time.
