# A short stop moves a whole share (open)

**Found by** an independent test of upgrades. A node that was stopped for 45 s had all its 143 chunks copied to others. The manual said that one which is back within two minutes moves no data.

**Cause.** Neighbours stand in for a silent node at once, and its removal puts spares off for only 4 to 20 s.

**Not fixed.** For a holder's copy, a wait of two minutes would leave one of promise 5's three for the copying, so that promise comes first. For spares a fix seems possible, and was not built: to put
all spares off for two minutes would also hold back those of new writes, and of a storm. The manual now says what happens.

**Test.** `testing/known-bugs/upgrade/short-stop-moves-a-whole-share.py`.
