# Repair all but stalls when a few slow nodes have the only copies

**P29. Partly fixed.** After many neighbours had gone, the few that were left spent three quarters of their uplinks on other things than copies. Now it is about half.

Still open: where uplinks are as slow as 10 KB/s and seven or more neighbours go at once, their chunks can stay below five copies for three to nine times as long as the links need, and far longer if the few that are left are elders or the quorum is gone. `repair_is_in_time_on_slow_uplinks_that_would_carry_it_in_two_minutes` failed until [the collector](../collector.md).

**How it showed.** In `testing/promises/run worst-drops 1` on a0e0073: 150 real processes, chunks of 16 KiB, and upload limits of 10 KB/s. Nothing was lost, and every record could be read at the end.

| after | chunks short | their sources | those uplinks carry in 180 s | short after 180 s |
|---|---|---|---|---|
| seven neighbours | 324, with four copies each | 7 | 770 chunks | 148, and 135 after 261 s |
| seven elders as well, and so the quorum | 508, of which 18 had two copies | 5 | 550 chunks | 497 |

When the limits were lifted, all were on five holders within 35 s. So this is not [P9](large-drops.md), where the bytes do not fit the links.

**What was measured,** from the nodes' `status.json` in the first part:

- Each source had 6,000 to 11,000 requests in 270 s. A node far from the drop had 270.
- Seventeen nodes that had become keepers of spares made 2,600 to 4,700 calls and 250 to 470 dials each, and got two to eight chunks for that.
- A source sent about 17 KB/s. About 4.5 were of the class `Urgent`, and as much of the class `Reader`, though it served readers under 0.5. Nearly half was in no message, such as headers and handshakes.
- The fifth holder of 102 of the late chunks was itself a source and an elder. It fetched 33 chunks in 250 s.
- A source's count of short chunks jumped between 8 and 110 within seconds, so its neighbours probably looked silent now and then.

A side run had one section of 75 nodes, whose limits were set a minute before the drop. Of 507 short chunks, 149 were still short after 182 s, though the eight sources' links carry 880 in that time.
Each source had 60 to 90 requests a second. Keepers of spares made up to 30 calls a second, mostly of the class `Spare`, and got no chunk at all. There `Reader` took only 1 to 3 KB/s.

**Cause.** A build that logs every call ran as 60 real processes with 3,240 chunks, of which seven neighbours went. Slowness caused checks, and the checks more slowness:

- A source lets a spare wait behind all holders' copies, so its fetch timed out. The fetcher then challenged the source, with four reads of the class `Reader`, which goes ahead of those copies.
- A holder that gets its chunks too slowly is named as a shirker. Each neighbour that heard that took eight samples at once, every 20 s. Its challenge waited behind them and was late, so the holder failed, and was named for that too.
- Each such change made the neighbours reconcile with everybody, and a source that is also fetching must then list its chunks anew.
- Keepers of spares asked each busy source again twice a second.

**Fix.** An adult does not challenge a source because a spare is late. The eight samples are asked for one after another, and at most once a minute. After each "busy" for a spare, the rest for spares doubles, up to 16 s.

These are two such runs, on a machine with a load of 300 to 600. Their keys differ, and so do their sources. Rates are means over the five sources that were most asked:

| | short | after 183 s | holders' copies | lists | challenges | spares refused | honest nodes failed |
|---|---|---|---|---|---|---|---|
| before | 435 | 303 | 2.5 KB/s | 1.9 KB/s | 1.4 KB/s | 25,000 | 106 times |
| after | 413 | 38 | 5.0 KB/s | 1.0 KB/s | 0.4 KB/s | 1,300 | never |

With the fix, on 1297f3d, `worst-drops` at seed 1 still broke the promise. Of 258 short chunks, 40 were still short after 182 s, and none after 207 s. The loss of the elders left no chunk short that time, so it showed nothing.
Later runs were slower. One on ff4875c was heading for three times what the links need, where this file and the README had said twice.
One on c6f02ea, with an elder among the four that were left, had mended a seventh of what the links carry after 261 s. The keys differ between runs, so that neither shows nor excludes that vouchers have slowed it.
Ten simulated drops of seven neighbours on such links left 26 of 2,541 chunks short after two minutes with that code, and 16 with the code of ff4875c, which had no vouchers.

**Tests.** `a_spare_that_is_late_causes_no_challenge`, `a_slow_holder_that_is_named_does_not_fail_its_challenges` and `a_busy_source_is_asked_for_spares_less_and_less_often`.

**Cost.** A source that has become idle may not be asked for a spare for 16 s. One that withholds only spares is left to the routine challenges. One that lies only now and then meets a third as many extra samples. No format has changed.

**What is left.** None of this has been changed:

- The first 40 s go to finding the dead, and to the first lists and maps. A list or a map that is late is asked for again from its start.
- An elder sends its report to all the others every second, and its votes too while a round lasts. That waits for no limit, and took 2.5 to 5 KB/s of such a source in the simulator.
- Without a quorum the dead stay members. Whoever watches one of them keeps looking its own section up, and each answer has the whole section and its contacts.
- Lists of at most 24 addresses in place of 128 took 0.5 to 0.7 KB/s in two more runs. They need more round trips in every reconciliation, and were not kept.

**How far it carries over.** The scenario scales chunks and links down, but not the small messages. On a home link with chunks of 1 MiB they weigh far less, and the simulator's test of six neighbours passes.
It has not been tried there with real processes. Also, `node limit` restarts each node, a few seconds before the first drop, so all were still reconciling. The side run shows that this is not the only cause.

**The fix was attacked by another developer.** The extra samples come once a minute for each neighbour, so a liar can use them up by naming itself, with a chunk that does not exist. That was run with twelve nodes, no spares, one chunk and no reader,
on 24 seeds each, and again with samples at every look. The times are those until five others had the chunk:

| The holder forges | names itself every 61 s | the slowest | over 180 s | with samples at every look |
|---|---|---|---|---|
| one answer in two | no | 52 s | none | 52 s, none |
| one answer in two | yes | 61 s | none | 31 s, none |
| one answer in six | no | 235 s | 2 | 234 s, 1 |
| one answer in six | yes | 204 s | 2 | 204 s, 1 |

So the trick delays a stand-in, but hides nobody. One that seldom lies can outlast three minutes with the limit or without, as it answers most challenges truly ([P30](holder-answers-only-challenges.md)).

The rest was only read. A source that ignores fetches of spares rests for as long as it took, and others are asked. A spare that becomes a holder's copy is asked for anew, without the spares' rest. Wrong bytes and "missing" still draw a challenge.
