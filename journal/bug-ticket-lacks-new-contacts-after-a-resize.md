# A ticket lacks new contacts after an offline `resize`

**Open.** Found by an independent test of the mends. No fix has been tried yet.

**How it showed.** After an offline `resize` has been announced, offline `contacts` no longer reach the folder's ticket. The command says so.

**Cause,** by reading. The folder keeps a root's notice out of its ticket until it has seen the new sizes delivered. 0.4.0 does not have it.

**Test.** `testing/known-bugs/upgrade/ticket-lacks-new-contacts-after-a-resize.py`.
