# Restoring a spared version closed its bucket

**Found** by an independent test of S3. After `withdraw --written-by --spare LINK` and a `restore`, every S3 call got 451.

**Cause.** The link spared the version's files, but not its attributes.

**Fix.** A spared link also spares the attributes of each version that has it.

**Test.** `the_link_of_an_earlier_version_spares_its_attributes_too`

**Cost.** None.

**Again, without `--spare`.** An independent test of the promises restored a version whose files a copy under another name had spared. Its attributes were withdrawn, and `restore` took them unchecked. It now refuses, and says that `cp` brings back the files alone. That costs a read of the attributes' pages if anything is taken down. The test is `a_whole_restore_is_refused_if_its_attributes_are_withdrawn`.
