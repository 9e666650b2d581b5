# `wget -c` is refused an unchanged file after a withdrawal

**A stated limit since 0.6.0.** By [the rule for ranges](../ranges.md), a file that may have been replaced gives no later parts for a day, and the refusal names the URL that does. No gateway can tell what a withdrawn version had.

**An independent reading** agrees: the withdrawn pages are the only evidence, and serving in doubt joins a thief's bytes. After a whole `restore`, [its note](time-goes-forward.md) could vouch for untouched files. That is not built, as the refusal costs a day at most, and names a URL that works. The rest is history.

**Fixed where the gateway has seen the file.** An independent test of the clients found it, in our own guard against [joined versions](mirrors-and-resumed-downloads.md).

**How it showed.** A download was stopped, and the version that it began in was withdrawn. `wget -c` then got 412, although the file had never changed.

**Cause.** A version that cannot be read counts as having had another file.

**Fix.** The gateway remembers in which version it has found which file for such a program. That stays true after the withdrawal.

**What stays.** For a withdrawn version in which this gateway never saw the file, nobody can tell what was there. It may have been a thief's file, which the download has half of. The refusal ends after a day, and a fresh download works.

**Tests.** `wget_resumes_an_unchanged_file_although_the_version_that_it_began_in_is_withdrawn`. Expected to fail: `wget_resumes_an_unchanged_file_at_a_gateway_that_never_saw_it_in_a_withdrawn_version`.

**Cost.** 4,096 hashes in memory.
