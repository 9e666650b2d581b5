# rclone saved a folder's listing as a file

**Fixed.** An independent test of the gateway found it.

**How it showed.** `rclone copy :http:box mirror` ended well, with one file of HTML.

**Cause.** Without a final slash, rclone takes 200 to its `HEAD` for a file.

**Fix.** That `HEAD` is redirected, and such a `GET` refused.

**Test.** `rclone_does_not_get_a_listing_as_a_file`.

**Cost.** `rclone copyurl` of a listing needs the slash.
