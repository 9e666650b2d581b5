# Last copies go first

A source now sends first the chunks of which it knows two copies at most, and each of those once before any twice. Askers keep six requests open for a chunk with one copy, and three for one with two.
That holds the old limits in twenty layouts. It makes the whole repair up to a fifth slower where few survivors have no upload limit.

## The problem

[In some layouts](protocol-6.md#what-the-step-showed-of-the-simulator) half of a survivor's link went to chunks that were not down to their last copy. That is the repair storm in which a chunk loses its last copy. Two tests passed only with the addresses that protocol 5 gave their seeds.

- **Last copies:** four of a chunk's five holders die. At most 25% of what the fifth sends may go before its last copies. The table has the layouts that miss this, and the worst.
- **Fifth copies:** thirty crowded deaths leave two copies. The fifth copies that those nodes send meanwhile must be under 14.3% of the chunks with two. The table has five sums of four layouts each.
- **Time:** nine neighbours die, and nobody has an upload limit. The table has the two slowest of six layouts.

## The options

All are in the simulator. The rows without a time had 19 layouts for the first measure, and the others 20.

| rule | last copies | fifth copies | time |
|---|---|---|---|
| As it was | 9 miss, 55% | 16.0 to 20.4% | 35 and 43 s |
| A turn in 16 for the others, and not in 4 | 7 miss, 51% | 13.0 to 16.6% | |
| A window of 4 for one or two copies | 4 miss, 34% | 14.0 to 16.3% | |
| A window of 6 | none, 24% | 13.0 to 15.4% | |
| A window of 4, and a turn in 16 | none, 18% | 10.2 to 12.9% | |
| The source puts first what it knows to be scarce, with no turn meanwhile | 7 miss, 53% | 10.8 to 14.0% | |
| The same, and a window of 6 | none, 12% | 3.0 to 4.6% | |
| The source's order with a turn in 16, and a third of all transfers beyond the windows | none, 17% | 7.1 to 9.5% | 43 and 88 s |
| The same, but wide only for one copy | none, 18% | 12.3 to 14.9% | 35 and 43 s |
| **The same, with a window of 6 for one copy and of 3 for two** | none, 23% | 7.8 to 9.3% | 43 and 49 s |

## Why this one

A rarer turn for everyone would let a liar that claims urgency take fifteen sixteenths of any link, where it gets three quarters. Here the turn is rarer only while the source's own count bears the need out.
Wide windows without a bound would let two liars, with chunks that only they claim, hold all of a node's transfers.

## Wrong guesses

- **That the turn was the main cause.** It was the window. A source keeps a second of copies on its link, so two requests are soon both in that second, and the next free place goes to whoever else waits.
- **That a wider window costs nothing.** For two copies it binds requests to the survivors that the first new copies could have served, and doubled the repair's time.
- **That newcomers could have it too.** A slow one then stayed a newcomer for too long.
- **That the source need not remember what it has sent.** Without that, it sends one scarce chunk three times while others wait, and a group of layouts missed with 15.2%.

It has not been measured on real processes. The tests are `last_copies_go_first_in_twenty_layouts` and `s26_after_thirty_crowded_deaths_few_fifth_copies_take_a_link_from_last_ones`.
