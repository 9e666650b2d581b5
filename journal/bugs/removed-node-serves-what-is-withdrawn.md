# A removed node served what was withdrawn

**Who found it.** An independent test of the core.

**How it showed.** A node heard that it was removed, and was cut off before it had joined again. Over 25 s after a withdrawal, it gave the record to a `get` whose saved map still listed it (D82, D47).

**Cause.** Only a member counted as out of touch after 20 s of silence ([that rule](nodes-serve-what-is-taken-down.md)).

**Fix.** Every node does, but for the only member of a section.

**Test.** `nor_does_a_node_that_has_heard_of_its_removal_and_then_nothing`. The script exits with 1 before, and 0 after.

**Cost.** A node that is no member serves no reader while no member of its section talks to it, even if it has a last copy. It still hands that over.
