# Hostile input

We fuzz the decoders, the proofs, the node and the client, starting from a simulated network's real traffic. All that strangers can use of a
node is bounded, and when something runs out, the IP address that uses the most loses it. Floods from many addresses are still only partly
defended.

Figures are from a 32-core machine under a load of 120 to 800 from other work, and the floods ran on development
builds. Times are therefore only rough. Where no commit is named, they were recorded between 5962f97 and 5822145.

## Fuzzing

Random bytes never get past a signature or name the current slot. So the targets start from a simulated network's real
traffic, under a signature scheme that accepts anything from the liars. A node starts from its recorded disk and hears its
recorded messages, with the fuzzer's in between: 506 of its 679 seeds get it to accept an entry. The commands are in
[testing/fuzz/README.md](../testing/fuzz/README.md).

| target | inputs | edges: from the seeds; at the end | findings |
|---|---|---|---|
| `decoders` | 10,000,000 | 4,178; 7,803 | none |
| `proofs` | 10,000,000 | 2,437; 4,296 | none |
| `client` | 10,000,000 | 4,331; 8,509 | none |
| `node` | 4,784,517, and 6,762,800 on a later build (727b684) | 13,002; 18,950 | none |
| `decoders`, with lanes' names, lists of relays and deny lists | 10,000,000 | 3,139; 6,638 | none |

An input counts even if it does not decode, and many do not. Of the source lines that begin an instrumented block, derived
`Debug` and panics included, `node` alone reached 80% in `node/`, 77% in `elder/`, 75% in the voter, 76% in `custody/`, 73%
in `map/` and 67% in `history/`; `client` reached 78% in `client/`. We mapped libFuzzer's `-features_dir` through the
binary's table of addresses, as the machine had no matching `llvm-cov`. Hardly reached: the farewell of an elder that has
left (8%), and the deleting of copies (20%). The disk never fails in these targets.

- At first `node` ran 1,200 inputs a second. Favouring quick inputs (`-entropic_scale_per_exec_time`) made it 3,000.
- The one alarm was false. Seeds written by a stable build held an entry that the nightly, instrumented build took for a
  fork. The two builds seem to simulate different histories; we did not find out why. Each target now writes its own seeds.

All four were run again, from new seeds, after entries got an ancestry and handovers stopped waiting for the dead. `node` ran as two
processes of 5,000,000 inputs with one corpus. At c12a218, just before the second change, they also had 10,000,000 each and no finding.

| target, at cbca4de | inputs | edges: from the seeds; at the end | findings |
|---|---|---|---|
| `decoders` | 10,000,000 | 3,328; 6,846 | none |
| `proofs` | 10,000,000 | 2,202; 4,108 | none |
| `client` | 10,000,000 | 3,201; 7,427 | none |
| `node` | 10,000,000 | 10,658; 17,253 | none |

At 0e7aeed each had 10,000,000 again, `node` as 11,700,000 over four processes, and there was no finding.

At 3f693fa, `proofs` had said "a lie was accepted" after 5,894,366 inputs. That alarm was false too: the liar had once been a term's only elder,
which is more than f. The stage excluded only the founder from lying, and now excludes everyone who sat alone (c12a218).

So the fuzzers found no bug in the system. Every bug below came from reading, or from the flood.

## Found by reading

- **A stranger could starve repair.** A node with an upload limit promises only two seconds of copies, the neediest first.
  A stranger could plead the greatest need, and never take the bytes. Strangers' promises are now counted apart.
- **A stranger could fill the disk's queue**, and every reader got `Busy`. Each source may now have four jobs beyond it.
- **A stranger could take all eight places for reading history**, which a member needs to learn of a split. Now half.
- **A captured section could certify generation 2^64 - 1**, and whoever counted on from it would abort. A map now refuses
  any beyond 2^63. A contact's `version + 1` is safe, as only the node's own key can raise it.

## Sharing by source

Keys are free, so every bound for one key was void. Fixed shares for each address would waste a node on its one busy
gateway. So all that strangers use goes to whoever asks until it runs out, and then the greediest source loses it
(reasoning; fixed shares were not built).

| what | bound | when it runs out |
|---|---|---|
| bytes of frames | 32 MiB | the greediest loses its newest claim, and sees `Busy` |
| exchanges | 2,048 | the same |
| the queue to the machine | 64 | sources take turns, and keys within a source |
| connections | 512 | the source with the most loses the one longest unused |
| unread bytes | 64 KiB a connection, and 2 MiB on 16 of them | an idle one, or the greediest source's, is closed |
| handshakes | 128 in 10 s | QUIC retry, and then 8,192 / total for each source |
| a gateway's connections | 8,192 | the source with the most loses its oldest |

## `lab flood`

One elder of seven nodes is flooded from three addresses, with 32 strangers each: new keys, costly requests and forged
entries. The gateway gets junk and 9,000 unfinished requests from two more. An honest reader makes a new connection for
every read, to the elder and to the gateway in turn.

| | honest reads that failed | the node's memory |
|---|---|---|
| before, 90 s | 19 of 70, refused by the node | 170 MiB at the peak |
| sharing by source, 150 s | 0 of 264 | 111 MiB at 10 s, 294 at 140 s, and rising |
| and closing worn connections, 240 s | 0 of 494 | 139 to 151 MiB from 30 s on |

The last run had 5,235 dials, 2.7 million requests, 341,000 forged entries and 252,000 HTTP connections, and no node was
removed. A read from the elder took 0.41 s in the median and 2.6 s at worst; through the gateway, 6 and 79 ms.

**The second row is a leak**, which a first run of 45 s had hidden: about 95 bytes for each request. noq keeps an entry for
every stream whose end we have waited for, and drops it only if the stream finishes or the peer stops it afterwards, not
if we reset it. A peer can always bring that about, so a connection is now closed after 2,048 failed calls.

**Lanes and made-up links** were added later: junk and 2,250 idle connections for the node's TCP port, and 562 requests at a
time for links that do not exist. The last got honest readers 503 from the gateway's new queue (30 s, `--strangers 8`). A
limit for each source would cripple a gateway behind a proxy, so a greedy source loses its requests only while a modest one
is held up (`gateway/content/fairness.rs`, which [the gate](people-first.md) has since replaced; the limit was not built). Then a whole `lab flood` had no failure in 114 reads, with 157,000
lanes and 933,000 HTTP connections. The node peaked at 139 MiB and the gateway at 300. A read from the elder took 1.2 s in
the median and 2.1 s at worst, under a load of 45 to 75. Most of the gateway's reads were from its cache, and its worst took 79 ms.

## The gateway's memory

It rose each time that the 8,192 silent connections timed out and came back. It was no leak: glibc kept the freed memory in
one thread's arena while the next connections filled another's. The `gateway` command now calls `malloc_trim` every 10 s.
These are release builds under `lab flood --strangers 4`, in MiB:

| | 10 s | 120 s | 240 s | 390 s | peak | a read, median and worst |
|---|---|---|---|---|---|---|
| before, 480 s | 168 | 280 | 393 | 495 | 521, and rising | 4 and 91 ms |
| trimming, 400 s | 179 | 196 | 197 | 182 | 197 | 2 and 46 ms |

No honest read failed in these. A third run, of the old build with `MALLOC_ARENA_MAX=4`, gave no figures: 1 of its 1,648
reads could not reach the *node*. The machine's load passed 1,000 during it, but we did not find the cause.
One arena had crept to 228 MiB, and might slow a busy gateway. We measured the throughput of neither that nor trimming.

## Keys that iroh never forgets

iroh 1.4 enters each key in two tables (`AddrMap`, about 100 bytes) as its handshake ends, before any hook of ours runs, and
never removes it. So we cannot refuse in time, and to stop admitting new keys would shut out readers, whose keys are new too.
Instead an endpoint is replaced after 100,000 handshakes, which is 12 MiB of tables (computed). We count handshakes and not
keys, as one can make its entry and still fail. At the door's ration, one source needs about 95 minutes for that.

The old endpoint is dropped and not closed: closing waits on peers, and cannot be aborted once begun. Any holder of a
connection keeps the port taken. Calls that waited for the upload limit would do so for longer than a dial waits, so they
too let go at once. Our first test of that, with one call, passed without the fix; with 90 it does not.

A bare transport got 16 strangers with ever new keys, exempt from the ration, for 90 s, while a member kept calling:

| limit | keys | replacements | failed calls, strangers' and the member's | the member's slowest | memory |
|---|---|---|---|---|---|
| not reached | 8,255 | 0 | 0; 0 of 1,513 | 0.24 s | 108 MiB, level from 80 s |
| 500 | 7,002 | 13 | 0; 0 of 1,731 | 0.34 s | 30 MiB, level from 40 s |

The tables are too small to see here. The 108 MiB are what iroh keeps for one minute after a key has gone, about 15 KiB each.

## Still weak

- Only the ration of handshakes, and the 100,000, bound those 15 KiB a key. The ration grows with the number of sources.
- No whole node has been run to a replacement, only its transport. A dial that straddles one may fail.
- The node's own IP address is exempt from the ration of handshakes, as local networks need.
- A dozen or more sources, each holding two chunks, can still get a reader of whole chunks refused.
- Strangers can fill an elder's 1,024 places for confirmations during a height, and make a node scan its whole catalogue
  with one small request. They take turns with the others, but a turn can be long.
- `lab flood` uses our own transport, so it never withholds bytes or acknowledgments. The transport's tests do the former.
