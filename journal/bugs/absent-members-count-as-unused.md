# Members that were off counted as unused

Found by an independent test of the steward's commands, at 71c9db53.

**How it showed.** After a re-founding, `revoke --unused` and a rebuild expelled five members that had been off for a minute.

**Cause.** The census read one line of parents, and only the joins in it. A re-founding has the genesis as its parent, so the history seemed whole. A merge's sealed side was never read. And a member whose join was over 1,024 entries old was forgotten 32 entries after its removal, which is one night.

**Fix.** `census/past.rs` follows every branch: the sealed side of a merge, and the last entry of each node that has consented to a re-founding. Removals and leavings count as use, and the join, which has the invite's terms, is sought as far back as nodes keep entries.
A re-founding drops members with no removal, so all of the history behind it must be readable. It also counts as a gap if under a third of the old elders have consented, as the others may have admitted anyone. To count every re-founding as a gap would be simpler, but would refuse a small network for years.
Where the ledger lacks a sleeper whose terms nothing shows, the command refuses too.

**Test.** The three tests in `census/past.rs`.

**Cost.** More entries are read. For about ten days after a re-founding of an old section, and for most rebuilds of a large network, the steward must add `--partial`, and is told what that risks.
