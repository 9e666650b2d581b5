# S3's notes, kept headers and the mirror's index

An independent test, for 30 minutes on real processes: networks of 5 or 6 nodes, a build without optimisation, and 0.5.0's programs beside it.

## Found

| what | now |
|---|---|
| Answers from kept headers did not count towards a file's popularity. So the busiest small files looked cold, and an overload shed their first reads after a correction or an eviction: 9 of 25, in a test. | Mended, with that test. |
| A theft that is undone by two commands can still move the times, and `aws s3 sync` then skips a correction. So does a withdrawal that comes before the cure. | [Open](../bugs/time-goes-forward.md). The README and the changelog now say "one command". |
| After `deny add --purged-for-good`, the same command without that flag fails and calls the denial incomplete, while `deny list` does not. | Left. |
| A mirror's index from a build before the checksums is called damaged. Deleting it, as the error says, works. | Left, as no release has made one. |

## Kept headers

| promise | trial | result |
|---|---|---|
| Nothing stale or withdrawn is served longer than before | Readers of one file by name, by number, by its link and by its folder's, beside `wrk`. It was corrected, removed, denied, withdrawn, purged and brought back, as was its folder. | Each change showed within 0.2 s of 0.5.0's gateway, and a denial within 0.2 s of its command. |
| A gateway that is cut off stops | All nodes were frozen for 27 s. Then the gateway was, over a withdrawal. | 307 after 5 s and 503 after 18 s, as in 0.5.0. No old answer after its thaw. |
| The same under churn | 15 minutes of 115 corrections, 38 denials, 34 withdrawals and 41 restarts of nodes, at two gateways | None of 95,336 files was wrong. The longest lag was 1.7 s for a correction, 0.2 s for a denial and 2.5 s for a withdrawal. |
| A second answer is like a first | 20 files of 0 to 32,769 bytes under three roots, with conditions, ranges, prefixes, origins, agents and signatures. Caches of 0, 1 and 512 MiB, and chunks of 4 KiB and 1 MiB. | None of 3,960 answers differed from those of a build without kept headers. `wget -r` and `rclone copyurl` got the right bytes. |
| S3's writes show at once | 200 plain reads after 40 writes | None was stale. |
| Memory is bounded | 300 stalled readers, each with 300 requests in its pipeline. Then 12,000 long paths. | The readers took 7 MiB, and 16 without kept headers. All leases came back. The paths took 23 MiB. |
| Metrics and reading ahead go on | 100 reads, and turning pages | The same counts, but that `sectionstore_cache_hits_total` no longer has the folders on the way. |

The speed was not measured again, and no build with link-time optimisation was run.

## S3's times

- The first edit after an honest grant's revocation moved no time. 0.5.0 then listed, fetched, audited, edited, restored, served and rescued the name, and both releases rescued the same files.
- After 1,001 versions of that grant, the edit took 1.0 s on loopback, where a plain one took 0.2. No time of 1,000 files moved with the withdrawal.
- A whole `restore`, one of a part, `put` and `mv` kept the times at a new gateway, and the real `aws s3 sync` sent the correction and replaced the forgery in a copy. Among them were a thief through S3, and a purge.
- The times also stayed after thieves whose clocks were an hour fast or slow, and after five edits that raced.

## The mirror's index, and a purged folder's denial

- 74 runs were killed just after a write to the index. Each next run finished, with the right files.
- 60 indexes had a flipped bit, a zeroed block, a cut end or added bytes. Each run either ended with the right files, or named the index and said to delete it. None crashed. Deleting it worked in all 13 tries.
- `deny add` of a purged folder failed and said why. The folder and its file's own link stayed refused after the purge and the withdrawal were undone, and the same command then completed the denial.
