# Failure detection that does not feed on load

Each member probes the next two on a ring, and the elders check a suspect before a quorum removes it. Silence is counted in missed probes
and not in seconds, so that load does not make healthy nodes look dead. In the simulator a dead elder is removed after about 8 s, and
another adult after 11 or 12.

## The problem

A detector that takes slowness for death removes healthy nodes under load, which causes repair, which causes load. And
heartbeats are dear: in trials before the code, one a second on each of 15 connections cost 0.38% of a core for each
node, more than the whole idle budget of 0.3%, and would take 19 cores for 5,000 nodes.

## Choices

These are by reasoning. The simulator's checker for "no healthy node is removed" and scenarios 35 and 36 test them.

**A ring, and elders on suspicion.** Each member probes two successors every 4 s, and each elder two elders every 2 s.
SWIM's random targets were rejected: each would need a new QUIC connection (4 to 6 ms of CPU). Ring neighbours stay the
same, and are the XOR neighbours that repair talks to anyway. Each silent successor brings in two more, up to eight, so a run of dead
members is found in a logarithmic number of steps.

**Count probes, not seconds.** The first sketch had a timeout for each probe, lengthened when the observer is slow, as in
Lifeguard. But then a member that always answers after 3 s is as dead as one that never does. Now a probe stays open for
8 s, a new one goes out each second, and any answer clears the count. A paused observer sends no probes and so counts
nothing, without any code for it.

**No verdicts without a quorum in sight.** Take an outage that cuts every elder off. Each finds all members unreachable.
When it heals, their reports meet before their probes return, a quorum agrees, and the whole section is removed. So an
elder that suspects more than f seats starts all counts again. It could not have decided anything meanwhile.

**Wait for the stragglers** (from Rapid). A verdict on an adult waits up to four more probes while others are suspected
but not yet due, so that a neighbourhood leaves in one entry. At first verdicts on elders never waited. Scenario 36 then
took five entries, one for each dead elder and one for the rest, and the handover came no sooner, as it needs all of them
gone. So they came to wait for all other suspected elders, which was a mistake: with a death every few seconds there always is one. Now they
wait only for elders whose verdict is two probes off at most ([elders.md](elders.md#deaths-that-add-up)).

## Probing less often

The periods were 3 s and 1 s, each counted from the last answer, and an elder's tick had a phase of its own. So an idle elder
woke nearly four times a second for its own timers, and took 0.29% of a core where an adult took 0.13%. Now the periods are
4 s and 2 s, and probes and the tick keep to their multiples, so it wakes once a second for them. With
`sim scale --nodes 1000 --minutes 3 --reads 20`, one seed, before and after c36ce8d:

| | 3 s and 1 s | 4 s and 2 s |
|---|---|---|
| messages that an idle adult sends a minute; an elder | 106; 316 | 88; 197 |
| seconds from an adult's death to its removal: median, most | 10.8, 15.2 | 10.6, 16.3 |
| the same for an elder | 7.5, 11.6 | 7.5, 8.8 |

It costs so little because two watch each member, and nearly all of the wait is the probes that follow the first miss, which
are still a second apart. On paper a death is noticed a third of a second later on average, and one second at worst.

[starved.md](starved.md) has the later changes: an adult tells only two elders, and late answers slow the probes down.

## Why custody has probes of its own

Custody stands in for a neighbour that does not answer, and finds that out with `custody/repair/probe.rs`. We tried to leave it to this
detector: custody asked it to probe after any failed call, and took seven missed probes for an answer. That is
b72ca43. It saved 58 lines of code, and lost on these scenarios of the simulator, each at its one seed:

| | two detectors | one | one that counts misses only while others answer promptly (the commit) |
|---|---|---|---|
| `doubts_do_not_spread`: time to calm; peers asked about chunks | 84 s; 18 | **never; 89** | 84 s; 10 |
| `crowded_machines_calm_down`: the wait a minute after the cut, which must be under 1 s | 0.66 s | **1.04 s** | **1.0003 s** |
| `s39`: chunks fetched in the second night, which must be under about 430 | 372 | **489** | **466** |
| `s33`: repair without a quorum | passes | passes | **fails** |

The two differ in what a mistake costs. A verdict here is checked by a quorum, so it can be quick, and probes go out every second.
Custody acts alone, and each false alarm makes it dial and fetch more, so it waits longer the more it misses, and takes any message for a sign of life. We did not
trace the failures. For `s33` we suppose that a node whose whole ring is dead hears nobody, and so counts nothing.

A fold that works would probably need the detector to hear of every answered call, and to back off for members that are not on its rings. That moves most of
`probe.rs` rather than removing it. The detector has taken SWIM's and Lifeguard's words instead: *strain* is local health, and *deaf*, *stranded*
and *forsaken* are gone.

## The details, as of 0.4.0

- Each member probes the next two members in the sequence of addresses every 4 s, and each elder the next two elders every
  2 s. One that is silent is probed every second. After two misses, the observer tells two elders. They probe
  the suspect themselves, and then tell the other elders, who do the same. In case those who watch a member keep quiet,
  its neighbours also tell an elder once it has been silent for a minute.
- Each elder also probes one more member a minute, each in turn, as those who watch a member may keep quiet.
- Silence is counted in unanswered probes and not in seconds, so an observer that was paused accuses nobody. An elder
  reports another elder as unreachable after five, and any other member after seven, or after two if most elders have and it has not heard the member since its own start. It waits a few more if that lets one
  entry remove several.
- Probes go ahead of all bulk traffic. A node probes, and an elder repeats itself, more slowly while answers come
  late or none come ([why](slow-is-not-dead.md)). An elder that cannot reach a quorum stops counting, as the fault is as likely its own.
  It keeps what it had counted against other elders and awaited successors, but needs two more misses once the quorum is back.
- A member whose own answers have lately come late is probed up to five times more slowly, as its machine may be full. For each elder that takes 2.5 s to answer, its watcher watches one more.
- If a member stays silent and is never removed, either the quorum is lost or the observer's own state is stale. So the
  observer then asks other sections for news of its own. That is how a node that has slept finds its way back.

An elder that fell silent just before a quorum was lost can be removed if it returns 2 s after that quorum, and must then join again.
