# `get NAME` gave up at once if its name's section was silent

**Fixed.** Found by an independent test of agreement. It failed after 9 s.

**Cause.** Its patience began with the first chunk.

**Fix.** See [the one rule of patience](put-into-gives-up-at-once.md). If no node has answered yet, the three other quarters of the addresses are tried.

**Test.** `the_first_chunk_is_waited_for_only_if_some_node_answers` and `commands_outlast_a_section_that_is_silent_when_they_need_it`.

**Cost.** With a dead ticket and no map, it fails after two lookups and not one.
