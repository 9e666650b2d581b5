# A newcomer that is too small for the least radius is promoted

**Open.** Found by an independent test of the core. 0.4.0 has it too.

**How it showed.** A node with room for 11 chunks joined a section of 24,000. It cut its radius to the least, which brings 20, and was promoted. After 269 s nine chunks still lacked that holder, and `audit` failed. Spares had them.
At 150 GB a section, this takes a capacity of under about 150 MB.

**Cause.** A newcomer without room may ask for its promotion, as it can be of use to a full section. It does not ask whether the section is full.

**An attempt.** With [a patch](../patches/tiny-newcomers-wait.patch) it asks for no promotion without room, unless the section is tight. The test below then passes, and so did 795 other scenarios. One more relied on this fault, and the patch rewrites it. It was left out, as five long ones had not ended in time, two of them on full sections.

**Test.** `a_newcomer_that_is_too_small_for_the_least_radius_leaves_no_chunk_short` is expected to fail. The simulator's own judge excuses a holder without room, so the test looks at the disk.
