# What stolen keys and many sources can still do

**S20. Open.** Strangers at many addresses can stop reads, a used invite lets its thief take a volunteer's place, and the thieves of the service's and the steward's keys do harm that a new key does not undo.

Still open: a flood from a few dozen addresses gets a node's readers refused, a stolen invite takes a sleeping volunteer's place, a stolen service's key misleads new parties, and a section that the steward's thief has captured needs a re-founding. Expected to fail: `many_sources_that_each_read_one_chunk_slowly_do_not_keep_a_reader_out`, `a_used_invite_lets_no_thief_take_a_sleepers_place`, `a_false_checkpoint_misleads_no_new_party`, `replacing_the_key_wins_back_a_captured_section`.

[SECURITY.md](../SECURITY.md) has each in full. No fix was tried. Three of them had tests that asserted the bug as if it were right, and those assertions are now the expected failures.

| | cause | what a fix would take |
|---|---|---|
| many sources | Sources that each hold a little [now make room](bug-many-sources-that-each-hold-a-little.md). But readers are anonymous, so 28 sources that each read a chunk slowly are as good as readers. | Replies that are read from the disk as they are taken, or room that is kept for readers with a credential. |
| a used invite | An address that is free goes to any key that has the invite, as a volunteer with a new disk has a new key. | Invites that name their node, which exist, as the only kind. |
| the service's key | A party without a map has nothing else to trust. | A second signature, or a proof from the genesis beside each checkpoint. |
| a captured section | A removal is an entry, and the thief's elders decide none. | A re-founding is the cure, and works. |
