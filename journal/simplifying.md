# Simplifying

What a reading of the whole tree merged, removed or left alone. Behaviour was not to change.

## The commands, the gateway, the client and the node

| lines in `src`, tests apart | cli | gateway | client | node | store | relay |
|---|---|---|---|---|---|---|
| before (91d4c69) | 3,805 | 2,834 | 3,211 | 781 | 710 | 360 |
| after (ef75240, with a small fix to a page between) | 3,808 | 2,856 | 3,205 | 781 | 710 | 360 |

**It did not get shorter.** We expected dead code and hand-made libraries, and found no unused function or dependency.
What merging saved, the headers of new files took back. The gain is in what a reader must know at once.

- **Gateway.** The budget, the metrics, the deny list and the monitor were handed round in different mixes to each route. Now there is
  one `Shared`, and each route keeps the rest to itself. A read's parts are in `content/`. It had imported the network's pages, for
  the top of a listing; both now use `html/`. Ten metrics were copied into gauges from their owners, and are now read when asked for,
  so the monitor knows nothing of metrics. They have the same names and types, in a slightly different order.
- **Client.** One walk over a folder's pages serves listings and the audit. `Reader::some_chunks` and the dependency `fs4` are gone.
- **Commands.** `steward.rs` held the steward's folder and the commands, and `words.rs` both words and the way to a network. Each is two
  files now. A result of one word, the warning about an exposed secret and a fresh key are each written once.
- **Node.** Binding and reach have left the loop's file.
- Three circles of imports are gone: `refound` and `steward`, `content` and `listing`, `connections` and `socket`. Private types
  called `Shares`, `Node` and `Book` were renamed, as those words mean something else in the protocol.

Left alone:

- **Three files of metrics.** All use `prometheus-client`. The gateway counts events, while a node and a relay describe a snapshot, through one
  server. They have a content type in common, which is not worth a crate.
- **Three loops that accept connections** (gateway, relay, metrics). Each is mostly its own limits on strangers.
- **Several ways to replace a file.** They differ on purpose in what they sync and who may read it, and the store's has planted bugs.
- **`held.rs` and `audit/glance.rs`** both ask "have you this chunk?", with different patience. Merging them would change timing.

## The protocol, apart from custody

**The problem.** `wire` and `disk` imported types from the elder and the client, and `map` held both what is trusted and the lookups that
send messages. So 43 files imported each other in a circle. Five files had over 400 lines, and `node/mod.rs` had 706.

- **Layers.** `map` now only judges proofs, and `lookup` fetches them. What elders send and log is `consensus`, and a reply's bytes are
  checked in `wire`. Imports between modules point one way ([the table](../docs/architecture.md#inside-protocol)), and `elder`, the navigator
  and the routes are private to the crate.
- **Merged.** f = (n-1)/3 was written three times, and "too many elders are silent" twice. "Has a seat", "is an adult", "the key at this
  address" and a prefix's range of addresses were spelt out at each use. An elder takes all its requests through one function.
- **Given an owner.** A node's `Phase`, the failure detector's `Strain`, and an elder's `Laggards` and `Throttles` were loose fields
  and functions of larger types. A route's "heir" is now its standby, as the design means something else by that word.
- **Dead code.** A search for public names that nothing uses found none, and the compiler found none in what became private.

| lines, without tests | before (91d4c69) | after (442e5d0) |
|---|---|---|
| all of this part | 13,036 in 71 files | 13,210 in 80 |
| `node/mod.rs` | 706 | 344 |
| `map/trust.rs`, `elder/mod.rs`, `liveness` | 429, 425, 412 | 382, 388, 383 |
| `history/rules.rs` | 426 | 424 |

**It did not get shorter.** The new files' headers, imports and types cost more than the merges saved.

**Left as it was.**
- `history/rules.rs` stays one file, so that [validity can be checked by reading one](history.md).
- A split's `ready` map shares the handover's `Option<Signature>`, though none may be missing. Dropping the option would change entries' hashes.
- The client has two tables of nodes' speed, `speeds` for whole reads and `paces` for stripes. Joining them would change whom a read asks.
- The types of `history` refer to each other: an absorb carries a section, and a section its last entry's header.

**The check.** For seeds 0 to 11, `sim sweep --seed N --trace messages` printed the same bytes after each of the five commits as before them.
Those runs do not notice changes to striping, which has only its scenarios.
