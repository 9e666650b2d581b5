# A file from `put --add` could not be withdrawn

**Found** by an independent test of the commands. The withdrawal of its path succeeded, and the gateway went on serving it. A `put --into` that was killed before its version had the same effect, which was known as *stray pages*.

**Cause.** `put` saved the folder on disk as a whole, before any version named it. With `--add` none ever does. Takedowns took that folder for a record without a name, which spares its files.

**Fix.** With `--into`, `put` saves only the files, and hands the folders' pages to the edit. That saves those which the version reaches, after the version's record and from the top down. If nothing changes, they are saved all the same, so a second `put` still mends a lost page.

The first form of this fix saved all of those pages again after each lost race, so a large `put` beside busy writers could never have won one. Later tries now pass over what an earlier one has saved.

**Tests.** `a_second_try_at_a_version_does_not_save_the_pages_of_a_put_again`, `a_file_that_came_with_put_add_is_withdrawn_and_purged_by_its_path`, `a_put_that_was_killed_before_its_version_spares_nothing` and `a_put_that_changes_nothing_still_saves_a_lost_page_again`

**Cost.** The pages wait in memory, beside the listing of the same entries. Each level of folders takes a write of its own, and pages no longer go through the gateway of `--via`. Folders that earlier releases have left still spare, and the withdrawal then [fails](withdrawn-folder-stays-open.md) and shows their links.
