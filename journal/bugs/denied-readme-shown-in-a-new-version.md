# A new version's page showed a denied README

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** Over six new versions, 2 pages had the text and 5 listings its link.

**Cause.** Rows were judged by paths under links, and never by the lines with a name.

**Fix.** [One verdict](denied-download-goes-on.md) knows the version.

**Test.** `a_named_line_holds_in_the_listing_and_page_of_a_version_that_it_has_not_been_followed_into`.
