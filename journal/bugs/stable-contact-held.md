# One stranger silenced a stable contact

**S9. Fixed.** A few hundred idle connections kept a node's stable contact from answering anyone in time.

**Cause.** It served 64 connections at a time, each for up to 5 s, in the order of their arrival.

**Fix.** It accepts every connection at once, and shares the 64 places by source, as for [handshakes](held-handshakes.md). One that gets no place is closed.

**Test.** `stable_contact_held`.

**Limits.** 64 sources can still hold all places. The node's own page still serves in turn.

**Cost.** Beyond 64 at once, a question is turned away where it used to wait. An answer takes one round trip, so that takes a large crowd.

## The attack

The script that first showed it passes. But the fix left one loop where there had been 64, and that slept for 5 s after any failed `accept`. On macOS and Windows a stranger should be able to cause one by resetting a
connection. Such an error no longer pauses it. `aborted_connections_do_not_silence_a_stable_contact` injects the error on Linux; neither of those systems was tried.
