# rclone cannot fetch a listing as JSON

**Open.** Found by an independent test of the mends. No fix has been tried yet.

**How it showed.** `rclone copyurl` of `FOLDER?json` gets 400 without a final slash.

**Cause,** by reading. The refusal of a folder without a slash passes over the query. 0.4.0 does not have it.

**Test.** `testing/known-bugs/gateway/rclone-cannot-fetch-a-json-listing.py`.
