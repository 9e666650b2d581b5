# `restore` and `mv` of thousands of folders lost every race

**Fixed.** Found by an independent test of the clients.

**How it showed.** Beside two S3 writers, neither was published within its patience. For `mv`, anything at all had to be withdrawn.

**Cause.** Each try read all those folders again: `restore` for their S3 metadata, and both to look for withdrawn chunks.

**Fix.** `restore` keeps up to 64 MiB of them between tries. The search for withdrawn chunks is repeated only if the folder or the withdrawals have changed.

**Tests.** `a_second_try_at_a_restore_reads_none_of_its_folders_again`, `a_link_is_searched_only_once_for_the_same_withdrawals`.
