# An independent test of the fixes to the gateway and to edits

Tested at aa76dff0, with a lightly optimised program as separate processes, on three cores of a busy machine. "Before" is the program without these fixes.

## Finds

Each passes with `CONTROL=1`, and its docstring has the promise and the cause.

| script | kind | takes | failed | before |
|---|---|---|---|---|
| `wrong-clock-still-joins-two-versions.py` | wrong bytes (B3, D169, D60) | a gateway whose clock is 26 hours fast | 3 of 3 | fails too |
| the same, `elder` | the same | one machine that is 26 hours slow, with the publisher and one of four elders | 2 of 2 | fails too |
| the same, `old` | the same | a slow publisher, and elders of 0da80a8d | 2 of 2 | not run |
| `restart-on-a-full-disk-closes-earlier-versions.py` | 503 for versions that docs/http.md says are served | a start with a full or read-only map folder | 5 of 5, if the disk stays full | passes: **new** |

The first is what the fix has left. One elder that takes a date is enough, and the guard still goes by dates alone, even where the gateway has just served the earlier file.

## What held

- **S3's times:** 166 drawn steps of S3's writes and deletions, `put`, `rm`, `restore` and withdrawals. Clocks were from 50 minutes slow to 45 s fast, and a gateway and commands of 0da80a8d wrote too. Three running gateways and fresh ones always agreed. New bytes always had a later time, and no other time moved.
- **Dates:** with up to three of four elders five minutes slow, 16 of 16 writes succeeded, each within 2 s.
- **Search:** 196 searches in 20 names, beside edits, 18 withdrawals, 5 undos and kills. No hit was withdrawn, and all 156 complete answers were exact. Eight got 503, as 20 indexes were made at once on overloaded cores.
  Names that were withdrawn while a gateway was off left three closed indexes within 20 s of its start. With six indexes and overloaded cores, three seemed unswept after 25 s. Compression hides some words from this check.
- **The map:** with a full or a hung disk, a running gateway served other names and earlier numbers for the 30 s watched. With no map folder it serves all. With a hung disk and an unsaved version, it ended 10 s after one signal, and at once at a second.
- **Bodies:** with `--buffer-mib 16`, eight deletions of 1,000 long keys at once succeeded, and so did multipart uploads, copies and both signatures. Read-only keys and forms were refused before 200 MB were sent.
- **A lost page of an earlier version** closes a bucket for 30 s, also beside a paused node.
- **The earlier scripts** pass: both `time-goes-back`, `undone-withdrawal`, `starting-gateway`, `sync-skips`, `read-only-keys`, `repeated-put`, `edit-never-gets-a-turn`, `citation` and `one-crawler` (whose first run was cut off after 100 s).
- **The two scripts on disks** pass: `audit-strands-a-read-only-disks-copies.py`, and `failing-disk-passes-for-blocked-files.py` in both modes.

## Scripts that no longer set their case up

| script | on the real system | the project's test |
|---|---|---|
| `resumed-download-joins-…` | passes with elders of 0da80a8d | As strict. Like the script, it has a rightly dated version before the slow ones, and so misses the first find. |
| `new-key-gets-…` | passes with elders of 0da80a8d | As strict. |
| `stopped-gateway-…` | passes by hand, as above | **Less strict:** no unsaved version waits, and there is no second signal. |
| `gateway-with-a-full-disk-…` | exits with 0, but serves the version: by inference, the shrinking cache frees the disk | Stricter while the gateway runs. It has no restart, and so misses the second find. |

## Changed tests, by reading

- `a_gateway_has_saved_each_version_that_it_serves` is stricter.
- The tests in s3/tests/withdrawn.rs keep their assertions, and now go through real notices. They are as strict.
- `…a_lost_page_does_not_close_the_bucket` now assumes that every member answers. So it covers less, as the product promises less: see the first lead.
- The expected failure `a_download_that_is_resumed_over_a_day_…` has moved by an hour, with the guard. It is as strict.

## The simulator's scenarios, by reading

| row | verdict |
|---|---|
| B1 | **Restored, and stricter:** the same limits under protocol 6, in twenty layouts each. docs/known-issues.md still says "only roughly". |
| B2 | As strict: still an expected failure, now under protocol 6. |
| B3 | Honestly open, and not restored. No passing test holds a single run to 1.5 any more, as protocol 5's run is deleted. Twice for a run, and 1.5 on average, still bind. |
| B4 | Stricter than it was: the limit follows a plan that the nodes cannot influence, in five layouts. The 15 s still bind only protocol 5. |
| B5 | Honestly open, and not restored. The only passing run without the extra wait is deleted. |
| B6 | Honestly open. A second bound keeps the mesh from growing unseen. The test of suspicions is stricter. |
| B7 | Partly: two elders are faulted again for one of the eight faults, as an expected failure. |

An expected failure that loops stops at its first failing seed. So B2, B3 and B5 would not notice if more layouts failed. The new expected failures of B3, B5, B6 and B7 are not yet named in the known issues.

## Leads

Seen once:

- With a lost page of an earlier version, and one member that the gateway cannot reach, S3 gave 503 for an intact file throughout 100 s. Before, it answered after 70 s, with a guessed time. That is by design, but a section of hundreds of homes may seldom answer as a whole.
- If the default map folder exists and is read-only, every name gives 503 while `/readyz` gives 200. If it cannot be made, all is served.

Only read:

- A version that a re-founding brings back, or that waits a day for a quorum, has an old date, and so should escape the guard on ranges.
- Turns go by the connection's key. A publisher whose calls are forwarded, or come from several endpoints, may be held by its own turn.

Not tried: a client that lags (only read), turns among mixed elders, and the cache's room under uploads of gigabytes.
