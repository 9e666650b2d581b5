# A blackout just after a version hides the whole name

**Fixed.** An independent check of clients' records under faults found it in 0.4.0.

**How it showed.** The home region went dark just after a write whose top folder had all five holders there. `/c/NAME/old-page` gave 503, and the same file under an earlier number 200.

**Cause.** Copies abroad are made after the acknowledgement, and every path goes through the newest top folder.

**Why the gateway does not mend it.** It could send the reader to the last version that it can read. But it cannot know what the dark version has corrected or removed, and a reader who has seen that version would be sent backwards. That would trade a refusal for a wrong answer.

**Fix.** Before a version is decided, its publisher hands the record and the top 63 new pages to their keepers abroad, and waits for one to have each. A chunk with two holders abroad needs nothing. Nodes of 0.4.0 have the same request for hand-overs.

**Test.** `a_versions_record_and_top_page_are_abroad_once_it_is_published`.

**Cost.** With a home region, a version takes up to one more round trip abroad, and four more uploads of those pages. It waits five seconds if all four keepers are silent.

**What is left.** The write goes on if no keeper abroad takes a page by then, as copies there are spares. New files, and further pages of a large batch, still get there a little later.
`no_version_is_published_whose_record_no_keeper_abroad_has_taken` is expected to fail.
