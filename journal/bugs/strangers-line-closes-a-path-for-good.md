# A deny line for a stranger's link closes a path for good

**Closed in 0.6.0,** where [a command resolves each denial once](../deny-list.md). The rest of this page is about the gateway that followed lines of text. Found by an independent test of the mends.

**How it showed.** If a deny line gives `LINK/path` and LINK is withdrawn, a restarted gateway refuses that path in its own collection.

**Cause.** A line that is not resolved holds for its path, and one behind a withdrawn page never is.

**Fix.** A gateway keeps on disk what each line leads to, so a restart changes nothing.

**What is left.** A new gateway, or one that is upgraded after the withdrawal, keeps the path closed. We had opened it if no version of the collection had the line's link. An independent test then got a denied letter from the collection, which is worse, so we took that back.

**Tests.** `a_line_behind_a_withdrawn_page_closes_no_more_after_a_restart`. `nor_does_it_at_a_new_gateway` is expected to fail.

**Cost.** One more small file.
