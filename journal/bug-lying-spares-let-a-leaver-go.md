# Lying spares let a leaver go with a last copy

**L24. Partly fixed.** A node left with the only sound copy of a withdrawn chunk of another section, on the word of four lying keepers.

Still open: four lying keepers, spares among them, can let a leaver go with the last copy of a withdrawn chunk of another section, if it cannot read that copy at the time or its transfers to the honest holders fail or take over a minute. Expected to fail: `lying_spares_do_not_let_a_leaver_go_with_a_last_copy_that_it_cannot_read_for_a_while`.

**How it showed.** By reading, in [an attack on H24's fix](bug-leaver-with-a-rotten-withdrawn-copy.md#the-second-attack), and then in the simulator. Two holders and two spares lied, and the copies of the three honest holders had rotted. No copy was left.
That is more failed holders than promise 1 allows, but the rule for leaving speaks of the next five holders, and for any other chunk it keeps the node.

**Cause.** A leaver gets no byte of such a chunk, so it takes a stamp for a proof, and nothing can show it a liar. Silent holders would keep it for good, so the spares counted too, and from the first attempt.

**Fix.** While the leaver has a copy that it can send, the spares count only after four minutes. After three it sends the chunk to the holders that have given no stamp.

**Tests.** `lying_spares_do_not_let_a_leaver_go_with_the_last_copy_of_a_withdrawn_chunk`, which fails without the fix, and `three_silent_holders_do_not_keep_a_leaver_with_a_sound_copy_of_a_withdrawn_chunk`.
With a wait of five minutes, and the silent holders still asked first, the second failed.

**Cost.** If two holders of such a chunk give no stamp, a leaver waits four to six minutes, where it waited seconds. No message has changed.

**What is left.** A copy that is set aside cannot be sent, and four stamps are all that the leaver can ever get for it. To take only the holders' would let two silent ones keep a node with a rotten copy for good, which was H24.

## The attack

The first fix was broken twice, as it took its four minutes from the leaver's one clock for all chunks.

- **A leaver could wait for good, which was new.** Any chunk that gets its proofs sets that clock back, and each entry makes the leaver owe the chunks written since. With two silent holders, and ten writes and an entry each minute, it had not left after an hour. Before the fix it had left in a minute, and now in five.
- **It still left with last copies.** Only four chunks are sent at once. With the four liars and one silent holder, it took 26 of 100 with it, and 144 of 400 were on no other node after an hour. Now it loses none.

**The second fix.** Each such chunk has its own wait. The last minute of that begins only when every holder that has answered without a stamp has been sent the chunk. One try counts, so a liar cannot keep the leaver by refusing it.
To send from the first attempt, with a plain wait for each chunk, still lost 6 of 100.

**Tests.** `new_writes_do_not_keep_a_leaver_that_waits_for_silent_holders_of_a_withdrawn_chunk` and `lying_spares_do_not_let_a_leaver_go_before_it_has_sent_each_of_many_withdrawn_chunks`. Both fail with the first fix.

**Cost.** With two silent holders, 100 such chunks take a leaver 20 minutes. They took 30 with the first fix, and 12 before it.

**The second fix was attacked by another developer, by reading only.** Nothing broke. Each holder sets a chunk's wait back only until it has been sent that chunk once, and the time that is subtracted has always passed.
Chunks that are sent again to silent holders compete for the four places, which delays the first sendings but undoes none.
A holder that the leaver cannot reach during the four minutes is not waited for, and a sending counts even if the disk then fails to read the chunk. Both belong to what is still open.
