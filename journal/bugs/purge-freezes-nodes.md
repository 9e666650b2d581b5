# A large purge froze every node

**Fixed.** A purge made a job for each copy in one event, and the work was quadratic. Now the copies leave the catalog at once, and eight files at a time are deleted.

**How it showed.** Five nodes, a folder of 30,000 small files, and a reader of another record four times a second. Default profile, on a busy machine.

| | processor time on each node, from the command's start | reads that failed | slowest read |
|---|---|---|---|
| 0.3.0 (its release build) | 23.6 s | 1 of 111 | 15.3 s |
| now | 7.0 s | 0 of 194 | 0.1 s |

The time that is left includes the command's own reads, which are now two for each small file. With 151,000 files, 0.3.0 had been frozen for up to 500 s. That size was not run again.

**Cause.** Starting a job looked through all running jobs, and so did each later question about room. A node also refuses readers while 128 jobs are open.
An index of jobs by address would have mended the first two, and left readers refused until the disk had caught up. So the deletions wait outside the jobs.

**The same kind.** A look-up in a list of takedowns searched each of its up to 128 pieces. The purge made two look-ups for each copy, and a publisher makes one for each listed chunk.
It now compares a piece's ends first, and the purge makes none. What is left in one event is linear: a pass over the list of purges when a notice changes, and a gateway's pass over both lists.

**Test.** `a_large_purge_is_forgotten_at_once_and_deleted_a_few_files_at_a_time`.
