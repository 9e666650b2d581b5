# The outside judge excused late answers, and never read S3's versions

**Late uploads are closed in 0.6.0, and late reads narrowed:** see the end. An independent check of records found what a stricter checker caught and this judge passed. Each gap now has a rule, and a falsified record in `doctor.py`.

| it allowed | it now demands |
|---|---|
| 60 s for a read and 100 s for a write | the promised 20 and 60 s, with 5 s to arrive |
| failures all through a calm | no failed read after a minute, and no failed upload after two |
| a `put` that gives up early | its patience, if it says to try again |
| S3 writes that are in no version | each acknowledged write to a contested key in a version, in order |
| any times, and copies only of unchanging keys | no older time for changed bytes; copies of contested keys count as reads |
| failed reads of what was saved just before a blackout | none; the blackout's name is written to until then |

`status` failures were [mended before](stale-census.md). Most scenarios still use small sections and chunks.

| scenario | seed | verdict | falsifications caught |
|---|---|---|---|
| `smoke` | 61002 | passed | 183 of 183 |
| `s3` | 61002 | passed | 19 of 19 |
| `blackout-55` | 61002 | passed | 4 of 4 |
| `upkeep` | 9111 | **broke D40** | not run |

All ran on 73618f67, on three cores that other fault runs shared.

**Late answers.** In `upkeep`, 3 of 20,355 reads took 30 to 36 s, and 6 of 1,607 uploads 65 to 74 s. All succeeded. Its 66 nodes were starved, and the cause is not traced.
The thief's `steward withdraw` was twice killed after 100 s, as [once before](../restored-tests.md), and then took 39 s. With the steward's warm map it took 3 to 13 s. That is not traced either.

One way to a late upload is built directly: the file and then its bookmark each have a write's minute. If each takes 35 s, the 201 comes after 70 s
(`a_small_upload_is_answered_within_a_minute_although_each_write_takes_35_s`). We do not know that the storm's uploads took that way.

**Fix.** Each request has one deadline, where each of its steps had its own. An upload has a minute from its last byte, and then gets 503. A read's 20 s covered only its headers, and a later chunk got 30 s more, which fits the late reads.
A download now also ends once the network has given nothing for 20 s within its first 4 MiB, in S3 too (`a_download_outlasts_a_slow_network_or_reader…`).

**What failed.** The first fix gave the first 4 MiB 20 s in all. An independent test put five readers of 6 MiB on one link of 12 Mbit/s, twice with each program. Of the 8 downloads that began, 0.5.0 finished 8, that fix 6, and the present rule 8.
A browser does not ask again, and the link would be no faster. So a read that keeps moving may take over 20 s, which is now a stated limit. The judge is unchanged, and still reports such a read.

**Cost.** What would have succeeded late now fails in time, and must be repeated. The chunks that were saved or fetched meanwhile are kept, so the repeat is quicker. A machine that is too starved to run its timers is still late.
