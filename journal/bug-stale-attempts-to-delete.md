# Proofs that could no longer count kept a full node from deleting

**P32. Fixed.** While entries came every few seconds and messages were lost, a full node spent its few attempts to delete on generations that had passed, and lacked chunks after three minutes.

**How it showed.** `sim cramped --seed 993008` at 8f69daeb, with 5% of all messages lost. Five large disks were leaving, and radii changed in entry after entry. After 180 s a holder lacked a chunk, although a fifth of its disk was not needed.
It had deleted one file in the 30 s before its last ten. At generation 136 it was still asking for proofs of generations 129 and 130.

**Cause.** A node looks into 16 chunks at once, and deletes only on proofs of the generation at which it still is. But an attempt of an earlier one went on through up to 15 adults, and each lost message cost it 10 s.
[P7](bug-lost-proofs.md) had ended the waiting for such attempts, and had left them their places.

**Fix.** A new generation cancels them (`Evictor::restart`). No copy is at risk, as a cancelled attempt deletes nothing.

**Test.** `proofs_that_were_lost_in_an_earlier_generation_do_not_hold_deleting_up` fails without the fix. The seed takes another path on later commits, and passes there with the fix or without.

**Cost.** While entries come quickly, a full node on a slow link asks for more proofs, up to 80 of a kilobyte for each entry. That is not measured. No format has changed.

**Attacked by a second developer, by reading only.** Nothing broke. An attempt and its calls go together, so a late proof finds neither. The node proves the chunk to others again, which is safe as it no longer means to delete it.
What is cancelled is exactly what could not have deleted. A cancelled call never times out, so while entries come faster than every ten seconds, a silent prover is not moved to the end of those who are asked.
