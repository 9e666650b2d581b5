# Restoring a spared version closed its bucket

**Found** by an independent test of S3. After `withdraw --written-by --spare LINK` and a `restore`, every S3 call got 451.

**Cause.** The link spared the version's files, but not its attributes.

**Fix.** A spared link also spares the attributes of each version that has it.

**Test.** `the_link_of_an_earlier_version_spares_its_attributes_too`

**Cost.** None.
