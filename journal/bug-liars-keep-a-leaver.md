# A few liars kept a leaver for ever

**H6. Partly fixed.** One to three lying keepers, or full ones, kept a leaver waiting for ever, although enough honest nodes had its chunks.

Still open: in a network that was founded with fewer than two spares, two or three lying holders can still keep a node from finishing `node leave`. Expected to fail: `two_holders_that_give_no_proofs_do_not_keep_a_leaver_in_a_network_without_spares`.

| how it showed | cause | fix | test |
|---|---|---|---|
| One keeper always answers "busy". | Nobody fetched from a leaver while a neighbour that stays claimed the chunk. | Leavers are sources too. | `one_keeper_that_sends_no_copy_does_not_keep_the_others_from_leaving` |
| Two holders pass challenges, but give no proofs. | Only the next five were ever asked. | Once no chunk has got its proofs for 180 s, all the next keepers count. | `two_holders_that_give_no_proofs_do_not_keep_a_leaver_for_good` |
| Three holders deny having an extra copy. | Only six were asked. | The same. | `three_holders_that_deny_a_chunk_do_not_keep_a_leaver_with_an_extra_copy_for_good` |
| All but three of the next keepers are full. | The leaver looked no farther than the spares. | After the same 180 s, those who stand in for the full count. | `a_leaver_goes_although_all_but_three_of_the_next_keepers_are_full` |
| By reading: a holder in another section shows a generation that does not exist. | The next lookup had to reach the last generation that anyone had shown. | It need only get past the one that was asked about. | `a_false_generation_does_not_keep_the_next_lookup_from_finding_the_true_one` |

The first cause needs no liar. In one simulated run six of seven keepers left, and the seventh was busy with readers. It was the only source that anyone asked, and after ten minutes no leaver had gone.

Silent holders in another section were thought to keep a leaver too. `three_silent_holders_in_another_section_do_not_keep_a_leaver_for_good` passes with the old rule and with the new.

A trial fix counted its 180 s from the request to leave. But honest holders can take hours to fetch a leaver's share, and liars among the spares could then have let it go. So the time runs only while
four keepers seem to have some chunk, and starts again whenever a chunk gets its proofs.

**What is left.** With no spares, only the five next holders ever fetch a chunk. Two that pass challenges look usable to everyone else, so nobody stands in, and there are no four to prove it. With one spare it takes three.
The leaver keeps its copies and goes on serving. A fix would have to make others stand in on the leaver's word. It has not been tried.

**Cost.**

- Once a leave has stalled for 180 s, four liars among the nine next keepers could let the node go, where it took four of five. For an extra copy it is four of the first 15. Holders are still asked first.
- A leaver may leave a chunk only on those who stand in for full keepers. If those keepers then all get room, readers may miss the chunk until it has been handed to them, which is tried every 30 s.
- A liar that proves one chunk every few minutes can still draw a leave out, as a very slow holder would.
