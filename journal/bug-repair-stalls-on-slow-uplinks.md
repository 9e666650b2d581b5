# Repair all but stalls when a few slow nodes have the only copies

**P29. Open.** After many neighbours have gone, the few that are left spend their uplinks on other things, and make far fewer copies than those would carry.

Still open: where uplinks are as slow as 10 KB/s and seven or more neighbours go at once, their chunks can stay below five copies for far longer than the links need. No test in CI shows it yet, but the scenario `worst-drops` of the outside check does.

**How it showed.** In `testing/promises/run worst-drops 1` on a0e0073: 150 real processes, chunks of 16 KiB, and upload limits of 10 KB/s. Nothing was lost, and every record could be read at the end.

| after | chunks short | their sources | those uplinks carry in 180 s | short after 180 s |
|---|---|---|---|---|
| seven neighbours | 324, with four copies each | 7 | 770 chunks | 148, and 135 after 261 s |
| seven elders as well, and so the quorum | 508, of which 18 had two copies | 5 | 550 chunks | 497 |

When the limits were lifted, all were on five holders within 35 s. So this is not [P9](bug-large-drops.md), where the bytes do not fit the links.

**What was measured,** from the nodes' `status.json` in the first part:

- Each source had 6,000 to 11,000 requests in 270 s. A node far from the drop had 270.
- Seventeen nodes that had become keepers of spares made 2,600 to 4,700 calls and 250 to 470 dials each, and got two to eight chunks for that.
- A source sent about 17 KB/s. About 4.5 were of the class `Urgent`, and as much of the class `Reader`, though it served readers under 0.5. Nearly half was in no message, such as headers and handshakes.
- The fifth holder of 102 of the late chunks was itself a source and an elder. It fetched 33 chunks in 250 s.
- A source's count of short chunks jumped between 8 and 110 within seconds, so its neighbours probably looked silent now and then.

A side run had one section of 75 nodes, whose limits were set a minute before the drop. Of 507 short chunks, 149 were still short after 182 s, though the eight sources' links carry 880 in that time.
Each source had 60 to 90 requests a second. Keepers of spares made up to 30 calls a second, mostly of the class `Spare`, and got no chunk at all. There `Reader` took only 1 to 3 KB/s.

**Likely causes,** by reading only:

- A fetch that hears `Busy` asks again after half a second, or an eighth of the usual transfer. That never grows, not even for a spare (`custody/repair/fetch.rs`).
- `Compare` has the class `Reader`, and `Urgent` gets a quarter of a link that this class would fill. A neighbour that looks silent causes a refresh, which may reconcile with every neighbour, and so makes the links slower still.

**How far it carries over.** The scenario scales chunks and links down, but not the small messages. On a home link with chunks of 1 MiB they weigh far less, and the simulator's test of six neighbours passes.
It has not been tried there with real processes. Also, `node limit` restarts each node, a few seconds before the first drop, so all were still reconciling. The side run shows that this is not the only cause.

**Tried.** No fix yet.
