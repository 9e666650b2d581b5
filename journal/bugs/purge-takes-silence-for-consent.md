# A purge took silence for its own grant's stamp

**Found** by an independent test of the steward's commands. With two of five nodes paused, it deleted a file that another grant had saved first.

**Cause.** The guard kept a chunk only on four foreign stamps. It was off if the withdrawal's own grants were unknown.

**Fix.** A chunk goes only if stamps are shown, and the first four are all by the withdrawal's grants. No answer, or no known grant, keeps it, with a warning. A purge notes the grants of every withdrawal whose top chunk it deletes.

**Test.** `a_purge_that_cannot_tell_who_saved_a_chunk_keeps_it`

**Cost.** Each chunk waits for four answers, or for 5 s if fewer keepers run. One keeper with another grant's stamp keeps a chunk until `--whoever-saved`.
