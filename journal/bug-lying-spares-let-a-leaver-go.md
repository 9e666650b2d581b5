# Lying spares let a leaver go with a last copy

**L24. Partly fixed.** A node left with the only sound copy of a withdrawn chunk of another section, on the word of four lying keepers.

Still open: four lying keepers, spares among them, can let a leaver go with the last copy of a withdrawn chunk of another section, if it cannot read that copy at the time or cannot get it to an honest holder in four minutes. Expected to fail: `lying_spares_do_not_let_a_leaver_go_with_a_last_copy_that_it_cannot_read_for_a_while`.

**How it showed.** By reading, in [an attack on H24's fix](bug-leaver-with-a-rotten-withdrawn-copy.md#the-second-attack), and then in the simulator. Two holders and two spares lied, and the copies of the three honest holders had rotted. No copy was left.
That is more failed holders than promise 1 allows, but the rule for leaving speaks of the next five holders, and for any other chunk it keeps the node.

**Cause.** A leaver gets no byte of such a chunk, so it takes a stamp for a proof, and nothing can show it a liar. Silent holders would keep it for good, so the spares counted too, and from the first attempt.

**Fix.** While the leaver has a copy that it can send, the spares count only after four minutes without progress. After three it sends the chunk to the holders that have given no stamp.

**Tests.** `lying_spares_do_not_let_a_leaver_go_with_the_last_copy_of_a_withdrawn_chunk`, which fails without the fix, and `three_silent_holders_do_not_keep_a_leaver_with_a_sound_copy_of_a_withdrawn_chunk`.
With a wait of five minutes, and the silent holders still asked first, the second failed.

**Cost.** If two holders of such a chunk give no stamp, a leaver waits four to six minutes, where it waited seconds. No message has changed.

**What is left.** A copy that is set aside cannot be sent, and four stamps are all that the leaver can ever get for it. To take only the holders' would let two silent ones keep a node with a rotten copy for good, which was H24.
