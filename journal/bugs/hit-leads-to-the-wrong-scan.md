# A hit led to the wrong scan

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** `Text/7.txt` led to `Photos/7.jpg`, though `7.tif` lay beside it. In a browser, hits also led to covers and thumbnails.

**Cause.** Formats outranked folders, and only 16 names were looked at. Hits, paging and citations each had their own rule.

**Fix.** `natural::split` alone says which files are forms of a record, and `browse/forms.rs` which folders are looked in. The nearest folder wins. If several siblings have the image and none has a usual name for scans, the hit leads to the text.

**Test.** `a_hit_leads_to_its_own_scan_or_else_to_the_text`.

## The attack

An independent test of the fix found that `7.tif.txt` had lost `7.tif.jpg`, and that a plate stood in for a denied scan. Both are mended. Only the first has a test.
