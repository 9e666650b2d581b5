# S3's listings dropped keys beside a deny line

Found by an independent test of S3, at 71c9db53.

**How it showed.** A listing gave 200 without keys that nothing denied.

**Cause.** A row that was undecided counted as denied, and S3 leaves denied rows out.

**Fix.** [One verdict](denied-download-goes-on.md): the listing waits, and then gives 503.

**Test.** `a_listing_waits_for_an_undecided_row_and_never_calls_it_denied`.
