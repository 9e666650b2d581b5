# Quiet connections: an independent test

It ran for half an hour, on four shared cores of a busy machine. Each network had a public founder, a relay and eight homes behind routers that forget after 30 s. Its nodes were new, of 0.5.0, or both.
Three gateways read from it: a new one, a new one behind a router, and one of 0.5.0. After each fault, each read six files of 1 byte to 2 MiB. None of over 3,000 reads failed or had a wrong byte.

**Wrong at first:** the test polled `/metrics` to see who was connected. That makes a gateway survey its members, so nothing was idle. It also asks the elders every 15 s, so later networks had only one.

## Found and mended

A peer that died under a call was given up after 50 s, and not 35. Its path timed out after 15 s, and the first packet on the backup put the connection's timeout off.
Now only what arrives does that. `a_peer_that_dies_under_a_call_is_given_up_within_35_seconds…` fails without the mend.

It showed when all homes restarted a minute after their routers had forgotten every hole. Some gateways then said that they served no record, as no node gave them the lists of takedowns:

| gateway | for so many seconds, where it happened |
|---|---|
| 0.5.0 | 12, 14, 15 |
| before the mend | 19, 32, 33 |
| after it | 1, 17 |

## Left

- **That outage itself, which 0.5.0 has too.** The gateway dialled nobody until its dead connections had timed out. The likely cause, from reading `dial::watch`: the silence that it waits for grows with the last
  handshakes' time, which the routers' fault had made long, and the watch ends with its call, which is given up sooner.
- **A router that forgets after under 25 s ends each unused connection.** With `lab routers quiet --nodes 14 --silence 60 --forget-after 20`, 3 of 12 homes were still connected. Reads dialled again, and the first took 0.9 s.
- **A home no longer reopens its router's hole by itself,** as only the caller sends keep-alives. Just after all routers had forgotten their holes, a new gateway's first read took 0.2 to 2.8 s with new nodes, and 0.2 to 0.5 s with those of 0.5.0.
- `homes_connected` and `homes_unconnected` are both 0 for a gateway's first five seconds.

## What held

- Homes that were killed and restarted, frozen or given new addresses; a gateway that moved, or was frozen for 20 and 60 s; a relay that was dead for 45 s; 15% loss for two minutes; a home with an upload limit.
- A gateway stopped within 0.1 s, and was ready again within about a second.
- `lab removal --dev "--nodes 16 --elders 7" --runs 3`: adults were removed after 9.3 to 12.4 s, and with 0.5.0 after 9.8 to 12.9. For elders it was 7.5 to 8.3 s, against 8.1 to 9.5.
- An upgrade from 0.5.0 under kills, pauses, joins and leaves (`lab run --upgrade-to`, 24 nodes, three storms of 15 s) had no violation.

## The slow first record

It is not the pause. These are medians of one record in ms, from `lab reads --mixed --routed-nodes 28 --records 24 --small 80` with rows of `first,routers`:

| the lab's links | pause | gateways that warm up at once | views | ms |
|---|---|---|---|---|
| delivered packets late | 1 s | 8 | 8 | 919 |
| the same | 60 s | 8 | 8 | 1,070 |
| were on time | 1 s | 8 | 8 | 400 |
| the same | 1 s | 2 | 6, and 4 | 305, and 230 |

Warm reads took 242 and 331 in those two runs. So most of the gap came with starved cores. The rest may be the row's own warm-up, in which eight gateways learn the homes' rates while they share them.
The 503 in a warm-up with 60 nodes was not reproduced, and its logs were gone. That warm-up asks for 128 MiB at once, and a gateway whose reads queue for too long refuses more.

## Tests that failed once

- `endless_new_keys_replace_the_endpoint_and_no_call_fails` counted too few dials. It then passed 60 times, and 50 without the change. The member [had missed two endpoints](../chance-failures.md#two-on-a-busy-machine-before-060).
- `no_order_of_runs_and_disks_loses_a_file_mixes_versions_or_hides_a_withdrawn_one` found a file in an earlier version's folder that is not that version's, with seed 29. It then passed three times, and uses no connection. It was [a half file](../bugs/half-file-outlasts-a-failed-chunk.md).
- `five_thousand_slow_readers_get_nobody_refused…` got 503s beside three other tests. It needs the cores to itself, and passed so.

The change altered no existing test's limits, timing, workload or seed.
