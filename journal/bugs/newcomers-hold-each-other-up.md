# Many newcomers on slow links hold each other up, and the leavers too

**P38. Fixed in the simulator.** When most of a section leaves on slow uplinks while many nodes join, hardly a newcomer becomes an adult for minutes. The leavers need those adults, so none goes.

**Fix.** Sources serve the oldest newcomer first, and nobody hurries for what newcomers are about to take ([the measurements](../one-verdict.md)). The sections below are from before that.

That left 11 of 24 newcomers after 200 s. The rest came of leavers that sent their extra copies to holders which were fetching them anyway ([slow links](../slow-links.md)). `many_newcomers_take_over_from_leavers_on_slow_links` now passes. `slow-wild` has not been run again.

**How it showed.** In the outside check's `slow-wild` at seed 1002, on 683cf66, which broke D1 and D6. Uplinks were limited to 30 to 200 KB/s, and all sections had merged into one of 101 nodes.
68 leavers waited, and none went for 410 s. 320 s after the last fault, 24 nodes that stay were no adults, five of them because they had been demoted.
About a minute after the limits were lifted, all leavers had gone. Nothing was lost, and repair was in time.

**What the record shows.**

- Only seven adults meant to stay when the calm began. Four of them had a capacity of 1.5 MB, and 18 MB had been written. So at most three had room, and a leaver needs four proofs of each chunk.
- All ten nodes that were demoted, leavers included, had that capacity, which the scenario gives to one node in four.
- The same seed on 2eb75a7 kept D1 and D6, with 18 adults that stayed. But there too no leaver went until 210 s after the last fault, and seven nodes were demoted, all with that capacity.

**What the simulator shows.** Of 15 adults with 600 chunks of 16 KiB, twelve leave, while 24 nodes join. There is no fault, no write and no full disk.
At 30 KB/s, after 200 s, no newcomer is an adult and no leaver has gone. By then 4,812 chunks have been fetched, more than the 4,200 copies that the section needs in the end.
In a longer run the newcomers advanced in step, the first were promoted after 240 to 260 s, and the last by 340 s. Until the first promotions, the one leaver that was watched said that it lacked adults.
Seeds 1 to 3 end the same way. On links of 20 Mbit/s all is over in time (`many_newcomers_take_over_from_leavers_on_fast_links`). With 150 chunks of 64 KiB, the first of four newcomers was an adult within 60 s, and the first of 24 only after 200 s.

**The likely cause,** by reading. A newcomer works its share out as if it alone joined (`Neighbours::measure`), so together they fetch far more than they will keep. And they share the sources' uplinks evenly,
so none finishes early, to become a source and to shrink the others' shares.

**What is only guessed.**

- That the real run stalled for the same reason. Its record does not say what each node fetched or waited for, and it also had writes, full disks and merges.
- That the demotions are the rule for full disks at work: "full" counts as a refusal if it lasts and others could take over (`custody/refusers.rs`). The record does not give the elders' reasons.
  One run of the simulator with writes demoted two adults that stay when a quarter of the nodes had that capacity, and none when none had. No test shows the demotions.

**It is not new.** The expected failure fails in the same way on the code of 2eb75a7, with the same 4,812 fetches. Nor is a later change likely to have caused the real run's stall.
The scenario sets no download limit, so P33's charge is never made. It withdraws nothing (L24), and publishes no name (P31).
P32's mend does run on nodes that are short of room, where it can pass a slow prover over for 20 s. A small effect of that on the real run is not ruled out.

**Why it was not fixed at once.** It was found too late to try a fix. Sources could serve a few newcomers at a time, or newcomers could count each other, as nodes that return together do for 20 s.
The second risks promoting a node that lacks part of its share. Its kin are [P29](repair-stalls-on-slow-uplinks.md), [P34](leavers-overload-a-starved-elder.md) and [H21](leavers-starve-their-proofs.md).

## A wait that is not traced

On c6f02ea, `slow-wild` 1002 was stopped 1,059 s after its last fault, when 13 of 83 leavers had not gone. They were still trickling out, and no chunk was short. All nodes that stay had been adults for long, so the cause is not the one above.

To see whether the latest fixes to leaving had caused it, 16 mass leaves were simulated with that code and with ff4875c's: 40 or 70 adults on uplinks of 30 KB/s, of which 6 to 16 stay, up to ten of those with 1.5 MB.
All leavers went in all of them, after 72 to 649 s with the fixes and 72 to 659 s without. The largest difference was 347 s against 299. The fewer of those who stay had room, the longer it tended to take. None built the real run's wait, so that has no test.

## Writes that outrun a newcomer

**Open.** A newcomer that takes four chunks a second is promoted beside one write a second, and not within 200 s beside eight (`a_newcomer_is_promoted_although_writes_outrun_it`).
A slow downlink stands there for the busy machine on which it was [seen](../slow-links.md#seen-up-to-040-and-not-mended). To promote it anyway would make it the holder of chunks that it lacks.
