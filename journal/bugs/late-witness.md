# An elder that voted twice escaped if the witness was heard late

**P16. Partly fixed.** Elders remembered the votes of only 16 slots, which are seconds in a busy section, so a double vote went unpunished if its witness was apart for that long.

Still open: an elder that votes twice is not banned if, before the only witness of one vote is heard, all who saw the other have restarted, lost their seats or decided 1,024 entries, though it forks nothing by that. Expected to fail: `an_elder_that_votes_twice_is_banned_if_the_others_have_restarted_meanwhile`.

**How it showed.** An outside review built it in the simulator. The liar was banned if the witness was heard after 4 entries, and not after 17.

**Cause.** The two votes meet only when the witness resends what it holds to an elder that remembers the other.

**Fix.** Elders keep the prevotes of 1,024 slots, about ten days, and take late votes from anyone who had a seat in that slot. A witness that finds that it has missed the decision sends the prevotes of the
first four rounds once more, also if it has lost its seat. A first fix kept only ten minutes, and heard only sitting elders.

It cannot be wholly closed in this way: a vote that no running node remembers proves nothing, and votes are not kept on disk once their slot has ended. To keep them there has not been tried.

**Tests.** `an_elder_that_votes_twice_is_banned_however_late_the_witness_is_heard`, which despite its name tries 4 and 17 entries, `…if_the_witness_is_heard_after_an_hour`, `…if_the_witness_catches_up_before_it_is_heard`, and `two_prevotes_still_meet_a_thousand_entries_later`.

**Cost.** Up to about 4 MB of memory in each elder, by arithmetic, and a few notes from one that has missed a decision.

## The attack

`…after_an_hour` and `…catches_up_before_it_is_heard` fail if a witness hands nothing in. By reading, late votes are bounded for each slot, and need two genuine signatures to ban anyone. Nothing was found.

## With 43 elders

Nothing changes in kind. [Gossip](../gossip.md) takes a vote against the decision round all seats, and a witness that has missed the decision still hands its votes to all. The 1,024 slots now take about 8 MB, by arithmetic.
Votes on disk would close only the case of restarts, and a liar can still choose a witness that is about to lose its seat. So that was not built.

The ban is also missed once all who saw the other vote have seen 128 more elders fall silent and lose their seats.
