# After an undo, a purge took what another grant had saved

**Fixed.** The copy keeps each chunk's first saver, and the undo moves that into the folder. The steward's stamp stands for that saver, or else for nobody.

**Found** by an independent test of the steward's commands. A purge with `--whoever-saved` was undone and repeated without the flag. It took the other grant's letter all the same.

**Cause.** An undo saves under the steward's own grant, which counted as every record's. `--written-by` missed those chunks for the same reason.

**Test.** `who_has_saved_a_chunk_first_outlasts_an_undone_purge`

**Cost.** A purge with `--whoever-saved` now asks for the stamps too. A second purge after the undo of a copy of 0.6.0 needs that flag.
