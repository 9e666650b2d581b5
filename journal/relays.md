# Reaching nodes behind home routers

Nodes behind home routers meet at relays that the steward names in a signed list, and punch a hole from there. Each node picks its relay by
its key and not by latency, so that it does not keep changing. Losing a relay still stalls the homes that depend on it for some seconds.

A volunteer's router lets nothing in, and most volunteers will not forward a port. iroh can meet at a relay and punch a hole.
It leaves open who the relays are, why to trust them, and what happens when one dies. It also hides where a relayed peer is.

Times below are from `cargo test -p sectionstore --features system-tests --test system nat:: -- --nocapture`: nodes in network
namespaces behind nftables NAT, without added delay or loss, on a machine that was overloaded by other work. A gateway in another
such home saves a new 1.5 MB file and reads it back, up to twice a second. Nothing was tried on real routers.

## Naming relays

The steward signs a numbered list of sockets and keys. Not the genesis, as it must change; not the history, as 400 sections would
each have to agree on it. Tickets carry it, and the transport swaps it on each new connection and floods a later one, so the
state machines and the simulator know nothing of it. This broke the format of tickets and of nodes' folders.

A certificate is trusted for its key alone, and not as a custom root: roots are fixed when the endpoint is bound, and their
dates are checked against a volunteer's clock.

The test that replaces every relay found two mistakes:

- **A list of only new relays reached nobody.** Its ticket's nodes were all at the old ones, which the ticket no longer
  allowed. Now a list also names those that it drops, for dialling only.
- **A gateway never heard of it.** Clients took no calls, and its connections were warm, so it made no swap. When the last old
  relay stopped it had nobody to ask. Now a client takes one call at a time on a network with relays.

## Choosing a home

First we let iroh choose by latency. With two relays equally near, four of six idle nodes changed their home within 100 s, one
twice, and each change is told to the whole section. Now each key draws its own order, which also spreads the load evenly. The
price, not measured: on a worldwide network a home may be far away. That matters only until a hole is punched.

## A dead relay

We guessed that dialling at all relays would be enough, and once it was: a file took 2.6 s. On the next run one took 31 s, and
then the whole network stood still for more than 30 s, although every node was connected to a live relay.

iroh 1.4 has one task that hands packets to each relay's queue of 64, and waits if that is full. A relay that refuses
connections is not drained while iroh backs off. So it stops the traffic for all the others, and iroh keeps sending there, on
backup paths and to every address that it remembers of a peer.

We considered a transport of our own around iroh's relay client, which could keep connections through a relay's death. It needs an
unstable interface, and loses iroh's discovery of the public address. It was not built. Instead a party pings the relays when
anything is silent, and replaces its endpoint if one that it has used is dead while another answers. That closes its direct
connections too. If iroh mends the queue, the replacement can go.

| fault | slowest file, homes that can punch holes | homes that cannot |
|---|---|---|
| two of four elders get new public addresses | 3.2, 7.0 and 12.4 s; once under 2 s | 4.4 s or less |
| the busier of two relays drops all packets | 3.3 s or less | 5.0, 5.3, 5.8 and 11.0 s |
| the last old relay stops, after a new one was named | not run | 8.3, 8.4, 8.5 and 11.0 s |

These are four runs of each test: all that were made between the fix and 9c65bf8, and the one of 7.0 s from before it. No file failed and no node was
removed. Four later runs of the relayed test, made side by side, were worse: 4.4, 8.9, 16.5 and 22.1 s for the dead relay, and 4.8
to 13.3 s for the last old one, with one node removed and admitted again. The next part is about that. We did not trace why a new address sometimes
takes so long. A node that was frozen, removed, and woken with its clock a
day ahead and both of its addresses changed, was an adult again after 1.1 and 3.7 s.

## Why that took so long

Logging each party's usual handshake when it found the relay dead showed it: 180 ms went with 3.8 s, 430 ms with 6.3 s and
690 ms with 9.3 s. A peer counted as silent after 0.5 s and six usual handshakes, and the check then waited 1.5 s and four
more. That estimate is meant to show a starved machine. But it also takes in dials that waited for a dead relay or a
restarting peer, so it reached 1.2 s on links without delay, and each fault slowed the next. Times of 16 and 22 s did not
come back. An estimate of 1.3 to 2 s on a busier machine would give them, but that is inferred, and we found no commit to blame.

Now the relays are checked after the half second, and the quickest relay's answer sets the wait for the others. That left a
gateway's four endpoints finding out one after the other (at 2.0, 4.3 and twice 7.2 s, by the log), so they now share their doubts.

| slowest file, in four runs side by side | the busier relay drops all packets | the last old relay stops |
|---|---|---|
| before | 3.3, 3.4, 3.5, 3.5 s | 6.4, 8.9, 9.0, 9.5 s |
| checking sooner | 1.8, 3.5, 4.2, 6.5 s | 2.2, 4.0, 6.2, 6.6 s |
| and shared doubts | 2.0, 3.3, 4.2, 4.6 s | 4.1, 4.3, 5.2, 5.5 s |

So the second fault is mended by half, and the first is no better. Finding out takes 2 s at least, and a node finds out only
once it has sent something. The price, not measured: a starved node checks the relays more often, once a second at most.

## Where a relayed peer is

Every connection to a home began at a relay, and all but [a client's](routers.md) still do. Without more, all of those would be one source, whose handshakes a single attacker
could use up, and nearly everyone would join in the zone "unknown". The options, by reasoning alone:

| | |
|---|---|
| wait for the direct path | There may be none, and the flood comes before it. |
| count relayed peers by key | Each address may bring 64 keys, and a dozen sources are enough to crowd out readers. |
| a voucher that the relay signs | It cannot expire without clocks, so old addresses could be collected. |
| **the node asks the relay** | One request for each relayed stranger, beside its handshake. Members are known by key. |

One run still admitted a node to the zone "unknown", just after two elders' addresses had changed. We think that a kept connection
to the relay had died with the old address. A question is now tried twice, and a request to join waits for its answer. The rest of that
is sure, by reading: a joiner first claims "unknown", and one elder that knows no better admits it. Why the answer was missing
was never reproduced. In eight later runs, each of the 72 homes ended in a real zone.

## What it costs when idle

`unshare --net testing/lab/relay-cost.sh target/release/sectionstore NODES RELAYS`, one minute each, on loopback:

| commit | nodes | relays | a node's processor | its PSS | both relays, for each node |
|---|---|---|---|---|---|
| f76034a, before | 40 | | 0.09% | 4.2 MiB | |
| d057462 | 40 | 0 | 0.10% and 0.11% | 4.5 and 5.1 MiB | |
| d057462 | 40 | 2 | 0.14% | 5.3 MiB | 0.010% of a core, 144 KiB |
| d057462 | 150 | 0 | 0.17% | 5.2 MiB | |
| d057462 | 150 | 2 | 0.27% | 7.0 MiB | 0.028% of a core, 232 KiB |

Always with two threads. So a node without relays has grown by 0.3 to 0.9 MiB. The larger program's tables explain about 0.15 MiB;
the rest was not traced. By the last line, 25,000 idle nodes would take 7 cores over all relays, and 3 GB on each, as nearly
every node is a guest of every relay. That is an extrapolation from 150, and the cost for each node had not yet levelled off. We
think that the processor time goes to iroh's keep-alives on each connection's relayed path, which stays open beside a direct one.

## Limits

- Relays have IPv4 addresses only, as iroh's client cannot make a TLS name of an IPv6 address (by reading).
- Votes and chunks share one TCP connection to a relay, so priorities end there. That was not tried on a slow link.
- A gateway is one guest, so its writes to homes without a direct path are held to `--guest-limit` at each relay. With one relay
  and the default, a file of 1.5 MB took 1.3 s.
- A client does not save the list. Once all of its ticket's relays are gone it needs a newer ticket, or a node that it can dial.
- `--map-port` is tested only as far as that the router is asked.

## iroh 1.6

We moved to 1.6 because in iroh-relay 1.4.1 any guest can disconnect any other (GHSA-5c6r-mh39-9998, by reading).

**It compiled, and no relay took any guest.** We named the network in the relay's URL as `?token=`, and from 1.5 on iroh joins `relay` onto the URL, which drops the query.
We had run only the simulator and the unit tests before merging; the tests behind routers showed it. iroh can send a token as a header, but only to relays in its map, and it picks its home
from that map by latency, where we draw the home by key.

| option | why not, or why |
|---|---|
| Admit guests that name no network | A relay would no longer keep to its network (D58). |
| A header for the home, and the path for other relays | A network with one old relay would go on working. But one relay then has two URLs, and so two connections with one key. |
| **The network in the path** | One rule. A new relay takes the old form too, so relays are upgraded first, which their hole calls for anyway. |

**Replacing the endpoint after a relay's death is still needed.** iroh now drops packets for a full queue, so a dead relay no longer holds up the others. We guessed that the replacement could go,
and tried: [relays-without-replacing.patch](relays-without-replacing.patch). Three runs of each test, side by side on ten busy cores:

| without replacing | the busier relay drops all packets | the last old relay stops |
|---|---|---|
| homes that can punch holes, until files are served again | 0.8 s in all three | not run |
| homes that cannot, slowest file | 4.7 and 5.1 s | **17.7 and 31.5 s** |

With the replacement the last figure was 2.2 to 6.6 s in the table above, on iroh 1.4. The third relayed run never got to a relay's death: writes outran its newcomer, as they do on a full machine.
We did not trace where the half minute goes. Direct homes would gain from keeping their connections, so it is worth another try once iroh leaves a dead path sooner.
