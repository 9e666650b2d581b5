# `--lift` ended the folder's own revocation

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** A revoked grant wrote again.

**Cause.** `--overrule` takes a revocation into the folder's notice, but not into its ledger.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/*/lift-ends-the-folders-own-revocation.py`
