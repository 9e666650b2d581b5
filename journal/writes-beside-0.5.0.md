# Writes beside 0.5.0

`b6394a00` and `75d2daf9` took turns on 32 idle cores, three times each, and each run had new networks. All that was saved was read back.
The new build had [noq's longer turns](small-gains.md#under-faults-on-the-same-nodes), which were taken out afterwards.

    lab writes --mixed --nodes 200 --records 200 --small 4 --rest 10 bulk,way=via,pace=8,seconds=12 \
        beside,pace=8,rate=48,seconds=16 bulk,way=via,seconds=10 objects,seconds=10
    lab writes small,loopback=16,files=10000
    # These four at once, on 8, 12, 6 and 6 cores of their own:
    lab writes objects,loopback=7,seconds=10; ROWS='--writers 1' testing/lab/garage.sh LAB GARAGE BINARY
    lab writes objects,loopback=8,writers=200,rivals=3,seconds=20
    lab writes full,loopback=6,chunks=10000,seconds=20
    lab writes full,loopback=6,chunks=300000,seconds=20

The aims are for 600 homes and 23 MB/s, so this has a third of each. The lab was changed to warm `beside` up for 5 s, and not 10.

**Many rows have fewer than three runs.** We planned 220 s for the homes, and each run was stopped at 300 s or less, as the spares took 30 to 64 s after each save. That also used up the later runs' time.
A dash is a run that was not reached or was cut off. The rows `faults` and `titles` came last, and never finished.

## Over homes

| | | 0.5.0 | new | aim |
|---|---|---|---|---|
| at a pace of 8 MB/s | the nodes' s a MiB | 1.80, 1.24, 1.22 | 0.77, 0.74, 0.64 | two thirds: met, with 0.60 by the medians |
| | thousand packets a MiB | 16.3, 16.5, 16.1 | 12.0, 12.3, 12.7 | |
| | MB/s until it was saved | 6.2, 6.2, 5.3 | 6.1, 6.1, 5.7 | |
| | s until the last spare | 32, 64, 30 | 34, 31, 48 | |
| 230 MB with no pace | MB/s | 11.8, –, 14.0 (void) | 15.4, 14.7, – | 50: **missed,** and so is a third of it |
| | the nodes' s a MiB | 1.29, –, 0.96 (void) | 0.50, 0.63, – | |
| | thousand packets a MiB | 15.3, –, 14.6 (void) | 11.6, 11.6, – | |
| | s until the last spare | 59, –, 47 (void) | 50, 39, – | |
| about 1,000 reads beside writes | calm p99 | 287, 263, 244 | **294, 320, 271** | |
| | p99 | 318, 265, 259 | 292, **363, 296** | |
| | their ratio | 1.11, 1.01, 1.06 | 0.99, 1.13, 1.09 | 1.25: met |
| | failed | 0, 0, 0 | 0, 0, 0 | none: met |
| | p50 | 155, 154, 147 | 155, 158, 150 | |
| | the slowest | 553, 395, 396 | 364, 453, 413 | |
| | the gateway's s a GiB | 15.7, 13.1, 12.9 | 12.9, 11.3, 11.6 | |
| one S3 writer | objects a second | –, –, 0.47 | 1.08, 1.09, – | 2: **missed** |
| | p50 | –, –, 2,015 | 891, 875, – | |

In the void run the emulator delivered 2.3% of its packets late. The host stole 25, 9 and 75 processor seconds from 0.5.0's runs, and 8, 12 and 4 from the new build's.

**The calm p99 was higher in all three pairs,** by 7, 57 and 27 ms. It is about the eighth slowest read, and each run has other homes, so this proves little alone.
But [the runs under faults](small-gains.md#beside-050) point the same way, and there the gateway's newest changes were not the cause. It is not traced.
The next step is `lab reads --mixed --build OLD --build NEW --rounds 3 faults,rate=48,seconds=220`.

## On loopback

No third run was reached.

| | | 0.5.0 | new | aim |
|---|---|---|---|---|
| 10,000 files of 16 KiB | files a second | 3,166, 3,381 | 3,725, 2,939 | twice: **missed,** with no gain |
| | the nodes' ms a file | 8.9, 8.3 | 5.2, 5.5 | |
| | those of `put` | 1.5, 1.5 | 1.4, 1.4 | |
| | s until the last spare | 2.6, 2.5 | 3.8, 3.9 | |
| one S3 writer | objects a second | 4.5, 4.5 | 36, 42 | 20: met |
| | p50 | 192, 196 | 25, 21 | |
| 200 writers and 3 rivals | objects a second | 28, 29 | 802, – | |
| | percent of that with no rivals | 8.5, 8.2 | 96.5, – | 80: met in one run |
| | refused | 0, 0 | 0, – | none: met in one run |
| | the writers' slowest | 11,272, 10,339 | 688, – | |
| | objects that the rivals saved | 96, 96 | **18**, – | |
| | the rivals' slowest | 2,228, 2,449 | **5,433**, – | |
| the nodes' ms a write | with 10,000 chunks | 17.5, 16.7 | 15.4, – | |
| | with 300,000 | 73.8, 55.1 | 16.4, – | 1.5 times, with a million: met in one run with these |
| a node's MiB | with 10,000 chunks | 36, 36 | 44, – | |
| | with 300,000 | 74, 74 | 85, – | |

The crowd's gain has a price: single writers at other gateways saved a fifth as much as before.

With five nodes that sync each write to disk, one writer saved 14.1, 15.4 and 19.4 objects a second at Garage, 3.9 and 4.2 at 0.5.0, and 30.7 at the new build.
Garage was conda-forge's build, whose newest was 2.2.0. It kept three copies and we five. It was not run with many writers.

## The main job afterwards

    lab reads --mixed --nodes 200 --records 500 --small 4 --rest 5 faults,rate=48,seconds=45,warm=6

0.5.0 and `fa58a190` took turns on 32 idle cores, each on a new network. Each run had 2,134 reads. None failed, and no run was void.

| in their order | 0.5.0 | new | 0.5.0 | new | 0.5.0 | new |
|---|---|---|---|---|---|---|
| p50, ms | 143 | 152 | 154 | 146 | 161 | 163 |
| p99 | 299 | 318 | 389 | 302 | 495 | 354 |
| the gateway's processor s a GiB | 13.4 | 12.6 | 13.6 | 13.2 | 12.5 | 12.5 |
| seconds that the cores waited for the host | 47 | 1 | 1 | 26 | 52 | 5 |

So under faults the two builds' ranges overlap, and these runs show neither a loss nor a gain. 0.5.0's own p99 spans 277 to 495 ms across this day's runs. The higher p99 in the calm is still not traced.
