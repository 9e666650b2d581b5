# One lying member could pass an audit, fail it, or hold it up

**W6. Fixed.** A member could pass an audit with a 64th of a chunk, make it fail with a made-up address, or keep it waiting for hours.

| how it showed, and why | fix |
|---|---|
| A holder with 1 KiB of a chunk passed 20 audits of 20. The byte to prove was drawn below the length that the holder had listed. | It is drawn below the network's chunk size. A proof for a byte beyond the end proves the true length, and the next is drawn below that. |
| One made-up address in a list failed the whole network's audit, as every listed address counted as a chunk. | A chunk counts if the link names it, two members list it, or one shows its stamp and proves it. |
| The audit of one chunk took 477 simulated minutes, as a list could go on for 2,048 slow pages. | A list that does not advance ends its member's turn. In each step, the last third of the members get three minutes, eight times what the others took, and a second for each copy that others bear out. Then it counts as silent. |

A fixed deadline would not do: an archive may be of any size, and the auditor's own link may be what is slow.

A liar can still do what an honest node can. It can be as slow as a slow node with its copies, and a holder that gives nothing does leave its chunks short. One that has dropped a part of a chunk is found only with
that part's probability in each audit. To fetch every copy whole would not end that, as it could fetch the bytes from another node when asked.

**Tests.** Those in `audit::tests::liars`.

**Cost.** An honest member that is many times slower than most others, and takes over a second for a copy, is reported as silent.

## The attack

Two attacks held an audit up, and both are mended. The deadline began only for the last member, so several liars with endless lists took eight simulated hours: it now begins for the last third
(`nor_do_several_whose_lists_go_on_and_on`). And in the replay, the oldest member could give one entry every half second and be asked first for ever: now every eighth page is first asked of another
(`a_member_that_gives_one_entry_at_a_time_does_not_set_the_pace_of_the_replay`).

By reading: a liar that alone has a stamped chunk makes it count as short. Nobody can tell that from a true last copy. For a withdrawn chunk a liar needs only the stamp, as no byte may be shown.
