# Eight addresses used up a node's allowance

**S17. Fixed.** Each source could move three quarters of the hour's budget in rubbish, which counted as reading, and nothing bounded their sum.

## How it showed

With 500 GB, eight sources that sent until they were shut out left a reader no chunk in that hour. If they did so every hour, the node stepped aside after 584 hours, and with a hundred after 50.
No chunk was lost, as stepping aside hands over first.

## The cause

`Allowance::shuts_out` looked at one source alone, and did not tell the chunks that it was given from what it sent unasked.

## The fix

A stranger's bytes are now of two kinds. Its *share* is chunks, other answers, and uploads that the node has stored, with a sixth more for headers. That comes from the readers' budget, and one source gets half at most, as before.
All else is *rubbish*, which takes nothing from the hour's readers, and has a budget of its own:

| with 500 GB | rubbish in an hour |
|---|---|
| one source alone | 41 MB, as a node that is low has always allowed |
| each further one | half as much for each tenth of the whole that the others have used, down to 81 KB |
| all together | what is left between three quarters and nine tenths of the allowance, divided by the hours that are left, and 166 MB at most |

Bytes are counted after they have come, so a source can pass its limit in a burst. In the first version of the fix one such burst had everyone shut out, which `a_node_that_runs_low_refuses_readers…` caught.
Now no source uses up over an eighth of the whole (`a_few_bursts_of_any_size_shut_no_other_source_out`), and the connections are read four times a second.

Once the whole is used, all strangers' connections are closed for the hour. A first packet does not say whose it is, so each source may still make three handshakes, and a member gets in by those.

**Tests.** `a_few_dozen_sources_of_rubbish_leave_a_reader_a_chunk` and `strangers_alone_never_make_a_node_step_aside` were the expected failures. New are
`a_hundred_sources_of_rubbish_leave_a_reader_its_way_in_and_its_chunks_all_month`, `a_thousand_sources_neither_make_a_node_step_aside_nor_keep_a_member_out`,
`uploads_that_are_stored_are_no_rubbish_up_to_the_sources_share`, and on real connections `a_strangers_uploads_are_rubbish_only_if_they_are_not_stored` and `a_member_still_gets_in_once_all_strangers_are_shut_out`.

## The cost

Only nodes with an allowance pay it, and no format has changed.

- An upload is rubbish until it is stored, beyond those that are [taken on trust](#the-attack). So under attack a publisher can be shut out for the hour. It then writes through another member.
- So is, without any attack, one that has sent half of the hour's budget and those 41 MB, where it could send three quarters. The same goes for an audit's proofs.
- Some two hundred sources can have the node close all strangers' connections for an hour, and nine can if each gets 20 MB through in a quarter of a second. That includes those of publishers and of other sections. Before, those could still talk to it until it stepped aside.

## Why no fix is possible for the rest

**Reading.** About ten sources can still take the hour's budget by reading chunks, and so hide a record all of whose keepers have an allowance. Take two runs: in one, honest readers at so many addresses read those
chunks, and in the other one attacker does. Readers are anonymous, so the node sees the same packets in both, and must do the same. If it serves them, the next reader finds the budget gone. If it keeps some
back, then the same holds with more addresses, since the owner's limit is finite and each address that it cannot tell from a first reader must get something. A fix can change only the number, or make readers show a credential.

**Bursts.** What a source sends before its connection is closed has crossed the owner's link, whatever the node does. Nine bursts an hour of 70 MB each make it step aside. That takes a link of 2 Gbit/s.

**Knocking.** Members come from any address, so the node must shake hands with an address that it has never seen. Each costs it up to 40 KB an hour. A thousand addresses so take 29 GB a month, which the test above
absorbs, and four thousand take 118, which can make a node step aside. They could as well send packets that belong to no connection, which the owner pays for and no node can stop.

## Limits

By reading, a member that shares its address with a source that is shut out cannot dial the node directly for that hour, though the node can dial it. Beyond 4,096 sources in an hour, all further ones count as one such.
Rubbish is taken from the later hours' budgets, so a flood that lasts all month leaves readers some 40% less.

## The attack

**The fix shut honest publishers out of nodes with small allowances.** A publisher has six chunks on their way to a node, and they counted as rubbish until they were stored. That passes what a node allows if it has under about 80 GB a month.
Under 13 GB one chunk does, so no publisher could give such a node a whole chunk. The test had used quarters of one.

An upload is now taken on trust while it is on its way. What is not stored in the end is rubbish as before, and uses the hour's trust up, which is 16 MB or half of the hour's budget. So an attacker gains that much an hour,
and nothing once the node is low. The tests are `a_publisher_is_not_shut_out_for_chunks_that_are_still_on_their_way`, which fails without that, and `uploads_that_are_not_stored_use_the_hours_trust_up…`.
Under about 14 GB the trust covers fewer than six chunks, but so does the publisher's share of the hour. The simulator counts an upload when all of it has come, and has no such trust.

**Handshakes are still rubbish.** In the outside check, an address that ran `status` every 0.7 s was shut out by nodes with 20 GB a month after about 90 s. That was left as it is.

**Anyone could use that trust up for nothing,** as a third developer found: it is drawn when an upload is announced, which takes nine bytes, and publishers were then shut out as before. Those who have shown
[a pass](stolen-keys-and-many-sources.md#slow-writers) now draw on a second trust of the same size (`uploads_that_are_only_announced_leave_a_publisher_its_trust`, which fails if none is shown). Trust changes who is shut out, and never what is counted:
`a_month_of_uploads_that_abuse_all_trust…` counts every byte, and makes no node step aside. By reading, an upload that is on its way when the hour changes loses its trust.
