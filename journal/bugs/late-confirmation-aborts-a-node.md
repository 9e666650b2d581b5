# A late confirmation of a handshake aborted a node

**Fixed.** Found by the outside check's `default-storm` at seed 70001, once among 131 nodes on starved cores. 0.4.0 has the same code.

**How it showed.** A node that was being cut off and let back ended with the QUIC library's panic "PathId::ZERO is alive while Initial/Handshake spaces exist".

**Cause.** A caller keeps its handshake's keys until the other end confirms it, and then takes that handshake's packets off the first path. If the confirmation is lost while later packets get through, that path can be gone by then.

**Fix.** Without the path there is nothing to take off it, and no timer to set.

**Test.** `a_confirmation_that_comes_after_the_first_path_has_gone_aborts_nothing` drives both ends in memory, and drops just the confirmations. Without the fix it gives the same panic, at the same line.

**Cost.** One more change to carry in [our copy of the library](../../vendor/README.md).
