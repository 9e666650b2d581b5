# A listing changed a carriage return

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** macOS's `Icon\r` was listed as `Icon\n`, and rclone could not fetch it.

**Cause.** `s3s` writes the bare character, which XML readers turn into a line feed.

**Fix.** Every answer in XML has `&#13;` for it.

**Test.** `xml` in `s3_calls.py`.

**Cost.** None.
