# An independent test of S3's turns, early refusal and quicker versions

No acknowledged write or deletion was lost, undone or invisible, and no failed condition was applied. All runs were single, on four cores of a crowded machine, with the nodes' folders in memory.

## Found and mended

| | test |
|---|---|
| Two `aws s3 cp` of 170 MiB at one gateway, with nodes that take 2.5 MB/s: one failed on five `SlowDown`s in a row. An upload now waits for 30 s while late writes are being answered, and both ended well, in 231 s. | `an_upload_outwaits_late_writes_that_are_being_answered_but_not_for_ever` |
| An edit that was interrupted after its result exited with 1, and said to run it again. It now succeeds. | `an_edit_prints_its_result_before_its_wait_and_succeeds_if_that_is_interrupted` |
| One rival waited as long as three. [The gain](../s3-writes.md#rivals) of a rule against that is clear only in the model, so it stays a patch. | |

Until the first late write has ended, an upload is still refused after 5 s. So a third `aws` that starts in that time can fail, unless it has `max_attempts 10`.

## Tried, and sound

- Three runs of a minute at four gateways: `If-Match` counters, `If-None-Match`, deletions, a crowd of 20, `put`, `rm`, `restore` and withdrawals, while gateways and nodes were killed and paused. About 3,000 writes were acknowledged.
  One run had clocks 200 s ahead and behind. The others had a gateway of 0.5.0, and seven or three nodes of 0.5.0, which were only paused.
- The same conditional write at three gateways at once, 55 times: one winner each time. Versions differ by their time in nanoseconds, now that rows no longer do.
- 30 kills of a gateway during lone PUTs: a withdrawal then spared nothing, a purge took all 374 chunks, and `adopt` found no folder. It found 15 loose chunks, which we took for the objects of the killed requests.
- A grant revoked during lone PUTs: each write was either acknowledged and there, or refused and absent.
- A crowd's gateway killed while it had the turn: the rival's write took under 5 s.
- Beside a lone writer's burst, two nodes were adults within 6 s and a dead one was removed in 9 s, as before. The longest `put` beside it took 6.9 s, against 5.0 s before.
- aws, rclone, s3cmd and restic with their defaults, at once at three gateways, through an outage of 25 s.

## By reading

The nonce is 96 bits of a keyed BLAKE3 hash of the row's key and text. Two texts share one only by a collision, and whoever can search for one has the key already. It shows only that a row has the same value as before.
A `crowd` row that lies costs each write 17 s at most. No fault test was changed.

## Not tried

A lying row on real processes, several sections, real disks, and links with delay.
