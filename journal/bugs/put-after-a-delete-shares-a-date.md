# A put shared its date with a deleted object

**Fixed.** An independent test of S3's fixes found it.

**How it showed.** Within a second, S3 wrote and deleted a key, and `put` saved other bytes there. The first reader got 304.

**Cause.** Only S3's own writes looked for [deleted objects](deleted-keys.md).

**Fix.** So does the dating of a file that another version adds.

**Test.** `a_put_knows_that_it_shares_its_second_with_a_deleted_object`.

**Cost.** A shard is read for each such version.
