# Two gateways dated a key in the future

**Fixed.** An independent test of S3's fixes found it.

**How it showed.** After two gateways had each written one key 15 times, it was dated 22 s ahead, and `aws s3 sync` passed over a correction.

**Cause.** New bytes get a later second than the old. The gateway waited for that second only after its version was decided. The other gateway built on it at once, came out over a second ahead, took that for a wrong clock, and did not wait at all.

**Fix.** The wait comes before the version is made, so no time is seen before it has come. A key that a fast clock has dated waits for one second, so its lead cannot grow. A write that has lost a race waits again only if its time has changed.

**Test.** `two_gateways` in `s3_faults.py`.

**Cost.** Each change of a key that is dated ahead takes a second, as do the writes that share its version.

## Why the times have more than one rule

Three things must hold: other bytes never meet a condition by date, a key is not dated after a correction that it lacks, and a file keeps its time while nobody changes it.

| one rule | what it breaks |
|---|---|
| The time of the commit | A file that is corrected during its upload is passed over. |
| The start of the write, as at Amazon | A reader of a draft gets 304 for the upload that began before it. |
| Only the very same date meets a condition | Programs also send the time of their last look, as Ceph's tests do. |
| The start in listings, and the commit in headers | A time from a listing would fail `If-Unmodified-Since`. |
| The time of the newest version for all | Every sync passes over every correction. |

So a key has the start of its write, or the second after its last object if that is later. All else only finds that last object.
