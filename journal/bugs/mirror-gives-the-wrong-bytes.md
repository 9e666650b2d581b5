# A mirror, or its copy, gave other bytes than were cited

**Fixed.** The first two were found by an independent test of the mirror, and the third by an earlier one.

- **After a failed run, version 2 was listed while `NAME/` had version 1's scan.** The versions were stored before their plans, and rows under an unread page stayed. Now they are stored together, and every row is true of its folder's version.
  A version that cannot be taken up is listed as absent. Before a run moves a file, it adds all that it may touch to `LEFT-OUT.txt`, so the rule holds after a kill too.
- **`rsync -aH` skipped two swapped sheets,** as a rename keeps a file's time. Each file that is placed now gets a new time.
- **A run said "up to date" although files were edited or deleted.** It now compares each file's size and time with what it has noted, and hashes those that differ.

**Test.** `an_unread_page_affects_only_its_own_folder_and_gives_no_old_file_for_a_new_one`, `swapped_files_get_new_times_and_never_pass_the_shelf`, `a_plain_run_mends_what_has_been_edited_or_deleted`. The seeded test checks every citation after every run, stopped ones too.

**Cost.** A run with nothing new asks the disk for each file's size and time. For 10,000 cached files, four such runs took 0.12 to 0.15 s in the `edit` profile, against 0.07 to 0.12 for a release build before, on busy cores. A cold or spinning disk was not measured. A killed run leaves a `LEFT-OUT.txt` that fails its checksum until the next run ends.
