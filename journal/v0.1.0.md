# v0.1.0

`b347ac0412e7b4e05e190bd5d6d6ccc28383b7d0` is the first version that does the main job from start to finish: a record is
saved, and a reader gets exactly its bytes while nodes fail. Later work is measured against it. Beside it stands
`675d2134316447c73a801bb258fdcdbe13808f67`, which adds [striped reads](striping.md), the changes of
[congestion.md](congestion.md) and small fixes.

## How it was measured

On Linux, in a checkout of either commit:

    cargo build --release -p sectionstore -p sectionstore-lab
    load() { taskset -c 0-11 target/release/lab load --dev '--nodes 16 --cache-mib 0' "$@"; sync; }
    plain() { load --same-size --first-reads 0 --ranges 0 --skew 0 "$@"; }

    plain --writes 0 --clients 1 --phases calm:8                                # one reader
    plain --writes 0 --records 400 --clients 32 --phases calm:8                 # 32 readers
    load --rate 100 --first-reads 0.05 --phases calm:15,kill=2:15,freeze=2:15   # mixed
    target/release/lab ready --runs 1 --dev '--nodes 32'
    target/release/lab ready --runs 1 --dev '--nodes 200 --elders 7 --split-at 12 --merge-at 9'
    plain --writes 1 --records 1 --clients 16 --phases calm:6                   # ingest

The machine was a virtual one with 32 AMD EPYC cores, 125 GiB of memory and ext4 on a virtual disk. It ran nothing else, but
its host was shared. In the loads, nodes, gateway and generator together had 12 of the cores; `ready` had all. Each command
starts a new network on loopback with new data, and the loads check every byte. The gateway's cache is off. Chunks are
written to disk, but are fresh enough to be read from the kernel's page cache.

The two commits took turns, three times each, and no run was left out. Figures are the median, with the range in brackets.
In the third run of `v0.1.0` the cores waited 16 s in all for the host, against 1 to 2 s in the others. Many of that
version's worst figures are from this run.

**No request failed in any run, no byte was wrong, and no fault was skipped.**

## Mixed load, with faults

100 requests a second arrive at random, of [mixed sizes](load.md#the-mix) around 2 MiB, so the times include records of
about 16 MiB. Faults fall in the first half of their phase. The two killed nodes are still dead while two more are frozen.
With so few requests, p99.9 is the second slowest read, and a p99 of writes would be the slowest write.

| phase | ms | `v0.1.0` | `675d213` |
|---|---|---|---|
| calm, 1,424 reads | p50 | 8.7 (8.4–10.4) | 8.6 (8.0–9.8) |
| | p99 | 96 (60–153) | 83 (59–88) |
| | p99.9 | 151 (115–241) | 120 (107–143) |
| 69 writes | p50 | 56 (35–70) | 42 (41–44) |
| | slowest | 449 (309–567) | 435 (419–578) |
| two killed, 1,340 reads | p50 | 9.5 (9.2–11.0) | 9.4 (9.2–10.2) |
| | p99 | 95 (69–99) | 76 (68–85) |
| | p99.9 | 179 (126–205) | 158 (149–166) |
| 87 writes | p50 | 97 (81–548) | 94 (80–106) |
| | slowest | 7,686 (655–9,432) | 993 (907–7,745) |
| two frozen, 1,376 reads | p50 | 8.9 (8.4–10.0) | 9.1 (9.0–9.8) |
| | p99 | 100 (70–109) | 72 (64–81) |
| | p99.9 | 186 (133–257) | 153 (147–167) |
| 75 writes | p50 | 83 (70–92) | 79 (61–82) |
| | slowest | 8,090 (5,275–8,738) | 679 (385–8,636) |

Reads hardly notice the faults. Writes do: one took 5 to 9 s in five of the first version's six phases with faults, and in
two of the later one's. We have not looked for the cause, and do not take the difference for a cure.

## Records of 2 MiB, and starting a network

| | | `v0.1.0` | `675d213` |
|---|---|---|---|
| one reader, about 1,000 reads | p50 ms | 7.7 (7.5–7.8) | 7.2 (6.4–8.1) |
| | p99 ms | 15.9 (15.6–34.6) | 22.3 (11.2–28.3) |
| 32 readers, about 3,500 reads | MB/s | 903 (889–980) | 921 (803–937) |
| | p99 ms | 261 (250–298) | 311 (244–330) |
| | p99.9 ms | 549 (489–562) | 1,060 (357–1,397) |
| | CPU seconds for each GiB | 10.3 (9.7–10.9) | 10.4 (10.3–11.6) |
| 16 writers, for 6 s | acknowledged MB/s | 137 (136–170) | 139 (136–147) |
| 32 nodes ready | s | 1.2 (0.9–1.5) | 1.1 (1.1–1.7) |
| 200 nodes ready | s | 5.0 (5.0–5.5) | **7.2 (7.1–10.7)** |

CPU is the busy time of the 12 cores in `/proc/stat` during the load's first five seconds, so it includes the generator.
The gateway merges simultaneous reads of one chunk, which flatters 32 readers; hence 400 records instead of the usual 100.

## Did striping cost anything on loopback?

Not in median time, throughput or CPU, as far as three runs can tell. That is as intended, since a client stops striping on
fast links. It may have in the tail: the closed loops' p99 has a worse median and was worse in two pairs of three, like one
reader's in [an earlier trial](striping.md#fast-links). But the ranges overlap, and the mixed load's p99 leans the other way.

One loss is clear: **200 nodes take about 40% longer to be ready**, and were slower in all three pairs. We have not found
which of the changes between the two commits did that.
