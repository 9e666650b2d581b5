# A backup's ticket undoes a halt of 0.4.0

**Open.** Found by an independent test of the mends. No fix has been tried yet.

**How it showed.** One offline `require-protocol` in a backup of the steward's folder gives a ticket that undoes a halt which 0.4.0 has signed.

**Cause,** by reading. That notice now takes the number 1,000, which outranks all that 0.4.0 has signed since. 0.4.0 needs as many signings as were missed.

**Test.** `testing/known-bugs/upgrade/old-ticket-undoes-a-halt.py`.
