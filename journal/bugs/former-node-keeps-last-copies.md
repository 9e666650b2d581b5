# A former node kept last copies from its successor

**Fixed.** A node knows itself by its key when it hands chunks over.

**Found by** an independent test of the core. A volunteer joined again with the same invite, and the old disk was then started. Between 14 and 29 records stayed unreadable, although that disk had them.

**Cause.** A node offers a chunk to the adults that are ahead of it, and that line ended at its own address, whoever had it. For the chunks closest to that address the line was empty.

**Test.** `a_former_node_hands_over_the_last_copies_that_are_closest_to_its_successor`. It costs nothing.
