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
