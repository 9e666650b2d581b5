# One reader stopped all writes at nodes with an allowance

Found by an independent test of the node's fixes. 0.4.0 does not have it.

**How it showed.** After one reader had taken its half of the hour, another address could not put 3 kB.

**Cause.** [The fix for publishers](publisher-is-shut-out-by-allowances.md) kept a fixed part of a share back for invited chunks, which could be all of it.

**Fix.** No more is kept back than that publisher has sent.

**Test.** `one_reader_leaves_a_publisher_room`.
