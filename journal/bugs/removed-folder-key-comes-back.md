# A removed folder's key came back

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** After `rm NAME/box`, a new key in `box` brought the key `box/` back, with its metadata.

**Cause.** `rm` passes all rows on, and a folder's row matches any later folder at its path.

**Fix.** A write that makes a folder drops any row of it. By reading, a folder that `put` makes there still gets the old row.

**Test.** `a_folders_key_that_rm_has_removed_does_not_come_back_with_a_key_in_it`.

**Cost.** None.
