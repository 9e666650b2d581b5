# Every start may be from a snapshot

A node that has restarted signs no vote, "ready" or confirmation until over two thirds of its section's adults have answered it and claimed no later entry.
A sole elder waits for its owner's word, half of which lies outside its folder. That ends the two forks that real disk images had shown, and makes the others need most of a section on the stale side.

## The problem

`snapshot-seven` cuts six elders of 19 off, decides a version, and starts seven others beside the six, from images of their disks. `snapshot-founder` starts the founder
from an image made before its first start. On 0.3.0 the first forked in 2 runs of 2, and the second, which is a race, in 2 of 4.
[The earlier proof](bugs/old-disks-fork-the-history.md#why-no-fix-is-possible) that nothing helps assumed that a bare quorum must restart with every other member dead. Nobody had promised that.

## Whom to wait for

| rule | result |
|---|---|
| Half of the adults | The stale side of `snapshot-seven` has 17 of 30. The simulator's old case had 5 of 16, and would have passed. By a model that counts heads, 77% of such partitions still fork. |
| **Over two thirds of the adults** | 0.9% by that model. `seven_elders_from_snapshots…` holds with 17 and 20 of 30, and forks with 21. |
| Two thirds of all members | Newcomers that stay away could never be removed (`newcomers_that_stay_away…`). |
| That, or f+1 elders that confirm | Not built. It is sound without liars, and would end more waits. But one liar, or one wrong `node vouch`, beside the six that were cut off would clear every snapshot. |

The question is a `Ping`, which 0.3.0 answers with its tip. Only a `Pong` counts, as a busy transport refuses in the caller's own tip.

## The attack on the design

- **A third of the adults are dead, and the other elders are a quorum.** They remove the dead. So answers are kept across entries, and counted against the latest adults.
- **They are no quorum without the restarted elder.** The section waits for one more adult, for enough owners, or for a re-founding. That is the price. An outage ends unaided once a quorum of the elders and over two thirds of the adults are back.
- **Small sections** need 3 of 4, 4 of 5, 5 of 6 and 5 of 7. Under four adults there is one elder, which needs its owner. So does a restarted node that a re-founding makes a sole elder.
- **A sealed side** signs nothing. Its adults count once it is absorbed, also if they have yet to hear of that. A consent to a re-founding does not wait, and the new section's adults are the nodes that have just consented.
- **A key that was made at this start** has forgotten nothing, and a quorum has admitted it since. It does not wait.
- **A candidate that waits** for over 4 s is ranked last, like any that is not ready.
- **A lone founder gave strangers its map,** as it was its network's only node. It now needs the word for that too.

## When to ask

Measured by `a_section_that_restarts_on_little_processor_time_makes_no_mesh`, whose limit is under 30 peers for each of 90 nodes.

| who asks whom | peers | calm after |
|---|---|---|
| Every member at its start, plain ones four at a time | 89 | 48 s |
| Elders and candidates ask as many as they need, and the rest after four probes' time | 33 | 15 s |
| **The same, but the rest only once those could make up for the silent** | 26 | 11 s |

The second failed as no probe has been timed yet at a start. The third needs no clock.

**A wrong guess:** that the roll call could replace the follower's doubts, which ping elders until a quorum is at the node's tip. Sleepers that are most of their old section answer each other,
and `a_sleeper_that_was_long_cut_off…` then took 893 s. The other start-up waits guard reads, receipts, forgotten votes and copied locks, and none became needless.

## The word

| where | why not |
|---|---|
| In the folder, bound to the boot | An image from the same boot brings it back. |
| In the user's home | An image of the machine has that too, and a service has another home. |
| In `$XDG_RUNTIME_DIR` | `sudo` and system services lack it. |
| **One half in the folder, and one in `/dev/shm`** | |

Another user's node cannot remove the outer half, and a container does not see it. So a word that turns up under a running node counts by its inner half.
A sole elder's process keeps the word over a pause or a change of rate, unless its disk has been away. Windows and macOS have the outer half in the temporary folder, where an image of the system's disk has it too.

## Handing a fork on

The conflicting entries travel beside the proof (`Response::Forked`). Among the proof's steps they would fail the lookup, and so stop reads, or move a new client onto the other branch.
The cost: a retired key that shows one node another past now stops every publisher who asks that node, until the root clears it.
An entry that lies two or more beyond the node's own, in the same term, proves nothing without its state. It raises the client's alarm once the node's branch has got that far, or has ended the term.

## On real disk images

No fork in ten runs of each scenario ([the table](outside-checks.md)). The founder's passed ten times, and `snapshot-seven` eight times: the other two ended in [a stall](#the-stall-of-the-forgetful), which is mended.

## What is left

- **More than f snapshots that have forgotten votes of the open slot** wait while any other elder is away, and for a re-founding if they are a quorum themselves. One that votes before it is shown its forgotten vote can be banned.
- **Elders that restart before a dead third of the adults is removed** wait for an adult, their owners or a re-founding, where 0.3.0 went on.
- **A tip has no hash.** So two branches with the same members at the same generation do not notice each other until one moves. [Other branches do](audit-rebuilt.md#forks-that-nodes-did-not-notice).
- **Over two thirds of the adults on the stale side** still fork: `snapshots_fork_nothing_although_over_two_thirds_of_the_adults_have_missed_the_entry`. So does an entry that too few members have heard of, and a forgotten lock, of which the adults know nothing.
- **A snapshot that includes the machine's memory** resumes without a start. So does a word that an owner gives for a snapshot.

## Found on the way

Before new keys were spared the wait, every simulated run took another path. Four scenarios then changed their outcome at their own seeds. One was an expected failure that passed, and two, of stripes and strays, were not looked into.
`a_chunk_stays_readable_if_its_keepers_leave_while_the_next_are_full` had a read fail as unavailable, just after its seven leavers had gone and fourteen full nodes had restarted. [Its cause](#the-read) is older than the wait.

## The attack

### The stall of the forgetful

In both failed runs the seven were killed in an open slot. Once the partition had ended, they were shown their votes and abstained "until the next entry". The other twelve were no quorum, and an abstention
is in the log. So the stall **never ended by itself,** nor by a restart or `node vouch`.

| way out | verdict |
|---|---|
| Cast the votes that were shown again, and echo f + 1 | [Forks with one liar among four.](bugs/old-disks-fork-the-history.md#a-fix-that-failed-forgotten-rounds) |
| Sign nil in the old rounds, as a copy does | It contradicts votes that all hold, so all seven would be banned. |
| Take over the others' locks | It needs a new message, and a way to lock Malachite. |
| **Leap over the old rounds, and back only what every other elder prevotes** (`voter/rejoin.rs`) | They are needed only if they are more than f, and just that many votes take the others to a later round. No new message. |

A second value now takes a whole quorum of the forgetful and of liars, such as seven and six of 19. Those could fork before, by showing no vote. But where an honest elder holds an early vote of theirs, the section
used only to stall. No rule can both end the stall and exclude that case, as the forgetful see the same in both.
`elders_that_rejoin…` lets three of seven forget again and again, beside a liar. None of 300 seeds forked or contradicted a vote, and 39 rejoined. Without the witnesses, seed 11 forks. Without the leap none fails, so that has a directed test.

**Ten seeds passed, and proved nothing:** none met the stall. So we cut a seventh elder off as well, which leaves the seven with votes and no quorum. Of two such runs, one still stalled.
We take it that an elder had voted anew before it was shown its old vote, which the logs do not show. Its question for its votes had been answered on the stale side, and each sight of the contradiction began its wait again.
It now asks anew after a long wait for the adults, and rejoins after a contradiction too. Of four more such runs two met the stall, and had an entry 6 s later.

**Ten new seeds then passed nine times.** At 3447 the seven were killed 8 ms after a `put` had ended, and were all five holders of a chunk that no census ever saw. Every recorded write was read back, so it will have been
the register's newest page, before its spares had copies. `audit` was right to fail, and the judge does not know registers. We changed neither it nor the scenario.

### The read

It came again in one seed of 30 with `World::stock`'s restart unvouched. Five stand-ins had the chunk, beyond fourteen full nodes. A node forgets at a restart that it is full, until its next store fails. So only three said "takes no copies",
and the reader stopped short of the stand-ins. With every restart vouched, and so with no roll call, 6 seeds of 12 show it: `a_chunk_that_only_stand_ins_have_is_read_just_after…`, which was expected to fail. Since then, a node measures its disk before it first tells a reader "not here".
So the harness hides no fault of the wait, but that scenario passes by its seed. The two scenarios of stripes and strays were again not looked into.

### What else was tried

- **Power cuts** in sections of 4 to 10, with just under a third away, end unaided (`a_small_section_outlasts…`).
- **A third of the adults die, and the elders restart in turn.** With 10 s or 30 s between restarts the dead were removed first, in sections of 6 and 18. With 1 s they never were, nor with 5 s if f elders were among the dead.
- **The word,** with real processes: after a reboot, and for a node of another user, `node status` says what to do, and that works. Root's word under a umask of 077 ended the node with "Permission denied", and a node of root's
  took an outer half that any user had made again. Both are mended. No systemd and no container was run. By reading, both are the case of another user.
- **A retired key can alarm every node, and so every publisher,** where on 0.3.0 it had to be asked by each. By reading, a client judges the entry as before, so a checkpoint or a retired founder shields it as before.
  The root's clearing ends the alarm in nodes and clients, also over a restart (`nodes_that_know_of_a_fork…`).

## The details, as of 0.4.0

- A starting node gives members their repairs and its history at once, and waits 3 s at most for its neighbours before it takes writes, as a whole section can restart together.
- A key from `node key` may come back with a backup from before the first start, so its folder begins as a copied one.
