# Lying spares let a leaver go with a last copy

**L24. Fixed.** A node left with the only sound copy of a withdrawn chunk of another section, on the word of four lying keepers.

The first two fixes made the spares wait, and were not enough. [The third](#the-third-fix) is what the code does now. Its price is one more case of [H6](liars-keep-a-leaver.md).

**How it showed.** By reading, in [an attack on H24's fix](leaver-with-a-rotten-withdrawn-copy.md#the-second-attack), and then in the simulator. Two holders and two spares lied, and the copies of the three honest holders had rotted. No copy was left.
That is more failed holders than promise 1 allows, but the rule for leaving speaks of the next five holders, and for any other chunk it keeps the node.

**Cause.** A leaver gets no byte of such a chunk, so it takes a stamp for a proof, and nothing can show it a liar. Silent holders would keep it for good, so the spares counted too, and from the first attempt.

**The first fix.** While the leaver has a copy that it can send, the spares count only after four minutes. After three it sends the chunk to the holders that have given no stamp.

**Tests.** `lying_spares_do_not_let_a_leaver_go_with_the_last_copy_of_a_withdrawn_chunk`, which fails without the fix, and `three_silent_holders_do_not_keep_a_leaver_with_a_sound_copy_of_a_withdrawn_chunk`.
With a wait of five minutes, and the silent holders still asked first, the second failed.

**Cost.** If two holders of such a chunk give no stamp, a leaver waits four to six minutes, where it waited seconds. No message has changed.

**What it left.** A copy that is set aside cannot be sent, and four stamps are all that the leaver can ever get for it. To take only the holders' would let two silent ones keep a node with a rotten copy for good, which was H24.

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
A holder that the leaver cannot reach during the four minutes is not waited for, and a sending counts even if the disk then fails to read the chunk. Both were left open.

## The third fix

A leaver still went with a last copy if it could not read that for a while, or if its transfers to the honest holders failed or took over a minute.

**No wait can be long enough.** Take two runs in which three holders answer nothing, and the other two and two spares send stamps. In one the three lie, and the chunk is safe. In the other they are honest, lack the chunk and are
out of the leaver's reach for some time, and the four lie. The leaver sees the same in both. If it ever goes in the first, it loses the chunk in the second. To count only transfers that have ended changes nothing, as none ends in either.
Nor does it help to tell a failed read from a rotten copy, as one that reads wrong [may be sound](leaver-skips-unreadable-copies.md#the-attack).

**Fix.** The exception is gone, with its clocks. A withdrawn chunk needs four of the next five holders, like any other, and a holder is passed over only on evidence. For other chunks that is a read, which no stranger gets here.
So the leaver asks a holder that has sent no stamp for a *receipt*, as a publisher would. An honest node gives one only for a copy that it has read and checked. So whoever gives one either lies or has the chunk, and is passed over at once.
One that says that it lacks the chunk is sent it. H24's tests pass unchanged, as their silent holders still answer writes, just as those of the test for other chunks still answer reads.

**A second way, for any chunk.** Proofs were kept from one attempt to the next, whoever the next holders were by then. Two lying holders could have themselves passed over, by withholding their proofs or by refusing as leavers do,
let two lying spares prove the chunk in their places, and then prove it themselves. The leaver went while three honest holders lacked it. Now, at the end of each attempt, only the proofs of the next five holders are kept, and one that has proved is not passed over.

**Tests.** All of these fail without the fix:

- `lying_spares_do_not_let_a_leaver_go_with_a_last_copy_that_it_cannot_read_for_a_while`, `…_with_a_last_copy_that_reads_wrong` and `…_while_its_transfers_to_the_honest_holders_fail`.
- For the second way, `a_holder_and_the_spare_that_has_taken_its_place_do_not_both_count`, and with a chunk that is not withdrawn `a_holder_that_proves_after_all_takes_its_place_back_from_the_spare`.

**Cost.** No message has changed.

- Two holders that give neither stamp nor receipt, and take no chunk, keep a leaver for good, as they do with any other chunk. If it cannot read its copy, they need not refuse the chunk. Before, the spares let it go.
  That is the first of the two runs. Expected to fail: `two_holders_that_answer_nothing_do_not_keep_a_leaver_with_a_withdrawn_chunk` and `two_holders_that_answer_nothing_do_not_keep_a_leaver_with_a_rotten_withdrawn_copy`.
- A leaver sends such a chunk at once to each holder that lacks it, which may be fetching it already.
- A proof from a holder that a newcomer displaces is dropped if the chunk had not got all four by then.

**The limit.** Four liars *among the next five holders* can still let a leaver go, and full holders are not counted among those five. That is the rule for leaving, for any chunk.

## The attack on the third fix

Another developer attacked it in the simulator. **Nothing broke,** beyond the price above, which also undoes half of what [H24](leaver-with-a-rotten-withdrawn-copy.md)'s fix had gained.

- With the fix taken out, all five tests above fail, each because the leaver has gone. The expected failure for a sound copy then passes, so the price is this fix's.
- Nobody lied, and two holders were full, had no capacity or allowance left, were leaving, paused or restarted, had slow disks or could not read the chunk. The leaver's copy was sound, or set aside. It always went, and left four copies or more.
  So it did under a revoked grant, and a purge ended its wait. These are now tests in `scenarios/strays.rs`.
- With three to seven keepers full, leaving, slow or rotten, it went within 190 s, and five copies or more were left. That is 18 runs on one seed.
- `sim takedowns --seed 1927200036`, H24's first case, passes. That shows little, as the seed takes another path now.

By reading, no four liars can all count unless they are among the next five holders: one that is passed over is no prover, and one that proves takes a place.
Three liars that take turns to send wrong bytes, and otherwise withhold their proofs, can now have the spares' proofs dropped again and again. That was not run. Two can already keep a leaver with less trouble (H6).
