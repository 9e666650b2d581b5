# `rclone check` passes a cut file in an outage

**Closed in 0.6.0.** [rclone's HTTP backend is refused,](../ranges.md) and no answer is invented for it. The rest is history.

**Fixed.** An independent test found it in the fix that had brought it in.

**How it showed.** While the gateway could serve nothing, `rclone check` found no difference in a file that was too short.

**Cause.** rclone's `HEAD` then gets 200 with no length, and an unknown length matches any.

**Fix.** That `HEAD` repeats the length that the gateway has listed to the same address within the last hour. With 503, `rclone sync` would delete the file. An invented length would cut files under `rclone mount`.

**Test.** `in_an_outage_rclone_gets_the_length_that_its_listing_had`.

**Cost.** About 12 MB, for 100,000 lengths.

**What is left.** The length is still unknown if another gateway has sent the listing, or it is forgotten.
