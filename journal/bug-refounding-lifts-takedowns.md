# A re-founding lifted takedowns

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** The new section served a purged record.

**Cause.** `refound` never compares or delivers its folder's notices.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/*/refounding-lifts-takedowns.py`
