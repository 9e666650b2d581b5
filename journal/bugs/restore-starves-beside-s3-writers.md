# A restore starved beside S3's writers

**Fixed.** An independent test of S3 found it in the fixes, which had brought it in.

**How it showed.** One of 400 objects lost 40 races in a row.

**Cause.** At each try, each row read its shard from the network.

**Fix.** The command keeps what it has read of the attributes.

**Test.** `a_second_try_at_bringing_rows_back_reads_nothing_again`.

**Cost.** Up to 8,192 shards and pages in memory.
