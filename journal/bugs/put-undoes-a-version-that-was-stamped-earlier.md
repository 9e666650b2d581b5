# `put` undoes a version that was dated before its start, and decided after

**Narrowed.** Found by an independent test of the clients.

**How it showed.** A colleague's `put` was paused while it saved. Ours began with its link down, and his was decided meanwhile. Both succeeded, and his page stayed only in the earlier version.

**Cause.** [The base](put-with-a-slow-start-overwrites-a-rival.md) goes by a version's date, which is set before its pages are saved.

**What is fixed.** After a start of over five seconds, no unknown version of the ten minutes before is the base.

**What is left.** A quicker start. Nodes keep no time of a decision, so it cannot be told from one just before the start. The same rule there would refuse every change to a path that a colleague, or S3, has written in the last ten minutes. A limit of one second would do so whenever an elder is dead.

**A second attempt** distrusted only versions dated up to five seconds before a quick start, as no command announces its version sooner. But S3 does: an `rm` just after `aws s3 cp` was then refused 5 times of 5, against none without it. It would also only narrow the gap. So we took it back.

**Tests.** `a_version_that_may_have_come_since_the_start_is_not_the_base`, and `nor_is_one_that_was_dated_just_before_a_quick_start` for what is left.
