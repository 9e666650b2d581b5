# A backup's ticket undoes a halt of 0.4.0

Found by an independent test of the mends.

**How it showed.** One offline `require-protocol` in a backup of the steward's folder gives a ticket that undoes a halt which 0.4.0 has signed.

**Cause.** That notice now takes the number 1,000, which outranks all that 0.4.0 has signed since. 0.4.0 needs as many signings as were missed.

**Fix.** A ticket gets no notice that has taken a long step until that is delivered. Unlike the contacts, the least protocol is not needed to reach a node.
We did not undo the long steps: without them, any backup's ticket undoes a halt by signing as often as it has missed.

**Test.** `no_long_stride_gets_into_a_ticket_before_it_is_delivered`

**Cost.** An offline `require-protocol` needs `steward announce`, as the command says.
