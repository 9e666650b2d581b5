# A blackout just after a version hides the whole name

**Open.** An independent check of clients' records under faults found it in 0.4.0.

**How it showed.** The home region went dark just after a write whose top folder had all five holders there. `/c/NAME/old-page` gave 503, and the same file under an earlier number 200.

**Cause.** Copies abroad are made after the acknowledgement, and every path goes through the newest top folder.

**Why the gateway does not mend it.** It could send the reader to the last version that it can read. But it cannot know what the dark version has corrected or removed, and a reader who has seen that version would be sent backwards. That would trade a refusal for a wrong answer.
What is left is to decide a version only once its new pages have a copy abroad, which makes every write wait for nodes there.

**Test.** `testing/known-bugs/record/blackout-after-a-version-hides-the-whole-name.py`.
