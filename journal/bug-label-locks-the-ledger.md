# A label locked the ledger

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** After a label with U+FFFD, `revoke`, `invite` and `replace-key` failed.

**Cause.** `append` writes what `load` refuses.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/*/label-locks-the-ledger.py`
