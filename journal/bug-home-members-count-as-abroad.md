# Members at home counted as abroad

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** With every node at home, `audit` reported no lack of copies abroad.

**Cause.** `condense` joins a foreign provider's ranges over a small block at home, while `zones_abroad` judges a provider by its own rows.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/*/home-members-count-as-abroad.py`
