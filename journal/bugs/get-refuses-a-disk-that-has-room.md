# `get` refused a disk that had room

**Fixed.** Found by an independent test of clients and connectors. A folder of small files took 59% of it.

**Cause.** A block was added to each file's bytes.

**Fix.** It needs the greater of the two totals.

**Test.** `a_small_file_needs_one_block_and_not_two`.

**Cost.** None.
