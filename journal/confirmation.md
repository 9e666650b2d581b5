# Confirming a generation, and what a client may say

Before a client calls a write saved, a quorum of elders signs the client's nonce to say that their generation is still the latest. That
needs no clock, and one round serves all writes that are waiting. A far client's writes to a busy section can still take seconds.

What this file says of "not found" is of 0.2.0: see [handoff.md](handoff.md).

## The problem

A client must never take a write for saved, or a chunk for missing, on the word of a section that has moved on. Removed
holders and retired elders still have their keys, and may answer willingly. Clocks are arbitrary, so leases are out.

## Decided before the code

The client sends a nonce, and a quorum of generation g's elders sign "I am at g and have precommitted no value after it".
Any certificate for g+1 would share an honest signer with that quorum, so g was current after the nonce was made. A write
is confirmed *after* its receipts, with a nonce that covers them. `testing/spec/` finds the stale acknowledgment when confirmation
is left out. Bytes need no authority, as the address proves them.

## Choices made while writing it

From reasoning, not measurement.

- **Straight to the elders.** The design allowed any member to gather the signatures. That saves a client connections, but
  adds a hop, and a gatherer that can stall. A gateway has those connections anyway.
- **One round at a time for each section.** Its nonce is a hash over one digest from each waiting operation, and a proof of
  saving carries that list. 200 concurrent writes take at most 10 rounds (`concurrent_writes_share_their_confirmations`).
- **A round starts only from the map's latest generation**, never from the stale section that a read may be using. With a
  checkpoint, that stale section can be the genesis, and its retired elders could confirm it and deny every chunk.
- **"Not found" compares marks exactly.** A denial counts only for the generation in its reply, and only if that is the one
  confirmed. A read confirms only once every copy has denied, so one that finds its chunk never troubles an elder.
- **A retry offers the address first.** A holder that stored the chunk, and whose receipt was lost, gets no second payload.

## A busy section

A signature can be checked only against the state of its own generation, and a lookup gives only the latest state. So a
client can chase a busy section for ever. The test is `writes_are_confirmed_while_the_section_decides_entry_after_entry`:
96 entries in 30 s, in a section that grows tenfold meanwhile, and 24 writes.

| round | 60 ms round trip: median, slowest | 460 ms round trip: median, slowest |
|---|---|---|
| keeps the latest generation only, and asks again whoever is idle (03eb6eb) | 0.19 s, 0.43 s | about 8 s; one write unfinished |
| keeps every generation, and asks all elders as it looks the section up (318c9b8) | 0.20 s, 0.39 s | 2.4 s, 9.6 s |

We had expected the first to work at any distance, as it too fetched signatures and state side by side. Our reading of its
failure is that elders who had answered at different moments were asked again at different moments, so that their
signatures never met in one generation.

The far client is still slow: a round takes three round trips, and by then the holders may have changed. On 1 of 24 other
seeds, one of its writes was unfinished when the test ended. The elders could attach their state to the signature, which
would make it one round trip, at about 5 KB from each of 13. We have not built that.

## Reads

A read goes to one copy, chosen by measured time multiplied by the calls that we have there already. A spare must look three
times faster than a holder, since it may not have a new chunk yet. A late read is hedged after the mean plus four
deviations, as TCP times out, and the loser is cancelled and remembered as slow for 30 s. Five reads earn one hedge, so that
hedges cannot feed an overload. These constants are reasoned, and not yet tuned under load. [Stripes](striping.md) came later,
and keep estimates of their own.

Two mistakes that reading the code again found, each now with a test that fails without the fix:

- The budget of passes ran out in five seconds even while every call was hanging, so a read gave up after an outage of ten
  seconds without having asked again. Passes now go on while any node has yet to answer, up to 30 s.
- "Busy" counted as a sign that the chunk lay further out, so an overload sent each read round the whole section.

A third showed on real processes with uploads limited to 100 KB/s, where a chunk takes ten seconds. Four reads hedged to every
copy in turn, all links carried the same four chunks, and reads timed out. Backing hedges off would have slowed every read
that meets dead holders. Instead a hedge skips any node that is late with our other calls
(`hedges_do_not_pile_onto_links_that_are_slow_already`). A lone read from such holders still asked all of them, as the client
could not see that bytes were flowing. Stripes have ended that for long reads.
