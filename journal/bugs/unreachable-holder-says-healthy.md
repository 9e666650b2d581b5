# A holder that no new caller reaches said that it was healthy

**Closed in 0.6.0,** as [members knock too](#members-knock), but for the limits there. Found by an independent test of the core, at 71c9db53.

**How it showed.** 200 s after its forwarded port was lost, `node status` said "Reachable: yes", while `audit` failed.

**Cause.** One accepted connection since the start counts as reachable for ever, and probes use flows that exist already.

**Fix.** In a network without relays, a node sends one packet from a new port to each socket that it names, every ten seconds (`node/src/port_check.rs`). The packet asks for a reserved version of QUIC, so the answer takes no handshake.
If a socket that used to answer fails three times in a row, and no stranger has connected meanwhile, `node status` says so and exits with 1.

| option | why not |
|---|---|
| Demand a recent call from anyone | In a small, idle network the members keep their connections, and nobody dials for hours. |
| Have a member dial back from a new port | It would work behind every router, but takes a new message and a second endpoint in the member. Built later, with a bare knock. |

**Test.** `a_node_whose_port_closes_to_new_callers_tells_its_owner`, with the script's rule for the firewall and its 200 s.

**Cost.** 1,200 bytes in ten seconds for each socket, which go no further than the router. The allowance does not count them.

**What was left in 0.5.0.** Some routers never pass a packet from inside back in. The node cannot tell that from a port that was closed before its start, so in both cases it complains only after an hour without a stranger's call.
That is late in the second case, and a false alarm in the first if nobody reads.
A firewall that lets the machine's own packets pass, or lies beyond the router, goes unnoticed. The section does not remove such a holder.

**A test of the fix** found that `node pause` and `node resume` make the node forget that its port was ever open. It was then healthy again, as if the port had been closed before its start.
The checks now belong to the process, and outlast every rest. The test above pauses and resumes too, and `a_rest_changes_no_verdict_and_an_answer_still_does` has the rule. It costs nothing.
They are not kept on disk: behind a new router that passes nothing back in, no restart would then end the false alarm.

## Members knock

Once a minute, unless a stranger has connected meanwhile, a node without relays asks another adult to send the same packet from a new port (`node/src/knocks.rs`). After a failure it asks the next within seconds.
Six failures in a row make the verdict, which takes about two minutes. It changes nothing but what the owner is told.

| choice | why |
|---|---|
| The member that is asked knocks itself. | The plan had it pass the request to a third node. But only the first can see where the request comes from, so two members together could have had any address knocked at. |
| It knocks only for a member, at a socket that this has signed, and at the IP address from which the request has come. | A signature alone proves nothing, as a member can sign any socket. The request names no address at all. |
| One packet for each member in 8 s, and 16 in all. | That is 2,400 bytes a second at most. |
| An answered knock proves nothing, so the node's own check stays. | Some routers admit every port of an address that the node has just sent to. |
| Six failures, from six members if there are so many. | A member can lie. With a third of liars, six in a row have odds of 1 in 729, and the next honest answer ends the alarm. |
| All of the node's public sockets must have failed. | Many homes forward a port for IPv4 and leave IPv6 closed, and a member sees only the one address that it is called from. |

**An independent test** found the plainest case open: a node behind a router, started without `--advertise`. It names only its private address, where its own knock passes, and members refused to knock. Once a member had dialled it through an open flow, it was an elder and "healthy", while `audit` got no answer from it.
A member that is called from a public address by an adult that names only private ones now reports a failure, and sends no packet. `a_node_behind_a_router_that_names_no_public_address_tells_its_owner` shows it.

**Cost.** A call and 1,200 bytes a minute, and a handshake in ten minutes. The allowance does not count the knocks.

**Limits.** Only the node's own check is left if its router or firewall admits the members and no stranger, if no other adult has protocol 6, or if it names a public socket from which it calls no member.

**Test.** `a_port_that_was_closed_before_the_start_is_noticed_within_200_s` now runs on real processes, behind a firewall that passes the machine's own packets.
