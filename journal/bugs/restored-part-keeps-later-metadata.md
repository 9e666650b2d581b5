# A restored part kept later metadata

**Fixed.** An independent test of S3's fixes found it.

**How it showed.** A file from `put` got a wrong type through S3, and `restore NAME@N/path` left it.

**Cause.** Earlier rows were brought back, and later ones never removed.

**Fix.** The comparison goes both ways. If a takedown hides some rows, none is removed.

**Test.** `beside_put` in `s3_calls.py`.

**Cost.** None.
