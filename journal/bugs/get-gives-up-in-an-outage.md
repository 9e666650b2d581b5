# `get` gave up in outages that it should outlast

Found by the last check's mixed storm, and then by independent tests of the core and of the clients. Each showed as "no node has chunk …; check that the link and the ticket belong together".

| when | cause | fix | test |
|---|---|---|---|
| The holders were cut off from the elders and removed, but still answered the reader. | They counted as present, and a read asks only members. | Whoever is no member is away. | `holders_that_were_removed_are_away_although_they_answer` |
| Two nearer nodes had come since the holders went. | Their "not here" took two of the five places. | The nearest five are also judged without those who came later. | `nearer_nodes_that_have_come_since_do_not_speak_for_holders_that_are_away` |
| The outage ended just after the first read had failed. | The first chunk got one read only. | That exception is deleted. | `the_first_chunk_is_read_again_if_an_outage_has_only_just_ended` |
| No node had answered since `get` began. | It rightly gave up after 37 s, but blamed the chunk. | It says that no node answers. | `the_first_chunk_is_waited_for_only_if_some_node_answers` |

Each test fails without its fix. In the storm's record all five holders were in one group behind a partial cut, and joined again as it healed. That fits the first case.

The tester's script of the third case still fails, as its `get`s begin while all nodes are paused, and some meet the fourth.

**Cost.** A wrong link takes two reads. A chunk that four of its holders have taken away for good is waited for, ten minutes, in more cases.

## Forgotten holders

**Open.** A section remembers a departure for 32 entries. After 36 versions and a join, `get` no longer knew that the holders were away, and failed in 0.1 s.
No fix was tried: a longer memory changes the state that all nodes must agree on, and waiting for every missing chunk would make each wrong link take ten minutes.

`holders_are_waited_for_however_many_entries_have_passed` is expected to fail.
