# A repeated `put --add` that publishes mends no earlier version

**Open.** Found by an independent test of the mends. No fix has been tried yet.

**How it showed.** A repeated `put --add` mends an earlier version's lost page only if it changes nothing, that version has the whole batch at that path, and it is found within 30 s.

**Cause,** by reading. Earlier versions are looked at only where nothing is published. 0.4.0 saved every page.

**Test.** `testing/known-bugs/gateway/put-add-that-changes-mends-nothing.py`.
