# rclone fails behind several gateways

**Open.** Found by an independent test of the mends. No fix has been tried yet.

**How it showed.** Behind several gateways, rclone gets 412 for a large file of a name that has had over 64 versions in a day.

**Cause,** by reading. Beyond that many, any file counts as replaced, and only one gateway has seen the `HEAD`. 0.4.0 does not have it.

**Test.** `testing/known-bugs/gateway/rclone-fails-behind-several-gateways.py`.
