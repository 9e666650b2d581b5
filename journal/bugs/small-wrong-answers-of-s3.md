# Small wrong answers of S3 and of edits

**Fixed.** These were leads of independent tests of the gateway and of clients' records.

| how it showed | cause | fix | test |
|---|---|---|---|
| In an outage, a completion got 200 and then `ServiceUnavailable`. | That refusal had no status of its own, so it did not count as passing, and the completion waited for a quorum once more. | The code's status counts. | `a_write_that_is_not_decided_yet_may_pass` |
| Two rivals who deleted a key with `If-Match` both got 204. | An absent key met any condition. | The second gets `NoSuchKey`, as a write does. | `of_two_deletions_with_one_condition_only_the_first_succeeds` |
| An edit could say "unavailable" after its version was decided. | The read that tells it from a rival's gave its own error. | It says "not known to be published". | None: it takes a failed read between two versions on real processes. |
| rclone's `:http:` took the network's own pages for an empty folder. | Only records refused it. | The front page and `/network` refuse it too. | `rclone_does_not_take_the_networks_page_for_an_empty_folder` |

**Cost.** None.
