# Many leavers can get a starved elder removed

**P34. Open.** An elder needs about ten times the processor time while most of its section leaves. On a machine that cannot give it that, it falls silent and is removed. This is a case of [P17](starved-machines-and-owners-limits.md).

Still open: while dozens of nodes leave at once, a healthy elder that stays can be removed if its machine is short of processor time, though it would keep up otherwise. Expected to fail: `nor_is_it_while_most_of_its_section_leaves`.

**How it showed.** In the outside check's `slow-wild` at seed 1002, an elder with an upload limit of 30 KB/s was removed 220 s after the last fault, while 77 nodes were leaving. It was an adult again within a minute. Nothing was lost.

**The likely cause.** The record has no figures for single processes, so this is not proved.

- The machine was starved just then. Thirteen runs shared it, and its load rose from under 200 to over 450 on 32 cores. Ten nodes of the run called themselves cut off within 80 s, and none had in the four minutes before.
  Elders said twelve times that their votes were waiting for the disk, which was in memory. They never said so before or after those minutes.
- The uplink does not explain it. Members' probes and their answers do not wait for a limit. And the elder heard nobody itself: it lacked a quorum, and accepted its own removal 14 s after the others.
- Leavers make those who stay the busiest nodes. In a second run of the scenario these took 8 to 17% of a core, for up to 1,800 requests a second. In a section of 44, an elder took 0.5% when calm, and 4 to 5% while 32 left.
  That run of the scenario had more processor time, and removed no healthy node.

**Tests.** The simulator gives one elder of 44 a hundredth of a core, and no slow link. It stays if nobody leaves (`an_elder_with_a_hundredth_of_a_core_is_not_removed`), and is removed if 32 do.

**It was not reproduced on real processes.** The same section, with limits of 30 KB/s, kept its elder for 50 s on a fiftieth of a core, and for 80 s on a hundredth. So a real node copes better than the simulator's one queue.
There only the elder was starved, while in the check those who probed it were too.

**Why it is not fixed.** P17 shows that a node which cannot get a packet out must be removed, so only the threshold can move. Nothing was changed. Two things would move it:

- Leavers could ask less. One that is a newcomer made 1,600 calls a second. By reading, it asks for a proof of each extra copy every five seconds, and makes up to three more calls for each that a holder lacks.
  Backing off would delay the leavers, who [take minutes](leavers-starve-their-proofs.md) on slow links already.
- A member's probe could overtake its other requests in the queue to the state machine. It was not shown that probes waited there, and not in the socket or for the processor.

## Again for 0.6.0

With [needless repeats left out](../repeats.md), the test's elder is still removed, 11 s after the others begin to leave. It can handle 33 messages a second. In the first second it gets 166 requests for proofs, 43 comparisons
and 32 notes, none of them a repeat. With the answers, that is 13 s of work. So a cure must bound what a leaver first asks of one prover. That was not built.
