# What the bug fixes cost

The main job is no slower. Of its 2,223 reads with each commit, none failed and no byte was wrong.

Three figures are **worse** in all three pairs of runs:

- A first `put` of 3,000 small files took 2.60 s against 2.30 at the median, or 13% longer.
- A first `get --mirror` took 1.60 s against 0.98, or 63% longer. The old runs spread from 0.91 to 2.01 s, so the size of this cost is uncertain. The pairs differ by 0.3 to 0.7 s.
- A `get --mirror` with nothing to do took 101 ms against 85.

The whole run also took 5% more processor time, and more in each pair. After the faults, every chunk had its five holders in 1.11 s against 0.77, which is worse in two pairs.
`audit` (9%), thirty `put --into` (6%), a first large `put` (5%) and a repeated small `put` (5%) are worse at the median, but within the old runs' range. So is the listing of 3,000 files, by 1 ms.
No difference was traced to a particular fix.

## The figures

*Old* is `0da80a8d`, and *new* is `c97ffbd3`. Commas separate the runs, in their order. The last column compares the medians.

| | old | new | new over old |
|---|---|---|---|
| **reads under churn,** 741 a run: p50, ms | 155, 154, 159 | 147, 139, 154 | 0.95 |
| p99, ms | 318, 517, 382 | 291, 326, 336 | 0.85 |
| the slowest, ms | 373, 670, 499 | 437, 608, 464 | 0.93 |
| failed | 0, 0, 0 | 0, 0, 0 | |
| the gateway's processor s a GiB | 12.3, 13.6, 12.1 | 12.1, 13.5, 12.0 | 0.98 |
| s until five holders again | 0.64, 0.77, 0.82 | 1.32, 0.76, 1.11 | **1.44** |
| **`put`** of 3,000 files, first, s | 1.93, 2.51, 2.30 | 2.44, 2.92, 2.60 | **1.13** |
| again, s | 0.85, 1.05, 0.79 | 0.79, 0.89, 0.89 | 1.05 |
| of 256 MiB, first, s | 1.96, 3.06, 2.06 | 2.16, 1.86, 2.35 | 1.05 |
| again, s | 0.52, 0.57, 0.42 | 0.43, 0.48, 0.44 | 0.86 |
| **`audit`,** s | 3.77, 5.26, 3.58 | 3.88, 4.11, 4.11 | 1.09 |
| **`put --into --no-wait`** of the 3,000 saved files, s | 0.79, 0.93, 0.81 | 0.78, 0.91, 0.84 | 1.03 |
| of thirty new files in a row, s | 3.74, 4.35, 3.62 | 3.69, 4.00, 3.95 | 1.06 |
| of one file, without `--no-wait`, s | 5.12, 5.13, 5.11 | 5.11, 5.13, 5.13 | 1.00 |
| **the gateway's listing** of the thirty, ms | 1.1, 1.2, 0.8 | 0.9, 0.9, 1.0 | 0.88 |
| of the 3,000, ms | 6.0, 9.0, 5.9 | 5.8, 9.8, 7.2 | 1.20 |
| **`get --mirror`,** first, s | 0.91, 0.98, 2.01 | 1.60, 1.58, 2.29 | **1.63** |
| again, ms | 85, 92, 58 | 94, 101, 111 | **1.19** |
| processor s of the whole run | 540, 589, 545 | 568, 616, 571 | 1.05 |
| s that all cores together waited for the host | 1, 23, 1 | 1, 11, 3 | |

## The method

Release builds took turns, the old one first, on an idle machine with 32 cores (AMD EPYC), with no warm-up run. It is a virtual machine, and its host disturbed the second pair. Each run took about 110 s, with new networks and new random data. Every run is here.

The reads are the lab's row `faults` in a short form: 120 emulated mixed homes serve 30 uncached records of 2 MiB a second for 24 s, while two nodes are killed, two frozen and two added. Traffic was even, and no row was void.
A p99 rests on seven reads, so the lower new one is no gain to claim. Nor can it be compared with [the figures for 600 homes](../docs/performance.md#among-many-homes).

The rest ran on 16 nodes of `sectionstore dev`, on loopback and on one virtual disk. Small files have 4 KiB. The repeated `put`s had an empty cache folder.
The mirror also holds the sample collection, the thirty files and all their versions. The script compares the repeated links, the listings' names, the mirrored files and the large file with the originals. No check or timed command failed.

**Slow disks were not measured.** The files that a repeated `put` or an `audit` now syncs had been written seconds before, and the disk's time for a sync was not taken. On a volunteer's spinning disk, those syncs may cost more.

## The script

As root, in each checkout:

    cargo build --locked --release -p sectionstore -p sectionstore-lab
    ulimit -n $(ulimit -Hn)
    export B=$PWD/target/release; I=$PWD/testing/isolated; D=$PWD/../dev.sh; cd $(mktemp -d -p $PWD)
    $B/lab reads --mixed --nodes 120 --records 100 --small 8 --rest 8 --out reads faults,rate=30,seconds=24,warm=4,cores=8
    $I bash $D

`dev.sh` prints milliseconds, and seconds for the listings:

    export SECTIONSTORE_{TICKET,GRANT}=$PWD/n/dev.json HOME=$PWD/home XDG_CACHE_HOME=$PWD/cache
    t(){ local n=$1 a=$(date +%s%N); shift; "$@" >$n.out 2>$n.err || { echo "FAILED $n"; tail -c 120 $n.err; }; echo -n "$n=$((($(date +%s%N)-a)/1000000)) "; }
    ok(){ "$@" >/dev/null 2>&1 || echo "WRONG $*" | cut -c-40; }
    s(){ timeout 40 $B/sectionstore "$@"; }
    mkdir home small one empty
    head -c $((3000*4096)) /dev/urandom | split -a4 -db4096 - small/f
    head -c $((30*4096)) /dev/urandom | split -db4096 - one/f
    head -c 256M /dev/urandom >big; echo $RANDOM >last; sync
    t dev s dev --dir n --nodes 16 --detach
    for i in 1 2; do
      XDG_CACHE_HOME=$PWD/cache$i t small$i s put small; sleep $((i==1?4:0))
      XDG_CACHE_HOME=$PWD/cache$i t big$i s put big; sleep $((i==1?4:0))
    done
    ok cmp small[12].out; ok cmp big[12].out
    t audit s audit
    t name s put small --into sample/small --no-wait
    s put empty --into sample/one --no-wait >/dev/null 2>&1
    row(){ for f in one/*; do s put $f --into sample/$f --no-wait || return; done; }
    t row row
    t waiting s put last --into sample/last
    U=$(jq -r '.gateways[0].url' n/dev.json)
    for d in one small; do
      curl -fsSLm10 -o $d.json -w "list_$d=%{time_total}s " -H 'Accept: application/json' ${U%/}/c/sample/$d/
      ok test "$(jq -r '.entries[].name' $d.json)" = "$(ls $d)"
    done
    for i in 1 2; do t mirror$i s get sample --mirror m; ok diff -r small m/sample/small; done
    ok diff -r one m/sample/one
    ok s get $(grep -om1 'link1[a-z0-9]*' big1.out) -o back; ok cmp big back
    echo; tail -n3 audit.out | cut -c-150
    s dev down --dir n >/dev/null 2>&1
