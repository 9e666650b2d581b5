# A slow `audit --keep` overwrote the files of later ones

**Fixed.** Found by an independent test of agreement. Every audit afterwards failed.

**Cause.** There was no lock, and files were replaced.

**Fix.** The folder is locked, and a file of entries is never replaced.

**Test.** `kept_files_outlast_a_second_audit_at_once_and_one_from_a_start_that_is_missing`.

**Cost.** A second audit at once is refused. A folder that is spoilt already stays so.
