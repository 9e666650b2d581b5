# `put` waited ten minutes for a network of which no node answered

**H10. Fixed.** With a saved map, `put` waited out its patience on a dead network, although it should end at once.

**How it showed.** With all nodes frozen, `put` was still "waiting for the root section" after 200 s. Without a map it ended in 5 s.

**Cause.** A write said that nobody answers only if its map lacked the section. With a saved map it said "too few holders", which is worth waiting for.

**Fix.** A write says that nobody answers if none of its calls has been answered, and its last lookup has heard from no node either. A `put` that has saved something goes on waiting, as before.

**Test.** `put_waits_for_a_dead_network`.

**Cost.** An upload through a gateway that reaches no node now fails after 15 s, and not after a minute.

## The attack

The reviewer's script passes. By reading, a `put` that has saved something still waits through an outage.
