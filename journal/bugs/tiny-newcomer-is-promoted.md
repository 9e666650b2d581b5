# A newcomer that is too small for the least radius is promoted

**Fixed in 0.6.0.** Found by an independent test of the core. 0.4.0 has it too.

**How it showed.** A node with room for 11 chunks joined a section of 24,000. It cut its radius to the least, which brings 20, and was promoted. After 269 s nine chunks still lacked that holder, and `audit` failed. Spares had them.
At 150 GB a section, this takes a capacity of under about 150 MB.

**Cause.** A newcomer without room may ask for its promotion, as it can be of use to a full section. It does not ask whether the section is full.

**Fix.** A newcomer without room asks for no promotion, unless its section is tight. It is promoted once it has room. This was a patch for 0.5.0, which was left out only because five long scenarios had not ended in time.

**Cost.** Such a node stays a newcomer, and so serves nobody.

**Test.** `a_newcomer_that_is_too_small_for_the_least_radius_leaves_no_chunk_short`. The simulator's own judge excuses a holder without room, so the test looks at the disk.
