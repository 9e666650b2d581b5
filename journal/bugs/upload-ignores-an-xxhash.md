# An upload ignored a wrong xxHash

Found by an independent test of the clients and connectors, at 71c9db53.

**How it showed.** It got 201.

**Cause.** Only headers for MD, SHA and CRC counted as checksums.

**Fix.** xxHash does too, and is refused as one that cannot be checked.

**Test.** `tests/upload.rs`.
