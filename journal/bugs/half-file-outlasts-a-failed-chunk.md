# `rescue` and `get` could leave the half file of what they left out

**Fixed.** Found as `no_order_of_runs_and_disks_loses_a_file_mixes_versions_or_hides_a_withdrawn_one` failed once, with seed 29, on a busy machine.
A hidden `.sectionstore-….part` file stayed in the output, and nothing named it. No file had wrong bytes under its own name.
But the half file could hold the other chunks of a withdrawn file, until the next run.

**Cause.** A file's chunks are fetched side by side. When one failed, the others were dropped, but a write that had begun went on in its own thread, and kept the half file locked.
The tidying at the end took that for another command's lock, and left the file. 0.5.0 has the same code.

**Fix.** A file waits for its own reads and writes of the disk before it ends.

**Test.** `no_half_file_stays_of_a_file_whose_later_chunk_is_withdrawn_or_missing`, with chunks of 8 MiB. Two chunks do not show it: the file is then still empty, and an empty one is removed whoever has locked it.

| runs that failed, on four busy cores | before | after |
|---|---|---|
| that test | 20 of 20 | 0 of 100 |
| the seeded test, with a pause of 5 ms after each write of a full chunk | 12 of 12 | 0 of 32 |
| the seeded test, with a pause of 20 ms in seed 29 alone | 7 of 8 | not run |

In the last row, five left a half file in a `maps@N` of seed 29. Two failed earlier, at seeds 4 and 23, where nothing paused. Their messages name no file, but a half file explains both.

**Cost.** A file that fails ends once its writes have.
