# The guard on ranges trusted dates, and crawled after an ingest

**Fixed.** An independent test of the gateway found both. The presigned URLs were a lead of the test of clients' records.

| how it showed | cause | fix |
|---|---|---|
| After one version from a clock that was 25 hours slow, `curl -C -` joined two versions. | The walk over the day's versions ended at the first old date. | A version counts as no earlier than any before it, and the walk ends after eight old dates in a row. [Elders now refuse](../dates.md) such a date too. |
| After 20,000 new names with a K or an accent, a cached read took a hundred times the processor time. | Each such name counted as a replacement, and past that bound each later version was looked into for every read. | A new spelling counts only if it takes over a URL. A replaced file is known by its link, and needs no look. A read looks into 16 versions for each folder on its way at most. |
| A presigned S3 URL had no guard. | | It has the same one. |

**A wrong guess.** We first also counted a version as no earlier than the gateway's last read from the one before it, and took that out as needless beside the elders' check. An independent test of the fix then joined two versions in three ways: with a gateway's own fast clock, with one slow elder beside a slow publisher, and with elders of an earlier release. So the rule is back. It needs no date.

**Tests.** `a_slow_clocks_version_lets_no_download_join_two_files`, `a_read_looks_into_few_versions_however_many_have_followed_a_large_ingest`, and `presigned` in `s3_calls.py`.

**Cost.** A corrected file gives no parts for 25 hours, where it was 24. A gateway's first read of a quiet name reads up to eight earlier records. Past 28,000 replaced files in a day, other files in those folders can be refused parts too. After the ingest above, a cached read takes 0.6 ms of processor time, against 0.8 ms before it.

**Still open.** In those three cases, a gateway that has served nothing from the earlier version still goes by the dates alone.
