# One covered page hid the rest of a large folder

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** A ZIP lacked 1,500 files that were served, and a complete search missed them.

**Cause.** A folder's stream of entries ended at its first error.

**Fix.** It goes on with the later pages. The index lists such a folder again when the takedowns change.

**Test.** `a_zip_and_a_search_go_on_past_a_page_that_is_taken_down`.
