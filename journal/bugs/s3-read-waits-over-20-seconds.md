# A read through S3 waited for over 20 s

**Fixed.** An independent check of clients' records found it in 0.4.0.

**How it showed.** With all nodes frozen, it got its 503 after up to 50 s.

**Cause.** S3 had a limit of its own.

**Fix.** It has 20 s, as other reads do. A write still has 50 s for its chunks and 50 s for its version: with one limit for both, a slow link's writes would never end.

**Test.** `a_read_gets_503_after_20_seconds`.

**Cost.** A first listing over slow links may need a second try.
