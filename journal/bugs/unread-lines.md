# One unreadable version closes all outside the collection

**Closed in 0.6.0,** where [a command resolves each denial once](../deny-list.md). The rest of this page is about the gateway that followed lines of text.

**How it shows.** A deny line gives `NAME/path`, and one version of that name cannot be read. Every record outside `--collection` then gets 503.

**Cause.** The line holds in that version too, so any file may lie under it there, and would be served by its own link.

**Why it stays.** The gateway cannot tell a harmless file from one in that version. Serving the first is the leak that `a_new_file_under_a_named_line_is_not_served_while_its_version_is_unread` forbids. The log says what to do: give the files' own links in place of the line.

**Test.** Expected to fail: `one_unreadable_version_under_a_named_line_closes_no_other_record`.
