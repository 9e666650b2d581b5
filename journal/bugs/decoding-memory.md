# A stranger's 21 MB made a node take 1.6 GB

**S3. Fixed.** Quotas counted a message's bytes, and some messages were eighty times as large once decoded.

**How it showed.** A stranger sent 40 frames of half a MiB, held back their last bytes, and then sent those together. The node grew from 39 to 1,630 MiB.

**Cause.** An empty piece of a list took one byte on the wire and eighty in memory. Five other lists could do the like: a root notice's contacts, the digests of a comparison, an elder's
own votes, the others in a share, and observations that name no member.

**Fix.** Each is refused as it is decoded, beyond what an honest party sends (`codec::at_most` and its kin). We did not give a whole message one budget: two entries that could each be
read might then be unreadable together. A notice whose content nobody would take reads as no notice.

**Tests.** `one_strangers_bloated_messages_take_bounded_memory`, on a real node. The fuzz target `decoders` counts what decoding allocates, and fails above 16 times the input.
`testing/fuzz/tests/memory.rs` puts a list of half a MiB at each place in each sample message that could be a list's length.

**Limits.** The search tries five short items. It does not build longer ones, such as a list of entries that each hold small maps. By reading, those stay near 12 times their bytes, and a list of
sockets takes five times. The simulator does not decode messages, so it does not meet these limits.

**Cost.** None for honest parties, and no format has changed.

## The attack

By reading only, beside a run of its test on a real node. No honest message meets the limits on digests, own votes or shares. An honest report could pass eight short observations only if sections at eight
or more depths of one branch all asked for a merge at once, which takes a tree far more lopsided than random addresses make. A list of reports with one observation each takes about ten times its bytes. No fuzzer was run.
