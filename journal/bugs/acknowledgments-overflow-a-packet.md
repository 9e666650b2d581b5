# Any stranger could abort any node

**S25. Fixed.** The QUIC library wrote acknowledgments without checking that they fitted the packet, and a peer decides how long they are.

**How it showed.** Three nodes had once panicked inside noq 1.6, under a setting that has since been taken out ([H12](stalls-and-stranded-nodes.md#the-abort)). We read `populate_packet` to trace that, and
listed the frames that it writes with no look at the room that is left:

| frame | can it pass the end? |
|---|---|
| HANDSHAKE_DONE, PING, IMMEDIATE_ACK | No. They come first, and take a byte each. |
| ACK_FREQUENCY | Yes. The second of two loss probes may be no longer than the first, which can be one byte of frames. That fits the old panics. The frame is sent only under that setting, and no peer can ask for it. |
| ACK | **Yes.** It lists up to 64 ranges for each of 8 paths, and all go in one packet. |

A test then opened eight paths to a node, and sent 65 packets on each with gaps of 70 between their numbers. That needs no invite and no grant. The node panicked in `PathAckEncoder::encode`, and the process aborted.
By reading, a node could do the same to a gateway or a command that had dialled it.

**Fix.** There is no later release, and iroh does not allow fewer paths. So [`vendor/noq-proto`](../../vendor/README.md) is a copy with two changes. An acknowledgment leaves out its oldest ranges until it fits, or else
waits for the next packet. And ACK_FREQUENCY waits for a packet that has room for it.

**Test.** `gaps_on_many_paths_do_not_make_the_quic_library_panic`, which aborts without the fix. Nothing tests the second change, as we never send that frame. The library's own 476 tests passed once on the copy.

**Cost.** We keep 1.9 MB of another project's source, and its releases no longer reach us by `cargo update`. A peer may send a packet again whose acknowledgment was left out. No format has changed.

**Limits.** Only the code that fills a packet was read. Any other panic in it aborts the process too. Its authors have not been told yet.

## The attack

**The packet that closes a connection** also lists the acknowledgments of all paths, and they now filled it to its end. A build with debug assertions then panicked, and a shipped one left the close out, so the peer was not told.
They now leave room for it (`nor_do_they_crowd_out_the_close_of_their_connection`, which fails without that).

A stranger can now choose how much of a packet is left after the acknowledgments. So a second developer read the check before each later frame against that frame's size, and found no other that is too small.
The code that takes packets in was not read.
