# One stranger held all of a node's handshakes

**S8. Fixed.** A stranger who began handshakes and never finished them kept members from making new connections.

**Cause.** The 128 places went to whoever was first, for 4 to 28 s. The ration limited how many a source could begin, and not how many it held.

**Fix.** `Places`: when none is free, a newcomer takes the oldest place of the source that has the most, if that has at least two more than the newcomer's. All unproved addresses are one source,
and so are all relayed members.

**Tests.** `after_slow_dials_one_source_does_not_keep_a_member_out`, in which a member waited 18 s, and the unit test of `Places`.

**Limits.** No place is kept for members, as a first packet does not say whose it is. So 128 sources with one handshake each still hold them all, as does a stranger at the member's own address
([floods](stolen-keys-and-many-sources.md)).

**Cost.** When all places are taken, an honest handshake from a crowded address can be cut short, and is then begun again.

## The attack

Its test passed five times at once on a loaded machine. By reading, a source cannot displace one that holds no more than itself, and a forged address cannot displace a proved one's only place. Nothing was found beyond the limits above.
