# rclone fails behind several gateways

**Ended in 0.6.0 by [one rule for ranges](../ranges.md):** every gateway now refuses these parts, and rclone mirrors through S3. The rest is history.

**Fixed.** Found by an independent test of the mends.

**How it showed.** Behind several gateways, rclone gets 412 for a large file of a name that has had over 64 versions in a day.

**Cause.** Beyond that many, any file counts as replaced, and only one gateway has seen the `HEAD`. 0.4.0 does not have it.

**Fix.** All of the day's versions are read, side by side. The gateway remembers how far it has got, so the next request goes on from there. We had also stopped refusing for a `HEAD` of an earlier file. An independent test then joined two versions in two ways, so that refusal is back.

**Test.** `all_of_a_days_versions_are_looked_at_and_only_once`.

**Cost.** The first part of a file waits for that, and gets 503 if it takes over 20 s. A file that did change that day still gets 412 from gateways that have not seen the `HEAD`.
