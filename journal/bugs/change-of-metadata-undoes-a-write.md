# A change of metadata undid a write

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** A copy of a key onto itself raced a PUT. Both got 200, and the key had the old bytes.

**Cause.** The source was read in one version, and its link put into any later one.

**Fix.** Such a change names the bytes that it was made from. If they have gone, the copy begins anew, and after three tries it gets 409.
Two paths of the same kind were found by reading, and have no test. A second completion could land after its upload had ended and the key had been written again. A write whose sender had given up stayed in its batch. Both are now checked after the version to build on is known.

**Test.** `a_change_of_metadata_undoes_neither_a_write_nor_a_deletion`.

**Cost.** None.
