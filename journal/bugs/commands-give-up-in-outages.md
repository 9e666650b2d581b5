# `get` and `put` gave up too soon in outages

**Fixed.** Found by an independent check of a storm's record against D158 and E19. 0.4.0 fails in each case too.

| how it showed | cause | fix | test |
|---|---|---|---|
| With all of a chunk's keepers off, `get` failed within seconds. | It waited only if the five nearest nodes were all silent. A joiner or a small disk among them answered that it had no copy. | It goes by the holders, and waits if four are silent, as a write needs only four. | `get_waits_for_holders_although_the_one_that_answers_lacks_the_chunk` |
| `get` waited out an outage of 70 s, and 9 of 24 then failed. | Holders that have been removed answer before they are members again, and a read asks only members. | It goes on for a minute after they were last away. | `holders_that_answer_again_get_time_to_be_admitted` |
| `put` failed after 15 s if it reached only nodes that were behind its saved map. | Its first question, for the takedowns, did not share the commands' patience. | It does, also in `audit`. | `put_waits_for_nodes_that_are_behind_its_map` |

The first form of the last fix reached no `put`, whose client got its patience only later. A test of the fix showed that.

**Cost.** `get` of a chunk that is really lost takes ten minutes to say so, if four of its five holders have lately gone. Two joiners among the five still end the wait.
