# Dark homes among thousands, and first measures that stayed

Two slownesses of reads had not been traced. First views after a pause were slow where a gateway kept its first, wrong measures of the homes. **That this is all of the gap to 0.5.0 is not shown.**
In a blackout a gateway learnt of each dark home only by waiting on it. That is mended, but **it is not what made the p99 1.4 s, and that cause is still not shown.**

## First views after ten idle minutes

40 thumbnails took [283 ms at the median, against 145 for 0.5.0](small-gains.md#first-views-after-ten-idle-minutes).
**Wrong guess:** that a quiet connection needs two more round trips when it wakes, for its path, its window or a new dial.

We logged each of 400 thumbnails in ten views, 5 to 80 s after the gateways' start, on 60 mixed homes. None lacked a connection, and none was asked for twice.
The slowest had often gone to the homes that are 200 ms away, which would be the missing 140 ms. The gateway had no way to tell them from the others:
its estimate of the chosen home's round trip was 174 ms at the median and up to 1,425, where seven homes in ten are 60 ms away.
The lab starts eight gateways at once, and each then reads eight records at once, so the first measures meet full queues and busy cores.

Short reads give no trials, so a home that seems far is not asked again. 0.5.0 greeted each unused home anew every 200 s, which corrects a part of that. Since [quiet connections](quiet-connections.md), a home is greeted once.
That fits the equal times after short pauses. Here both builds took about 285 ms after 5 s. It does not explain [the slower views after 45 s](after-people-first.md#cached-files-and-first-views), which rest on one sound run of 0.5.0.

| option | |
|---|---|
| Greet again, as 0.5.0 did | It adds packets to an idle connection. Not built. |
| Take the transport's round trip in place of the estimate | A home with a slow disk would seem near again and again. Not built. |
| **Lower an unused home's estimate towards the transport's round trip,** every 50 s, twelve times in all | Keep-alives measure that anyway, so it costs no packet. |

QUIC's smoothed round trip forgets only an eighth with each keep-alive, so the correction takes minutes. A wrong *rate* is not corrected, as before.
In the simulated town, greetings met queues of up to 300 ms, and ten idle minutes followed. Of 160 short reads, 11 then went to homes over 100 ms away. With the check 1 did, as many as without any queue.

On real processes, the three programs' gateways shared 60 mixed homes of the new build, on four cores of a machine whose load was over 100. These are all views of 40 thumbnails after 400 idle seconds, in ms.

| 0.5.0 | before | with the check, less optimised |
|---|---|---|
| 230, 276, 333, 355 | 242, 302, 315, 448 | 224, 244, 270, 303 |

**So the gap to 0.5.0 did not show, and four views cannot show a gain.** The wrong estimates are measured. That they made the gap is inferred from the code.
An earlier try with 48 gateways failed in its warm-up, with one 503 at a gateway without these changes. That was not traced.

## 55% dark among thousands

[patches/a-city-goes-dark.patch](patches/a-city-goes-dark.patch) makes the town 4,500 homes, with a gateway that greets every 5 s and reads 8.4 records a second, as in [the large run](where-the-time-goes.md).
A dark home's connection ends after 10 to 35 s. Only chunks with four live keepers are read, in place of copies abroad. Survivors have no other traffic.
It applies to `1397986c`. Each column has three seeds and 3,024 reads, in simulated ms.

    SEED=1 FIX=A cargo test --release -p sectionstore-protocol --lib -- --ignored city --nocapture

| | before | A: an ended connection means silence | C: trials of all sources once one is silent | both |
|---|---|---|---|---|
| of 2,475 dark homes, known after 40 s | 1,372 | 2,475 | 1,388 | 2,475 |
| and after 120 s | 1,945 | 2,475 | 1,958 | 2,475 |
| calls for bytes to dark homes, from 40 s on | 1,079 | 0 | 1,074 | 0 |
| calls that needed a dial, in all | 3,893 | 2,499 | 4,045 | 2,622 |
| p50, p90, p99 | 224, 373, 597 | 222, 362, 583 | 226, 371, 550 | 219, 362, 538 |

So the suspicion was right. Greetings show 16 dead homes a second at best, as 32 are under way and each takes 2 s, and the probes that reads start take those places. A home without a connection merely seemed one round trip further.
**We kept A.** It counts only a connection that the driver has reported, so a crowded home that answers and soon closes is not passed over. The patch's A also counts those, of which the model has none.
C gains too little to tell from the seeds, and costs a third more calls to dark homes in the first 20 s.

**But the p99 hardly moves, and was within its aim before.** A read gets past a dark home in about 150 ms. The large run's 1.4 s must come from something that the model lacks.
This is the least time that the links allow, by drawing the live keepers of 40,000 records from the mixed homes, with 40% abroad:

| | p50 | p99 |
|---|---|---|
| every chunk has its four copies abroad | 207 | 523 |
| the same, with 2 Mbit/s of each uplink taken, which a survivor [sent on average](thousands-of-homes.md) | 226 | 836 |
| only the first eleven keepers have it, or are asked | 228 | 1,934 |

So the tail is set by the chunks with few survivors. Two causes are left: hosts, which stalled for a core 45% of the time in that phase, and keepers abroad that lacked chunks or were not asked.
The next large run should log the sources of each slow read, and count the copies abroad before the blackout. Among 600 real homes, [p99 was 677](abroad.md).

**The doubled processor time is half an effect of the lower load.** A GiB took 17 s in the calm, 26 s at a quarter of the load with no home dark, and 38 s at that load in the dark. What an idle gateway costs is spread over fewer bytes.
The rest may be dials of dark homes, of which A saves a third. No profile was taken.
