# A node lost its socket for good

**H5. Fixed.** A node that listened on one IPv6 address had no socket after its link had been down, and said that it was healthy.

**Cause.** iroh closes and binds the socket at each change of the interfaces, and does not retry. An IPv6 address that has just come back is tentative for a second, so that bind failed.

**Fix.** Every 5 s the transport tries to bind its own port. If that works the socket is gone, and the endpoint is replaced, which tries until it can bind.

**Test.** `socket_lost_for_good`.

**Limits.** On `[::]` only the IPv4 socket is watched, as the IPv6 one is optional. While the address itself is away, a node that is alone in its network still says that it is healthy.

**Cost.** Three system calls in 5 s. A look that falls within iroh's own rebinding costs a replacement, which is a pause of about a second.

## The attack

The script that first showed it passes. By reading, the look uses the port that was bound, also where any port was asked for, and is skipped during a replacement. Nothing was found. Only Linux was tried.
