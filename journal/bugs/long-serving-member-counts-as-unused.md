# A member that was off for a night counted as unused

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** `revoke --unused` shut it out. That was seen once in each of two modes.

**Cause.** The census ignores removals.

**Open.** No fix has been tried yet.

**Test.** None yet, as its script takes 30 minutes. `steward/absent-members-count-as-unused.py` shows a related case.
