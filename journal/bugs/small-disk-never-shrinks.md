# A disk for a few chunks never shrank its radius

**Fixed.** Found by an independent test of capacities. 0.4.0 has it too.

**How it showed.** Beside twelve ample nodes, one with 3 MB kept an unlimited radius. After 40 files of 1 MiB, `audit` failed for good, as seven chunks had no room on that holder.

**Cause.** Liars can invent chunks, so an adult shrinks only once its own copies take 80% of its disk. Two chunks took 70%, and a third did not fit.

**Fix.** It also shrinks if another copy as large as its largest would not fit. That still rests only on copies that it has, and changes nothing for a disk with room for five of those.

**Test.** `an_adult_with_room_for_only_two_chunks_shrinks_its_radius`

**Cost.** Four liars can shrink such a disk once it is over half full.

**What is left,** by reading. A disk that has no room for even one whole chunk never has a large copy, and so still does not shrink.

An independent test of the fix found one more cost. In a section with no adult to spare, such a disk cannot shrink, and now refuses small writes for which it has room, as larger full disks do.
