# Two sections owned the same addresses after a re-founding

**W1. Partly fixed.** `steward refound` restarted a section that had merged while its consenting members were off, and two quorums then confirmed the same addresses.

Still open: two sections can own the same addresses if a captured section lies about its re-foundings as it merges, [in a way that an honest list could hide](#checkpoints-that-name-their-orders-and-a-check-at-the-merge). And a section with nearly 4,000 re-foundings in its history, or fewer if it has many names or bans, cannot be re-founded again, as the root's order no longer fits a message. Expected to fail: `a_merged_section_stops_although_its_captured_side_lists_a_lower_order_for_a_part_of_itself`, `an_order_fits_a_message_however_many_came_before_it`.

**How it showed.** An outside review ran it on real processes, with no liar. Five members of /1 were off while it merged, and came back while all others were off. `steward refound /1` went through. When the others returned, / and /1 each had a quorum.

**Cause.** The command needed no word from the sibling if it knew some state of the section. And a map refuses an order for a part of one of its anchors, as the rest would have no owner. So the merged section never yields.

**The first fix.** The command now needs a reason to believe that there was no merge. Either a quorum confirms some section under the sibling, or so many of the section's own elders answer from its last state that the rest cannot have
gone on, and that state cannot be followed by a seal. Otherwise it tells the staff to name the parent, to which every branch yields. It checks this again at `--deliver`.

It does not move to the parent by itself. After a loss of most nodes everywhere, that would end at the root, with a state too large for a message. So `--unmerged` lets the staff say that they know better.

That check can be passed wrongly: by `--unmerged`, by a merge just after it, or by one liar. If the absent elders are one short of a quorum, a liar that has gone on with them and answers from the old state gets past it.
No count can allow for f liars, as it would then take a quorum.

**The second fix** does not depend on the check. The merged section stops.

- An order's header now says by which generation its prefix had been split off (in `since`, which meant nothing there). So any map, even one from a checkpoint, can tell a wider section that has absorbed the prefix from one
  that has yet to split. If that section's history lacks the order, the map raises the alarm (`Map::has_bypassed`). That holds too if the other side was re-founded with a higher number.
- A node with that alarm stores it, gives up its seat, and shows the order to its elders every ten seconds. They then decide and confirm nothing. Reads go on.
- The re-founded section shows the order to its old elders, with its reminders, and to any node of a wider section that a lookup meets.

The re-founded side is then the only owner of its addresses, and the other side takes no writes until the root re-founds the parent. To stop the re-founded side instead is not enough: a re-founded 0-side sees no conflict.
As after any re-founding, the old elders can acknowledge writes until word reaches them. Nothing can prevent that while the two are apart.

**Tests.** `refound_after_a_merge` and `a_merged_section_stops_after_a_side_is_wrongly_re_founded`, on real processes. `a_merged_section_stops_once_any_member_is_shown_the_re_founding_of_a_side` in the simulator.
`a_merged_section_yields_to_a_re_founding_of_one_of_its_sides` and `only_a_merge_without_a_genuine_re_founding_stops_a_section` for the map.

**Cost.** Two siblings that have both lost most of their elders are re-founded as one section, or with one more flag. An order that was signed and never delivered can stop the section that its prefix has merged into,
as it could have replaced that prefix before. So delete such a file. There is one new note on the wire.

## The attack

**A second re-founding of the same side hid the first.** An order took its date from the states that it started from, and those were by then far past the merge. So the merged section took itself for one that had yet to split, and went on.
A state now keeps the generation of each split, 1 to 9 bytes each, and that is the date. `a_merged_section_stops_although_its_side_has_been_re_founded_twice` failed before.
If the side has split and only a half is re-founded again, that order means nothing to the merged section. So a node now shows every order in its proof, and not only the latest. `a_node_shows_a_wider_section_every_re_founding_that_it_comes_from` fails without that.

The simulator's test fails if the elders do not stop. It had also come to pass any alarm about an ordered re-founding. It is strict again, and no scenario has a false one.

**A merged section that split again could hide the conflict.** Its new half yields to the order, though [alarms remain](alarm-after-a-merge-and-a-split.md). But if the other side had been re-founded with a higher number, the half was past the order and ignored it, so two sections owned its addresses, with no alarm.
Such a half now stops too, as do its own halves: its state shows a later split than the order's date, and lacks the order (`Map::bypassing`). `a_half_of_a_merged_section_stops_if_it_has_outranked_the_re_founding_of_its_prefix` failed before.
A re-founded node now also shows its orders to a node of its own addresses that is past a later re-founding. No test shows that part.

The simulator cannot run both sides at once, as its judge takes that very state for a fork. The two tests on real processes pass with these changes.

## The second attack

Both were found by reading `Map::bypassing`, and shown in tests of the map.

**Only the first of several stopped halves got an alarm.** So a client went on writing to the others, and a re-founding of the first let the others go on.
Each now has its own (`each_section_that_has_outranked_a_re_founding_of_its_addresses_gets_an_alarm`).

**A re-founded 0-side could absorb a seal a second time.** Its old elders had absorbed it, and the merged section had split again. Its 0-half yielded to the order, and its 1-half went on. But the new elders still have the first split, and so may take the old seal.
Two sections then owned the 1-half's addresses, with no alarm. A map that obeys an order for a 0-side now raises the alarm for each section beside it that comes from a later split, unless the root has since re-founded that too. Those stop (`Map::absorbable`,
`a_half_of_a_merged_section_stops_if_a_re_founded_sibling_can_absorb_its_old_seal`).

**The cost:** such a half stops even if its seal is never absorbed. The two could not have merged again anyway ([W27](alarm-after-a-merge-and-a-split.md)), and the way out is to re-found the parent.
An order takes its date from the sibling if that can be found, so this does not befall one that was made with the sibling's word.

## The third attack

It read `Map::absorbable`, and found two more ways to a seal that is absorbed twice. In each, one section raised the alarm, but another that shared its addresses with the new elders went on.

- **The merge went up two levels.** The new elders of /00 can absorb the old seal of /01, and then that of /1. Only /01 stopped. Now each such sibling does, as far up as the new elders stay a 0-side
  (`every_section_stops_that_has_merged_with_the_old_elders_of_a_0_side`).
- **The 1-side had been re-founded too, before the merge.** That was taken for a new start of its later half. Now only a re-founding since the split is one (`both_halves_stop_if_they_have_outranked_the_re_founding_of_the_0_side`).
  The 0-half cannot yield then, so no lookup brought the order to the 1-half. A stopped node now shows it to the elders of each section that must stop by its map
  (`a_stopped_half_stops_the_sibling_whose_old_seal_the_new_elders_can_absorb`, in the simulator).

All three tests fail without their fixes. The two of the map also show that nothing stops after an ordinary re-founding, with or without a later merge and split.
By reading, neither does it once a state has forgotten the order, or a higher order has replaced it. The simulator's other tests of re-founding and the two above on real processes still pass. No test has the new elders absorb these seals.

**The cost.** An order that was never obeyed can now stop more sections: all that have merged with its prefix and lie beside it in that way. While one is stopped, each of its nodes sends the order to all their elders every ten seconds.
It tells only those whose latest state its map has. No format has changed.

## The fourth attack

It read `Map::absorbable` and `stop_elders`, and ran nothing. The two cases above hold. It found no section that stops without cause: a sibling of the same life was split off no later than the order's date, and one of a later life has the order in its state.
A node has the contacts of the elders that it tells, as a lookup brings them with the state.

It found two narrow gaps. Tests of the map have since [shown both](#the-two-gaps-tested).

- **The root re-founds the stopped 1-half alone.** Say that order 1 is for /0, that order 2 re-founded /1 before the unseen merge, and that order 3 re-founds the later /1. That ends its alarm, as the map's test expects. The new elders of /0 can still absorb the old seal,
  and should then stop for order 3. But their generation is the seal's plus one, which is before the later split that dates order 3. So `Map::bypassing` takes them for a section that has yet to split.
  Two sections own /1's addresses until the wider has made as many entries as the old one did between its merge and its split. Without order 2 they stop as soon as they are shown order 3, as order 1 has put them far past that date.
- **A map that has only the steps of a 0-half that is past the order ignores the order.** `accept_refounding` asks `absorbable` only if it obeys the order or finds a section that bypasses it, and the latter takes that section's state.
  So a node of the 1-half that lacks the 0-half's state, as after a restart, goes on until it has looked that up and is shown the order again.

Each takes a re-founding past an unseen merge, a second one of the other side, and a split. Re-founding the parent ends both.

## The two gaps, tested

**The ignored order is fixed.** A map that is past an order now still asks `absorbable`, and stops those sections that are past the order too. Their own state shows a merge without it, so the 0-half's is not needed.
`a_half_stops_although_its_map_has_only_the_steps_of_a_0_half_that_is_past_the_order` fails without that. It also shows that nothing stops for an order that was obeyed, for a forged one, or for one that a higher order has replaced and whose new elders would stop for that.
No message or format has changed. The cost is that an order which was never delivered stops such a half in every map, and not only in those with the 0-half's state.

**The two owners stayed open** [until later](#the-fifth-attack-random-histories), and it was the same if the 0-half was the one that was re-founded alone. The test has the new elders absorb the old seal, and shows each side the other's order. Both go on.

- **Tried: keep the half stopped.** A re-founding of the 1-half was no new start if its split was past the first order. That leaves one owner of the 1-half, but still two of the 0-half, whose new state outranks the first order.
  It also fails `both_halves_stop_if_they_have_outranked_the_re_founding_of_the_0_side`, which expects that half to go on. By reading, it would stop a sound half too, if that was re-founded from a state older than an orderly merge. It was undone.
- **Not tried then: stop the section that has absorbed the seal.** Its map is just like that of a node which lags in a sound history, where the same section went on to split and a half was then re-founded. The order has the split's date and the hash of the entry before it,
  but not the re-foundings that the split came from. So this would stop sound sections, unless an order said more, which is a change of format.

So if a section stops for a re-founding, re-found its parent, and never one half.

A second developer read the mend of the ignored order, and ran nothing new. It stops a section only on a verified order, and only if that section's own signed state lacks the order. Nothing was found.

## The fifth attack: random histories

The earlier attacks read the code. This one ran it. `map/tests/branches.rs` makes histories of 14 random splits, merges and re-foundings, with up to four orders and prefixes of up to two bits.
Deposed elders go on, any seal can be absorbed again, and an order starts from any old state, with or without a neighbour. After each step, each section is shown every order, in a random sequence. No two that go on may share an address.
A second test has only orderly histories. There no section may stop, and no map may raise an alarm, however far it lags.

The third attack's cases held, as did the mend of the ignored order in its own case. But the search found the open case, and four more ways to two owners. Each of those takes only two orders, and does not end by itself.

| how | cause | fix | test |
|---|---|---|---|
| The open case. | Two branches count their own generations, so a date cannot tell a section that has yet to split from one on another branch. | An order lists the re-foundings behind its state, under the root's signature. A section with one that the order's split did not have is on another branch (`Certified::rules_out`). It stops as if it were past the date. | `one_owner_is_left_if_a_stopped_half_is_re_founded_alone_and_the_old_seal_is_absorbed_again` |
| /1 is re-founded. Then /0 is, with no state left, and absorbs the seal of the old /1. | The new /0 had copied its neighbour's list, and so seemed to have obeyed the first order. | It takes from the neighbour only those before their split. | `a_merged_section_stops_for_a_re_founding_that_only_the_neighbour_of_its_0_side_had_obeyed` |
| A prefix is re-founded. Its old elders split, one of their halves is re-founded, and they merge. | A higher order for any part counted for the whole. | Higher orders count only if they cover all of the addresses in question (`State::has_obeyed`). | `the_rest_of_a_re_founded_prefix_stops_if_a_higher_order_for_a_part_came_first` |
| The same without the merge, if the other half hears of the second order first. | A map cannot obey an order once it is past that for a part, so it ignored it. | It keeps the order, and the deposed sections stop (`Map::keep_if_late`). | the same |
| Both sets of elders of /0 absorb one seal and split. The new /0 is re-founded again, and the old /1 hears of that first. | The mend of the ignored order spared a half if a higher order had replaced the new elders. Their 1-half outlives that. | That exception is gone. | `a_half_stops_although_its_map_has_obeyed_a_later_order_for_the_0_side_first` |

A map that cannot place an order's prefix yet now also stops the sections beside it whose seal could be absorbed. All of these tests fail without the fixes, and so does the search, at its sixth seed.

**Fixes that failed.** Both were for the order that comes too late. To raise the alarm would, by reading, also do so in a sound map that has skipped to a checkpoint for one half only. To refuse the second order until the first is known
passed 900 seeds, but by reading a third order gets round it.

**What was run.** Each search runs 60 seeds in CI. The first passed 12,000 and the second 3,000, and the second 500 with a list of 2 in place of 16. After one more change, for a neighbour's full list, they passed 4,000 and 1,000 new ones.
The last row of the table showed in fewer than one seed in a thousand, so rarer ones may be left. The simulator's tests of re-founding and merging, those of re-founding on real processes, and 60 seeds of the sweep pass.

**The cost.** The format of an order has changed: it is longer by one byte, and about 70 for each of up to 16 re-foundings. An order that was signed and never obeyed can stop more sections, as a higher one for a part of its prefix, or for the 0-half alone, no longer
makes it harmless. A section that stops for a late order raises no alarm, and does not yield until it can skip to a checkpoint or is re-founded.

**What the search does not show.** It hands every order to every section, so it says nothing of how soon one gets there. No test with running nodes has these five cases. A late order is not stored: a node that restarts goes on until it is shown that again,
as its stopped fellows do every ten seconds.

**What stayed open** [until later](#no-order-is-forgotten). A state kept 16 re-foundings, and took any older order for obeyed, or a replay of one could have stopped a sound section.

## The sixth attack: false stops

Another developer looked for sound sections that these fixes stop, and found none. Two more searches ran 650 seeds each, with prefixes of up to three bits and no limit of four orders. They are not in CI.

- Ten disorderly steps, an order for the whole network, and twelve orderly steps. That order cleared every map, and no replay of an earlier one stopped a section or raised an alarm.
- Orderly histories in which an order is signed and never delivered, and another follows for the same prefix or its parent, from any subset of the stopped states. The first stopped nothing afterwards, and alarmed no lagging map.

By reading, every new way to stop comes after the root's signature is verified, and that covers the list. Neither search used running nodes or aimed at full lists.
One doubt was not run then: an order from an old state, beside a neighbour whose list is full, may get a list that is short and yet lacks a forgotten order. A replay of that could alarm a lagging map.

## No order is forgotten

**How it showed.** A section that had merged past an order did not stop for it if 16 later ones were in its history (`a_merged_section_stops_although_it_remembers_only_later_re_foundings`).
The sixth attack's doubt was true as well, and took no replay: the new order itself alarmed a lagging map (`an_order_from_an_old_state_beside_a_much_re_founded_neighbour_alarms_no_map_that_lags`).

**The cause.** An order that a state has forgotten cannot be told from one that it has merged past. Either guess is wrong for one of them.

**The fix.** A state keeps all of its re-foundings. The rule for a full list is gone, and so is the exception for a neighbour with one. Only the root can make the list longer ([below](#the-seventh-attack-the-whole-list)).
A map verifies an order with more than 16 before it searches the list.
A node also showed a wider section at most 16 of the orders in its proof, and now shows all (`a_node_shows_a_wider_section_every_order_in_its_proof`).

`a_section_tells_an_order_that_it_has_obeyed_from_one_that_it_has_not_after_many_more` has 31 later orders, each for another prefix. It and the two above fail with the old rules. All are tests of the map.

**Not taken.** To keep the highest forgotten number for each prefix has no better bound, and loses the dates that `Certified::rules_out` needs. To take a forgotten order for one that was not obeyed would let anyone stop a sound section with a replay.

**The cost.** No encoding has changed. A state and an order each grow by about 75 bytes for each re-founding in their history. By arithmetic, a thousand in one line of history fit the most crowded section, which then sheds its departures sooner.
Some way beyond that, an order is too large to send.

## The seventh attack: the whole list

**A captured section could write the list of others.** Neither a merge nor an order checked the root's signature on the re-foundings that it took over. The fix above only cut a list that was too long, lowest numbers first, so the invented ones stayed
and the true ones went. The merged or re-founded state then seemed to have obeyed orders that were yet to be given, and so would not stop for them. The list of 16 had the same hole.
Both now keep only what the root has signed, and the cut is gone (`a_merge_takes_over_no_re_founding_that_the_root_has_not_signed`, `an_order_takes_over_no…`). That costs a signature check for each re-founding at a merge. No encoding has changed.
A captured sibling can still bring in a true order that it has not obeyed: see [the eighth attack](#the-eighth-attack-true-orders-in-a-false-list).

**The limit is real, and open.** An order has the list twice. For a small section it fits a message after 3,700 re-foundings, and not after 4,000 (`an_order_fits_a_message_however_many_came_before_it`).
That is one a day for ten years, and only the root can get there. No fix was tried: the approval could carry less, but a map that has only the header needs the dates of all.

## The eighth attack: true orders in a false list

**The signature check held.** It drops no true re-founding and is the same on every elder, as it depends only on the genesis. Signatures are verified strictly, so nobody can make a second entry from a true one.
That much is by reading. But a signature shows only that an order was given, and not that the sealed side has obeyed it. Two things broke, and both are older than that check.

- **Deposed elders could list the very order that deposed them,** and seal. The merged section then seemed to have obeyed it, and went on beside the re-founded one. A merge now takes over only what the sealed side's generation has reached,
  which no honest list exceeds (`a_merged_section_stops_although_its_captured_side_lists_the_order_that_deposed_it`).
- **A captured side could spoil the commit's permit,** which is the last of the list, by adding a higher order or by hiding its own. Honest elders would decide a commit that nobody accepts, not even they.
  Such a commit is now invalid, and nobody proposes it (`elders_vote_for_no_merge_whose_permit_a_captured_half_has_spoiled`, `no_commit_is_proposed_for_a_seal_that_withholds_the_permit`).

The first two tests failed before the fixes. None of them has running nodes.

**The cost.** No encoding has changed, and no honest merge has another state. A proposer drafts a commit once more. A side that withholds the permit is never absorbed, and must be re-founded.

**Still open.** The first fix does not reach a captured side that has itself been re-founded with a higher number, as it can list any lower order (`a_merged_section_stops_although_its_captured_side_lists_an_order_below_its_own`).
And if the other side has the higher number, it can hide an order that it has obeyed. A replay then stops the merged section in a map that has not seen that order, until the root re-founds it
(`a_merged_section_goes_on_although_its_captured_side_hides_an_order_that_it_has_obeyed`). Each takes a whole quorum of liars and two re-foundings. No further fix was tried: the list would have to be proved step by step, and a proof skips steps.

## The ninth attack: a borrowed number

**The first of those fixes can be got round,** by running. A map lets any header count up to the number of another section's order, with that order for a permit. So the captured side need not have been re-founded.
The deposed elders of /1 borrow the later number of /0 for their seal, have then "reached" their own order, and the merged section goes on beside the re-founded one (`a_merged_section_stops_although_its_deposed_side_borrows_the_number_of_the_other`, expected to fail).
It still takes a whole quorum of liars and two re-foundings. No fix was tried. To allow a permit only on a merge commit would not do, as a captured section can stage a split and a merge of its own.

By reading, no honest merge loses an order or its permit by those fixes. But only the commit is guarded. A captured side that seals two generations short of a multiple of a thousand million leaves the merged section
no second entry that a map accepts, until it is re-founded. That was so before, was not run, and is within what [a merge with a captured section](../../SECURITY.md#the-odds-that-a-section-is-captured) gives away.

## The last attempt: believe only proofs

**The idea.** A state's list of re-foundings is its elders' own word, and all three lies above are lies in that list. So let no map read it. A map gives each anchor a *lineage*: the orders that its own proofs have led through, on both sides of every merge.
A section counts under a re-founded prefix only if its lineage has that order, or higher ones. A model of this had no two owners in 40,000 histories. But its root signed a point for every prefix at once, and it dropped no proofs.
The first was rejected, as the root would have to sign each month and a running network could not be upgraded to it. The second is not so in a real network.

**It was built:** [the patch](../patches/lineage-by-proofs.patch) has 83 lines, on top of the commit "net: follow what iroh 1.6 has renamed". It left one question, which decided the matter. A map that starts from a checkpoint, as every new party's does, has followed no proof, and so has no lineage.
The patch tries the three possible answers, by `UNPROVED`. Each ran against the 118 tests of the map and of orders, with the five expected failures of this bug and of [W27](alarm-after-a-merge-and-a-split.md) among them.

| an anchor without a lineage has obeyed | expected failures that pass | other tests that fail | how they fail |
|---|---|---|---|
| every order up to its generation | 3: all three lies | 3 | Two owners, with no liar. The random histories find that too. |
| no order | 2: not the hidden order | 5 | A replay of any old order stops a sound section, or alarms a sound map. |
| what its state lists | 2: not the hidden order | 0 | Both lies work again if the tests' map starts from a checkpoint (`CHECKPOINTED`). |

All three pass the simulator's 59 scenarios of re-foundings, names and notices. The first also passed 200 seeds of the sweep, from 7700000, but the sweep makes no re-founding. So only the map's tests can tell them apart.
With maps that follow every step from the genesis (`FOLLOWED`), the first passes the random histories. So the rule is sound where the proofs exist, as the model said.

**Why no answer can do.** Take a merged state whose list lacks order 1, and whose generation is past it. In one history it has merged past the order, and must stop. In the other it has obeyed, its captured side has hidden that, and it must go on.
A map from a checkpoint after the merge sees the same in both but for hashes. The steps that would tell are dropped after a month, while an order can be replayed for ever.

**Why the third answer was not landed,** although it breaks nothing. It would turn two expected failures green and leave the bug: it helps only a node that has followed both sides itself, and the section stops only if over a third of its elders are such nodes.
It deletes no rule, as the list stays for all others, and a lineage that outlasts a restart needs a new stored format. Our wrong guess was that the list's rules could go. They are about sections that have merged past an order, and a lineage only replaces their input.

**The other two are untouched by it.** W27's alarm is true: the section did merge past the order, and a lineage shows just that. And the list cannot leave the order, which would end the limit of 4,000, while maps of 0.3.0 read it.

**What would close it** is a checkpoint that names the orders behind each point, and a second key that has followed the proofs before it signs. That moves the trust from a section to the checkpoint's keys, and changes a format. It was not tried.

A second reader applied the patch to a later commit, and got the table's figures from the map's 111 tests. The argument holds for a map that starts from a checkpoint. It does not show that the third answer is worthless:
that stops two of the three lies for a member that has followed both sides and never restarted, and nobody has counted how many elders are such.

## Checkpoints that name their orders, and a check at the merge

**The checkpoints were tried, in the map.** [The patch](../patches/checkpoints-name-orders.patch) has the lineages above, and the service's notice names those of its points. All three lies then fail, also against a map from a checkpoint, and no other test of the map does.
But two work again once the map has been stored and read back (`RESTARTED`). So it was not landed. To finish it takes:

- lineages in a node's journal, and in the saved maps of both signers. A saved map of another format is dropped, and a signer must not lose its map;
- both keys' signatures on the orders, in each fallback too. In the patch, the service's key alone could stop any re-founded section;
- a first lineage for a running network, which can only be the lists that we distrust.

It would close the bug, and is left to build.

**What was landed** is smaller. Each of the three lies is a list that no honest side could have, and the absorbing elders can see that. They report a seal only if its list has:

1. exactly their own orders from before the split;
2. after the split, only orders for its own addresses;
3. as its last, the order that its generation counts from. A side that has borrowed a number fails either this or the second.

This is what an elder reports, and no rule for entries, so no format or protocol has changed. It holds once over a third of the absorbing elders are upgraded.

**Tests.** `no_side_is_absorbed_that_lists_an_order_for_its_sibling`, `no_side_is_absorbed_that_hides_its_last_order` and `no_deposed_side_is_absorbed_that_borrows_the_number_of_the_other` were the expected failures. Those forced the merge with reports of their own making, and now ask whether honest elders would report.
`no_side_is_absorbed_that_lists_another_order_from_before_the_split` is new. The random histories, orderly or not, now assert that every honest seal is believed.

**The cost.** A side that tells such a lie is never absorbed, and must be re-founded.

**What stays open.** A side that has truly obeyed a later order can still list or hide an earlier one for a part of itself. And a captured section that absorbs its sibling writes the merged list as it likes.
