# Sharing a bandwidth limit

Under `--upload-limit` or `--download-limit`, sources take turns, and within a source its keys do. A turn is a whole transfer, and goes to
whoever will have had the fewest bytes when that transfer ends. Only the members of a node's own section may skip the queue with probes and votes.

## The problem

The pacer of 0.2.0 served the shortest transfer of a priority first, whoever had asked for it. A trial from outside kept eight reads of
16 KiB open at each keeper of a record, under `--upload-limit 20Mbit`. A stripe is 32 KiB, so it was never the shortest, and `get` failed ten
times of ten. `short_reads_at_every_keeper_do_not_stop_get_under_an_upload_limit` does the same on real processes, and failed at its first `get`.

Writing tests for it showed two more ways in. Short writes starved a long one under a download limit. And probes, which never waited but were
charged to everyone else, used up a low limit altogether. All are in `net/tests/transport/floods.rs`.

## What a source is

| who began the exchange | counts as | because |
|---|---|---|
| a stranger | its IPv4 address or IPv6 /48 | keys cost nothing; memory and handshakes are shared in the same way |
| a relayed stranger | the address that the relay names | or one of them could use up the share of all |
| the same, if the relay has not said | one source for all of those | an attacker can then hurt only others in that position |
| a member of the section | its own key | it took an invite, and no relay is asked about members, so it would be among the unknown |
| the node itself | its own key | so its own fetches still go shortest first |

Keys take turns within a source, for readers behind one carrier's NAT. That stops a greedy neighbour, but not one who makes up keys.

## The options

Only the last was built; the others are rejected by arithmetic.

- **Round robin by piece** is fair, but ten chunks at 20 KB/s would all take nine minutes, and all time out.
- **First come, first served** lets one source queue 28 MiB, which is 12 s at 20 Mbit/s, and puts a proof behind every chunk.
- **Weighted fair queueing**, by the time at which a transfer would end (Demers, Keshav and Shenker), is fair over whole transfers, and still ends
  equal ones one by one. We found no library that has two levels, pre-emption and cancelling.

The unit tests in `net/src/pacer.rs` run on a paused clock, against 200 keys at one source and a limit of 1 MB/s. Another source gets half of the
link, whether the flood asks for 200 bytes or 3 MB at a time, and its probe waits at most 25 ms.

## Limits

- N sources leave a reader one part in N + 1. A stripe is given up after 4 s and a whole chunk after 20, so at 20 Mbit/s about 300 sources at
  each keeper stop a read (by arithmetic). So do 300 keys at the reader's own address. Memory for replies [runs out sooner](../SECURITY.md#what-is-not-defended).
- A member can still use up a limit with probes or votes.
- Without a limit, readers do not pass the pacer, and share the uplink as their QUIC connections do. That is by key, not by source.
