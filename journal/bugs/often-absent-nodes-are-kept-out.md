# Nodes that had often been off were kept out of a section that needed them

**Fixed.** A section with under five adults makes a returning node wait for five seconds at most.

**Found by** an independent test of the core. Two of six nodes dropped out ten times. After 190 s they were not admitted, and nothing could be written.

**Cause.** Elders make an address wait twice as long at each return, up to half an hour, so that it cannot fill the history. They did so even while no chunk could have five holders.

**Test.** `nodes_that_have_often_been_off_are_let_back_into_a_section_that_lacks_holders`.

**Cost.** While a section lacks holders, one member can cause an admission every five seconds.
