# A deny line for a stranger's link closes a path for good

**Open.** Found by an independent test of the mends. No fix has been tried yet.

**How it showed.** If a deny line gives `LINK/path` and LINK is withdrawn, a restarted gateway refuses that path in its own collection.

**Cause,** by reading. A line that is not resolved holds for its path, and one behind a withdrawn page never is.

**Test.** `testing/known-bugs/gateway/strangers-line-closes-a-path-for-good.py`.
