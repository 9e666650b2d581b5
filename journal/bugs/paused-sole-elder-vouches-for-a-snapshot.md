# A paused sole elder vouched for a snapshot

**Found by** an independent test of disks and clocks. Its disk was swapped between two looks, and it decided a second entry for one generation.

**Cause.** The process carried its own word over a rest unless it had seen the folder gone.

**Fix.** It keeps the journal's count of votes and heads in memory, and the word holds only if the next opening has them all. A running journal also notices that its path leads to another disk.

**Test.** `a_process_notices_that_its_folder_has_gone_back_to_a_snapshot`.

**Cost and limits.** None.
