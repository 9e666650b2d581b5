# An attack on the new custody

Someone who wrote none of it attacked custody, the rule for "ready" and the write path, by reading and with scenarios built by hand. Two of the
ten faults found could lose a saved chunk, both through leavers. All ten are fixed, and what is left is under [Not fixed](#not-fixed).

The sweeps found none of them: `sim sweep` and `sim exodus` passed 300 seeds each from `--seed 77100000` at 88df693, before any fix. Their disks are seldom near full.

After the fixes, 150 seeds of each from `--seed 77200000` found an older fault, outside custody: exodus seed 77200047 broke promise 5. Nodes of the root
that came back together, with the only copies of a chunk, began each lookup in their own half and ended it at three of themselves. Members that they knew were running
in the other half. They now ask two of those first. Test: `nodes_that_return_together_find_the_one_member`.

## Found and fixed

| what happened | the fix | test |
|---|---|---|
| **A chunk was lost with no failure.** Five holders proved their copies to the next five, who were short of room, and then began to leave. While those proofs were on their way, the next five proved theirs to the leavers. Then all ten copies could go. | A node proves no copy for which it awaits proofs itself. | `leavers_do_not_rely_on_copies_that_are_being_deleted` |
| **A leaver left an extra copy to three holders' word.** Three may lie within promise 1. | It wants four, and asks six. | `a_leaver_does_not_leave_an_extra_copy_to_three` |
| **A filling section gave publishers the room for repair**, and missed promise 5 in the next night. Nodes shrank onto others that covered an address but had three times their disk to keep. | One that cannot shrink and has more than its disk says "full", and is not counted on. Of a planned 857 chunks, six seeds took 892 to 961 before, and 809 to 890 after. | `s41_a_section_that_fills_up` |
| **A radius never grew**, if spares had filled their room, and a chunk for which the node stood in stayed short. | A holder's copies for a larger radius take a holder's room. | `do_not_keep_its_radius_from_growing` |
| **64 copies that could not be proved blocked all deleting**, so a node stayed above its capacity. | The pass goes on to the next rank. | `copies_that_cannot_be_proved_do_not_keep_nearer_ones` |
| **Deleting and fetching chased each other**, at 70 chunks a second for ever, beside four liars. A stand-in's spares were farther than its extra copies, and went first. | Extra copies go first. | `are_not_deleted_before_its_extra_copies` |
| The same chase began where extra copies could not be proved, once the pass got beyond them. | Spares go only if they would not be fetched again. | `spares_are_not_deleted_in_place_of_extra_copies` |
| **Four neighbours shrank a nearly empty disk to almost the least radius** within a second, by offering chunks that do not exist. | An adult goes by claims only once its own copies take 80% of its disk. | `four_neighbours_that_invent_chunks` |
| **With more than 112 adjacent leavers, no leave finished.** They filled the table of neighbours. | Leavers make way in the table, and are remembered. | `more_adjacent_leavers_than_a_node_can_keep_in_view` |
| A disk at 100% in a tight section said that it was making room, so writes failed after a minute with the wrong error. | It says "full". It showed in 5 of 48 of the runs below, and then in none. | `a_disk_that_deleting_has_not_relieved` |

The first fix gives a second argument against cycles, which needs no generations. A prover was not deleting when it was asked, so its own deletion began
later than the one that it helped. The last to begin therefore leaves its five provers' copies.

## Not fixed

These come from 120 runs of a throwaway scenario: 36 nodes with room for 30 to 300 chunks each, 720 writes, and twelve rounds of deaths, returns, joins, leaves,
restarts and new capacities. No run lost a chunk or demoted anyone. One missed promise 5, with the signs of the radius that never grew.

- **11 runs ended with a node above its lowered capacity.** In the three that we looked at, the section was full. A radius shrinks from the outside in, and stops at addresses
  that only four others cover.
- **4 ended with chunks on fewer than five disks, and 3 with leavers still waiting.** In three of the four we looked: the disks that lacked the chunk were at 100%. No section merges for lack of room.
- **Small disks resize every night.** With 42 disks of 0.4 to 4 times the mean share and a third off, each later day took 26 to 30 petitions for a limited radius, those of returners
  included, and 18 to 34% of the first day's fetches. Over six days the radii did not ratchet down.
- **A member can add 160 entries by shrinking**, and again after each admission. A wait would also hold up honest disks that fill quickly, and get them demoted.
- **An adult may take the least radius and keep its seat**, as an honest small disk does. Elders check no coverage. It cannot make a section tight or stop a split
  unless too few honest adults cover some address anyway. Once any address is tight, though, every holder in the section may say "full".
- **Three lying holders can keep an extra copy from being handed over** by a node that stays ([since fixed](bugs/liars-keep-a-chunk-from-its-holders.md)). The copy is kept.
- A newcomer with the least radius keeps asking for it after a merge, when it is too small (by reading).

## Tried, and sound

- 149 random leavers of 200 all finished within 30 s.
- A newcomer that needs 14 s when all is calm took 17 s under ten writes a second. With a join and a death every 10 s besides, it took 18 and 98 s.
- While four members shrank by a step in every entry, a dead elder was replaced in 9 to 10 s, as usual.
- By reading: cycles across generations, splits, merges and restarts; a receipt for a copy that is then deleted, which leaves five; shrinkers that rely on each other, as they
  keep their copies; the bounds on `Store`, `Has` and forwarded writes; and the arithmetic on a peer's radius, share and lengths.
- By reading only: "ready" is no part of safety, and a go-between can forge neither a receipt nor a confirmation.
- Not measured: the cost at 100,000 chunks or 500 adults. A plan ranks every chunk against the adults near it, which is all of them once most radii are limited.

## Mutants

The code that deletes is tested from the simulator's crate, where each mutant of `cargo mutants` would cost a minute's build. So we made 47 by hand, in `evict`, `proofs`, `peers`, `leave`
and their callers, switched on one at a time in one build. Each met only some of the fast scenarios. **36 are killed**, many of them by the new `scenarios/deleting.rs`.

The 11 that survive weaken no condition on which a copy goes. They try a holder's copies too, ask peers that have just failed, keep an old list of chunks, do not hurry a handover after a failed
proof, keep a stale view of another section (four), take leavers for staying until they refuse, and drop a check that the last look before leaving repeats (two).
