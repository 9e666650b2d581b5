# The list of a stolen grant's work hid an honest upload

**Fixed.** A bookmark stands for its link, and a lone chunk is shown as a small file or a piece of one.

**Found** by an independent test of the steward's commands. A gateway had acknowledged a file and not yet listed it. The list showed its pieces and its bookmark as four files, so staff found no honest link to remove, and the purge took it.

**Cause.** The search for the records among some chunks read no bookmarks.

**Test.** `a_bookmarked_record_is_shown_once_by_its_link_and_not_by_its_pieces`

**Cost.** A thief's bookmarks stay withdrawn, and are not purged. Each holds only a link.
