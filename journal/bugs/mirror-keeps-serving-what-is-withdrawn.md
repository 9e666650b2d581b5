# Withdrawn files stayed in a mirror

**Fixed.** Found by an independent test of the mirror.

| when | cause | fix |
|---|---|---|
| A file was withdrawn during a run, and lay at another path already | The run noted the chunk as followed, and had judged only one path. So it did for pages. | Such a chunk is noted apart, and followed for every path at the run's end. An earlier release's index follows all takedowns once more. |
| A half file had filled the disk | The index had to grow before half files were freed. | A run that fills the disk, or finds it full, frees its half files and a reserve of 2 MiB. |
| A re-founding had undone the whole name | The name was resolved before the mirror was opened. | Withdrawals come first, and the run goes on without the name. |
| The index was deleted, and a mirrored link not given again | Only the index knew the link. | A new index learns it from the folder's name. |
| One file could not be read or moved (by reading) | The run ended there. | The others are moved first. |
| Root had run in the timer's mirror (by reading) | The timer could not move files out of root's folders. | A mirror refuses any user but its owner. |
| The kernel's FAT drops a name's final dot (by reading) | The file was not found again. | The disk is tried, and such a name is missing. No such disk was at hand, so this has no test. |

**Test.** `a_withdrawn_file_that_cannot_be_moved…`, `root_does_not_run_in_another_users_mirror`, `a_file_that_is_withdrawn_during_a_run_leaves_every_path`, `a_name_that_the_network_has_lost_still_follows_withdrawals…`, `a_new_index_keeps_an_undone_version_and_the_other_links…`, `a_mirror_whose_disk_is_full_still_follows_withdrawals`.

**Cost.** 2 MiB of disk, and a half file is fetched anew after a full disk.
