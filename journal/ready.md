# A quorum's "ready" seats a new set

A handover or split is valid once a quorum of each new set has said "ready". Elders wait besides, for a bounded time, for the successors that do
not sit yet, so that one who is dead or unwilling can be passed over. A successor that is dead is still waited for until it is removed, as both
ways of shortening that did more harm.

## The problem

0.2.0 wanted "ready" from every successor. That is a veto, and each way of using it had got a rule of its own.

| in 0.2.0 | now |
|---|---|
| Up to f who sit already are excused, but in no split, only if a seat is empty, and only once they have missed a probe. | Gone. They are never waited for. |
| Those ranked last in this term are excused, and the very last of them is not reported again. | Gone. The wait ends. |
| An elder passes a "ready" on to one who reports its signer. | Gone. The wait ends. |
| A successor that answers and is not ready is ranked last. | Stays, for new successors only. Scenario 5 asks that the section picks another. |
| One that cannot be reached is reported as unfit too. | Stays, or one that answers half of the elders would be seated after the wait. |
| The successors of a split are judged as fast as elders. | Stays: see below. |

## Why a quorum is enough

"Ready" is no part of safety: the old elders' certificate alone makes the history one chain. It only keeps them from seating a set that cannot work.

- If at most f of the new set are dead or lying, the others are a quorum and say "ready". So nobody has a veto.
- If a quorum has said "ready", at most f are dead. Liars can say it and then fall silent, but they could under any rule.
- One who sits already and is dead is no worse in the new set. One who is new and dead is worse, so honest elders wait for those.

**What was given up,** and has [since been narrowed](bugs/liar-seats-a-dead-successor.md). A lying proposer can now seat up to f preferred successors that have just died, where it could seat none. It cannot choose them.
For the section to stop, its liars and those dead must be more than f, and the same liars could stop it as soon as so many sitting elders had just died.
And a sitting elder that never says "ready" now keeps its seat, for as long as it votes. Two new successors who each tell another half of the elders delay
one handover by about 12 s, and then sit.

We rejected, by reasoning, seating whoever is ready (the proposer could leave out the honest), and never waiting (it would seat the dead in place of the living).
[`testing/spec/src/succession.rs`](../testing/spec/src/succession.rs) checks the rule for seven seats.

## A successor that has just died

| what happens to it | the handover waits | ranked last in 400 seeds | |
|---|---|---|---|
| 0.2.0: it is removed | 8.5 s | 14 | |
| it is ranked last after 4 s, dead or alive (b9591be) | 4.7 s | 136 | The mark is for good. Whoever can flood a node for a few seconds could unseat the honest one by one. |
| it is judged as fast as an elder, and ranked last after 10 s (not kept) | 6.5 s | 44 | Scenario 36 takes more than four entries, in 10 seeds of 12. |
| **it is removed** | 8.5 s | 27 | The old rule also gives 27 on the same base, d8d2519. The rows above are from before that commit. |

Our wrong guess was the second row: we weighed how seldom an honest successor is dead by chance, and not that an attacker can arrange it. So the wait stays.
It needs a death in just the seconds before that node is called. The waits are printed by `cargo test -p sectionstore-sim just_died -- --nocapture`.
The marks are from `sim sweep --seeds 200` at `--seed 4200000` and `--seed 1004200000`. No seed failed in any row.

With an adult dying every second among 41, a split that was due took this long, over 20 seeds of `s03_a_split_happens_although`:

| | median | most |
|---|---|---|
| 0.2.0 | 15 s | 66 s |
| a quorum's "ready" | 16 s | 73 s |
| the same, without judging its successors as fast as elders | 45 s | over 280 s |

With an elder dying every 6 s (`s10_a_dead_elder`), each now sits for a median of 8.3 s, where it was 9.0 s.
Not waiting has a price: those 400 seeds made 7,236 handovers where the old rule made 6,514, and 346 were calm within a minute of their last fault, where 364 were.

## The details, as of 0.4.0

**A handover** is due whenever that rule gives other elders than those who sit. Each of the new ones signs "ready", and
the old ones decide the entry that seats them. A quorum's "ready" makes the entry valid, but the old elders wait for every
new one that does not sit yet, so that they can still pick another. One that is dead is removed, and one that answers but
is not ready after 4 s is ranked last. If it has answered for 8 s and still is neither, they go on without it, so nobody has a
veto ([why](ready.md)). A "ready" is good for one slot, so all sign again after any other entry. An elder that leaves keeps running until its successors have the entry that ended its
seat on their disks.
