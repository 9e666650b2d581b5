# Where the time goes among thousands of homes

**Nothing has run on many machines yet.** This entry has the questions, the limit and the method. The scripts have only been [rehearsed](#the-rehearsal) on one machine.

## The questions

32 cores carry about 1,200 homes. A gateway asks each of those every few seconds, so its connections and their state stay warm, which they do not among thousands.

| question | what answers it |
|---|---|
| **Does the read engine pay among thousands of homes?** It saved a tenth to a quarter of a gateway's processor time among 600 (`journal/engine.md`, on the branch `engine`). But it adds a connection for each home, and with 2,500 connections a stand-in for it took a quarter more and doubled p99. | Three gateways with it and three without, on one network. Keep it if all three take less time for a GiB than all the others, with no worse p99. Machines differ by up to a factor of two, so an overlap is no answer. |
| **Should gateways divide the sections?** Each would keep a fraction of the connections, and pay a second hop for most reads. That is not built. | The same run bounds the gain: a gateway's cores in `idle`, which are the cost of its connections, and its seconds for a GiB beside the 10.5 to 14.3 among 600 homes. The hop is reckoned at 5 of the 48 cores, so build it only if five times the excess at 5,000 homes is more than that. |
| **Where is the next bottleneck?** | The table. Busy gateways need less work for each read, full queues at the homes need other sources, and slow reads on idle machines mean waiting for a timer or an election. |
| **Why was one saved chunk twice unavailable** in [the last blackout](thousands-of-homes.md#not-traced)? | If it recurs: the judge's `failed_reads` has the chunk and the second, the record has who held it, and their logs are kept. |
| **Why were four healthy nodes removed?** Their hosts were nearly full, so we guess that they were starved. | The judge's `healthy_removed`, beside that host's stalls and stolen time, which are now noted every two seconds. A removal on a host with slack is our fault. |

Only 25,000 homes can then show the target: 2,000 records of 2 MiB a second, three quarters uncached, with a p99 of 350 ms on 48 gateway cores.

## The limit

All of these are calculated.

| | the least | how it is counted |
|---|---|---|
| an uncached read | 92 ms | A round trip of 60 ms, and 2 MiB over the uplinks of the 22 homes that have its two chunks, at the mixed homes' mean of 24.2 Mbit/s. Loss and distant homes are left out. |
| gateways | 12 cores | 1,500 uncached reads a second are 2.9 GiB. UDP, cryptography, HTTP and parity take 4 s for each. 48 cores allow 16 s, with the cached reads. |
| the homes' uplinks | 4% full | 3.1 GB/s of 76 |
| repair after a tenth is lost | 1.2 s, once they are removed | A survivor fetches a ninth of its 30 MiB, and another sends it at 24.2 Mbit/s. So this phase measures detection and agreement, and not copying. |

## The run

    testing/lab/many-homes.sh found
    MACHINES=IP0:9000,IP1:9000,… START=UNIX_TIME testing/lab/many-homes.sh share N
    testing/lab/many-homes.sh table        # with --each, a row for each machine
    checker judge --skew-ms 100 --figures figures.json out/*/record

| `HOMES` | `HOSTS` | `GATEWAYS` | cores, at 8 a machine | reads a second | uploads | takes |
|---|---|---|---|---|---|---|
| 5,000 | 27 | 6 | 264 | 6 × 67 | 4.6 MB/s | 25 min |
| 25,000 | 103 | 24 | 1,016 | 24 × 83 | 23 MB/s | 29 min |

- **Gateways:** the emulator was sound at 62 uncached reads a second on one machine, and void at 125. Their processor seconds, and not their machines, count against the 48 cores.
- **Hosts:** 181 homes filled a host in the return from a blackout. The emulator joins at most 127 machines, so at full size a host has 243, and the loss and the return may well be void.
- **Phases:** three minutes of calm; three in which a node dies and one joins each second; a minute's crawl from 64 addresses at five times the people's rate; a sudden loss of 10%; and 55% dark for two minutes, at a quarter of the load, with their return.
- **Reads** come from 2,000 addresses at each gateway, each on a new connection. 77% are of any record, and the others of 32, with a skew of 0.9. The cache has 512 MiB, and none on disk.
- **Allowances** give each hour what 300 GB give it on a month's first day. For that the limit shrinks with the hours that are left, and so does what people may borrow. In a month's last days, set the clocks back instead. Gateways show a grant.
- **`RIVAL`** is the program of every second gateway. The last gateway's machine also reads by name in the blackout, so compare the programs before that.

It falls short of the target in these ways. No home is behind a router, and each has 30 MiB. An upload is one chunk of 1 MiB. The mean home serves only about a third of an hour's allowance.
The crawl is three times a gateway's capacity only if that is about 110 to 140 reads a second, and what is served of it may make the phase void.

## The table

| column | what is measured |
|---|---|
| p50, p99 | From when a request was due to its last byte. A miss is slower than any answer. Whether the bytes were right is the judge's to say. |
| uncached | The gateways' own count of chunk reads that went to the network |
| cores | The gateway processes' time in their own code, in the kernel, and in the queue for a core. `s a GiB` is the first two, for the bytes fetched. These and `uncached` need a phase of 20 s. |
| finished | A gateway has finished when the last request that was due in the phase has ended. A host has when none of its running nodes says that it is joining, or lacks a chunk that is short of five copies. That can be in a later phase. Uploads cause brief shortages too, so for a loss trust the judge's `removal_ms` and `last_fault_to_five_holders_s`. |
| computing to waiting | Shares of the cores' time, until 90% had finished. *Sending* is all time in the kernel, so it includes calls on files. *Disk* is idle time with a disk's request under way. The emulator is apart, but a tunnel between machines is not. |
| stalled, lost | What was waited for: the share of the time in which some thread lacked a core or the disk, and the packets that homes' full queues dropped. The wait in those queues is not measured. |
| the last | That machine's load, stolen time and work, which tell a slow machine from one with more to do |
| late | Above 1% of the packets, the phase measures the emulator, and is void. |

## The rehearsal

    testing/isolated testing/lab/many-homes.sh rehearse

This takes five minutes, with 24 homes, 7 elders, two hosts and two gateways. It ran twice, on four cores that other work kept full, with a copy of the same program as the rival.
So it shows that the scripts work through to the table, and its times mean nothing. No timed read or upload failed, and 57 to 92% of the reads were uncached.

- **Neither verdict was clean.** In the first, the phase of names was too short to show anything, and it now keeps its length. In the second, one chunk had 10 of its 11 copies at a census 21 s after the loss. The real plan waits 150 s.
- **In both, a newcomer became an adult only after about 100 to 130 s,** once the load had stopped. It had to fetch nearly half of all chunks, and of all uploads. Not traced: watch the newcomers under churn.
- In the second, five of the library's reads were refused for used-up allowances. None was of a saved chunk.
- We first took any wanted copy for a host's work. Under steady uploads, no host then ever finished.
- **Not rehearsed:** the default elders and growth, several sections, a crawl that is refused, and the share of uncached reads with the real cache.
