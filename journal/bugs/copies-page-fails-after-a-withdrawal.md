# `/copies` failed after a withdrawal

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** It gave 503, "no node has chunk".

**Cause.** It asked the nodes for withdrawn manifests.

**Fix.** It passes over them.

**Test.** `the_page_of_copies_outlasts_a_withdrawal_and_denies_no_path_that_a_later_version_may_have`.
