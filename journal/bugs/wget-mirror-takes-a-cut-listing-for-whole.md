# A mirror by wget took a cut listing for whole

Found by an independent test of the clients and connectors, at 71c9db53.

**How it showed.** The gateway was killed during a listing, and wget exited with 0 without 2,000 of 3,000 files.

**Cause.** wget takes a clean close within a chunked body for its end. Only HTTP/1.0's connections were reset.

**Fix.** So is each connection that has had an answer without a length. That alone still lost 494 files: wget then resumes into a second file, and reads only that one's links. So its range of a listing gives 400, and it exits with 8.

**Test.** `a_listing_that_is_cut_short_does_not_look_whole`, `wget_cannot_resume_a_listing`.
