# `put` undoes a version that was dated before its start, and decided after

**Closed in 0.6.0,** once a section has the rules of protocol 6: see [the end](#the-elders-say). Found by an independent test of the clients.

**How it showed.** A colleague's `put` was paused while it saved. Ours began with its link down, and his was decided meanwhile. Both succeeded, and his page stayed only in the earlier version.

**Cause.** [The base](put-with-a-slow-start-overwrites-a-rival.md) goes by a version's date, which is set before its pages are saved.

**What is fixed.** After a start of over five seconds, no unknown version of the ten minutes before is the base.

**What was left in 0.5.0.** A quicker start. Nodes keep no time of a decision, so it cannot be told from one just before the start. The same rule there would refuse every change to a path that a colleague, or S3, has written in the last ten minutes. A limit of one second would do so whenever an elder is dead.

**A second attempt** distrusted only versions dated up to five seconds before a quick start, as no command announces its version sooner. But S3 does: an `rm` just after `aws s3 cp` was then refused 5 times of 5, against none without it. It would also only narrow the gap. So we took it back.

## The elders say

Each node notes when it got each of a name's last 64 versions, by its monotonic clock, and says how long ago that is (`node/version_ages.rs`). The base is the newest version that f + 1 elders have had for longer than the command has run.
One of them is honest, so the version was decided before the start. Liars can only stay silent, as a quorum has f + 1 honest answers. No date is read, and no two clocks are compared.

| choice | why |
|---|---|
| The reply has ages, and the request no time. | A request that says "two seconds ago" can be delayed, which would move that moment past the start. The client measures when the reply is there, so a delay only makes the base earlier. |
| The command's time is the longer of its two clocks'. | The monotonic one stops while a laptop sleeps. |
| The ages are not stored. | After a start they count from then. That is too short, and costs a refusal only if over 2f elders have restarted since the command began. |
| 64 versions, and not the 16 of the plan. | With a version a second, 16 would refuse every start of over 16 s. They take 2 KB a name at most. |
| A section under the rules of 5 goes by dates, as before. | Its elders may not answer. To fall back on the saved map would refuse each first edit on a new machine, throughout an upgrade. So the loss stays possible until the section has moved on, and that code can go with protocol 7. |

**Cost.** One round trip to the elders, over connections that are open already, and only if the name has a version that this machine has not seen.

**Tests.** `an_edit_does_not_undo_a_version_that_was_dated_before_its_start_and_decided_after` on real processes, `two_liars_among_seven_elders_can_neither_raise_nor_lower_the_number`, and `a_version_that_may_have_come_since_the_start_is_not_the_base`.
