# One address filled a relay for good

**S7. Fixed.** A connection that asked for the upgrade and then said nothing was never closed, and no limit counted it.

**Cause.** The limit of 30 s ended at the upgrade. iroh then moves the stream to a task of its own, which waits for the client's key without a timeout.

**Fix.** The relay keeps a second handle on the socket until the connection is a guest's, and shuts it down after 30 s. An address may have twice as many such connections at once as it may have guests.

**The first trial** had the timeout alone, and was reported to fail when run with other trials. Built by itself it passed, and we found no way for it to leave a connection open. But it let one address hold all of
1,024 files while the attack lasted, which is why there is now a limit on the number too.

**Test.** `relay_keeps_silent_connections`.

**Cost.** Two files for each connection that is not yet a guest's. One address can hold 256 files so, and many addresses still add up.

## The attack

The script that first showed it passes. By reading, each way out of `http::visit` either hands the connection to the count of guests or closes it, and gives its place back. Nothing was found.
