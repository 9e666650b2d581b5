# One large aws-chunked piece filled the memory

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** A body of 1.5 GiB in one piece took 1,594 MiB. A slow one got `RequestTimeout` while it flowed.

**Cause.** `s3s` gathers each piece, and the timer for stalls came after it.

**Fix.** `s3/wire.rs` frames unsigned pieces anew as they come, and has the timer. That covers XML bodies too, which had none. Chunks that wait for their section now stay within the lease, and not 64 MiB beyond it. A newer `s3s` [needs a newer compiler](unknown-calls-destroy-the-object.md).

**Test.** The tests of pieces in `s3/tests/wire.rs`.

**Cost.** One more copy of such a body in passing. A signed piece of over 8 MiB is refused.
