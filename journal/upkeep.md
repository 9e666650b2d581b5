# What an elder's upkeep is made of

A connection between two nodes now takes 5.5 KB to open, and not 13.5, after three changes to [our copy of noq](../vendor/README.md). An elder of 43 then sends 3.7 GB a month, and not 5.5.
That still misses the aim of 2 GB, although the seat itself adds only 1.6.

## The trace

We captured every packet between idle nodes on loopback, and read single connections packet by packet. A node dials about every 20 s to challenge a neighbour. An elder also dials the other 42 for any entry
that comes over 30 s after the last. Both directions of one new connection, in IP bytes:

| | before | after | by |
|---|---|---|---|
| TLS, in three padded packets and a short one | 3,850 | 3,850 | |
| punching a hole, in the path that has just carried the handshake | 4,100 | 0 | No probe goes to the address of a validated path, unless that path has missed an acknowledgment or this end has lost an address. |
| two probes of the MTU | 3,000 | 0 | They wait until the path has sent 32 KiB. A client's connections probe at once, as before. |
| connection ids, five for each path that might be opened | 2,300 | 1,100 | Two for each. |

By reading, iroh punches again every minute on a path that is slower than it likes, which loopback is not. So homes should gain more than this. The price is that a node's first 32 KiB to another, and one more round trip's worth,
go in packets of 1,200 bytes.

## The month

66 processes with 43 elders, one run each: a minute idle, then a join, and then an elder's death. A month has 1,400 of each, which is 2% of 98 nodes an hour. So every death counts as an elder's.

| sent | before | after |
|---|---|---|
| idle, bytes a second: an elder; a plain adult | 1,500; 1,100 | 1,070; 840 |
| by an elder for the join and the death, MB | 1.17 | 0.68 |
| GB a month in all | 5.5 | **3.7** |
| GB a month beyond an idle adult's | 2.7 | **1.6** |
| % of a core, over the month | 0.45, in a release build | 0.60, in a development build |

An elder receives about as much as it sends. With one section no routes are checked. In a large network those are one more connection every 15 s: by arithmetic 1 GB a month, and 2.3 before.

## Why not 2 GB

That is 770 bytes a second. Probes, keep-alives and acknowledgments alone are 470, and the probes set how soon a dead elder is found. None of these was built:

| option | GB a month, by arithmetic | its price |
|---|---|---|
| Elders stay connected to each other | 0.5 less for handshakes, and 1.4 more for keep-alives | It loses. iroh allows no keep-alive rarer than 5 s. |
| Routes are checked every minute | 0.7 less | Lookups meet four times as many dead routes. |
| Challenges go only to neighbours that are connected | about 0.7 less | A node that withholds chunks is checked by fewer others. |

**Wrong guess:** that the large packets were TLS. It was under a third of a handshake.
