# Small gains for a gateway's processor, and a crawl's start

A gateway's uncached reads cost twice what we aim at, and a crawl slowed people's reads to over twice their calm p99. No layer is large, so we tried small changes one by one. **Both aims are still missed.**
Only the first change is merged: [the last trial](#under-faults-on-the-same-nodes) and [a failed flood](chance-failures.md#one-read-in-a-flood) say why. Before it, "kept" and "new" mean all four and the changed gate.
[patches/small-gains-switches.patch](patches/small-gains-switches.patch) has every variant behind a switch. It needs noq 1.6.0 in `vendor/noq`, and the commit before that was added.

## Each change by itself

Gateways took turns on 200 mixed homes, with `calm,rate=48,seconds=8,warm=4` on 16 cores. Five other networks ran on the same 32 cores, so all figures are higher than alone. Each line from the third on also has the second's change.

| change | s a GiB | p50 | p99 | |
|---|---|---|---|---|
| none | 14.9, 13.6, 14.4 | 158 | 327 | |
| A connection that wakes itself goes on within its turn | 14.4, 14.0, 14.6 | 153 | 322 | kept for crawls; no saving |
| noq takes 128 packets in a turn, and not 50 µs | 13.1, 12.9, 13.8 | 152 | 323 | kept |
| Reports wake nobody, and timers share ticks of 4 ms | 13.3, 12.9, 14.1 | 151 | 317 | kept |
| Stripes are verified on their transport's thread | 13.9, 13.8, 13.6 | 149 | 317 | kept |
| Two transport threads at first, not four | 13.9, 13.6, 13.9 | 153 | 321 | a burst would find too few |
| One acknowledgment in 32 | 13.0, 14.3, 13.2 | 150 | 318 | nodes learn their speed from them |
| No copy of HTTP's pieces | 13.7, 14.1 | 151 | 317 | a stalled reader would hold a chunk |
| Four workers | 14.2, 14.0 | 155 | 343 | no gain |
| mimalloc, preloaded | 15.5, 14.7, 15.4 | 153 | 316 | worse |
| all that were kept, and two threads | 11.7, 12.5 | 152 | 323 | |
| that, with pauses of 8 ms and one acknowledgment in 32 | 11.6, 11.1 | 156 | 327 | |

Single gains are near the spread of like runs. The profile stays flat: the kernel has a third, copies 7%, and the erasure code 3%. Not tried: fat LTO, one codegen unit, fewer sources. Packets are already as large as Ethernet's.
The [earlier trial](engine.md) let noq read for longer without a count. A flood on one connection could then grow its queue, so we bound it by what a connection handles in its turn.

## A crawl's start

Traces of the window showed it growing from 32 to 41 MiB within half a second, where two cores need about 20. The transport's threads then had no pause for 500 ms. And an address whose first record came while the gateway was quiet had that to its credit, so it ranked with people for three records.

These are single runs of 14 s on two cores, beside 300 records or 11,000 small files a second from 64 addresses. No person's read failed beside a crawl. Each cell has p99, and that from the third second on. Each line but the first also has the line above.

| gate | records | small files | people alone, 200 a second |
|---|---|---|---|
| as before | 950; 476 and 1,221; 456 | 2,930; 2,587 | 1,302; 671 |
| a first record counts, connections keep their turn, 128 packets | 593; 512 and 1,057; 476 | 2,767; 1,267 | 1,728; 816 |
| a target of 12 ms beside people, and a floor of 4 MiB | 1,170; 433 | 2,044; 1,165 | 1,610; 826 |
| targets of 18 and 25 ms, a gain of 1 for 3, and the other savings | 442; 385 | 1,920; 1,325 | 1,407; 685 |

So the changed window has one target of 20 ms and one gain of 0.8, in place of two of each. Beside small files the delay of replies was often under 10 ms while people waited, as refusals fill the workers' queue. So beside people the window heeds that queue too, which was not measured by itself.

In the model, counting a first record took the people's reads over 400 ms from 212 to 99 of 2,200. It also got a fast reader refused for a wait of 40 ms, so there a light reader is refused for memory only from 100 ms on.
The model also showed that [a crawl's start can pass for a flood](bugs/a-crawls-start-passes-for-a-flood.md). In the changed gate a flood must last into its latest step, which took the refusals at three times the capacity from 18 to none.

## First views after ten idle minutes

Before these changes, each build on its own network. Each cell has the median and the slowest, in ms. No view failed.

| | 0.5.0 | new |
|---|---|---|
| 100 homes, 16 views each: 40 thumbnails | 145; 534 | **283**; 445 |
| one record | 226; 476 | 250; 425 |
| 30 homes behind routers, 12 views each: 40 thumbnails | 590; 839 | 579; 738 |
| one record | 584; 2,218 | 248; 1,153 |

The slower thumbnails have now shown three times, **and their cause is not known.** With both gateways on the same new nodes and pauses of 27 s, 60 homes showed no gap. With 150, one view in twelve was as slow, on a starved machine. A grant made no difference.

## Beside 0.5.0

The build with all changes and `b6394a00` took turns on 32 idle cores, each run on a new network. Every byte was checked. The second run of 0.5.0 waited long for its host, and was cut off before its first views. Crawls ran only on the new build, with a lab that leaves out the 30 s after each.

    lab reads --mixed --nodes 200 --records 800 --small 4000 --rest 10 faults,rate=48,seconds=24,warm=6 mirror,seconds=4,warm=2 \
        $P,seconds=40,crawl=300 $P,seconds=15,crawl=11000,small people,cores=2,warm=3,seconds=20,offer=200 first,gateways=16,pause=12
    # with P=people,rate=22,skew=0.9,cores=2,warm=3,addresses=64

| | 0.5.0 | new |
|---|---|---|
| under faults, 1,150 reads and no miss: s a GiB | 12.3, 15.3, 12.9 | 11.6, 11.4, 11.8 |
| p50 | 152, 148, 150 | 155, 152, 170 |
| p99 | 350, 277, 277 | **477, 351, 476** |
| a mirror's MB/s | 132, 149, 154 | 137, 147, 136 |
| a ZIP's | 53, 60, 58 | 57, 55, 55 |
| 40 thumbnails after 12 s, median of 8 | 139, 138 | 137, 137, 133 |
| people's p99 before the crawl of records | | 203, 193, 210 |
| beside it, with no miss | | 827, 383, 545 |
| beside the crawl of small files, with no miss | | 1,223, 907, 1,112 |
| that, from the third second on | | 301, 390, 321 |
| people alone at 200 a second: served a second | | 98, 91, 91 |
| their p99 | | 1,543, 903, 1,232 |

**The main job's p99 was worse in all three pairs, and that was not traced.** It is the twelfth slowest read, and each run has other homes. The trial above showed no such cost, but it had no faults, the old gate, and reports without their own times.
The next trial shows that these changes are not its cause at the gateway.

Beside small files only the first two seconds are still slow. Beside records there is no clear gain over [the earlier 537 and 613](after-people-first.md), which had a crawl of 200 a second, and slow reads also came later on. The processor's saving is smaller than the trial's, at about 0.9 of 0.5.0's.

## Under faults, on the same nodes

Gateways took turns on two networks of 200 mixed homes, twice on each, and in reverse order on the second. They were one binary with [switches](patches/small-gains-under-faults.patch), on 32 idle cores.
The row was `faults,rate=48,seconds=20,warm=5,cores=16`, with 974 reads and no miss in each run. It did not wait for repair, so each run also had the last one's. The nodes had none of the four changes.

| gateway | s a GiB | mean | p99 | p50, p95 and p99 of all 3,896 | |
|---|---|---|---|---|---|
| none | 14.9, 14.2, 14.6, 12.7 | 14.1 | 501, 477, 502, 396 | 157, 325, 453 | |
| none, and the nodes do not pause for batches | 14.3, 14.2, 13.9, 11.5 | 13.5 | 472, 371, 523, 391 | 156, 318, 440 | |
| a connection keeps its turn, and 128 packets | 13.6, 12.8, 12.7, 10.2 | 12.3 | 508, 514, 422, 387 | 158, 324, 465 | merged, and then taken out |
| those, with stripes verified where they arrive and fewer wake-ups | 13.2, 12.6, 12.7, 10.5 | 12.3 | 543, 503, 413, 414 | 157, 323, 454 | no further gain |
| that, without the 128 packets | 14.1, 13.5, 13.4, 11.6 | 13.2 | 499, 450, 657, 402 | 157, 333, 558 | |
| all, and the changed gate | 12.9, 12.5, 12.4, 10.5 | 12.1 | 501, 508, 403, 421 | 159, 330, 464 | fails a test |

- The first two lines are the same gateway, so they show the noise. No change moves the p99 by more than that, but for one run of 657.
- The first change alone, which is what is merged, was not among these gateways. In the first trial it saved nothing.
- The first two changes save 11%, and were cheaper than both of those lines in each round. The 128 packets alone are 7%, also in each round. That needs a copy of noq in which three lines differ. It stayed [a patch](patches/longer-turns-in-noq.patch) because of [a failed flood](chance-failures.md#one-read-in-a-flood), for which another cause has since been found.
- [The third change](patches/verify-stripes-where-they-arrive.patch) adds nothing to those, and makes the client's clock harder to follow.
- [The gate](patches/narrow-window-as-a-crawl-begins.patch) costs these reads nothing. But `a_lasting_overload_is_noticed_although_the_processors_speed_swings`, which was written meanwhile, fails with it. So its gain at a crawl's start is left for later.

**[The nodes' pauses](full-nodes.md) stay.** On a third network they were switched on and off in turn, with `publish,way=via,pace=8,rate=48,seconds=16,warm=4,cores=16`. No read failed.
A fourth pair was cut off by the trial's time limit, and the host was busy for a part of it.

| | p50 | p99 | the nodes' s for each GiB read |
|---|---|---|---|
| with pauses | 155, 157, 155 | 344, 320, 332 | 62, 73, 63 |
| without | 182 (void), 160, 155 | 386 (void), 305, 319 | 82 (void), 84, 79 |

So the pauses may cost the p99 about 14 ms, or 3 to 5%, both here and under faults. That is within the spread of like runs, and they save the nodes a sixth beside writes.
