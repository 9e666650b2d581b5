# `withdraw --list` blames another copy after a purge and an undo

**Open, and no fix has been tried.** An independent test of the operator's tools found it. After `withdraw`, `purge` and `--undo`, the only folder is told for ever to use the newest copy. 0.4.0 has this too.

**Cause.** The undo removes the withdrawal, which is also the folder's only record of what was purged.

**Test.** `list-blames-another-copy-after-an-undo.py`.
