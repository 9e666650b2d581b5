# A version a second

A collection takes 500 versions in a burst, and then one a second, where it took one in 30 s. A gateway needs that to acknowledge S3 writes. Registers keep the old pace.
Every version is an entry, and a section otherwise makes about 190 a day. So whatever counted entries, or began anew with each, had to be looked at.

## The throttle

| option | |
|---|---|
| **One a second for ever** | Chosen: one constant. |
| One a second for eight hours, and then one in 4 s | It would quarter a hostile grant's cost. But each elder has its own bucket, one elder is enough to propose, and a section seats many new elders a day. With empty buckets they void the limit, and with full ones they slow honest names. Not built. |

## What began anew with each entry

Each entry put off the elders' tick by a second. With entries that often, the tick seldom came, and a silent elder kept its seat for 45 s beside one name, and for over 60 s beside four.
Elders now count against the silent at an entry too: 27 and 32 s.

Each entry also made every member go through all its chunks, which a profile of the simulator showed. An entry that only moves names no longer does. A new chunk still does, and elders store each version's record.

Reports and "ready" signatures are good for one slot. So elders hold versions back for up to 8 s while they have something to report, or a handover or split is due. If the work stays due, versions then have two minutes.
Seconds, with four names that never pause, 7 elders, and one seed for each row, without the hold and with it:

| one-way delay | a dead elder is replaced | seven join | a split | a merge |
|---|---|---|---|---|
| 25 to 50 ms | 9.5, 9.1 | 2.1, 2.1 | 2.2, 2.2 | 1.8, 1.7 |
| 150 to 300 ms | 15.6, 11.2 | 5.7, 6.5 | 6.7, 9.6 | 10.2, 13.1 |
| 300 to 600 ms | 21.6, 15.9 | 13.0, 10.1 | 15.9, 16.3 | 46.4, 16.2 |

We had expected splits to need the hold, but they already had a second. It is the reports that lose the race, and only on slow links.

## Four hours

    SIM_BUSY_MINUTES=240 cargo test --test scenarios a_long_time_of_a_version -- --nocapture

One seed, 12 nodes and 4 elders, in about eight minutes of a core. All 14,400 versions were decided on time, and the name stayed busy afterwards. A new client's write took 0.8 s.
A dead elder was replaced in 8.5 s, and a silent one in 27.5. Seven newcomers became adults in 40 s, a tenth of a disk was deleted in 3.8 s, and the section split 50.5 s after two more had started.
Every node then had every entry from before the split, the newcomers too, so an audit finds no gap. `audit` itself does not run in the simulator.
After minutes, joining and splitting take 2 to 4 s. The difference is the time that newcomers need to become adults, which grows with the versions' records: after 40 minutes that took 9.6 s, and the split itself 0.3. With 43 elders, only one minute was run.

## Windows

Calculated, for a version a second and 43 elders.

| window | would have lasted | now |
|---|---|---|
| [history](history-window.md) | 22 hours without a pause, and 4 days at four hours a day | the same: it already counted bytes |
| the steps of a proof, for sleepers | 9 hours | A full term's step counts an eighth: 3 days without a pause, in 50 MB. |
| a fork by retired elders alarms | 68 minutes | 4,096 generations, and one for each version that the section's names have, up to 36 hours. A checkpoint still ends it sooner. |
| ended terms in a map | The busy section has the highest generations, so all others' terms went first. | Age counts within each prefix, and terms weigh their bytes. |
| a rank penalty | 17 minutes | Entries that only publish move its date on. A demoted member's still ages while it is demoted. |
| a departure, which a ban needs | 33 s | Until the next entry that does more than publish. |
| votes kept as evidence | 17 minutes | The same, but the slots in which an unseated elder fell silent stay. |
| a founding that `clear-alarm` checks | 68 minutes | 256 MiB of versions |
| a proposed checkpoint | 9 minutes | Versions do not count. |

A count of ordinary entries in the state would have served all of these exactly, but a state's encoding cannot change.

## What a hostile grant costs

A grant for a name can keep this up until it is revoked. In the simulator, with the default sizes, each of 43 elders then sent 38.7 KB/s, which is 100 GB a month, and each other adult 1.4 KB/s.
Calculated: every member receives 5 KB/s, or 13 GB a month, and keeps 450 MB of history at most. A new reader fetches 16 MB of proof for each such day since the checkpoint.
History is then shorter than a day, so a daily audit reports a gap. Several such names in one section shorten it further.

## What reads all of a name's versions

| | |
|---|---|
| `NAME@N` | log n reads, as before. |
| `log` | It read one version after another: 14 minutes for four busy hours at 60 ms (calculated). It now reads 32 runs side by side. |
| a deny line with a name | It looked at one version after another, and now at 32. |
| `audit`, purges | They read side by side already, but every version each time, and hold each one's link in memory. Their time grows for good. Not changed, and not measured. |
| `rescue` | It compares each version with the next, on a local disk. Not changed, and not measured. |

A version has room for about 23 pointers, so a name ends at 16 million versions: 194 days without a pause.

## The attack

| found | mended |
|---|---|
| Each entry without versions began the hold anew. With a report that stayed due, and another entry every 4 s, a publisher timed out. | No entry renews the hold, and versions go with any other change. |
| The penalty of a member that had left and joined again stuck behind its join, and ended after 17 minutes. | It skips that date. A demoted member's still ends early, which is an expected failure. |
| `--add` of a folder with both spellings of a name replaced one with the other, and removed its files. | It is refused. |
| `put` showed no warning, neither of twins nor of a pattern that matched nothing: the log filter named their old module. | It names the new one. |
| `--exclude 'will [closed].pdf'` missed that file. So did a pattern from the root, if `PATH` was relative. | The first matches, and the second is an obstacle. |
| `put` saved a file that had been rewritten since its listing. | [Mended](bugs/torn-file.md). |

What held: on six real nodes with four elders, 1,457 versions in 16 minutes came at one a second after the burst. Three audits meanwhile passed with no gap, one from the start, in 13 to 19 s on a crowded machine.
A lone elder cannot make entries, and so could not renew the hold. By reading, the bulk question only decides whether bytes go at once, and the machine still verifies every receipt.
Penalty dates depend on the state alone, and do not move under protocol 4. The hold is each elder's own policy, and applies there too.
