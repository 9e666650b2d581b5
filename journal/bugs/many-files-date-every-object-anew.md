# Many files dated every S3 object anew

**Fixed.** Found by an independent test of a large collection.

**How it showed.** After `put --add` of 250,001 files, an untouched object had that version's time, and `aws s3 sync` skipped its correction.

**Cause.** The gateway kept a name's changed paths in memory. The version that brought them over 250,000 counted as a change of every file.

**Fix.** They overflow into temporary files, and so do the differences of one large version. To date only the fullest folder anew would have left the same fault there.

**Test.** `any_number_of_changes_leaves_other_files_their_times`, with the bound scaled down to 500.

**Cost.** By estimate, 30 MB of temporary files and 3 MB of memory for each 250,000 paths. A crafted version can hold its bucket up 16 times as long as before.

**What is left.** Every file is still dated anew beyond 16 million paths, or 4 million in one version, or once `restore` has replaced 32 MiB of rows. A full temporary disk [now gives 503](times-from-one-state.md).
