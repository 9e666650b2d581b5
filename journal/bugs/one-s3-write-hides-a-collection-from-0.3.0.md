# One write through S3 hid a collection from 0.3.0

**Fixed.** An independent test of upgrades found it in 0.4.0.

**How it showed.** During an upgrade, a gateway of 0.3.0 said 404 for all of its files.

**Cause.** A version with attributes poses as a file, and S3 did not wait for the upgrade to end.

**Fix.** S3 gives no attributes to an existing name until the root's notice requires protocol 5, or has sizes of sections, which only a later release sets. A new network requires its founder's protocol. A gateway of 0.3.0 that still runs after that says 404 as before.

**Test.** `upgrade` in `s3_calls.py`.

**Cost.** Some networks of 0.4.0 need the root key once before S3 writes to a name that only `put` has filled.
