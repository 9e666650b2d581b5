# One liar keeps a client with an old map out

**H26. Open.** One live contact is to be enough, and whoever has been away for a month is to start from the checkpoint. A liar beside that contact prevents it.

Still open: a client whose saved map is over a month old, and names no node that is still there, is kept out while half or more of the nodes that it reaches lie, until it gets a fresh ticket or its saved map is deleted. Expected to fail: `one_honest_node_lets_a_client_with_a_month_old_map_in_from_a_true_checkpoint`.

**How it showed.** In the simulator, while trying [a fix for false checkpoints](stolen-keys-and-many-sources.md). With a ticket of one honest node the client gets in. With a liar beside that one, ten lookups in a row fail.

**Cause.** A client gives its map up for the checkpoint only if most of a lookup's paths end in a proof from there (`lookup/fallback.rs`). One against one is no majority.

**Not fixed.** That majority is what keeps a thief of the checkpoint's keys from moving a client that has a map. One honest node and one liar under a true checkpoint look like one thief and one honest node under a false one, once proofs no longer reach back to the map.
So the client stays out, which gives no wrong answer. A client without a map gets in (`one_honest_node_lets_a_new_client_in_from_a_true_checkpoint`), and has no such protection.

**Since a checkpoint needs [two keys](stolen-keys-and-many-sources.md#a-second-signature),** the majority guards only against the thief of both. Taking the checkpoint on one path's word would end this bug, and would let that thief move a month-old map with
one node, and lose its writes (`a_checkpoint_that_most_paths_do_not_bear_out_is_not_taken` forbids it). The two runs still look the same, so one must be chosen, and we keep the refusal.
