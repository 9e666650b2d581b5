# One member stopped all repair at its neighbours

**S5. Fixed.** With 4 MB of invented offers, one member filled a neighbour's table of missing chunks, which then heard of no real one.

**How it showed.** An outside review had one liar send 64 offers of made-up addresses to the spares of a chunk. 180 s after a holder had failed, the chunk was still missing.

**Cause.** The 131,072 places went to whoever came first. They were freed only once the liar failed a challenge, which it evaded.

**Fix.** Each missing chunk counts against the neighbour that brought it, even if that takes its claim back. A neighbour may have as many places as are still free (a *dynamic threshold*, as in
a switch's shared buffer), and 1,024 in any case. So one liar gets half, and three leave an eighth. A first trial had only the 1,024, which one liar could have made everybody's limit.

**The other bounded tables and queues of custody:**

| what | could one party hold it? |
|---|---|
| the fetcher's turns | Yes. Spares waited while any holder's copy was queued, and one liar could keep that so by delivering a real chunk once a minute. They no longer wait for a single source. |
| open questions of `Has` | Yes: four sources, or one that shares a member's address, shut that member out. Each member now has two places of its own. |
| the upload limit's backlog | Yes: [false urgency](false-urgency.md). |
| the table of neighbours | By reading, yes: false suspicions could take the 16 places that were left for true ones. See [many neighbours](many-neighbours.md). |
| the elders' inquiries | A member has two of the eight. But a verdict shielded a holder: see [two refusers](two-refusers.md). |
| work for the disk, transfers, challenges, checks of suspicions | No. Each member already had a share or a turn. |

**Tests.** `one_neighbour_that_invents_chunks_does_not_stop_repair`, `no_number_of_neighbours_takes_all_the_places_for_missing_chunks`,
`one_neighbour_that_withholds_what_it_offers_does_not_keep_spares_waiting` and `strangers_cannot_keep_a_member_from_asking_who_has_a_chunk`.

**Cost.** From one neighbour alone a node learns of 65,536 chunks at a time, and not 131,072. The table can pass its bound by 1,024 for each neighbour. No format has changed.

## The attack

By reading, the count of places holds against claims that are taken back, flags that are used again, and a liar that leaves and returns. The tests pass six other seeds.
A flood also made a node forget a chunk that it had lost, which is mended: see [far copies](far-copies.md#the-attack).

*Two* liars that each delivered a chunk twice a minute, and withheld others, still kept a node's spares waiting. A holder's copies were not held up. With invented chunks the spare
got its copy. With chunks on which they pass challenges it had none after ten minutes, on each of 41 seeds. No time is promised for spares, but the three minutes after a large loss depend on them.

Spares waited while any two sources had a holder's chunk queued. Now only those sources are not asked for spares, and one spare may be under way however many places the others take.
The test is `two_neighbours_that_withhold_what_they_offer_do_not_keep_spares_waiting`. So in a storm a node begins its spares sooner, with the sources from which it needs nothing more pressing.
That made no difference in the simulator: with `sim storm --nodes 250 --chunks-each 600 --kills 45 --together 4 --spares 2 --reads 40 --seeds 3`, five holders took 161 s and full spares 612 s, before and after.

A third developer saw that test fail with spares waiting as before, and pass on three other seeds. By reading, the one spare that may always be under way takes one of the 4 to 16 places from holders' copies, and no more.
