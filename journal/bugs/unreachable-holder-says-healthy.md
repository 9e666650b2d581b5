# A holder that no new caller reaches said that it was healthy

Found by an independent test of the core, at 71c9db53.

**How it showed.** 200 s after its forwarded port was lost, `node status` said "Reachable: yes", while `audit` failed.

**Cause.** One accepted connection since the start counts as reachable for ever, and probes use flows that exist already.

**Fix.** In a network without relays, a node sends one packet from a new port to each socket that it names, every ten seconds (`node/src/port_check.rs`). The packet asks for a reserved version of QUIC, so the answer takes no handshake.
If a socket that used to answer fails three times in a row, and no stranger has connected meanwhile, `node status` says so and exits with 1.

| option | why not |
|---|---|
| Demand a recent call from anyone | In a small, idle network the members keep their connections, and nobody dials for hours. |
| Have a member dial back from a new port | It would work behind every router, but takes a new message and a second endpoint in the member. Not built. |

**Test.** `a_node_whose_port_closes_to_new_callers_tells_its_owner`, with the script's rule for the firewall and its 200 s.

**Cost.** 1,200 bytes in ten seconds for each socket, which go no further than the router. The allowance does not count them.

**What is left.** Some routers never pass a packet from inside back in. The node cannot tell that from a port that was closed before its start, so in both cases it complains only after an hour without a stranger's call.
That is late in the second case (`a_port_that_was_closed_before_the_start_is_noticed_within_200_s` is expected to fail), and a false alarm in the first if nobody reads.
A firewall that lets the machine's own packets pass, or lies beyond the router, goes unnoticed. The section does not remove such a holder.

**A test of the fix** found that `node pause` and `node resume` make the node forget that its port was ever open. It was then healthy again, as if the port had been closed before its start.
The checks now belong to the process, and outlast every rest. The test above pauses and resumes too, and `a_rest_changes_no_verdict_and_an_answer_still_does` has the rule. It costs nothing.
They are not kept on disk: behind a new router that passes nothing back in, no restart would then end the false alarm.
