# The timings for the release of 0.4.0

## The problem

The claim against Kubo rested on single runs of `322b02e`, with five copies against our nine, and on scripts that nobody kept. The first complete version had never run on mixed homes,
and most aims for reading had no figure from three runs.

*New* is `4d170276`, *old* is 0.3.0 (`bbedf5e5`), and *first* is `b347ac04`. All are release builds, which took turns on a virtual machine of 32 cores (AMD EPYC). Every run is here, in its order.
No byte was wrong. Times are in ms, traffic was even, and [the lab's page](../testing/lab/README.md#the-table-of-reads) explains the columns.

## Making it fair to Kubo

[`beside.py`](../testing/lab/beside.py) gives each store the same emulator, homes, arrivals and victims. Kubo 0.40.1 is conda-forge's build: a dependency of 0.43.1 was not available to us. Cluster is 1.1.6.

| setting | reason |
|---|---|
| Eleven copies, on peers drawn at random | Ours has eleven. Cluster places by free space, which would put a burst of uploads on the same few peers. |
| No DHT; the gateway peered with every node, and broadcasting to all | No read waits for a lookup or a dial. |
| TCP with BBR, and no slow start after idling | Random loss costs it least. |
| No limits on connections or resources; no connections between Kubo's nodes | Nothing is trimmed, and the uplinks carry only reads. |
| Cluster's own traffic passes no home link; no repinning, as by default | Only our nodes pay for probes, agreement and repair meanwhile. |
| A warm-up of half the records, and `repo gc` before each row | Its gateway keeps all that it fetches. So connections stay warm, and reads uncached. |

Trials chose the size of its blocks: 50 homes, 150 calm reads at 3 a second, one run each, side by side.

| raw leaves | p50 | p99 |
|---|---|---|
| 1 MiB | 1,357 | 5,634 |
| 256 KiB | 1,087 | 5,668 |
| **64 KiB,** chosen as the claim is about p99 | 1,777 | 3,507 |
| 256 KiB over QUIC: **unsound** | 202 | 264 |

**The QUIC trial seemed to tie with us, and was the harness's fault.** In a small repeat, 50 MB were served and the links carried 0 MB from homes. The answers went to the emulator's own address, which had no route through it.
With that route, QUIC had a p50 of 6,477 against TCP's 2,326 (14 homes, 8 reads each, a busy machine). The script now voids a run whose links carried fewer bytes than were asked for.
A mistyped option kept Kubo from starting in our first three tries, and made the comparison with the first version fall back to 100 homes.

## Beside Kubo with Cluster, at 200 homes

    taskset -c 0-25 testing/lab/beside.py STORE --records 500

Each row has 500 reads. `gw` is the gateway's processor seconds a GiB when calm. `MB` went from homes to gateways, for 2,621 asked for. `late` is of the whole run, with its start and its warm-up.

                calm                     churn
    run store   failed  p50  p99   max   failed  p50  p99   max    gw   MB  late
    1   Kubo         3 2111 4906  miss       16 2114 miss  miss   126 3793  0.10
    1   new          0  132  210   256        0  135  234   269    14 2950  1.66 VOID
    2   Kubo         3 2025 5055  miss        6 2040 miss  miss   127 3805  0.22
    2   new          0  143  241   249        0  147  254   363    15 2959  0.88
    3   Kubo         6 2097 miss  miss       17 2086 miss  miss   123 3784  0.10
    3   new          0  134  252   382        0  140  278   361    16 2955  1.24 VOID

- **Two of our three runs are void.** The script does not say when the packets were late. Late packets are no help to a reader, and the sound run agrees with the void ones.
- **Kubo's failures were not traced,** and their messages were not kept. A read fails by an error or after 30 s. None failed in the warm-ups (p50 2,087, 2,106, 2,133; p99 4,252, 4,271, 4,936),
  which came before the cache was first emptied of anything. So `repo gc` may have a part in them, and the claim should rest on the times. Our warm-ups had a p99 of 379, 390 and 451.
- The whole machine was 48 to 59% busy in Kubo's rows, and 10 to 22% in ours. That includes the rows of 60 homes below, on the other six cores. We did not try Kubo with more than 200 homes.
- No node joined, as an empty Kubo node would do nothing. Kubo's nodes and Cluster's had `GOMAXPROCS=2`.
- The cores together waited 737, 11 and 32 s for the host in the three rounds.

## Beside the first complete version, at 100 homes

    testing/lab/beside.py BINARY --nodes 100

Each row has 600 reads. Each build had its defaults, so the first kept seven copies. Churn takes a tenth of these nodes within 50 s.

                calm                     churn
    run build   failed  p50  p99   max   failed  p50  p99   max    gw   MB  late       waited for the host, s
    1   first        0  516 2698  3787        0  525 2878  3656    35 3458  0.00         1
    1   new          0  143  259   319        0  155  825  1340    17 3533  1.20 VOID   97
    2   first        0  573 2817  4162        0  976 4595  5618    38 3438  8.00 VOID  507
    2   new          0  145  256   286        0  155  364   531    20 3535  0.22       460
    3   first        0  633 2960  3552        0  657 3160  4921    41 3435  0.00         2
    3   new          0  135  232   318        0  144  380   750    16 3524  0.00        10

## Beside 0.3.0, at 600 homes

    lab --binary BUILD reads --mixed --records 200 new faults,seconds=50

    new: 128 reads
          miss p50 p99 max   gw nodes wire hedge n2n busy late ready_s
    old 1    0 210 491 602 34.4  61.5 1.21   239 1.5   17 0.00     3.9
    new 1    0 191 413 467 20.4  33.4 1.18   226 1.1   11 0.00     6.2
    old 2    0 213 537 538 34.6  76.6 1.19   212 1.5   15 0.00     4.2
    new 2    0 188 369 404 20.6  36.3 1.18   194 1.0   11 0.00     6.4
    old 3    0 204 543 704 33.8 102.2 1.20   213 2.7   16 0.00     4.2
    new 3    0 185 379 439 20.6  43.5 1.18   202 1.0   16 0.00     6.5

    faults,seconds=50: 621 reads
          miss p50 p99 max   gw nodes wire hedge n2n busy late five_holders_s   processor s of the whole run
    old 1    0 144 329 490 26.7  68.2 1.13    47 3.4   17 0.00            0.9   1402
    new 1    0 145 257 294 17.6  94.2 1.13    38 3.7   16 0.00            0.9   2022
    old 2    0 144 335 614 25.8  76.1 1.13    30 3.5   14 0.00            1.0   1373
    new 2    0 138 236 407 18.0  85.8 1.13    30 3.4   15 0.00            1.1   1942
    old 3    0 151 284 334 26.1  73.8 1.13    33 3.4   13 0.00            0.9   1245
    new 3    0 141 228 408 17.0  81.8 1.13    30 3.2   19 0.00            1.1   1902

- The p99 under faults is 28% lower (medians), which is more than the old build's range. **It is not halved:** 0.3.0's 458 to 603 came from [the older harness](table-of-reads.md). The p50 shows no gain.
- 1,863 reads are too few for a p99.9.
- **The costs:** the new gateway is ready 2 s later, and whole runs take 41% more processor time. Under faults the new nodes' figure is higher too, though it is rough at this rate. Neither was traced.

## Idle gateways and routers, at 60 homes

    taskset -c 26-31 lab --binary BUILD reads --mixed --nodes 60 --records 60 ROW

Three such networks shared six cores, while the runs against Kubo had the others. So these are not figures of an idle machine. Three rows were cut off by our own time limit, as setting up was slow.

    idle,pause=310,seconds=20: 245 reads
          miss p50 p99 max   gw hedge busy late
    old 1    0 197 621 897 24.7    37   74 0.00
    new 1    cut off
    old 2    0 172 492 559 21.2    39   67 0.00
    new 2    0 211 572 684 15.1    36   53 0.00
    old 3    0 173 402 738 24.8    62   73 0.00
    new 3    0 202 722 759 17.1    52   56 0.00

    calm,routers,seconds=30: 372 reads              restarted,routers,times=2: 223 reads
          miss p50 p99 max   gw hedge busy late     miss p50 p99 max hedge late ready_s
    old 1    0 165 587 654 24.8   106   60 0.05     cut off
    new 1    0 160 295 384 14.1    29   64 0.00        0 153 285 352    28 0.00     2.3
    old 2    0 185 456 567 26.4    43   64 0.00     cut off
    new 2    0 185 488 669 13.2    28   50 0.00        0 185 575 649    47 0.00     1.7
    old 3    0 168 358 416 24.1    32   58 0.00        0 190 723 848   236 0.03     2.8
    new 3    0 171 354 381 14.5    44   60 0.00        0 169 331 370    40 0.00     2.3

**After idling, the new gateway was slower than the old one in both pairs.** That was not traced.

## Cached reads

    lab reads --mixed --same-nodes --build NEW --build OLD --nodes 12 --records 10 --rest 0 small,cores=2,seconds=5 crawler,cores=2,warm=3,seconds=8

| | new | old |
|---|---|---|
| 16 KiB a second | 32,559; 29,416; 36,604 | 32,465; 26,245; 37,793 |
| 106 reads beside the crawler: p50 | 5.6; 6.4; 5.4 | 766; 844; 857 |
| p99 | 10; 17; 10 | 1,045; 1,057; 1,029 |
| the crawler's MB/s | 2,409; 1,956; 2,453 | 2,691; 2,459; 2,472 |

Small reads show no gain. `wrk` had counted 49,000 a second at `38e208c`, so the client matters too.

## Not run

Blackouts, 300 reads a second, skewed traffic, a restarted gateway without routers, and a restarted or idle one among 600 homes.
