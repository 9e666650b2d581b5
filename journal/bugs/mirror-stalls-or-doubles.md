# A mirror failed for ever, or took twice its room

**Fixed.** Found by an independent test of the mirror.

| what showed | cause | fix |
|---|---|---|
| After a bad version was withdrawn, `NAME@1/` got the whole archive. | A version was compared only with the very next. | A withdrawn version is absent, and its neighbours are compared. |
| A first run stored equal files twice. | It looked for twins before any file had come. | It fetches one of each first, and links the rest. |
| A withdrawn version that was vast, or whose own chunk was given up, failed every run. | The limit came before the takedown, and any unread version counted as missing. | The takedown is looked at first. The limit holds only for versions that the mirror does not have yet. |
| Renaming a folder of small files filled the disk. | Each file went by the shelf, with a copy of its path. | It moves straight to the version's folder. |
| A new box took the `bagit.txt` from a withdrawn one on the shelf. | Any file with the right bytes was taken. | A file moves only to the path that it had. Others get a link or a copy. |

**Test.** `a_withdrawn_version_is_passed_over_however_large_it_is`, `a_version_whose_own_chunk_is_given_up_fails_no_run`, `a_lower_limit_takes_no_version_away`, `swapped_files_get_new_times_and_never_pass_the_shelf`, `a_withdrawn_folder_keeps_the_files_that_a_new_one_shares`.

**Cost.** `LEFT-OUT.txt` has a third word, `absent`. A program that stops at every line says that the mirror lacks some earlier files which it has, and gives no wrong one.
