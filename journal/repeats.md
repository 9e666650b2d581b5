# No note is repeated faster than it can be answered

**The problem.** Votes, reports, "ready" and members' requests are notes. A note has no reply, so its sender said it again about every second for as long as it mattered.
With 100 nodes on one core, a count by kind showed 111,000 notes for one death, where an idle machine sent 7,800. The copies queued behind the first, and made everything later still.

**The choice.** Only a transport knows whether a note is on its way, has arrived or is lost. So one pure type, `wire/repeats.rs`, is asked by both transports, the real one and the simulator's.
It drops a copy of a note that is on its way, spaces out copies of one that has arrived, and lets a copy of a lost one through at once. No message has changed.

## Options

| | |
|---|---|
| A fixed wait of 3, 6 and 12 s in the real transport | A trial, in which a starved section formed. The simulator could not run it, and a restarted peer waited too. A report that was taken back and made again was dropped as a repeat. |
| Backoff in each part of the protocol | Not built. It would delay the copy of a lost note as much as a needless one. |
| Acknowledgments in the protocol | Not built. They would double the messages, and QUIC has them already. |
| **The transport says what became of each note** | Kept. |
| And an applicant asks no elder that still owes an answer ([patch](patches/applicant-awaits-answers.patch)) | Not kept. The simulator's starved crowd stalled for 44.2 s, against 44.9. |

## What it gains

All runs had 100 real nodes and 43 elders on one core of a machine with a load of 60 to 300, whose other work had the lowest priority. "After" has the repeats and [the gathering](#gathering-joins), and also [counted its messages](patches/count-bytes-by-kind.patch).
**Each figure is one run, and the two changes were not measured apart.** The gathering cannot affect a death.

| `lab events --core N` | before: last entry, s | MB | after: last entry, s | MB |
|---|---|---|---|---|
| a join | 8 | 22 | 15, with a handover | 35 |
| an adult dies | 31 | 44 | 14 | 21 |
| an elder dies | 37 | 57 | 23 | 35 |
| ten join | 59 | 121 | 46 | 110 |
| ten adults die | 116 | 335 | 81 | 148 |
| ten elders die | void: tests shared the core | | 64 | 99 |

No healthy node was removed in either. **The aim of 15 s for each event is missed.** An event still needs 1,100 to 3,000 handshakes, and 6 to 58 s of the core.

Growing to 100 nodes on that core, 24 at a time, took 126, 114 and 163 s before, and 116 s after. With two patches that were not kept, it took 93 and 110 s. So that machine met the aim of 180 s already. In the run of 163 s, tests shared the core for a minute.

## What went wrong

- **Proposals must not be held while a copy is on its way.** On uplinks of 10 KB/s, a proposer's first 42 copies are all given up after 6.6 s, and it sends the next three at 6 s. Those were dropped as repeats.
  `forty_three_elders_replace_their_dead_on_uplinks_of_10_kb` then took over 180 s at six seeds of six, against 119 to 125 s before. It takes 124 s with the exception.
- **A founder ranked a whole crowd last.** That was an old fault, which the new timing drew for `s38_no_section_loses_its_quorum_with_a_zone`. It showed at 2 of 16 seeds before, and at 4 of the same 16 after.
  The founder's uplink was full of states for 259 newcomers, so its successors answered probes from seven entries back, and could not say "ready". Each entry that ranked some last put the next further behind. In the end the ranks overrode the zones' caps.
  Now only one tick in four counts against an adult that answers from several entries back (`elder/inactivity.rs`). That also goes for a sitting elder that does not vote.
- **That patience gave a liar a veto,** as an independent test found. An answer counts for 2 s, so a successor that claimed to be behind, and answered only between the ticks that counted, was neither ranked last nor given up on, nor removed.
  In the simulator, 2 of 8 such rhythms kept a leaving elder in its seat for all of 300 s. The patience now ends after 24 ticks, and the slowest rhythm takes 31.5 s. A liar that always answers took 24.5 s, against 8 s without the claim.

Three of the transport's tests and the lab's flood sent one note many times. They now number their notes, so that each is still sent.

## Gathering joins

With over 19 elders, a batch that only admits and promotes waits until the last entry is a second old. A lone join to a quiet section does not wait, but its promotion can, by up to a second.
In the trial, ten joins half a second apart took 9 entries and 53 MB, against 16 and 94 on a busier machine. Smaller sections are left as they were, as their entries are cheap.
