# One rclone joins two versions

**Open.** Found by an independent test of the mends. No fix has been tried yet.

**How it showed.** `rclone serve http` joins two versions of an open file at `/c/NAME/` if its folder is listed meanwhile.

**Cause,** by reading. The listing repeats the `HEAD`, which replaces what the gateway remembers having told that address.

**Test.** `testing/known-bugs/gateway/one-rclone-joins-two-versions.py`.
