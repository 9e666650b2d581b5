# A restarted peer is not dialled again if every call ends first

**Fixed.** Found by [an independent test](../checks/0.6.0-quiet.md#left), and in 0.5.0 too. When all homes restarted soon after slow handshakes, a gateway served no record for about 15 s, as nobody gave it the lists of takedowns.

**Cause.** A restarted peer cannot say that our connection is dead. `dial::watch` dials again after a silence of 0.5 s and six usual handshakes, or more. It ended with its call, and the next call began to count anew.
So calls that are shorter than that silence used the dead connection until QUIC gave it up. A gateway's calls for the lists last 5 s, which is too short once handshakes usually take 0.75 s.
The test shows this between two transports. That it is the gateway's cause is inferred from those numbers.

**Tried.** With the watch in a task of its own, the test passes. That was not kept: it costs every read a task, makes a dial for each silent call that was cancelled, and keeps a retired endpoint's port taken.

**Fix.** The connection remembers since when it has been silent, and the next call goes on counting. A dial outlives its call, so the call after that finds the new connection.

**Test.** `a_peer_that_restarts_after_a_slow_handshake_is_reached_by_repeated_short_calls`. Its calls are shorter than even the least silence, so that it cannot pass by chance.
