# What stolen keys and many sources can still do

**S20. Partly fixed.** Strangers at many addresses could stop reads and writes, a used invite lets its thief take a volunteer's place, and the thieves of the service's and the steward's keys do harm that a new key does not undo.

Still open: a stolen invite takes a sleeping volunteer's place, whoever has both of the checkpoint's keys misleads new parties and loses their writes, and a section that the steward's thief has captured needs a re-founding. Expected to fail: `a_used_invite_lets_no_thief_take_a_sleepers_place`, `a_checkpoint_by_both_stolen_keys_misleads_no_new_party`, `a_checkpoint_by_both_stolen_keys_loses_no_write_of_a_publisher_who_reaches_honest_nodes`, `replacing_the_key_wins_back_a_captured_section`.

[SECURITY.md](../../SECURITY.md) has each in full. Three of them had tests that asserted the bug as if it were right, and those assertions are now the expected failures.

| | cause | what a fix would take |
|---|---|---|
| many sources | A reply or an upload holds its room until it has all moved. | It is fixed, for [readers](#the-flood) and for [writers](#slow-writers). |
| a used invite | An address that is free goes to any key that has the invite, as a volunteer with a new disk has a new key. | Invites that name their node, which exist, as the only kind. |
| the service's key | A party without a map has nothing else to trust. | It is fixed for one stolen key, by [a second signature](#a-second-signature). |
| a captured section | A removal is an entry, and the thief's elders decide none. | A re-founding is the cure, and works. |

## The flood

A reply holds its room until the reader has it, and a node has room for 28 whole chunks. So 28 sources that each read one slowly had the next reader refused. No rule for [displacing them](many-sources-that-each-hold-a-little.md#what-is-left-of-s20s-flood) works.

**Fix** (`net/pieces.rs`). A node that has no room tells a source that holds none to ask for pieces of 48 KiB, one after the other. Each is a call of its own, and takes its room from whoever has more. There is room for
one piece for each of the 512 connections that strangers may have. To send the pieces on one stream was rejected: QUIC does not say when a part of a stream has arrived, so a reader could still make the node hold all of it.

**Tests.** `many_sources_that_each_read_one_chunk_slowly_do_not_keep_a_reader_out` was the expected failure, and is otherwise unchanged. In `nor_do_slow_sources_that_keep_asking_keep_a_gateways_reads_out`, which also fails without the fix, a hundred sources ask anew
whenever they lose their room. `slow_readers_from_many_sources_at_every_keeper_do_not_stop_get` floods every node of a real network, and without the fix `get` fails.

**Cost.** A chunk then takes 22 round trips, and the node reads and checks all of it for each. That holds in an honest crowd of over 28 addresses too, where the reader was sent to another copy at once. A gateway is one source, so under a flood it is sure
of only one read at a time from that node. A node with an allowance sets the chunk aside twice from the hour's budget. There is one new code for ending a stream, and a call for a piece has its offset as its payload. The simulator has no such room, and no pieces.

**Limits.** Only reads go in pieces: an audit's proofs and another section's repair can still be refused. With over 512 sources, connections are what runs out.

## Slow writers

An upload holds its room, and one of 16 wide windows, from its first byte. So 16 sources that each wrote slowly had the next writer refused. A chunk's stamp does not tell them from publishers, as anyone can copy one.

**Fix** (`net/pass.rs`). Before its first upload on a connection, a publisher shows a *pass*: a stamp on that connection's key. If its grant is live, its uploads have room for four chunks that no other stranger can take, beside the
common room. And they go on with a narrow window if no wide one is to be had.

**Tests.** `many_sources_that_each_write_one_chunk_slowly_do_not_keep_a_writer_out` was the expected failure, and its writer now has a grant. `nor_do_those_that_show_a_homemade_or_a_revoked_grant`,
`publishers_share_the_strangers_room_too` and `a_pass_has_its_committed_bytes_and_is_only_for_its_own_key` guard the edges. `slow_writers_from_many_sources_at_every_node_do_not_stop_put` floods every node of a real network. With no pass shown, the first two fail, and the last had not ended after four minutes, where it takes three seconds.

**Cost.** One more round trip before the first upload on each connection, which was not measured. Up to 4 MiB more for a node. Under a flood, four chunks at a time and 64 KiB in flight for each publisher at that node. A ping may now have a payload.

**Limits.** Whoever has a live grant can flood as before, until it is revoked. Another section's repair shows no pass. The simulator has no such room, and no passes.

## A second signature

One online key signed the checkpoint, and every party without a map started from whatever it said. Its thief could lead them into a network of its own, even if they also reached honest nodes.

**Fix** (`notice/service.rs`, `client/checkpoint.rs`). The service now only *proposes* a checkpoint. The same command runs on another machine with `second-key`, and a map of its own. It countersigns a proposal only if each point in it is
in the history of every section that has its addresses and that a quorum has just confirmed: no more than 512 entries back, and not before the last checkpoint. Where no quorum confirms, the point must be the last checkpoint's. It fetches those entries by hash. Maps go by countersigned checkpoints alone.

- **Both steps are notices of the service's series,** so the two machines need no way to each other. The upper half of the number is that of the countersigned checkpoint, which both keys have signed. So one key can neither take that checkpoint away nor bring an earlier one back.
  Either would have sent new parties to a past that retired keys can sign.
- **The root vouches for the second key** in that key's file, and each checkpoint carries that word. So the genesis, tickets and entries are as they were. `replace-key service` replaces both keys.

**Tests.** `a_false_checkpoint_misleads_no_new_party` and `a_false_checkpoint_loses_no_write_of_a_publisher_who_reaches_honest_nodes` were expected failures, and are otherwise unchanged. The second has no true checkpoint, so it also needs
[a fix for the founder's key](retired-founder.md#a-new-party-that-hears-of-no-checkpoint). `a_false_checkpoint_after_a_true_one_loses_no_write` does not.
`the_second_key_refuses_a_thiefs_checkpoint_and_the_service_notices_it` runs both signers against the thief. `neither_key_alone_alters_a_checkpoint…` tries each key with each number. `audit/tests/checkpoints.rs` tries every moment of a
history with splits and a merge, and each field of a point.

**Cost.** The staff run a second process, on a second machine. If either stops, there is no new checkpoint, and proofs grow. A checkpoint counts up to ten minutes later, and the second signer looks up every section each ten minutes. A notice holds two checkpoints
while a proposal waits, so it has room for about 2,700 sections, and not 5,500. Nodes fetch two notices a day. The notice's format has changed, and an earlier checkpoint counts for nothing: a folder without `second-key` gets one from `replace-key service --trust-map`.

**Limits.** The thief of one key can keep new checkpoints from coming, until the root replaces the keys. The thief of both can do all that the thief of one could, and the steward's folder has both. No number of signatures ends that, as the next section shows.

### The attack on it

Another developer broke it in three ways, by running. Each is mended, and its test fails without that.

- **The service's key alone had a checkpoint countersigned that kept new parties out.** Each point was true, but one half was from before a merge, and the other from after the next split. No proof then gets past that merge. The thief could wait for such
  a day, as a last point could be repeated for ever. Now no point may come after an entry that follows another point, and a repeated point is checked like any other if its section is confirmed
  (`no_mix_of_true_points_is_countersigned_that_keeps_new_parties_out`).
- **With one captured section, the service's key had a false point for all addresses countersigned.** Only the section with a point's first address was asked, and captured elders can give their entry any parent. Now each section
  speaks for its own addresses (`a_captured_section_bears_out_no_point_for_the_addresses_of_another`).
- **The second key alone brought an earlier checkpoint back.** Its thief let proposals pile up and countersigned the first. The service then used the later numbers again, so an old proposal could outbid a new one. The service now counts on from the last number
  in its folder (`the_second_keys_thief_brings_no_earlier_proposal_back`). By reading, one that has lost that folder can still use a number twice.

The rest of this part has since been [mended](../checkpoint-fallbacks.md).

**Open at the time.** The first of these still works while the half that is repeated has no quorum, as the second signer then has no history to check it by. An honest service can sign the same. It loses nothing, and the next checkpoint
with that section ends it. A point does not say which split made its prefix, so a fix needs another format. None was tried.

**One point holds up the whole checkpoint,** as a further attack showed by running. Nothing is lost, but proofs grow, and elders who retire meanwhile can still raise an alarm. A re-founding ends both cases.

- A captured section confirms one state to the service and another to the second signer (`a_captured_section_blocks_no_checkpoint_of_the_others`). A fix would let the second signer keep the last point in place of one that it doubts, which takes another format. None was tried.
- A section splits, and one half loses its quorum before the next checkpoint. The service repeats the point from before the split, which the other half no longer bears out once it is 512 entries on (`a_half_that_is_lost_after_a_split_blocks_no_checkpoint`).
  This came with the first mend above. To let that point pass unchecked would again sign mixes that keep new parties out, which is worse.

Otherwise honest proposals were countersigned at each moment of a split and a merge, with either half unconfirmed, unless they would have kept new parties out, and after a re-founding (`an_honest_proposal_is_countersigned…`).
By reading, one that a re-founding overtakes is refused, and the next comes a day later.

**By reading.** The steward's key signs no part of a checkpoint, but the steward's *folder* has both keys.
No unit in `dist/` runs a signer. The fuzzer's crate compiles, and its seeds were not run. Nor was `upkeep.py`.

## Why no fix is possible

This is for the three stolen keys. From here on, "the service's key" stands for all keys that a checkpoint needs, and the attempts are from the time when that was one. [The next section](#attempts-that-failed) has the code that was tried. Each argument holds only under the promise that it names, and says what could still be narrowed.

**A used invite.** Take two runs in which a volunteer's node goes silent and is removed, and a node with a new key then brings its invite. In one the volunteer has lost his disk, and in the other a thief has the invite. The invite is all
that the volunteer still has, so the messages are the same. A wiped node must be admitted again, so the thief is too. A secret that the thief lacks ends that, and the invite that names its node is that.

The place could still be given back when the sleeper wakes, by a rule that the earlier key wins. That is not ruled out, and was not built. It needs a proof of the earlier admission, which a section forgets after 32 entries. And it gives the place to whoever
finds a volunteer's old disk, or starts a backup of it, as that run is the same as the sleeper's waking. Today the sleeper says that its invite is in use, and `steward reissue` ends it.

**A false checkpoint.** A new party has the genesis and the root's notice, and nodes have dropped the old proofs. Take two networks with that genesis, each with a checkpoint by the service's key, and let the party reach one alone. Which is the true one
depends only on who held the key when it signed, and no message shows that. It must accept the true one, or no new party gets in, so it accepts the false one. A proof from the genesis would not help: the founder's retired key can
sign one for the false network, as in the test, and that is why there are checkpoints. A second signature only changes how many keys must be stolen.

The expected failure, now `a_checkpoint_by_both_stolen_keys_misleads_no_new_party`, shows less than that: the party reaches only true nodes, and is kept out. It could fall back on an earlier checkpoint or on the genesis. But the false network's nodes can equally fail to connect with a true checkpoint,
and the party would then fall back on a past that retired keys can sign. That turns a refusal that needs the service's key into lost writes that do not.

**A captured section.** The thief's elders are over a third, and vote for nothing. By promise 3, every entry needs a quorum of the sitting elders, so none removes them. Nor may the others go on alone once the key is replaced: that run
is the same to them as one in which those elders are cut off with a quorum, have not heard of the replacement, and still decide entries and confirm writes. So it takes a statement by the root that ends their term and names who follows, with the
loss of what they have decided meanwhile. That is a re-founding, which works (`a_section_that_the_thief_has_captured_is_won_back_by_a_re_founding`). `replace-key` could only run it unasked.

## Attempts that failed

None of these was kept.

**A false checkpoint, and a party that reaches an honest node.** That does not help it today: any proof that connects wins, and the write is lost (`a_false_checkpoint_loses_no_write_of_a_publisher_who_reaches_honest_nodes`). Two rules were built into
the resolver. In both, a client whose anchor is from a checkpoint first asks all of its ticket's nodes. They were run in the simulator, with a ticket of one honest node and two that show an invented section:

| rule | the checkpoint is the thief's | the checkpoint is true |
|---|---|---|
| today's | misled | gets in |
| one proof that does not connect is a veto | refused, as it should be | **kept out** |
| most proofs must connect | **misled** | **kept out** |

The last column is `one_honest_node_lets_a_new_client_in_from_a_true_checkpoint`. With the veto, any one liar in a ticket keeps all new readers out, and needs no key for that.

No better rule can come from the honest node's answer alone. To the client, an honest node that disputes a false checkpoint looks like a liar that disputes a true one. It could add an earlier checkpoint and its proof from that, but a liar with retired
elders' keys has those too, and checkpoints exist so that such keys stop nobody. Nor do the numbers tell which is recent, as the thief chooses its own.

Two narrowings remain, and neither ends the bug. The majority rule helps where most of a ticket is honest, at a price: see [below](#a-majority-for-writes-alone). And the service could sign that its key is stolen, on which clients would refuse to write. That was not built.
It would come up to ten minutes late, and the thief could sign the same, and so stop every publisher that has ever started from a checkpoint, which today it cannot.

**A used invite.** A section was made to refuse an address to any other key than its last, while it remembers the departure. The thief then stays out, and `a_used_invite_lets_no_thief_take_a_sleepers_place` no longer fails.
But so does a volunteer with a new disk: in `s13_elders_with_an_old_disk_and_with_none…` the wiped node was still outside after over an hour, and `s09_an_equivocator…` failed in the same way. And the thief need only wait for 32 entries.

## The attack

A second developer went through the three arguments, by reading.

- **The used invite.** That the thief is admitted cannot be avoided while a wiped node must be. That it *keeps* the place could be, and no attempt had been made. But a node's journal holds its invite beside its key,
  so whoever has the invite from a disk has the earlier key too. "The earlier key wins" would give that thief the place of a volunteer who is running, where today it must wait until he sleeps. It would help only against one who has the invite from a letter.
- **The false checkpoint** holds for a party that reaches only the thief's nodes. For one that reaches only true nodes, it shows that the obvious fix does harm, and not that there is no other.
- **The captured section** holds as it stands.

A third developer attacked the pieces.

- **A reader that had been let in was still refused,** by running. Others' pieces take their room from whole chunks, and the one who lost it was told "busy". It is now offered pieces too
  (`a_reader_whose_room_is_taken_for_others_pieces_goes_on_in_pieces`, which fails without that). It begins again at the first byte. An honest crowd of over 28 addresses met the same.
- **Wrong bytes,** by reading: pieces are put together below the client, which checks the whole as it does any reply.
- **The disk,** by reading: a call for a piece past the end has a whole chunk read, for an empty answer. So has a plain read that is cancelled, or refused for want of room, so a stranger gains nothing new.

A fourth developer attacked the pass, and did not break it.

- **A pass is no chunk's stamp, nor the reverse.** Its subject is a keyed hash, and a chunk's address is a plain one (`a_pass_is_no_chunks_stamp_even_if_the_chunk_is_what_was_hashed_for_it`). By reading, the three places that check a stamp
  without hashing the chunk store nothing new: the disk has hashed it, an audit goes on to ask for a byte, and `stamped_by` asks only about addresses that it is given.
- **Honest uploads,** by running: four at once through one narrow window under the flood, one that waits behind a pass whose answer never comes and whose call is cancelled, and one to a node that has restarted.
- **By reading:** a pass that is refused or revoked leaves the upload with the common room, as before. A gateway's endpoints each stamp their own key. Relays and forwarders were not run.
  A connection keeps its first grant, so a client that changes grants has no room of its own until it connects again.

A fifth developer read the false checkpoint's argument and attempts again. The argument holds for a party that reaches only the thief's nodes. For a publisher who also reaches honest ones, the attempts were real, but three fixes were untried:
a majority for writes alone, an anchor in the ticket or the grant, and a second signature. A sixth built the first.

## A majority for writes alone

**It was not kept, as one member with no stolen key could then keep new publishers out.**

**What was built.** Readers got in as today. Before its first write or version in a section that rests on a checkpoint, a client walked there from each of its ticket's nodes, on disjoint paths, and asked the node at each end which
elders sit. It refused to write if at least two paths, and at least half of those that ended, named other elders than its map. One was never enough, so that no single liar would have a veto. A node counted on one path only, and an answer
stood until that path gave another. The saved map remembered which sections had passed. Members and stable contacts began no path, as the thief can choose those.

**What it did well.** `a_false_checkpoint_loses_no_write_of_a_publisher_who_reaches_honest_nodes` passed in its one run, with `--patience 15` added so that the refused `put` ends. The simulator's `years` and `maps` tests passed. It also held back a write
to a section of which the ticket names no node, and a version. With 70 nodes in four to six sections, a ticket of eight, and twelve seeds that all agreed:

| the ticket has | the checkpoint is the thief's | the checkpoint is true |
|---|---|---|
| one or three liars | refused, as it should be | saved in under a second |
| one liar, and four dead nodes | refused | saved in 5 to 7 s |
| two liars, and four dead nodes | not run | **kept out** |
| five liars | **misled** | not run |

A ticket of one honest node and one of the thief's was misled too. No count can mend that, as it looks like one liar under a true checkpoint.

**What broke it.** Disjoint paths are not independent. They go by routing tables, whose [entries are unproved](../maps.md), and a member that is asked the way can name any key at any address. So one member ran eight keys that had no invite.
All nine answered each `FindNode` with those keys, at addresses next to its target, and each lookup with an invented section. They took over routes, and several paths then ended in the one liar. All of the ticket's nodes were honest and alive.
A new publisher wrote one chunk to each section, after 10 minutes of that and after 70:

| | a ticket of eight | a ticket of four |
|---|---|---|
| a true checkpoint: networks of 70 to 201 nodes in which a write was still refused after 40 s | **2 of 14** | **5 of 14** |
| the same without the rule, in the six of 70 nodes, which had five of those seven cases | 0 of 6 | 0 of 6 |
| a false checkpoint, after an hour in those six: writes that met the thief and were let through | **1 of 10** | **2 of 9** |

So the rule stops most of this thief's attempts, but gives every member a way to stop new publishers, and nothing shows who it is. Routes that are taken stay taken, so by reading months would be worse than an hour. A lookup survives that
today because it needs only one honest path. Counting only what the ticket's nodes say of their own sections would be safe from it, and is no fix: the thief falsifies a section in which they have none.

## What is left to try

These would narrow what the thief of both keys can do. None of them is shown to be impossible, and none has been built.

- **An anchor in the ticket or the grant.** It was only imitated in the simulator, by a saved map. While proofs reach back to it, one honest member protects the client (`s48_a_false_checkpoint_moves_no_node`). With one from before the proofs that nodes keep,
  a ticket of two thieves and one honest node was **misled**. And under a true checkpoint, one liar beside one honest node **kept the client out**, as it does today any client whose map is that old and whose members have all gone.
  So an old anchor would have to count for nothing, and the fix would last a month. It must name every section, or the thief takes another: 70 bytes each, or 45,000 characters for 400, which is no word to paste.
- **The service signs that its key is stolen.** By reading, that saves no write of the first ten minutes, and none under a checkpoint that is shown only to its victims. So the expected failure would stay.
- **A dispute that needs proof.** Each node would keep the last checkpoint that its history has passed through. A publisher would refuse if it is shown that one, a proof from it, and a quorum that confirms a state which contradicts the newest. Homemade keys
  cannot do that, and one honest path would be enough. But a quorum of retired elders can, so it gives up "retired elders stop no writes". It does nothing before the first true checkpoint, which is the expected failure's case.
- **Routes to proved members only,** after which the majority above could be tried again. Each node would have to follow the history of every section that it has a route to.
