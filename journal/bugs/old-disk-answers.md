# A node with an old disk answered before it had caught up

**W3. Fixed.** A restored node that reached nobody served chunks, signed receipts and gave out its old map.

**How it showed.** A reader that could reach only such a node got a purged record from it, and `status` showed generation 14 where the section was at 25. In the simulator, a node that had been removed a minute before signed a receipt.

**The cause.** A starting node served reads and maps at once, and took writes after 3 s whether or not anybody had answered.

**The fix** (`node/first_contact.rs`). Until a member has shown that it is at the same entry, or the node has got a later one, it refuses reads, writes and strangers' lookups of its section with "still catching up".
A network's only node need not wait, unless its folder is [a copy](old-disks-fork-the-history.md). Members' repairs, probes, entries by their hash and directions to other nodes are never refused for this.

To wait for a quorum was rejected: a section that has lost its quorum would be unreadable after a restart. So nodes that are equally far behind and reach only each other do answer, and `status` marks their map as unconfirmed.
Nothing tells them from such a section. The failure detector probes only eight neighbours, so a node that hears none of those asks the other members in turn, four every 2 s.

The first version stopped there, and a section's last node could then never merge with its sibling, or be re-founded. So a node that has asked every member in vain is content if another section answers,
and a lookup from there finds nothing later. In a network of one section it takes its owner's `node vouch`.

**The tests.** `a_node_with_an_old_disk_takes_no_write_before_it_has_caught_up`, `a_node_with_an_old_disk_gives_a_stranger_no_map_and_no_record` and `a_map_from_an_old_disk_is_never_shown_as_current`.
`two_nodes_that_restart_without_the_rest_of_their_section_serve_their_bytes` and the two `the_last_node_of_a…` hold the other side.

**What it cost.** A restarted node serves readers a round trip later. One that restarts while no other member of its section runs serves no reader for a minute or two, and in a network of one section not until its owner vouches for it.

## The attack

Two holes were found by running, and both are closed.

- **A stranger still got a purged chunk** in the first 20 s, by asking for a fetch or a proof and not for a read. Only members are now given those before the node has caught up (`a_node_with_an_old_disk_refuses_a_member_no_repair` holds that side).
- **A section's last node refused readers again and again.** [The gate for takedowns](nodes-serve-what-is-taken-down.md) closes after 20 s of silence, and the node heard other sections only when it refreshed a route, up to 45 s apart.
  After 9 s of silence it now calls one of them (`the_last_node_of_a_section_serves_without_a_break`).

By reading: one member that lies, or is as far behind, ends the wait. That is the limit described above.

Refusing a stranger's proofs caused a new bug: `audit` took that refusal for a bad copy, so a chunk whose holders had just restarted was reported with no copies at all. It now waits for such a node as for a busy one,
and then lists it as silent (`a_holder_that_has_just_restarted_is_not_taken_to_have_lost_its_copy`, which was seen to fail first). By reading, repair and leavers in other sections ask again after such a refusal.
