# A repeated `put --add` that publishes mends no earlier version

**Fixed.** Found by an independent test of the mends.

**How it showed.** A repeated `put --add` mends an earlier version's lost page only if it changes nothing, that version has the whole batch at that path, and it is found within 30 s.

**Cause.** Earlier versions are looked at only where nothing is published. 0.4.0 saved every page.

**Fix.** Every `put` with a folder that the new version does not reach looks for it in the earlier ones, after it has published. So it does for each such subfolder.

**Test.** `so_it_does_if_it_publishes_and_if_that_version_had_only_a_folder_of_the_batch`.

**Cost.** Each `put --add` reads the name's versions. A batch of new files does so only during the five seconds for which it waits anyway, and any other for up to 30 s.

**What is left.** A history that takes longer to read is not mended, and nor is a page that lists several batches. To put that folder as it was, without `--into`, mends both.
