# `rescue` refuses an old output of which all is purged

**Open.** Found by an independent test of the mends. No fix has been tried yet.

**How it showed.** `rescue` refuses an output of 0.4.0 whose files all lie in purged folders. Give it a new one.

**Cause,** by reading. No file is left to tell it from a user's folder by. 0.4.0 does not have it.

**Test.** `testing/known-bugs/upgrade/rescue-refuses-an-output-whose-box-is-purged.py`.
