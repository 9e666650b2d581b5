# Simplifying

Before 0.2.0 we read the whole tree, to simplify it without changing what it does. We broke circles of imports, split long files and merged
what was written twice. The code did not get shorter, but a reader needs to know less of it at once.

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
  Three doubling pauses now use `io::back_off` (after the count below).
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
- The client has two tables of nodes' speed, `speeds` for whole reads and `paces` for stripes. Joining them would change whom a read asks. (It has [since been done](tables.md).)
- The types of `history` refer to each other: an absorb carries a section, and a section its last entry's header.

**The check.** For seeds 0 to 11, `sim sweep --seed N --trace messages` printed the same bytes after each of the six commits as before them.
Those runs do not notice changes to striping, which has only its scenarios.

## Custody and the simulator

| lines | custody, with its messages and shares | its `mod.rs` | `repair`'s main file | `sim/src` | `chaos`'s main file | scenarios |
|---|---|---|---|---|---|---|
| before | 4,535 | 461 | 455 | 6,400 | 468 | 4,804 |
| after | 4,649 (19 are a new test) | 367 | 431 | 6,419 | 345 | 4,749 |

Custody grew: we expected the fixes to have left dead code, and found none.

- **Nineteen files in a row are now three parts:** `serve`, `repair/` (what a member does unasked) and `findings/` (what an elder tests).
  Probes, visits, "I lack nothing" and the argument for "not found" were parts of other files, and each has its own.
- **Names.** `sweep` (also the simulator's word) is `delete`, `bequest` is `leave`, `spread` is `offer`, `hearsay` is `doubts`, `watch` is `probe`
  and `challenge`, `inquiry` is `refusers`, and `mending` is `vacancies`. A function called `heirs` meant other nodes than the design's heirs.
- **Written once:** whether an adult is usable, whether a share's owner is a holder, dropping a neighbour's claims, and the doubling wait.
- **Circles.** The messages are in `wire/custody.rs`, so `wire` imports no part of a node. `shelf` and `serve` no longer import each other,
  nor do `scale`'s `figures` and `run`.
- **Simulator.** The list of faults is derived, with `strum`, which iroh brings anyway. Scenarios share their set-up and their tests of messages.

To show that nothing changed, we compared the output of `sim sweep` and `sim exodus` with `--trace messages` for twelve seeds, before and after each
commit. For the scenarios' set-up we compared the 64,000 lines that all 188 print under `SIM_TRACE=story`. Only the backtraces of intended panics differed.

Left alone:

- **`repair/mod.rs` is still over 400 lines.** It is one schedule, and cutting it further would spread one struct over several files.
- **Deleting and leaving** both ask for proofs, but one needs all five holders in one generation, and the other four of those who stay.
  **Three requests list a node's chunks** (`List`, `ListShare`, `Has`). Fewer would do, but that changes the wire.
- **Custody probes its neighbours apart from `liveness`**, with a measure of strain of its own. One detector would be simpler, and would change timing.
- **The scenarios' two `surround`s and three `stocked`s** look alike and build different worlds. Merging them would change what is tested.

## The transport, the lab and the checker

| lines in `src`, tests apart | net | lab | checker |
|---|---|---|---|
| before (87b008f) | 4,083 | 3,537 | 5,403 |
| after | 4,291 | 3,562 | 5,399 |

**The transport grew by 5%**, mostly in imports and introductions, as it has ten more files. We found no dead code in it.

- **Net** (5911178). Nineteen files imported each other in a circle. The hub held all shared state, but also started the tasks and
  owned `lock`, and parts such as `Link`, `Lookout` and the lanes took the whole hub in order to start a task. Now the parts are below
  the hub and do not know it, the tasks are above it, and `lib.rs` lists the layers. `hub.rs` went from 299 lines to 86. Members,
  strangers and the choice of whom to evict have one owner, `Peers`. Dialling was spread over three files and is in one.
- **Its speed.** `cargo run -p sectionstore-net --example throughput -- 100 16`, three times each in turn on a busy machine, made
  27,700 to 32,600 calls a second before and 30,100 to 34,200 after. With `1048576 8` it moved 741 to 751 MB/s before, and 704, 746 and
  1,331 after. So no change shows, and one of a few percent would not.
- **Lab.** Signalling a process, reading all records back and ending a load were each written twice. The flood made up a node in order
  to measure the gateway; there is a `Process` now. The emulator's "lanes" were renamed, as the transport has that word.
- **Checker.** `host`, `clients` and `fleet` declare their common arguments once, which gives the first two the third's default for
  `--binary`. Its judging was not touched.

Left alone:

- **One circle, of `tasks/outbound.rs` and `tasks/dial.rs`.** A call may need a dial, and a dial is followed by a call that swaps lists of
  relays. A queue between them would only hide that.
- **All of the lab's commands and options.** We expected dead ones, but the documents describe every command. The few options that they never
  use, such as `--away` and `--files`, are the sizes of an experiment, and a constant would be no shorter.
- **The lab's own `Address` and map, and the checker's own census.** They repeat other code on purpose, so that one mistake cannot hide another.
