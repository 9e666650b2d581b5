# A few lost messages keep a full node from making room

**P7. Open.** With one message in twenty lost, a full node had not made room for the chunks that it should hold after three minutes.

Still open: on links that lose messages, a full node can take over three minutes to make room. Expected to fail: `a_few_lost_messages_do_not_keep_a_full_node_from_making_room`.

**Cause.** One call that times out makes the node pass over that adult for 20 s, and often just five are ahead of it.

**A fix that failed.** Asking those last, and not never, still failed on 7 of 16 seeds.

**Cost.** Nothing has changed.
