# A mirror by rclone lacked folders with a colon

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** It exited with 0, without anything in `Minutes: 1911`.

**Cause.** rclone asks for `./NAME/`, and follows only links that begin so. Resolving a link drops the dot. The fault is rclone's.

**Fix.** Such a listing's links keep the dot as `%2E`.

**Test.** `a_listings_links_keep_the_dot_that_rclone_puts_before_a_name_with_a_colon`.

## The attack

An independent test of the fix found that the redirect of an unconfirmed name drops the dot. Such a listing now gives 503. It also saw once that nginx drops the dot if it serves the gateway under a folder, so rclone's listings now also have a link with the dot before each name with a colon: `rclone_gets_its_dot_back_from_behind_a_proxy_that_drops_it`.
