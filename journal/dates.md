# Elders check a version's date

An elder takes up no version that is dated over a minute ahead of its clock, or over an hour behind. That is its own policy, so histories replay as before and no message changes. S3's times and the guard on ranges may therefore trust dates that far.

**The problem.** Nobody checked a date, yet both rested on it. One `put` with a clock a month fast made `aws s3 sync` skip corrections for a month. One with a clock a day slow let curl join two versions. [Repairing bad dates afterwards](bugs/time-goes-forward.md) had failed three times.

| choice | why |
|---|---|
| Elders check when they take a version up, and not when they prevote | One elder with a right clock is then enough to publish, and a refused version never holds up the rest of a batch. The price is that one lying elder can let a bad date in. |
| The refusal is `Nonsense`, and not `Invalid` | A publisher takes `Invalid` from a third of the elders as final, and would say "not published" of a version that the others then decide. A new variant would have been a new protocol. The price is that an older program waits for its whole patience, and does not name its clock. |
| "Not published" only if every elder has refused | After a quorum's refusals the client waits ten seconds for the rest, and then says "not known to be published". |
| A version that is brought back may be old, but not ahead | Nothing in a record shows that it is undone, so a thief could otherwise pass any date after a re-founding. |
| An hour behind | A version is dated before its pages are saved. A command whose date has gone stale signs again. |

**Weighed, and not built.**

| option | why not |
|---|---|
| Each version is dated no earlier than the one before it | Slow clocks would vanish, but a fast one would date every other file of the next minute ahead too. |
| Each edit stores its files' times | Old histories still need the comparisons, so there would be two ways, and every name would get attributes. |
| Gateways cap each row by its version's date | A row may rightly be later, if it follows one that a fast clock wrote before this check. Buckets must keep their times. So a thief with a program of his own can still date a row ahead. |
| The guard on ranges forgets nothing, which would end the late resume | A new gateway would compare a bucket's whole history before its first later part, at about 0.15 round trips for each version. One withdrawn version would stop every resume in its name for good, as the steward's note has only the versions that S3 has not made. This was reasoned, and not tried. |

**What the seeded test found** (`s3/tests/clocks.rs`). It plays `put`, `rm`, `restore` and S3's writes and deletions, of files and folders, with uploads that began up to ten minutes earlier, and restarts gateways.

| histories | rules | result |
|---|---|---|
| Clocks from an hour slow to a minute fast | New bytes are later, others keep their times, no time is far ahead, and gateways agree | 10,000 pass. |
| Withdrawals, purges and undos | New bytes are later, and no time is far ahead | 10,000 pass. |
| The same | All four | 17 of 300 failed, before the later mends. The one kind that we traced is an upload that was under way when a hidden version came. |
| Both together | New bytes are later | 3 of 600 failed. One is mended. In the others, a note had dated a slow clock's file later, and an undo took that back. |

Seeds 1192 and 5341 each found a fault in these very fixes: an exact lookup had gone by a folder's time that was since overwritten, or that its rows did not have. The last two rows are open, and each has an expected failure. The cure would be a note that keeps every time that it has ever caused, also after an undo, and that every gateway reads at each notice.

**Cost.** A publisher or gateway with a wrong clock cannot publish, and nobody can while every elder's clock is wrong. The check itself is two comparisons.
