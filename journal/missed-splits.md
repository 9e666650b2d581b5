# A child that never heard of its split

If no member of one half of a split hears of it, that half is left without a working section. So a node that sees a message from the other
half asks its sender for the entry of the split. That entry is on disk, so this works after every node has restarted too.

A node that is behind looks its own section up, and a lookup ends at a member of that section. One seed of the simulator's
sweep showed the hole. A split was decided, and no member of one child received the entry. They were told that they were behind,
asked the other child, and were sent back to each other for ever. That child's addresses had no working section.

The model in `testing/spec/` could not see this. It has no messages, and takes a certified entry to be known.

**First fix (ef5b29e).** A node that applies a split computes both children, so it answered a lookup by a member of the other
child from its map. That was ten lines, and passed a test that drops every announcement of a split. But the other child is kept
only in memory. A second test restarts every node just after the split, and the network never recovered.

**Kept.** A node that sees a member's mark from the other child asks that member for the entry itself (`Request::Split`). The
entry and its step are on disk, and the asker applies it as any other. Both tests pass (`cargo test -p sectionstore-sim s04`).

By reasoning, not tested: this needs one member of the child to be at the split's parent. All of its elders-to-be were there when they
said "ready", so it fails only if each of them then lost that head in a power cut, and no other member of the child had it.
