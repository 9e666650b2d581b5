# Tests that failed by chance

## The problem

CI twice refused a commit on which it had passed before, each time for one test on real processes. One or two green runs say little about 330 such tests.

## What we did

Most of those tests wait, and one pass of the `network` suite costs well under a core-hour. So we ran each test in a process of its own, in random order, on ten cores, at `4d170276`.

| at once | runs | failed |
|---|---|---|
| 48 tests and more, at a load of up to 1,200 | about 535 | 15 |
| 21 tests, without the judged storms, the router tests, the folder of 100,000 files and `s45` | 12 passes of `network` and 8 of `system`: 3,612 | 3 |
| `s45` alone, which CI had failed | about 125 | 4 |

The first density was a mistake: about half of its failures were mere starvation. But it brought out more races in 20 minutes than the second did in an hour.

## The causes

| test | cause | fault of |
|---|---|---|
| `s45` | It waited for exactly six adults. The seventh came a millisecond after the sixth. | the test |
| `s14` | Victims were drawn by a map from before a merge, and two had just taken seats. | the lab |
| two counts of chunks | The gateway lists its uploads 30 s after `dev` starts, which adds two chunks. | the tests |
| a process is left | Probably another process had got a dead node's id. | the test |
| `no-quorum` | Dropping one of four signatures leaves a quorum. | the test |
| a thief's purge | By reading, `put` gave up listing its link after 3 s. The tests now set `--listing-patience` to 30 s. | the test |
| an upgrade | Two processes chose one port. | the tests |
| tiny chunks | `dev` gave up on its sample while a tiny disk's credit was used up. | the product |
| the desk | It cut a connection after 5 s, even while it recorded a reissue. | the product |
| a keeper stopped | Probably our own loop, which signalled a process id that had been given out again. | the loop |

Our first guess for `s45` was that the stable contact's port had been taken. The nodes' logs showed that the test had never got so far.

The next run of CI then failed two tests that had never failed in the loop:

- A founder decides an entry 200 ms after its start. A test killed it after about 200 ms, and demanded generation 0 later. It now demands that the restarted founder accepts no entry.
- A test drops a runtime to stand for a crash, and the caller was told all the same. By reading, a second thread sent the goodbye. That runtime now has one thread.

So more rare races are likely.

## What is left

On starved cores, four judged storms, three router tests, `s41` and one audit failed. Newcomers then fetch too slowly (P38), or a healthy node is removed (P17). A write that was refused on unequal disks was not traced.
None of those tests was changed. CI now runs the storms apart from the other suites. It never runs a failed test again.

## A third refusal, in 0.5.0

A test of re-founding killed five adults that are neighbours by address, and then withdrew a record. That command reads the record and every collection, and refuses if it cannot.
When `dev` returns, the sample's 28 chunks have only their five holders, as spares fetch them a second or two later. Those five can be exactly the victims.
Saving the record again was tried first, and leaves the sample at risk: with its version's record deleted, even `withdraw --undo` signs nothing. A lost register only brings a warning.

The product is right to refuse. That test, and the four in `refound/missed.rs` that share such a set-up, now wait for all seven copies before the kill. No assertion or limit has changed.

We then read the tests on real processes that are new since 0.4.0, and looped these on seven cores, at `db94ed24`:

| what | runs | failed |
|---|---|---|
| passes over `network` and a part of `system`, most often over the new tests | about 1,690 | 1 |
| 40 tests that kill, pause or race, each in a process of its own | about 520 | 2 |
| the scripts of open bugs | 113 | 0 |
| the storms that upgrade from 0.3.0 and 0.4.0 | 6 | 0 |

All three failures said that the disk was full, which it was. No loop met the cause above either, so these numbers rule out only frequent failures.
The judged storms, `repair`, `flood`, `slow_readers`, the router tests and most browser tests were not looped.

By reading, these tests still depend on time. None was changed:

- `a_purge_is_refused_while_the_holders_of_a_record_may_all_be_silent` needs the purge to read the map before the four dead nodes are removed, 11 s after the kill. It passed in over 60 runs.
- `adults_that_have_gone_just_before_a_release_count_as_away` sleeps for two of a node's counts, which nothing outside shows while updates are off.
- `a_laptop_that_slept_for_a_day_rejoins_from_another_home` and the test of the desk's daily limit can fail if midnight UTC falls within a few seconds of theirs.

## A lock that a child shared

A unit test of `audit --record` once found its own folder in use. It reopens the folder at once, and other tests in its program start processes, which share every open file for a moment. We infer that one held the lock.
The record now unlocks before it closes, as the desk and `get` do. `the_folder_is_free_again_although_a_child_process_shares_its_lock` builds that case directly.

## Two on a busy machine, before 0.6.0

The seeded test of rescues was right: [the product left a half file](bugs/half-file-outlasts-a-failed-chunk.md). It had passed 48 runs under load, and failed every time once each write was followed by a pause.

`endless_new_keys_replace_the_endpoint_and_no_call_fails` counted a node's endpoints by the dials of a member. Each of them takes only four handshakes, where a real one takes 100,000.
On starved cores the flood used up the second and the third while the member's one dial got into neither, as the times of all replies show. So the test was at fault.
It failed none of 160 runs with 32 at once on four cores, and 20 of 256 with 128 at once. Each new key now waits for the member's next answer, and none of 384 failed with 128 at once.

## A node that is an adult for a fifth of a second

`a_copy_of_the_stock_has_no_volunteers_key_and_a_displaced_volunteer_gets_a_new_invite` waited for its node's status to say "Adult". In two runs of three that node's address ranks for a seat, which it takes 220 ms after its promotion. The test then passed only if it had looked in time. It now takes "Elder" too, as the other tests do.

That run also showed a false alarm. Its words now claim only what is known, as no knock can show that a stranger would get through. A node that has dialled all five other members first is never dialled by them. After 30 s `node status` then says "Nobody has been able to dial the node", although its own knock gets through. `2063e5a8` did so in three runs of three, and this code in two of three, once only for a while.

## One read in a flood

In one run of all stages, `a_flood_removes_no_node_stops_no_read_and_takes_bounded_memory` failed, as one of 38 new readers could not reach the flooded node. The nodes logged nothing.
The same build then passed 16 runs of the test, and ten of `lab flood`. **The product had a fault that fails such a reader, and it is mended.** That it caused this very run is inferred.

Under load a node has a caller prove its address by a Retry, which names the connection id for the caller's next packets. noq drew that id from 24 random bits, and did not look whether it was in use.
If it was, the caller's packets went to the other connection, which dropped them, and the dial timed out after 4 s. Each connection has several ids, and a flood leaves thousands in use. 0.5.0 has the same code.

We added 4 to 12 threads of new readers to `lab flood`, each reader with an address of its own, in runs of 60 s on a crowded machine. The last two lines also logged each Retry, and ran side by side.

| | readers | Retries | ids that were in use | failed |
|---|---|---|---|---|
| as it was | 15,848 | | | 4 |
| as it was, logged | 19,566 | 16,595 | 4 | 3 |
| with 64 random bits | 50,094 | 44,571 | 0 | 0 |

Chance gives 4.3 such ids for the second line, at up to 7,000 in use. The three that failed had the very addresses that got them. The fourth reader got in after 2.3 s, probably as the other connection had ended.
All seven failures were dials without an answer. None was a refusal, a bad token or a reset, and the kernel dropped no packet for want of room. By reading, the test's 17 readers in ten seconds stay well within their address's share of handshakes.

Drawing again until the id is free would leave the time until the caller's next packet open, so the id is now wholly random. `no_caller_that_has_proved_its_address_is_taken_for_another_connection` has 10,000 callers beside 10,000 ids, and failed at caller 1,577 before.

**Two wrong guesses:**

- That the dial was refused and did not time out, as the failed run had only three reads fewer than usual. A timeout of the run's last read costs no more than that, and most ids are in use by then.
- That [noq's 128 packets in a turn](small-gains.md) were the cause, which that build had. We took them out as a precaution. The failures above are without them.

The flood's test is unchanged.

## A purge under restarts that never pause

In one run of all stages, `readers_get_every_other_record_while_one_is_purged_and_brought_back_under_churn` failed, as `withdraw --undo` stayed unconfirmed for 360 s. No read failed. The nodes' logs were not kept, so the cause is inferred.

After three rounds, that test restarts five of its ten nodes in turn. It waits only for the map, which a restart does not change, so there is no pause. Chance decides how many of the four elders are among the five.
A script did the same, about ten times a second, during `steward revoke`. These are the runs in which the command gave the same error:

| elders among the five | 92519ecb | aef2f20b |
|---|---|---|
| one or two | 0 of 2 | 0 of 2 |
| three | 2 of 4 | 1 of 4 |
| four | 4 of 4 | 4 of 4 |

So the day's changes were not the cause. The promises let a write fail while faults last, and need two thirds of the elders, so the test asked for too much. The unchanged test passed ten further runs.

Now, once a command has not succeeded for 60 s, the restarts hit only one elder until it does. Our first form counted only attempts that had failed, but one attempt can wait for minutes.
With all elders forced among the five, each command that got stuck succeeded within about 11 s of that switch. The new test passed six runs of six.

An independent reading called that laxer, as the workload eased just when a command was stuck. In the form that it proposed, each restarted node votes before the next is killed, from the start, and the commands keep their limit.
