# Revoked keys changed uploads

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** They began uploads, and aborted or replaced other keys' parts.

**Cause.** Only nodes checked a grant, and those calls reach none.

**Fix.** Every call that needs a grant checks it against the gateway's notices, and a part does so again at the end of its body. Calls on uploads also need those notices to be current.

**Test.** `revoked` in `s3_calls.py`.

**Cost.** A gateway that has heard no node for 20 s takes no parts. It hears of a revocation within about 3 s.
