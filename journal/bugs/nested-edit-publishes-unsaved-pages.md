# An edit over another's reader published pages that no node had

**Fixed.** Found by an independent test of the clients.

**How it showed.** A program went on from one `Edit` with a second, through `Edit::reader`. The version was announced, and a folder of it could not be read.

**Cause.** An edit took all that its reader gave for saved.

**Fix.** A source says which of its chunks are unsaved, and a new edit takes those over.

**Test.** `an_edit_over_anothers_reader_saves_that_ones_pages_too`.
