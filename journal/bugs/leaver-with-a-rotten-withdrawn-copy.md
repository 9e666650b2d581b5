# A leaver waited for proofs that nobody may give

**H24. Fixed.** A node with a rotten copy of a withdrawn chunk of another section never finished leaving.

It leaves now if the holders are honest. But two that answer it nothing at all keep it again, since [L24's third fix](lying-spares-let-a-leaver-go.md#the-third-fix), as they would with any other chunk. That is open, as a case of [H6](liars-keep-a-leaver.md).

**How it showed.** `sim takedowns --seed 1927200036` at 8f69daeb. A copy rotted, a split put its chunk into the other half, and its node asked to leave. Ten minutes later it still asked for proofs every five seconds.
Each holder said that it had the chunk, and gave none.

**Cause.** A proof is a kilobyte of the chunk, and only members of its section get a byte of one that is withdrawn. So a leaver takes four holders' word there. `handoff` collects that word, but only for sound copies.
Since [L9](leaver-skips-unreadable-copies.md) a leaver owes the copies that it has set aside too, and nobody collected it for those.

**The first fix** counted four of the next five holders' yes to `Has` as their proofs. A second developer attacked it in the simulator, and broke it twice:

- **A last copy was lost.** A yes shows only a file of the right length. With the holders' copies rotten and nobody the wiser, a node left after 20 s with the only sound copy. That was so before the fix, which extended it to copies that are set aside, and may only be unreadable for a while.
  With a chunk that was not withdrawn, the same node stayed.
- Two holders that did not answer still kept a node with a rotten copy, for the 900 s of the run. No read of a withdrawn chunk can show a liar, so nobody took their places.

**Fix.** For a withdrawn chunk of another section, the leaver asks for the copy's stamp in place of a proof, as an audit does. A node sends that only when it has read and checked the whole copy. The spares counted too, until [L24](lying-spares-let-a-leaver-go.md#the-third-fix) was fixed. Now one counts only in the place of a holder that is full, or gives a receipt but no stamp.
Sound copies and those set aside now take the same way, and both special cases are gone (`is_withheld` in `custody/proofs.rs`).

**Tests.** `four_holders_word_lets_a_leaver_go_with_a_rotten_copy_of_a_withdrawn_chunk` also demands that three are not enough. The seed takes another path on later commits, with the fix or without.
`a_leaver_hands_the_last_sound_copy_of_a_withdrawn_chunk_to_another_section` and `two_silent_holders_do_not_keep_a_leaver_with_a_rotten_copy_of_a_withdrawn_chunk` are the attack's two cases.
The silent holders of the second still answer a request for a receipt, and it passes only for that. With holders that answer nothing it is the expected failure `two_holders_that_answer_nothing_do_not_keep_a_leaver_with_a_rotten_withdrawn_copy`.

**Cost.** No message has changed. Four keepers each read such a chunk once. A liar can send a stamp without having the chunk, but of four, one is honest. A node whose copy is rotten waits if no sound one is left, as it does for any other chunk.

## The second attack

By reading only. With three liars or fewer it found no way to lose a chunk, and none to keep a leaver for good. A stamp comes only after a check of the whole copy, never from one that is set aside, and counts only at the generation that was asked about.

- **A node that is leaving, or deleting the chunk, sends its stamp, where it would refuse a proof.** That closes no cycle. It counts only on adults of the chunk's section, which the asker is not, and a merge drops what the asker has collected.
  So it goes only when four others have proved the chunk. But the four that the asker counts need not be four that stay.
- **Four liars among the eleven keepers are enough, where for any other chunk they must be among the next five holders.** If no honest keeper has a sound copy, the leaver asks the spares as soon as the holders have said so.
  Four lying spares can then let it go before it has handed the chunk over. They could before this fix too, by their yes to `Has`. That is [L24](lying-spares-let-a-leaver-go.md).

## The attack in the simulator

Another developer ran 21 cases on three seeds each, with a0b8485d's rule and before the spares had to wait. In most the leaver had the last sound copy. The keepers' copies or stamps were rotten, deleted or had yet to cross; keepers left, restarted, were full or slow;
three refused, pretended or sent wrong bytes; 15% of messages were lost; the chunk was purged, its grant revoked, or its withdrawal began or ended during the leave. **Nothing broke.** Every leaver went within 110 s, and unless the chunk was purged, four or more honest nodes had it then.
The same held when they were run again on 586c5155, with L24's wait. Three refusing holders then kept a leaver for up to 249 s.

Each case also ran without the withdrawal. There, three holders in the other section that refused every request about chunks kept the leaver for all 20 minutes of the run, on each seed. It kept its copy. That is the open case of [liars that keep a leaver](liars-keep-a-leaver.md).
