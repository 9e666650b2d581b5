# rclone could not seek in a corrected file

**Fixed.** An independent test found it in [the first fix](rclone-joins-two-versions.md#the-attack), which has the cause and the test.
