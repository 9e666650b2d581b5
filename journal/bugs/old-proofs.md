# Proofs that were too old still counted

**Found by** an independent test of custody, and by the [sweep](../release-sweep.md). A poll outlived a split that a merge undid, and a leaver that waited for months went on its first proofs.

**Cause.** A proof was dated only by the prefix and the two nodes' roles.

**Fix.** A poll counts only proofs from the elders' present term, which every split and merge ends. A leaver that could go first asks again for proofs that are over ten minutes old. A fixed limit would never let a share go that takes longer to prove, so the limit grows fourfold each time that it holds the node up. A leaver whose machine has slept starts afresh.

**Test.** `a_proof_from_before_a_split_is_void_although_a_merge_has_brought_the_prefix_back`, `a_leaver_that_has_waited_long_does_not_go_on_its_first_proofs`, `a_leaver_that_waits_for_a_quorum_renews_its_proofs`. Sleep has none.

**Cost and limits.** A handover also voids the open polls. A leave of over ten minutes proves some chunks twice or more. Within that limit, a leaver keeps a chunk's complete proofs from another section, whatever happens there.
