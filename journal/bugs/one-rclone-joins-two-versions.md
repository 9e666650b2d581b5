# One rclone joins two versions

**Fixed.** Found by an independent test of the mends.

**How it showed.** `rclone serve http` joins two versions of an open file at `/c/NAME/` if its folder is listed meanwhile.

**Cause.** The listing repeats the `HEAD`, which replaces what the gateway remembers having told that address.

**Fix.** The gateway remembers the last 16 parts that it has sent to a program at a URL. It refuses a part that begins where one of another file has stopped, until a `HEAD` follows that refusal. Our first fix refused only that very offset, and the script still failed: rclone tries again from a little earlier. The same now holds for curl's open ranges. `wget -c` is refused for a file that was replaced within a day.

We looked for one rule in place of the `HEAD`, the parts and the history, and found none. By reading:

| only | fails |
|---|---|
| the history | It refuses seeks and parallel parts of a corrected file for a day. |
| the `HEAD` | This bug, and a restart. |
| the parts | A restart, and a correction between the `HEAD` and the first part. |

**Tests.** `a_part_is_not_continued_in_another_file_although_rclone_has_heard_of_that`, `a_mirror_fetches_the_parts_of_each_correction_in_any_order`, `curl_and_wget_do_not_resume_a_cut_download_in_a_corrected_file`.

**Cost.** About 10 MB, and 50 at worst. A seek to just where a read of the old file has stopped is refused, for rclone once. `wget -c` needs the numbered URL for a day after a correction.

**What is left.** A reader of `rclone mount` that seeks after the listing sends what a new reader sends. And of two readers behind one rclone that stop at the same place in two versions, the wrong one may go on.
