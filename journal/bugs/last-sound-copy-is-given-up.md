# The last sound copy was given up for rotten ones

**Found by** an independent test of custody. With a flipped bit in each other copy, a node deleted the only sound one, or left with it.

**Cause.** A prover read one leaf of 64.

**Fix.** It checks the whole chunk and its stamp, and cuts the proof from those bytes. A rotten copy is thereby found, and repaired from the asker. Asking for stamps too would cover old provers, but doubles the calls that already limit leavers on slow links.

**Test.** `a_prover_reads_all_of_its_copy`.

**Cost and limits.** A leave costs four or five whole reads for each chunk, a deletion up to fifteen, and an audit a second one. We have not timed that on spinning disks. Provers of 0.4.0 still read one leaf.
