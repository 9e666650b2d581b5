# A gateway whose nodes were slow refused nobody at once

**P26. Fixed.** Past its capacity a gateway is to refuse at once, but it did not notice an overload in which each fetch took over two seconds.

**How it showed.** In the scenario `crowded` of the [outside check](../outside-checks.md), twelve nodes sent 100 KB/s each, which is five records of 256 KiB a second, and readers asked for fifty.
Of 700 requests 624 got 503, none sooner than after 4.6 s, and 227 after 20 s. The gateway served again once the overload was over, and gave no wrong answer.

**Cause.** A gateway was at its capacity only while a request waited for its turn to fetch. But a fetch gives up its turn after two seconds, and goes on without one, so that missing chunks hold up no others.
So 32 MiB of new fetches began each second in a small network, however little arrived, and nobody waited.

**Fix** (`gateway/backlog.rs`, which [the gate](../people-first.md) has since replaced). The gateway counts all that is under way, with or without a turn. It is also at its capacity in two more cases:

- **The links are slow.** Five of the last nine chunks to arrive took over 2 s, and more is under way than arrives in 5 s, and than 512 KiB for each node. No fetch counts as more than that, so a few large downloads are no overload.
- **Nothing arrives,** and 12 MiB for each node are under way. That takes more fetches than to fill the turns.

A second fixed bound alone would not do. One that is low enough lets a few made-up links, or a section that is down, have all readers refused. Neither can make a real chunk arrive late, so only arrivals count as evidence.

**Tests.** `a_gateway_whose_nodes_are_slow_refuses_at_once` was the expected failure. `links_that_carry_a_tenth_of_the_demand_are_kept_busy_and_the_rest_is_refused` has the numbers of `crowded`, and fails without the fix.
`slow_links_that_keep_up_and_chunks_that_are_missing_get_nobody_refused` is the other side. `crowded` was run once on the fix, at seed 1 on a busy machine, and passed: 508 of its 638 refusals came at once.

**Cost.** While chunks arrive late and the backlog is long, a reader whose own chunk lies on an idle node is refused too, and made-up links count towards that backlog. Readers who would have been served after 5 to 20 s are now refused:
in `greedy`, 48 at once on links of 100 KB/s got 5.2 records a second and 416 refusals, where they had got 5.6 and 39. No format has changed.

**Limits.** Those who come in the three seconds before the first late arrivals are let in, and may wait up to 20 s. The bounds grow with the network, so in a large one they do not notice a few slow sections, or the gateway's own link.

## The attack

A second developer found that **one reader got everybody refused** where chunks take 8 s. Six downloads of large files read 24 MiB ahead, which is a backlog, and a download that has its headers cannot be shed.
So a backlog now gets a request refused only while 32 or more wait for their headers. A source that has 16 of those is shed first, as before, so neither downloads nor made-up links from one source do it alone.
The test is `one_browsers_downloads_from_slow_nodes_get_nobody_refused`, which fails without that. The made-up links were only reasoned about, and `crowded` was not run again.

Three sources with 15 made-up links each are still taken for a crowd while chunks arrive late, by reading.

A third developer found that **the threshold only moves that case.** Where chunks take 8 s, five small requests a second keep forty waiting. Alone, none of 150 is refused. Beside two downloads none is, beside three 21 are, and beside six 30
(`nor_do_they_where_many_others_are_waiting`, an expected failure). They get 503 at once, and no wrong answer.

To stop reading ahead during an overload was tried, and changed nothing: 30 were still refused. It was not kept. Left to try is a backlog that is counted by source, so that each adds only its share.

## Counting by address

The bound for slow links now leaves out what one address reads ahead, the one with the most. The first fetch of each download always counts. So does all that is asked for before the headers, once an address has 16 such downloads,
since then it can be shed. A crowd behind one proxy is therefore noticed as before.

A first attempt counted every waiting request towards those 16, and still refused 14 of 150: in the test, the small requests share the downloader's address.
By reading, two addresses that each have several large downloads under way on slow links still count as a crowd.
