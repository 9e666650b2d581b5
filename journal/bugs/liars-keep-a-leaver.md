# A few liars kept a leaver for ever

**H6. Partly fixed.** One to three lying keepers, or full ones, kept a leaver waiting for ever, although enough honest nodes had its chunks.

Still open: two lying holders can keep a node from finishing `node leave`, by acting towards it as if they were too slow or too busy ever to take a chunk. Expected to fail: `two_holders_that_neither_show_a_chunk_nor_take_it_do_not_keep_a_leaver_for_good`, `two_holders_that_answer_nothing_do_not_keep_a_leaver_with_a_withdrawn_chunk`, `two_holders_that_answer_nothing_do_not_keep_a_leaver_with_a_rotten_withdrawn_copy`.
The last two are the price of [L24's fix](lying-spares-let-a-leaver-go.md#the-third-fix), before which a withdrawn chunk of another section was an exception.

| how it showed | cause | fix | test |
|---|---|---|---|
| One keeper always answers "busy". | Nobody fetched from a leaver while a neighbour that stays claimed the chunk. | Leavers are sources too. | `one_keeper_that_sends_no_copy_does_not_keep_the_others_from_leaving` |
| Two holders pass challenges, but give no proofs. | Only the next five were ever asked. | After a failed proof the leaver *reads* a part of the chunk. A holder that serves it and withholds its proof, three times in a row and for 180 s, is passed over as a liar. | `two_holders_that_give_no_proofs_do_not_keep_a_leaver_for_good` |
| Three holders deny having an extra copy. | Only six were asked. | The same. | `three_holders_that_deny_a_chunk_do_not_keep_a_leaver_with_an_extra_copy_for_good` |
| All but three of the next keepers are full. | The leaver looked no farther than the spares. | Once no chunk has got its proofs for 180 s, those who stand in for the full count. | `a_leaver_goes_although_all_but_three_of_the_next_keepers_are_full` |
| By reading: a holder in another section shows a generation that does not exist. | The next lookup had to reach the last generation that anyone had shown. | It need only get past the one that was asked about. | `a_false_generation_does_not_keep_the_next_lookup_from_finding_the_true_one` |

The first cause needs no liar. In one simulated run six of seven keepers left, and the seventh was busy with readers. It was the only source that anyone asked, and after ten minutes no leaver had gone.

Silent holders in another section were thought to keep a leaver too. `three_silent_holders_in_another_section_do_not_keep_a_leaver_for_good` passes with the old rule and with the new.

Two fixes that went by time alone were given up. A trial fix took any four keepers 180 s after the request to leave, and the next one after 180 s in which no chunk had got its proofs.
But honest holders can be slow for hours, and four liars among the spares could then have let the last true copy go.

**Holders that hide a chunk, and networks without spares.** A holder that told the leaver that it had not got the chunk yet was waited for. And without spares, nobody fetched the chunk in the place of a liar that only the
leaver had caught. Now, once no chunk has got its proofs for 180 s, the leaver *sends* the chunk to each next holder that lacks it, or says so. One that takes it three times within three minutes or more, and proves it at no time
between, lies. An adult takes such a copy from a node even outside its share, if it is among the first nine usable adults of the chunk's order and has room for spares. The tests are
`two_holders_that_hide_a_chunk_from_a_leaver_do_not_keep_it_for_good`, `two_holders_that_give_no_proofs_do_not_keep_a_leaver_in_a_network_without_spares` and `holders_that_take_a_chunk_and_go_on_denying_it_do_not_keep_a_leaver`.

**What is left.** Two holders that deny having the chunk, and also let each sending of it time out. Take two runs. In one they are honest, and their links are so slow that the chunk arrives neither by fetching nor by sending
until some time T. In the other they lie, and answer everybody just as those would, for ever. Nobody can tell the runs apart before T, and the promise is that a leaver waits in the first. As T can be any time, it waits for
ever in the second, unless the elders demote the two, as they do holders that take no writes. That argument does not cover liars that are slow towards the leaver alone, as those of the test are. Another member could ask them on its behalf,
and they could then be slow towards that one too, as [two refusers](two-refusers.md) are. That has not been tried.

**Cost.**

- A leaver that is stuck sends up to four chunks at a time, which a slow holder may be fetching already. Each liar costs it three sendings of each chunk.
- With fewer than four spares, any node can put extra copies of saved chunks on adults up to the ninth place. They use only the room for spares, and are the first to be deleted.
- Each failed proof costs a question, and for an extra copy also one whether the holder is full ([H21](leavers-starve-their-proofs.md)). Liars are caught chunk by chunk, so ones that let each request time out can draw a large leave out for hours.
- A leaver may leave a chunk only on those who stand in for full keepers. If those keepers then all get room, readers may miss the chunk until it has been handed to them, which is tried every 30 s.

## The attack

It broke the first fix, which had also reworded the promise. With five honest holders that were slow to fetch, leavers went on the proofs of four spares, and no holder had the chunk:
`leavers_wait_for_slow_holders_although_four_spares_have_proofs`. The promise has its old words again, and a holder is passed over only on evidence (`custody/inquiry.rs`). That leaves more of this bug open, as above.
Two full holders also kept the leaver of an *extra* copy until those 180 s were over. It now asks them: `spares_stand_in_for_the_full_holders_of_a_leavers_extra_copy`.

A second attack, on the sending of chunks, found no leaver that goes too soon: see [H21](leavers-starve-their-proofs.md#the-attack) for the runs. The tests of `…go_on_denying_it…` and `…without_spares` fail if nothing is sent, and pass on three other seeds.
By reading, the liars that are left need not let the sending time out. Any refusal of it does as well, such as "busy", as an honest holder may be that.
