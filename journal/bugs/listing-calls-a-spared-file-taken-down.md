# A listing called a spared file denied

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** 97 of 134 listings did so while the collection was searched.

**Cause.** A row that was undecided counted as denied.

**Fix.** [One verdict](denied-download-goes-on.md): the listing waits, and then fails.

**Test.** `a_listing_waits_for_an_undecided_row_and_never_calls_it_denied`.
