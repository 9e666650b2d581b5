# One harness

All code that starts, disturbs or loads real processes is in `lab`. `checker` keeps only the record's format, the test data's
definition and the judge, so it opens no socket and starts no process. `lab churn`, `lab storm` and `lab moves` are gone.

**The problem.** The checker was written apart from the lab so that it would be independent, and so it got its own HTTP client,
generator of data, reader of `/proc`, listing of disks and runner of programs. Only the judging gains from independence. A new
kind of run had two places to go, and `lab churn` and `lab storm` did what a plan of `lab fleet` does, but without a judge.

**What is still there twice, and why.**

- *Starting nodes.* The tests of the commands use `sectionstore dev`, as users do. A judged run needs liars, a disk and a clock for
  each node, and several machines, none of which belongs in the shipped binary. Each has its own way to choose victims.
- *Workloads.* One load measures times on any store, and one records proofs from the library. Each is the seeded workload of
  fault tests, which may not change. They share the HTTP client and the data.

## The last results of the removed commands

The commands are in `53fe7d7`. These are single runs of `df1a6c3`, but for the storms, which are of just before `v0.1.0`. The storm had 1,000
nodes, of which 30 died within a minute. It divided data, link speeds and reads by 100, and had no delay or loss. Churn killed and added one of
200 nodes each second.

| `lab moves` | measured | aim |
|---|---|---|
| A split | moves no chunk, with 2 spares or none | none |
| A node that is back after 115 s | moves no chunk with 2 spares; its whole share with none | next to none, with spares |

| `lab churn` | kills, skipped | failed reads, writes | chunks lost | repair windows: median, longest | sections stopped |
|---|---|---|---|---|---|
| 2 spares | 299, 1 | 0 of 17,250; 0 of 1,937 | 0 | 10.6 s, 32 s | 0 |
| no spares | 296, 4 | 0 of 17,873; 0 of 2,005 | 0 | 11.0 s, 35 s | 0 |
| `--any-elder` | 300, 0 | 0 of 20,028; 333 of 2,192 | 0 | 11.4 s, 45 s; 596 never closed | 2 |

No run forked, and `audit` found every history sound. Shrinking took 13 sections to 7, and to 6. A stopped section
cannot remove a dead holder, so its windows stay open although others stand in.

| `lab storm` | last kill to five holders | the links allow | moved, over missing | healthy nodes removed | failed reads | largest node |
|---|---|---|---|---|---|---|
| 2 spares | 14 s (all spares: 483 s) | 0 s | 1.03 | 0 | 0 of 30,658 | 66 MiB |
| no spares | 379 s | 316 s | 1.02 | 0 | 0 of 25,424 | 37 MiB |

Removal took 11 s of those times. The 66 MiB is a peak over the node's life, which includes a restart on a starved machine.
**Four attempts never got as far as the storm**, because 1,000 nodes that restart at once need more processor time than
they got; see [starved.md](../journal/starved.md) for what has been done since.

## The methods in full

As of 0.4.0. [The lab's page](../testing/lab/README.md) has the short form.

### A fleet

Without `--share`, `--ip` and `--start`, one machine plays all shares. On unequal machines, `--speeds` gives each host nodes in
proportion to its speed. With `--leave-running`, a host's nodes outlive its command, so that no slower machine is left without the nodes
that it still needs; end them once all commands have ended. `--help` lists the phases, and
[scale.md](../docs/scale.md) has the plan for 25,000 nodes, with its results.

- **A host** starts and kills its nodes, saves the chunks of its slice of the address space, counts its disks, and at the end
  fetches the history of that slice and the next. Share 0 has the founder.
- **A gateway's share** runs a gateway, without a cache unless you give `--cache-mib`. It reads records through it, and runs the load of
  `lab run` beside that. A record is three chunks with `--chunk-kib 16`, and one of 16 KiB where chunks may be longer.
- **Delays and partitions come from outside.** With a multiple of five hosts, host N is all in zone N % 5. Cut off those of
  zone 4 during a `cut` phase.
- **The judge** is the same, with every acceptance of every node and every file on every disk. Only one proof in 32 of the
  `fill` phase is kept. `--figures` adds, for each phase and for each ten seconds: read times, entries by kind, removals of
  healthy nodes, sections without a quorum, and what nodes and gateways use. It lists each healthy node that was removed, and each failed read of a saved chunk.
- **A lost machine.** A record that is missing or has no end is a violation, unless `--lost N` names its share. The verdict then says what was
  `NOT CHECKED`: the rest of that record, and the copies on that host's disks. Its nodes count as dead from their last log line or receipt, and
  must be no holders 180 s later. They excuse no lost chunk. The history survives unless two hosts in a row are lost. To lose the least, copy
  each record off its machine as it grows (`tail -c +1 -F`): the judge reads one that breaks off anywhere.

### Repair at full size

For promise 5 on home links, each machine has one node with gigabytes, and there is a machine for each node that joins later. Writing
that much would take hours, so `plant` puts chunks of 1 MiB straight on the disks of their closest nodes, and restarts all nodes.

    lab found --binary B --kit KIT --founder IP0:10000 --invites 300 --parameters '--chunk-kib 1024' --scans 70000
    # Copy KIT to every machine, and give the fleet its 60 ms and 0.5% of loss. On each host, as root:
    PORT=10000 testing/lab/home-fleet.sh shape N IP
    # On each machine, with the gateway's share last:
    lab fleet --binary B --kit KIT --out out --data data --ip IP --share N --start START --seed 1 --reads 12 --rate 2 \
        --node-flags '--capacity 20GB' PLAN
    checker judge --skew-ms 100 --figures figures.json out/*/record

| run | PLAN |
|---|---|
| Of 100 nodes with 2 GB each, 9 are lost within a minute while 6 join. Two minutes later 6 are off for 100 s. Then a disk is wiped, and 3 join. | `--hosts 109 --phases grow=100:40,plant=1907:60,idle:30,calm:30,storm=9+6:60,calm:120,off=6:100,wipe=1+3:3,calm:145,census:30,calm:50,finish:40` |
| Of 250 such nodes, 30 are lost within a minute. | `--hosts 250 --phases grow=250:80,plant=1907:60,idle:30,calm:30,storm=30:60,calm:145,census:30,calm:50,finish:40` |

The judge fails a run with a wrong byte, or whose census finds a holder without its copy. Before its verdict it prints, from the first fault on:

| figure | meaning |
|---|---|
| `last_fault_to_five_holders_s` | From then to the end of the run, every chunk was on the disks of its five holders in the verified history, and none of those was dead or off. Null if that never came. Hosts list their disks each second. A join counts as a fault. |
| `short_chunks_every_10_s` | The chunks of which that was not true. |
| `home_links_allow` | The bytes that those holders lacked, and a lower bound on the time to send them at 20 Mbit/s up and 100 down. It leaves out noticing a loss, and the share that a newcomer fetches unless it is an adult by then. |
| `moved_until_five_holders`, `moved_until_end` | The bytes of all new copies, spares' and newcomers' too, and all that nodes sent, to readers too. |
| `read_ms` | Reads of 2 MiB through a gateway without a cache, timed from when they were due. `misses` are the failed ones. |

Hashing 2 GB takes one core 12 s, so the census starts early enough to be over in time. If repair ends between that start and 180 s, the
census reports missing copies although promise 5 was kept, and `last_fault_to_five_holders_s` says so.

A node is lost when its host kills it, so its machine still answers that the port is closed. To try a plan on one machine, leave out
`--share`, `--ip` and `--start`, make it smaller, and add `--upload-limit 20Mbit --download-limit 100Mbit` to the nodes' flags.

### Power cuts

Only a real power cut tests that what was synced is there. Take four machines of four cores whose clocks agree: three *hosts* that you can turn off without
warning, such as virtual machines with no write cache outside them, and one for the clients. On a host, `data` must be on the disk that loses its
unsynced writes, and `out` on one that does not, such as a network's. Each machine needs the release programs in `target/release`.

1. On any machine, found the network. Then copy `kit` to all four, and run `sync` there.

       lab found --binary target/release/sectionstore --kit kit --founder IP0:10000 --parameters '--split-at 30 --merge-at 22'

2. On host N of 0, 1 and 2, now and **after every power cut**. Each start adds a node, so that there are entries to decide.

       mkdir -p out && echo >> out/starts
       lab host --kit kit --out out --data data --ip IP --first $((100 * N)) --count $((29 + $(wc -l < out/starts))) &

3. On the fourth machine, start the clients. They wait for 90 adults, and then say "the load starts".

       lab clients --kit kit --out out --nodes 90 --seconds 480 --calm 150 --seed SEED

4. From then on, for 480 s, cut the power every 40 s: of all three hosts at once, and of one host for 20 s, in turn. Once, also cut one host off from the
   others for 30 s. When that ends, run `lab healed --out out --data data --seconds 30` on that host.
5. 120 s after the last fault, run `lab census --out out --data data` on each host.
6. When the clients have read everything back and ended, gather the four records:

       checker judge --skew-ms 100 host0/record host1/record host2/record clients/record

To see that the cuts do lose writes, run a second network beside it with `--port 12000`, built with [`unsynced-chunk.patch`](../testing/plants/unsynced-chunk.patch). It must fail **Survival**.

`sudo testing/lab/power-cuts.sh out SEED` plays all six steps on one machine, in 12 minutes. Each host has an ext4 file system, which a cut shuts down without a flush.
That drops what was not synced, but shows nothing about a real disk's own cache.
