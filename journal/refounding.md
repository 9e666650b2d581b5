# Re-founding a section

A section that loses more than f elders for good stays readable, and never takes a write again. Nothing can restart it
within promise 3, as fencing the old elders takes a quorum of them. So the way out is a fork that is made openly, and the
work is in keeping it from being anything more. All of the choices below were reasoned, and none was measured against its rival.

## The proof travels in the step

Clients follow headers, and know no members of the terms that they skip. So "more than half of the last adults" means
nothing to them unless the step brings the parent's state. It does, and whoever verifies it works the whole entry out again
from the parent and the consents. The steward picks no elders and no members.

- The parent's certificate is good only if its own term signed it. A parent that *began* its term was signed by the term
  before, which anyone can invent. The map must then have accepted that very header.
- A certified header holds the mandate, and the mandate a certified header. With one type for both, a peer could nest them
  until the decoder's stack overflowed. The inner one has no room for a mandate.
- Elders refuse to vote on a re-founding, and one that claims votes is refused.

## How far back it may reach

Old elders may have decided entries that the others never saw, so a re-founding must be able to replace entries. Without a
limit, the steward and the adults of any past generation could replace all history in silence, and at generation 1 the only
adult is the founder, whose key the steward made. So it takes three consents at least, and a map gives up at most 64 entries
and no merge. Anything else is the usual alarm. A second re-founding of one slot is the same case, as the first has moved
the generation on by a thousand million. That is why a consent names only the slot, and need not be written to disk.

That was too little, as a review showed. The 64 were counted from the parent, and whoever has a retired term's keys can date a
parent as late as it likes. With the founder's key and three invites of its own, the steward alone could replace any history,
and no map raised an alarm. Now the parent must lie within its term, and the founder's term cannot be re-founded. What remains:
a reader that has never seen the later history follows the steward and most adults of any past generation, with no alarm.

## What "long" means

Most adults never talk to most elders, so they cannot know that a quorum is gone. Watching for it would cost every idle node
connections, for an event that should never come. Instead an adult begins to call the roll when it is first asked. The price
is an hour from the first run of the command, however long ago the elders died. The hour is a node's setting and not in the
genesis: it is each adult's own judgement, and nobody else can check it.

## Old elders who went on

An elder that restarts probes the members, and learns from their marks. One that was cut off with a quorum has removed all
the others, as they have removed it, and after that nobody would call anybody. So the new elders keep telling the absent ones.

If the absent elders are a quorum, they may have saved chunks at any address, on holders that the others never knew. The
whole section then becomes a blind spot, and says "unavailable" for ever where it would have said "not found". With 13
elders that takes 9 absent while most adults are present, which chance hardly brings about.

## What went wrong

A re-founding first had a page of proof to itself, as it carries a state. A test that expected one correction to be enough
failed, and showed that each would have cost every cold client two more round trips for ever. Pages now end by their bytes.
