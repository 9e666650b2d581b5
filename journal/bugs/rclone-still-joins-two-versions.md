# rclone still joined two versions after a restore

**Fixed.** An independent test found it in [the first fix](rclone-joins-two-versions.md#the-attack), which has the cause and the test.
