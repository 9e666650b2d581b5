# Waits that follow what is measured

A probe now stays open for a minute, and whatever an elder repeats waits for the measured lag, or for half the time in which it has heard nobody. That replaces Lifeguard's multiplier.
A section with 43 elders now settles after a restart on 0.5% of a core for each node, but a node that gets no packet out for 10 s is still removed.

## The problem

In the model of [starved.md](starved.md), with 43 elders of 128, the queue stood at 80 s for good. The handshakes were over after a minute. But 4,500 probes and roll calls, 700 notes of suspicion and 400 questions for own votes
a second took the whole machine. Answers later than 8 s were thrown away, so no node measured any lag, and each took the others for dead.

## The rules

| rule | reason |
|---|---|
| A probe stays open for 60 s, and probes of the silent are twice the lag apart. | Only a late answer tells slow from dead. |
| The roll call, the questions for own votes, resent votes and the steps of a round wait longer by the lag or half the silence. | A copy only queues behind its original. One prompt answer ends the wait, so a healed cut is noticed as soon as before. |
| A node that hears nobody sends eight probes at a time, counts towards no verdict, and tells two elders at most. | Its cost no longer grows with the seats. |
| A watcher that could not tell of a suspect does so as soon as it hears anybody. | It waited three more probes, whenever two neighbours had died. |
| A removal does not wait for a handover that awaits the one to be removed, nor for suspects that are no members any more. | Each cost a second. |
| Once most elders accuse a member that the elder has never heard, two own misses will do. | [H27](bugs/dead-elder-outlasts-a-storm.md#restarts) |
| A withdrawn accusation ends the slot after 10 s, or at once if an elder suspects or accuses that member anew. | See below. |

The multiplier, its recovery and the rule for late timers are gone, with four named durations. A starved observer's lateness shows in its round trips anyway.

## Numbers

In the simulator. The first four rules were measured only together.

| | before | after |
|---|---|---|
| calm after a restart on 0.5%: 13 elders of 90, one seed | 116 s | 62 to 67 s in three versions |
| the same, 43 of 128 | never | 105 to 136 s |
| what a restarted elder of 19 sends in 100 s while it is cut off | 2,269 | 663 |
| a fifth is lost, until all are replaced: 19 of 62, mean and worst of 16 seeds | 14.3, 16.0 s | 13.7, 15.4 s |
| the same, 43 of 128, 8 seeds | 15.9, 16.8 s | 14.6, 15.1 s |
| those two means without the fifth rule | | 13.8 and 15.0 s |

Most of the time to calm is now handshakes: those of the roll call, and those of lookups by nodes that have heard nobody since their start.

## Empty entries after an outage

Real sections decided about 30 entries after 40% of their nodes had come back. One elder that gets through to the members one after another makes an empty entry of each verdict that it takes back: 9 in the test, and now 4 at most.
That this was the cause on real processes is likely, and not shown. The price is that a liar can use a withdrawn report for 10 s, where it had one, and that of a restarted elder for 10 s, where it had 5.

## What remains

- **P17 and P34.** In their tests no answer of the node arrives before the verdict, so there is nothing to measure. Only a longer wait for all would help, and the dead would stay holders for as long.
- **H12's stall.** 60 who join at once on 0.3% need about a minute of the machine for their handshakes, and votes wait behind those. All are now adults after about 160 s, but entries are still up to 87 s apart.
  Ending that takes pacing of lookups, requests and admissions, which [was tried](bugs/stalls-and-stranded-nodes.md#stalls), and slows healthy joins.

**A wrong guess:** that a node which hears nobody should never count. A sole elder whose only member has died hears nobody, and is a quorum.

## The attack

By someone who did not write it, in the simulator, on one seed each. The tests are in `verdicts_and_liars.rs`.

| tried | result | mended by |
|---|---|---|
| Three liars of 13 report nothing, and answer the elder before them 4, 7, 20 or 55 s late. | **A dead elder sat for 43, 73, 203 or 553 s.** The liars were all whom that elder watched, so they set its lag. | An elder that takes 2.5 s does not count as watched, so the watcher goes on to an honest one. Now 7.7 s, and still 10.9 s if they are 2 s late. |
| Six liars of 19 accuse a member that four honest elders cannot reach. It pauses for 4 s. | **It was removed,** as the ten were most elders. | Two misses do only for a member that has not answered since the elder's start, which is the case that the rule is for. |
| Six of 19 are cut off from a member until they report, and then six others. One liar keeps the reports. | **It was removed,** also if the first six restart. A verdict takes 7 s, and a report stayed usable for 10. | An elder that suspects a member with an outdated report tells the others, and they end the slot. |

**Not chosen:** a cap on the lag, as then liars could make their watcher take itself for deaf, and count nothing. And ending the slot at each withdrawal, which brings the empty entries back.

**What remains,** by reading. Elders that have restarted since a report was withdrawn do not know of it, and warn of nothing. And a withdrawn report that a member refuses chunks, or is inactive, stays usable for the 10 s.
