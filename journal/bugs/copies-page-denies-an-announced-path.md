# `/copies` said that an announced path did not exist

Found by an independent check of clients' records under faults, at 71c9db53.

**How it showed.** A gateway that was cut off gave 404.

**Cause.** It took the last version seen for the newest.

**Fix.** While the name is unconfirmed, a missing path gives 503, as on the other routes.

**Test.** `the_page_of_copies_outlasts_a_withdrawal_and_denies_no_path_that_a_later_version_may_have`.
