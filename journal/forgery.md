# Forgery: would the tests notice a missing check?

The simulator has a liar that forges, swaps and replays any field of any message that holds a signature or a chunk's bytes, and each seed of
the sweep has a second run with such liars among the elders. A checker spells out again what each signature covers, and judges all that any
node stores or sends against the true history. One more test demands that every line of the protocol that verifies a signature refuses something.

## The problem

Trials of 53fe7d7 from outside planted 21 one-line bugs, such as one elder signing for every seat. All but one passed `cargo test` and 600 seeds.
There were three causes:

- **No liar forged.** They equivocated, kept silent and sent wrong bytes, but all their signatures were good.
- **The checkers asked the protocol.** An entry was valid if `Section::check` said so, and a write if `Proof::verify` did.
- **The check of deletions believed any reply that called itself a proof.**

## What there is now

| part | in `testing/sim` | what it does |
|---|---|---|
| tampering | `src/liar/tamper.rs` | Turns any message into a tree of fields, and changes one. A signature becomes garbage, the liar's own, another from the same message, or one heard earlier. Or the signatures stay, and a number, hash, list or byte beside them changes. New fields are attacked without new code. |
| claims | `src/liar/forger.rs` | Makes up what would pay if it passed: another's leave, a ban, a removal, a join, a seat, votes for all, an entry or a re-founding that it alone has signed, a contact, a chunk without a stamp, an empty slice, and signatures for another network. |
| the run | `src/chaos/forgery.rs` | A network splits and merges with up to f forgers in a section. One seed in eight has 13 elders. `sim forgery` runs it alone. |
| signatures | `src/check/signatures.rs` | Has its own list of what each signature covers. A field that it does not know is still searched for the forger's garbage. |
| deletions | `src/check/deletions.rs` | Counts a proof only if the prover's disk had a sound copy, and it arrived before the node moved on. |
| idle checks | `tests/scenarios/signature_checks.rs` | Finds the 50 purposes and verifying lines in the protocol's source, and fails if one has refused nothing. |

`liar forger` runs the same liar as a real process, and `.ci/run` has one storm with two of them. The lists of relays belong to the transport,
which is not simulated, so only direct tests forge those.

## Choices

**A second run, and not one more liar in the first.** A new draw would have given every seed another run, those that once failed included.
And only a run that always merges shows a forged absorb. By our guess it doubles the time of a sweep.

**What is signed is written twice.** A ledger of the signatures that were made would need no upkeep. But the scheme sees only digests, which the
code under test computes, so a digest that leaves out the network or the slot would look right. With its own list, the checker fails every seed
on such a bug. The price is a line in the checker for each new statement.

**`#[track_caller]` says which check refused.** We first read that from call stacks, which needs no change to the protocol. It found nothing in a build
without debug information. Now the `verify` methods carry their caller's line to `Scheme::note_refusal`, which does nothing in a real network.

**The cheap signatures stay.** They do hide every bug in `Ed25519`, the lax rule for one, as they replace it. They hide none in the digest, which they share. So `crypto.rs`
has its own tests, and one run with forgers uses real signatures.

## What it catches

The 21 are now [plants](planted-bugs.md#the-21-that-got-through), and each fails a test whose name says what must be refused.

To see whether the class is closed, we switched off 52 other checks in turn, just after d7a14c9: each remaining line that verifies a signature, and
conditions such as "both votes are of one round" and "the proof is of this generation". `sim forgery` caught 40 within its first 40 seeds, and 39 within 8.
The other 12 fail a direct test. They are checks that no liar gets to (a re-founding's under the steward's signature, a finished proof's, an outsider's join, a stamp on the node's own disk),
or whose absence breaks no promise within a run (the demotion of a holder, a gap in the old history).

That is no blind trial. Earlier rounds of it showed that the forger never altered a header, voted with an outsider's key, showed one vote twice or handed a forged
chunk over, and that no test forged a join's contact or filled a gap with the wrong entries. We added each of those.

It also found two real bugs: [forged receipts that passed, and forged contacts that were passed on](bugs.md#found-by-the-forging-liar).

## What failed, and our wrong guesses

- We expected random tampering to reach every check. In 192 seeds it never reached the one of an absorbed seal: before a merge the sweep turns liars beyond f
  honest, and always began with the side that absorbs. The test of idle checks showed that.
- A forger that answered each new draft with forged ones never stopped once there were two of them. It now answers only its own node's, once in a slot.
- Once nodes deleted only to make room, nothing in these runs deleted. They now lower capacities too.
- Before d8d2519, forgers among a chunk's holders could keep it short for over 180 s. In the one case that was traced, a stand-in deleted its copy whenever they happened to prove theirs.
  That deleter is gone. A node that is short of room can still be misled in this way (by reading).

## Limits

- The checker still takes the protocol's word for what a change does to the state, and for the hashes of headers.
- A forgery that is believed, but leaves no trace on a disk, in a message or in a client's result, shows only in a direct test.
- The gateway and the store are not simulated.
