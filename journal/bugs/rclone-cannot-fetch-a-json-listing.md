# rclone cannot fetch a listing as JSON

**Fixed.** Found by an independent test of the mends.

**How it showed.** `rclone copyurl` of `FOLDER?json` gets 400 without a final slash.

**Cause.** The refusal of a folder without a slash passes over the query. 0.4.0 does not have it.

**Fix.** Only a URL without a query is refused, as rclone's mirrors never send one. rclone now gets what curl gets. That is HTML: the script was wrong in that, as `?json` is only for searches.

**Test.** `rclone_gets_a_listing_whose_url_has_a_query`. The fix costs nothing.
