# An elder that voted twice escaped if the witness was heard late

**P16. Partly fixed.** Elders remembered the votes of only 16 slots, which are seconds in a busy section, so a double vote went unpunished if its witness was apart for that long.

Still open: an elder that votes twice is not banned if the only witness of one vote is cut off for over ten minutes or loses its seat meanwhile, though it forks nothing by that. Expected to fail: `an_elder_that_votes_twice_is_banned_if_the_witness_is_heard_after_an_hour`.

**How it showed.** An outside review built it in the simulator. The liar was banned if the witness was heard after 4 entries, and not after 17.

**Cause.** The two votes meet only when the witness resends what it holds to an elder that remembers the other.

**Fix.** Elders also keep the slots of the last ten minutes, up to 1,024. It cannot be wholly closed in this way: a vote that no running node remembers proves nothing, and votes are not kept on disk once their slot has ended.

**Tests.** `an_elder_that_votes_twice_is_banned_however_late_the_witness_is_heard`, which despite its name tries 4 and 17 entries, and `two_prevotes_still_meet_15_entries_or_ten_minutes_later`.

**Cost.** Up to about 4 MB of memory in an elder of a very busy section, by arithmetic. It is freed at the first entry after ten minutes.

## The attack

A reviewer read the fix, and ran its test and the expected failure on eight more seeds. By reading, the ten minutes end sooner if over 1,024 entries come in them, which takes nearly two a second.
