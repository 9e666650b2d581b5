# A crawl that fills a few nodes' uplinks fails people's reads

**Partly fixed.** [The last check](../checks/0.6.0-last.md) found it. No byte was wrong, and nothing was lost.

18 nodes each had an upload limit of 400 KB/s. Four addresses crawled records of 256 KiB with 160 connections, and asked again as each answer came.
People's reads got 503 after 20 s for as long as the crawl lasted, and the crawl was hardly held back.

## The cause

A read that is over 2 s late gives its place in the gateway's window up, as anyone can make up a link to a chunk that never comes. It counted again only if most chunks arrived late.
But such a crawler soon has all its connections waiting at the slowest nodes, while most arrivals come from the quick ones. So the gateway saw a quiet network.

## The mend

Beside people, heavy readers' late bytes now count four times against their bound, as far as chunks that have arrived late account for them. So made-up links still hold nobody up.

Our first mend counted all late bytes once any chunk had arrived late. These trials are of that rule.

Each line is one run of `testing/promises/run crawled-spares 90001`, or of `crawled` for those without spares, on busy cores. The keys differ from run to run, and with them how unevenly the chunks lie.

| a late byte counts | people's failed reads | their p90 and p99, s | the crawl's reads a second | without spares: people's failed reads |
|---|---|---|---|---|
| not at all | 18 of 341 | | | 41 of 322 |
| once, with no late arrival needed | 0 of 508 | | | 4 of 418 |
| once | 1 of 570 | 5.0, 11.2 | 35 | not run |
| four times | 0 of 499 | 2.9, 8.3 | 40 | 14 of 468 |
| sixteen times | 0 of 532 | 3.0, 5.9 | 39 | 0 of 444 |

In the model, counting them once took people's slowest read from 37 s to 8.

We chose four, as with sixteen one late chunk would stop every download among 16 nodes. [An independent test](../checks/0.6.0-first-contact.md#counting-a-crawls-late-reads) then showed that chunks which never come stopped others' mirrors, and added the bound by arrivals.
It also measured the price: beside people, a mirror gets about half its speed while many nodes are slow. With the final rule, the last check had 0 of 553 people's reads fail, and 0 of 371 without spares. The slowest took 13 s.

## What is left

- A crawl's first requests are under way before anything is late, and can fill slow links for over 20 s. `a_crawl_that_begins_at_very_slow_links_fails_no_persons_read` is expected to fail.
- What the bound allows still gathers at the fullest nodes, above all without spares. A node serves one gateway's calls in their order, so a cure would have it put people's first. That is not tried.
- With spares too, nodes that had been off and joined again stayed newcomers until the crawl ended. By reading, their share gets only 1% of a limited uplink that readers fill.
