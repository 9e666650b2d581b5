# Nodes served withdrawn and purged records

**W10. Partly fixed.** A node served a withdrawn or purged record between two lists, while it lacked a list, and while it was cut off.

Still open: nodes that are cut off together, and a gateway that reaches only such nodes, go on serving a record that was withdrawn meanwhile, and a node that a purge's list cannot reach in time, as under a flood, keeps its copies until that has come. Expected to fail: `keepers_that_are_cut_off_together_serve_nothing_withdrawn`, `a_purged_copy_goes_within_20_s_although_the_list_does_not_get_through`.

**How it showed.** In outside reviews, a node that had slept through a purge and a later withdrawal gave the purged record while the purge's list was on its way. After a `steward withdraw` that was killed,
nodes that joined served all that had been withdrawn before. A keeper that was cut off together with a reader served the record after 21 s.

**Cause.** A node went by the last lists that it had whole, however old or empty. Nobody could pass an older list on, as only the newest is asked for.

**Fix.**

- The old list of withdrawals stays until the newest list of purges is whole, as a later one leaves out what is purged. Meanwhile the newest counts too.
- A section adopts the lists of takedowns as it does revocations, once an elder has them whole. Its members keep and fetch those. While the newest lists are incomplete, a node also refuses what the adopted
  ones have, and answers a stranger "busy" if it lacks the piece that would tell. Refusing whenever the *newest* list is missing would be simpler, but one killed command would then close the whole archive.
- A member that has heard from no member, and had no probe answered, for 20 s answers "busy" to a stranger's read, proof or fetch. The only member of a section does not, nor a node that has started alone on its owner's word (`node vouch`).
  At first only the probes counted, and two survivors that were not neighbours both stopped serving. So after 9 s of silence a node asks the member that it heard last, and after 40 s
  the others in turn (`node/touch.rs`). Asking those at once made a starved node dial 38 of 60 members in half a minute. Now it dials one more every few seconds from then on. Two such survivors may so serve nobody for a few minutes.

**Tests.** `a_purged_chunk_stays_refused_while_the_purges_list_is_on_its_way`, `a_node_that_lacks_the_adopted_list_serves_no_reader_until_it_has_that`, `withdrawn_served_by_new_nodes`,
`a_keeper_that_has_heard_from_no_node_for_20_s_serves_no_reader`, `the_last_two_nodes_of_a_section_get_in_touch_and_go_on_serving`.

**Cost.** One entry in each section for each withdrawal or purge, and up to 32 MiB more of lists on a node until that is decided. The last running node of a network serves no reader after 20 s, unless its owner vouches for it.
A member that lacks an adopted list serves no reader until it has that, or a quorum of elders says that it lacks it too.

## The attack

The fix had made a new bug. After a killed `steward withdraw`, one elder could have its notice adopted, and every member then refused all readers. A thief of the steward's key needed no elder.
Now a member that waits for a list asks the elders (`node/list_search.rs`). While a quorum lacks it too, the member goes by the last list that it had whole. A node that has just started asks only after 20 s.
One that has joined or slept may then serve earlier withdrawals, but that takes a thief, who could lift them, a lying member, who could serve them, or two killed commands. No format has changed: a reply's `lacks` now has the adopted lists too.
The tests are `one_elder_stops_no_read_by_having_a_list_adopted_that_is_nowhere`, `a_thief_of_the_stewards_key_stops_no_read_with_a_list_that_is_nowhere` and, with real processes, `reads_go_on_while_an_adopted_list_of_withdrawals_is_nowhere`.
By reading, members still refuse readers while a long list that the elders have is on its way, and a thief can sign one such list after another.

## Readers kept a purge's list from a slow node

The outside check's `purged` wakes a node on a link of 20 KB/s while three readers come and go. It kept its purged copy for over 20 s, although the list of 96 KB needs five. It was first thought that the readers' own calls
filled the link. But every client pushed the pieces that it had to each node that lacked them. So each new reader fetched the list elsewhere, and began to send it to the slow node, beside that node's own pull.

Now only a client that announces notices pushes their lists. With that change alone to how lists spread, `purged` passes at the seed at which it had failed in every earlier run. Test: `a_client_pushes_a_list_only_when_it_is_told_to`.
The cost is that a list which only some gateway has is no longer handed to nodes that have other members to ask. The steward's command must be run again.

## The second attack

That pass was luck: `purged` has since failed twice at the same seed. Nothing was served, but the copy was still there after 20 s.

One cause is fixed. A piece was one call, which was given up after 10 s with all that had arrived. So under about 14 KB/s a full piece never came. The node still asks the next peer after 10 s, but keeps the first call
for a minute. Test: `a_list_gets_through_a_link_on_which_a_piece_takes_over_ten_seconds`, which fails without that. It costs up to six calls for one piece at once.

**That has not cured `purged`.** With it, the copy went in time in one of four runs of the scenario's slow half. A count of packets shows why. The readers alone send one to three times what the link carries, and the members up to
fifty times, in bursts. Without readers it went in time in one of four, so the members' traffic is enough. The link there drops at once and has no delay, so lost packets are sent again within a millisecond.
Having the kernel pass packets one by one did not cure it either.

Both arguments below were checked by a second reader, and hold. The first rests on the promise that a section without a quorum still serves its bytes.

## The third attack: why the link was full

A trace of each packet showed the cause. A member's window of four packets left as one burst, and was dropped. Its probe of 88 bytes got through and was acknowledged, and the burst left again, every 28 ms.
So the probes of a few members used up the link, and hardly a full packet got in. Three things have changed.

- **A path that loses most of its packets slows down** (`quic/brake.rs`). After two such looks in a row it is paced at twice what gets through, and at least 4 KB/s. Each good look doubles that.
- **Repair makes way.** While a purge's list is missing, a node begins no reconciliation and no fetch, for at most 20 s.
- **One call for a piece.** The second attack's fix asked one more peer every 10 s, and the calls shared the link: the same 96 KB came twice. And a later notice with another list made a slow call begin again, for ever if those kept coming. Now a call is kept while its peer
  sends 1 KB/s. Every 10 s another peer has 2 s to give the piece, in case the first is slow on purpose.

The seconds until the copy was gone, in the slow half of `purged` with its readers, on a machine with a load of over 100. They are counted from a second before the node starts, and the count ends at 23.
In the trials, "one call" had no rival.

| with | seconds |
|---|---|
| none of them | over 23, twice |
| the brake | 21.4 |
| the brake, and repair making way | 15.8 |
| the brake, and one call | 21.1, 15.4, 10.8 |
| repair making way, and one call | over 23, three times |
| all three, as a trial | 8.9, 10.1, 16.2, 11.8 |
| all three, as they are now | 11.0, 19.1, 9.3 |

The whole of `purged` then passed at seed 1 in three runs of three. But the margin is thin at times. In the slowest run the first peer lost all of its packets for seconds, backed off, and was given up only after 10 s. More readers than three would still hold the list up.

**Tests.** `a_path_that_loses_nearly_all_is_slowed_down_until_that_ends`, `repair_makes_way_for_a_purges_list_but_not_for_long` and `later_notices_do_not_make_a_slow_piece_begin_again`, one for each change.
Each was seen to fail without it. No test shows that calls no longer share the link, or that a rival wins. Nor has any in CI the whole case: the simulator has no QUIC and passes lists on at once, and on real processes the 20 s would depend on the machine.

**Cost.** A purge whose list is nowhere puts off every node's repair by 20 s, and again after each restart. A path that was slowed down takes up to about four seconds to be at full speed again.
A member that trickles a piece can hold it up for a minute, and not for 10 s, at a node whose link needs over 2 s for it. No format has changed.

## The fourth attack

It went for the three changes above, and for a later one that was to take the turn from a peer that trickles. **The fetching was broken four times**, and each test here failed before it was rewritten.

- Lists did not get from one section to the next, which is [W29](lists-do-not-cross-sections.md).
- A trickler got a second minute if another peer had connected meanwhile, as the turn was a place in a row that had grown. So `a_peer_that_trickles_a_piece_loses_its_turn` failed *with* its fix. The turn is now the last key asked.
- Each new notice left the turn where it was, also with a peer that had no list. So a thief of the service's key could hold a list up (`a_stream_of_the_services_notices_holds_up_no_list`).
- Whoever gave a piece was asked for the next. One member could so take nearly 10 s for each of 128 (`a_peer_that_gives_each_piece_late_holds_up_only_its_share`). Now the turn moves on after every piece.

By reading, one member can still hold a piece up for 12 s when it is its turn, or for a minute on a slow link. And a peer gives later notices before any piece, so a thief whose notices come more often than once
in a round trip, and reach all of a node's peers first, holds its lists up until the root has replaced that key.

**Repair's making way held,** by reading. Only the root's notice or a restart begins the 20 s, and no later notice prolongs them. A newcomer or a growing adult cannot call itself ready meanwhile, as it has not heard
its neighbours. The pause is under half of the time after which a holder counts as shirking.

**The brake held,** by reading. It is one path's, so a peer that withholds acknowledgments slows only itself. Probes of the MTU do not count as losses, and the least rate carries a piece within its minute. Two costs were not recorded:
a path that goes quiet stays slow until it is next used, and then needs its four seconds. And a flood of half a second can slow the busy paths to its victim for those four.

## Narrowed to those whom nothing reaches

Two cases were counted with this bug, and need not have been.

- **Nodes that come back together** now [look for the notices that they have missed](section-serves-a-withdrawn-record-as-it-returns.md).
- **A client that reaches both sides** gave the cut-off nodes the notice, but they took lists only from nodes, and so went on serving. A node whose peers have lacked a piece for 8 s now asks a client that has shown it,
  for 2 s at a time. One such reader or gateway is then enough, if it stays connected for that long. Test: `nodes_that_are_cut_off_together_get_a_list_from_a_client`.

`record/known-two-nodes-and-a-gateway-serve-what-is-withdrawn.py` still fails. Its gateway reaches two nodes of ten and nothing else, which is just what it sees with 80% of the nodes dark, where it must serve.
Three rules that would close it were weighed against that, and not built. Each refuses in a blackout too: demanding a quorum, demanding a third of the adults, and demanding an answer from another section.

## Why no fix is possible

**Nodes that are cut off together.** Let G be some members of a section, too few for a quorum, with a reader beside them. In run A all other nodes die at time t, and nothing is ever withdrawn. In run B all other nodes
and the steward are cut off from G and the reader at t, and the steward then withdraws a record that G has. Nothing from outside reaches G or the reader after t in either run, so they see the same messages at the same
times, and answer alike. In A they must serve the record, as a section without a quorum goes on serving its bytes. So they serve it in B. No rule at the nodes, a gateway or a client can differ between the two.

One can only choose which promise to break. A lease that the steward or a quorum renews would refuse in both runs. Or `withdraw` could wait for every keeper, but that changes what the command says, and not what G serves.
The rule for a node that hears nobody at all is that same choice, made for a G of one.

**A list that does not get through.** Take two runs that differ in whether the purge has a certain chunk, in both of which the node gets the signed notice and no piece. It sees only the hashes of the pieces, from which it
cannot tell. In the run where the chunk is not purged it must keep its copy, which may be the last. So it keeps it in both, and it serves no reader meanwhile. A flood by others can still hold a list up on a slow link,
as the packets are dropped before the node sees them.
