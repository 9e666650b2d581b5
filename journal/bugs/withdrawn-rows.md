# A write dropped the metadata that was withdrawn meanwhile

**Fixed.** An independent test of S3 found it in 0.4.0, by reading.

**How it showed.** While a shard of attributes was withdrawn, a write replaced it. After `--undo`, some 60 other objects lacked their ETags, types and metadata.

**Cause.** A shard that is taken down reads as empty, so that the staff can give up a lost one. It was also saved as empty.

**Fix.** The write keeps the old shard's link in the tree, under a name that no id reaches. A row that is missing is looked for there, and the first write after the shard is back puts its rows in their places.
Refusing the write would have closed a bucket after each `withdraw --written-by`.

**Test.** `rows_that_were_withdrawn_during_a_write_come_back_and_can_then_be_removed`.

**Cost.** A purged shard leaves an entry of about 50 bytes. A gateway of 0.4.0 sees the rows only after that next write.
