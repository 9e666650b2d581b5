# A lookup gave up with known nodes unasked

**Fixed.** Found by [reading the wider lookups](../checks/0.6.0-late-mends.md).

**Cause.** A stable contact's answer cut a lookup's starting points to 64. A lookup whose 64 calls all failed within 12 s ended before it could widen. And each try past that limit used a starting point up, without asking it, which the new test showed.

**Fix.** A lookup keeps all its starting points, and a client's widens as soon as all its calls have failed.

**Cost.** A client with no network at all makes a few hundred calls that fail at once, in place of 64.

**Tests.** `a_lookup_still_widens_after_a_stable_contact_has_named_nodes` and `a_lookup_whose_calls_fail_at_once_asks_all_the_nodes_that_it_knows`.
