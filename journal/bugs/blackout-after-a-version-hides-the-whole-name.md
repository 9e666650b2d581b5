# A blackout just after a version hides the whole name

**Narrowed in 0.6.0,** as far as it can be without letting spares veto an edit. An independent check of clients' records under faults found it in 0.4.0.

**How it showed.** The home region went dark just after a write whose top folder had all five holders there. `/c/NAME/old-page` gave 503, and the same file under an earlier number 200.

**Cause.** Copies abroad are made after the acknowledgement, and every path goes through the newest top folder.

**Why the gateway does not mend it.** It could send the reader to the last version that it can read. But it cannot know what the dark version has corrected or removed, and a reader who has seen that version would be sent backwards. That would trade a refusal for a wrong answer.

**Fix.** Before a version is decided, its publisher hands the record and all pages that the edit has made, the top ones first, to their keepers abroad, and waits for one to have each. A chunk with two holders abroad needs nothing. Nodes of 0.4.0 have the same request for hand-overs.

**Test.** `a_versions_record_and_top_page_are_abroad_once_it_is_published`.

**Cost.** With a home region, a version takes up to one more round trip abroad, and four more uploads of those pages. It waits five seconds if all four keepers are silent, and 20 s at most. Until 0.6.0 it sent only 63 pages, had 5 s for them all, and said nothing of a failure.

**What is left.** The write goes on, with a warning, if no keeper abroad takes a page by then. New files and new folders still get there a little later, and hide nothing older.
A version that no node abroad has cannot be read while home is dark, so the only other choices are to refuse the edit, or to serve the version before. The second is a wrong answer, as above.
The first would let a page's few keepers abroad stop every edit of a name, by ignoring stores or by being out of the publisher's reach.
`no_version_is_published_whose_record_no_keeper_abroad_has_taken` is expected to fail.

**An independent test's verdict: the argument holds,** so this is now a limit. Any wait that ends leaves the case, and one that does not is the veto. On 12 real nodes, the node abroad had the top page and all 20 changed folders' pages
when `put --no-wait` returned: into a folder and into the whole name, with and without `--add`. By reading, a publisher's own slow uplink can use up the 5 s too. It gets the same warning.
