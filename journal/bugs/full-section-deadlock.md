# A full section deadlocks although it has room

**P3. Partly fixed.** After a nearly full section had lost a third of its adults, large disks stayed holders of more than they could store, and nobody might shrink.

Still open: in a section with room for five copies of each chunk but not for six, some copies can stay on other adults than the holders, and a node can stay above a lowered capacity, as it can in a network without spares if only a few of its section have room. Expected to fail: `every_holder_has_its_chunks_with_room_for_little_more_than_five_copies`, `without_spares_a_node_gets_below_a_lowered_capacity_although_its_neighbours_are_full`.

**How it showed.** An outside review filled 60 unequal disks and removed 20. There was room for 6.2 copies, and after 180 s, 13 to 164 of about 585 chunks were not on all of their holders. Each had five copies
in the section. With room for six copies and capacities that change, nodes were above theirs after half an hour.

**Cause.** What too few adults cover falls to the largest radius, whatever that disk can take. A node deletes only on proofs from those ahead of it, so it must shrink first. Three things were wrong with that:

- It would not shrink while four of the next holders lacked a chunk, and full ones never fetch it.
- It stopped when its own addresses took half of its disk.
- It guessed what a smaller radius would leave it, as if it lost all that lay beyond and kept all that fell to it from outside. And it aimed at 80% of its disk, which in such a section is less than the average. So it forced others without need.

**Fixes that failed,** all by the review, each mended one or two of these. Passing over full successors left 67 to 351 chunks short. Shrinking past the floor gave no result in eight minutes. Waiving the successors while over the capacity passed two seeds of four.

**Fix.** A node whose copies as a holder take over 98% of its disk works out from the signed order what it would hold with each smaller radius, and takes the largest with which that fits. It waits for nobody (`force` in `custody/repair/resize.rs`).
A smaller radius only ever adds to what others hold. So no node passes the radii that suit all disks, if there are any, and all come to rest there. It is an auction, in which a radius is a price that only rises.
The signed order need not know the disks' sizes, and they would not be enough: what a disk holds also depends on where the chunks and the other adults happen to lie.

Where no radii suit all disks, the shrinking must end some other way. It stops when a node's own addresses take 3% of its disk. We first stopped at a quarter, which makes fewer entries there. That was enough after a third had gone,
but not when capacities changed again and again: 13 of 16 seeds were left with chunks off their holders. Only the ratios of the radii count, and they seldom grow, so each change needs all of them smaller.

**Tests.** `every_holder_of_a_full_section_has_its_chunks_after_a_third_have_gone` and `all_get_below_their_capacity`, which were expected failures.
The first case passed on 24 seeds, with room for 6.0 to 7.0 copies, and the slowest took 80 s. The outside check's `full` passed, with every chunk on its holders after 64 s. Both were run with the floor at a quarter.
In the second, on 16 seeds, every holder had its chunks and every node was below its capacity within 180 s of each change.

**What is left.** One step of a radius changes what falls to a node by 6 to 12%. It can be much more, as two adults that are near each other are equally far from a distant chunk, so the larger radius takes all of those.
In the model, suitable radii were found in all of twelve sections with room for about 6.1 copies or more, and in four of six with about 5.9. With room for 5.2 and the higher floor, the simulator left 181 chunks off a holder, each with five copies on the first adults that could take them.
Finer steps, and an order that scatters what nobody covers, would narrow the gap. Both change the signed order, and were not tried. No radii can close it: five copies in room for five must fill every disk to the last file.

**Cost.** More entries: mostly a few in the four minutes after a third had gone, and once 65. Where no radii suit, each adult may ask for up to 80 steps before it reaches the floor, and chunks are moved for nothing meanwhile.
With room for 4.4 and 4.6 copies that took 71 and 79 entries more and under a minute, and every chunk could be read afterwards.
The radii are then far too small when the room comes back ([the mornings](#the-mornings)).
A forced node ends at up to 98% of its disk and not at 80%, so it refuses publishers until the section has more room. A chunk's new holders may lack it for as long as they take to fetch it. No format has changed.

## How it could be abused

No rule for entries has changed: elders have always granted a forced radius on the member's word alone.

- **A liar that shrinks without need** could do so before, and does no more than by leaving. It keeps no honest node from shrinking any more, as two could by withholding their claims.
- **Four liars that invent chunks** still move only an adult whose own copies take 80% of its disk. They can now bring its addresses down to 3% of the disk with chunks outside its radius, where it was half. With chunks inside they could always go further.
- **A crash** loses only the radius that the node aims at, which it works out again. A request names the member's last change, so it cannot be replayed.
- **No copy is at risk,** as the rule for deleting is the same. If all five holders are forced at once, the copies may be far down the order until the new ones have fetched them. Those know of the chunk, and tell readers to look further.

## The attack

A second developer ran these in the simulator, with six spares, 30 or 50 adults, and six reads a second. No read failed and no chunk was lost. Chunks had under five copies only at night, when there was no room for five.

- The 5, 11, 20 and 30 adults nearest to a chunk were all forced at once, to room for three files. Every holder had its chunks after 180 s.
- Five neighbours left while all were being forced, with room left for about 4.8, 5.7 and 6.7 copies. All five got away. In the first case four of them took over three minutes.
- Three nights with a third of the adults off, in a section with room for nine copies: every holder had its chunks each night and each morning.
- `sim cramped` from 881000 and `sim exodus` from 882000 passed 24 seeds each, before the mend below.

**Broken, and mended: the floor outlasted the lack of room.** After a spell with room for four copies all radii were at the floor. With room for twelve again, three deaths left up to 64 of 200 chunks off a holder, on 10 of 12 seeds.
A holder that was too small could not shrink, and the others had had their growth for the day. A like case passed with the rule from before the fix. Now the floor holds only while four neighbours say that they are full.
All twelve seeds then passed (`a_section_that_has_ample_room_again_repairs_in_time`). Four liars can keep the floor up, and four that invent chunks can now push an 80%-full adult past it.

**Broken, and mended below: tight sections did not recover in the morning.** With room for seven copies by day and for under five at night, about 150 of 300 chunks were off a holder on each of three mornings. Each had five copies.
With the rule from before the fix it was 38, 43 and 85, so here the fix had made things worse.

**The floor's mend was attacked by a third developer,** at 8f69dae, for entries without end. There were 32 runs: 6 to 40 adults with room for 4.0 to 5.2 copies, or with ample room but three disks for one file each.
They made 6 to 162 entries in ten minutes, and then one entry and no fetch in twenty more. Only those tiny disks reached the least radius. Every chunk could be read.
With room for twelve copies again, and one to five deaths among eight adults or more, every holder had its chunks within 180 s. Nothing broke.

## The mornings

**Cause.** The night drives all radii to the floor, so in the morning a node that is still too full cannot shrink. Those with room would have to grow, but did so only below 72% of their disks, and once a day.

**Fix.** The auction also runs backwards. While four neighbours say that they are full, and the signed state shows an address that nobody covers, an adult looks every ten seconds for a larger radius, of up to 16 steps more,
with which its copies as a holder take at most 85% of its disk (`grow` in `resize.rs`). A larger radius only takes from what others hold, so it forces nobody. Growing in step was not needed: only the full must be relieved, and the radii may stay small.

That takes several growths in a minute, and elders made each wait twice as long as the last. They now meter the steps: 320 at once, and then one in six minutes.

| 20 adults, room for 6.4 copies, seven off each night | mornings | with chunks off a holder after 180 s | the slowest | entries in a morning |
|---|---|---|---|---|
| before, seeds 0 to 4 | 20 | 9, with 64 to 163 of 200 chunks | | 10 to 28 |
| the first version, seeds 0 to 15 | 64 | none | 61 s | 9 to 47 |
| the same, with nights of ten minutes and one return every 15 s | 16 | none | | 26 to 100 |
| the narrowed version, seeds 16 to 21 | 24 | none | 22 s | 10 to 28 |

No chunk had under five copies in any second of those mornings, none of 14,400 reads failed, and the next ten minutes had at most one entry. In a model of the rule, with 40 nights on each of eight sections, no morning failed
with room for 6.4 copies, and 11 of 320 did with room for 6.0. A radius grew by under seven steps a day, on average.

The first version grew wherever fewer than five covered some address. That changed ordinary repairs too, in which the full can still help themselves, so it was narrowed. It had also failed seed 12 of
`a_few_lost_messages_do_not_keep_a_full_node_from_making_room`: a false failure of a challenge made a node stand in 1.4 s before the test's one look, 160 s after the last change of a radius. Any change of timing can do that to this test.

**Tests.** `a_tight_section_recovers_from_each_night`, which was an expected failure, and `a_radius_may_grow_often_but_only_by_so_many_steps`.
Of 48 seeds of `sim cramped` from 993000, one fails, and did before this change too. At 993008 honest nodes with full disks are demoted, and after 180 s a holder lacks a chunk although a sixth of its disk is not needed. That is [P32](stale-attempts-to-delete.md).

**How it could be abused.** The rule for deleting and the rules for entries are the same.

- **A member that shrinks and grows for ever** makes up to 480 entries a day, after about 1,000 at first. Before, it could make about 1,770 in every 82 hours, which is 520 a day.
- **Four liars that say they are full** move nobody while honest radii cover every address. Otherwise they can make an adult take on chunks up to 85% of its disk, which is below where it refuses publishers.

**Cost.** Some more entries in such a morning. A node that relieves others does not wait for chunks that it has no room for yet, as its disk may be full of what it keeps for them. No format has changed.

**A sibling: growing before fetching.** With real processes, three returning nodes grew seconds after their promotion, and two of them lacked their new chunks at the next census. A node waited only for the missing chunks that it had room for, and a disk full of extra copies has none.
It now waits until it has deleted and fetched (`a_node_that_is_full_of_extra_copies_fetches_before_it_grows`, where it had lacked 76). In that run 13 nodes also stayed newcomers for 140 s, on saturated cores. We did not find out why, and the simulator promoted as many within 30 s.

**The attack on the mornings.** Another developer looked for growing and forcing that never end. In ten runs, 20 adults had room for four copies, and then for 5.0 to 6.4. Six to 17 of them grew, in 7 to 37 entries.
The next twenty minutes had one or two entries and no fetch. Every chunk had five copies at the end, and could be read. With room for six copies or more, every holder had its chunks. With less, five runs of six left 72 to 148 of 200 off a holder, which is the open case.
Nothing broke. Liars, and the elders' meter, were attacked only by reading.

**Broken by a third developer, and mended: one large disk switched the relief off.** It waited for an address that nobody covers, and there is none while one adult has an unlimited radius, by right or by a lie.
One adult had no limit, and nineteen had room for 5.2 or 5.6 more copies. Five of 18 mornings, on six seeds, left 24 to 147 of 200 chunks off a holder. Relief now begins where under four cover some address, and all 18 recovered
(`one_large_disk_does_not_keep_a_tight_section_from_recovering`). So three liars cannot stop it, but four that cover everything can. Liars that shrink may now bring it about, which gains them only growth to 85%, and only among four that say they are full.

The elders' meter was attacked by reading. A liar gets no more entries in a day, but it gets them sooner, and can choose fewer and larger ones: at the steady rate, 15 halvings and doublings of its radius in a day.
Each moves chunks among its neighbours, and none lets a copy be deleted without proofs. It cannot spend another member's steps, as only that member asks for its radius.

**That mend was then attacked in the simulator, and held.** Of 20 adults, one to five had no limit, and the rest had room for what was left of 6.4 copies (once of 8). In two shapes, three or four had room for three chunks only, in the place of liars that shrink.
Seven shapes on three seeds each had three nights. All 63 mornings had every chunk on its holders, also beside four or five large disks, where there is no relief. Ten quiet minutes afterwards had at most one entry and no fetch, and every chunk could be read.
No liar that covers everything and stores nothing was run.
