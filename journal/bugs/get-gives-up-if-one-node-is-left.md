# `get` gave up in an outage that left one node

**Fixed.** Found by an independent test of clients and connectors. With all five frozen, it waited.

**Cause.** A node that is alone refuses reads, but answers lookups. That passed for a section which serves, and lacks the chunk.

**Fix.** Some member must also answer a read, if only to say that it lacks the chunk.

**Test.** `get_waits_for_a_section_whose_last_node_answers_lookups_and_no_reads`.

**Cost.** Five more small calls after a command's failed read, and at most 20.
