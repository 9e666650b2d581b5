# A cited page called a corrected record the same

**Fixed.** Found by an independent check of clients' records. A gateway without a quorum had seen version 2, and missed the correction in version 3. The page of version 1 said "This record is the same in it. Open the newest version", with no warning.

**Cause.** The page looked at whether the name was confirmed only if the gateway had seen no later version.

**Fix.** It now adds that the later version may not be the newest, and that the record may have changed after it. That costs nothing.

**Test.** The last line of the test of cited pages in `crates/gateway/src/tests/browse.rs`.
