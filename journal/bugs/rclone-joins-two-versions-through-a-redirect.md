# rclone joined two versions through a redirect

**Fixed.** Found by an independent test of the clients. 0.4.0 has it too.

**How it showed.** A file was corrected, its name lost its quorum, and rclone's connection dropped. rclone resumed in the new file, and exited with 0.

**Cause.** An unconfirmed name was redirected to its last version before [the range was checked](rclone-joins-two-versions.md).

**Fix.** The same check comes before that redirect.

**Test.** `a_later_part_is_not_redirected_while_its_name_is_unconfirmed`.

**Cost.** In a blackout, `wget -c` is refused at such a URL if the last day's versions cannot be read.
