# A party that was off during a merge could not catch up

**H3. Fixed.** A node or client that knew its own section well, and the sibling only from over a month ago, could not follow their merge.

**How it showed.** An outside review built it in the simulator, with no liar. A node that was off only during the merge was not back an hour later, and a client's write failed.

**Cause.** The merged section's proof comes through the 0-side, and begins too late for such a party. It should then take the checkpoint for that side. But a lookup asked only whether it might take the checkpoint
for its own target, whose anchor was as new as the checkpoint. Nodes look their sibling up once in 24 hours of running, which a home that is off at night never reaches.

**Fix.** A lookup that has failed on such a proof begins a lookup of that side, and is tried again once that side has caught up with the checkpoint. The second lookup takes the checkpoint only by
the usual rules, so the service's key is trusted no more than before. The review's sketch let the first lookup fail, and left it to the caller to try again.

**Tests.** `a_node_that_was_off_only_during_a_merge_comes_back` and `a_client_that_was_off_only_during_a_merge_can_write`, which also demands that the first lookup succeeds.

**Cost.** Such a lookup takes as long as three. A liar can make a lookup that has failed anyway wait for another.

## The attack

A reviewer read the fix, and ran its tests on eight more seeds. Nothing was found, and no new attack was run.
