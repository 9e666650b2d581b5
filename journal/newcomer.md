# A new engineer explains the system, and changes it

Someone who had not seen the code wrote down how a read, a write, a split and a repair work, from the documents alone, and then checked that against the code and made one change.
The order of the steps came out right in all four, but the documents left out how spares get a new chunk, what a holder checks, and when anything gives up.
So [design.md](../docs/design.md) now says those things, and [CONTRIBUTING.md](../CONTRIBUTING.md) says where a test goes and how to run just that one.

## The trial

The account was written from the README, CONTRIBUTING.md, and `design.md`, `architecture.md`, `custody.md` and `known-issues.md` in `docs/`. It was saved before any code was opened.
It marked 13 guesses, 5 places where two sentences seemed to disagree, and 4 groups of undefined words. It was one reader, who checked it against the client's read and write,
the node's serving, and the main parts of repair and failure detection. Consensus itself, and a split's rules, were not read.

## Where the account was wrong

| the account | the code | what misled |
|---|---|---|
| Spares find a new chunk by anti-entropy. | Holders offer it to them after a second. Anti-entropy would take minutes. | Offers were mentioned nowhere, and "a new entry or a silent neighbour starts this" read as the whole list. |
| Any holder that is out of reach or refuses is tried through a forwarder. | Only if two are, as the write can do without one. | "If the client cannot reach a holder or an elder, or is refused" |
| A neighbour finds a member silent by the failure detector, or by a failed call. | Those only start a second kind of probe, which is repair's own. | One word for both, and only the first was described. |
| A read that fails asks a few more members, and gives up. | Only if all answer. If some are silent it asks the whole section, for up to 30 s. | "asks a few more members, and then says 'unavailable'" |
| Probes come about every second. | Every 4 s, and 2 s among elders. Only the silent get one a second. | No period was given. |
| The elders demote a holder that is reported. | Each first tries a write to it. | "is reported to the elders", and "inquiry" was used without a meaning. |
| A trim must leave nine adults covering. | Fewer in a section of under 18. | "than the section plans copies" |

## Guesses that were right, but should not have been needed

- A holder checks that the chunk is in its share. The documents had only "the hash and the stamp".
- A receipt names no generation, though a stale node was said to "sign receipts under" its old state.
- Elders push entries to members. `design.md` said only "nobody pushes such a correction", of something else.
- One round confirms many writes, though its nonce was "made from those receipts" of one.
- A node may refuse a read. It was said to answer "with the bytes or 'not here'".
- "Five for an elder and seven for others" is about the suspect, and not the observer.

"The usual wait" for a "ready" was never given, nor when a write gives up. "Gateway", "client" and "publisher" were never introduced. All of these are mended.
`known-issues.md` still has words from the benchmarks, such as "storm" and "mixed homes", that only its links explain.

## The change

A folder without `journal.redb` was said to hold "no node yet", with the advice to plug in its disk. A volunteer's next thought would be a backup, with which a node can vote twice.
Now the error and the setup dialogue name the file, warn against that, and say how to join again with the chunks. The tests are
`a_folder_that_has_lost_its_journal_is_not_taken_for_an_unplugged_disk` and `the_questions_tell_a_lost_journal_from_a_lost_folder`.

| what slowed it | now |
|---|---|
| The known issue did not say which errors it meant. It linked to a list in which `--capacity 200` had been fixed since. | It names them, and that line is gone. |
| CONTRIBUTING.md did not say where a test goes, that `cargo test` leaves out `tests/system`, or which flags clippy gets. | It does. |
| A running node waits on a list of the store's errors, in another crate. The compiler does not point there, and a new error would have stopped the node. | `StoreError`'s comment points there. |
| The first build took 8 minutes, on a crowded machine. | As it was. |

The modules' opening comments were right wherever they were checked, and each file that `architecture.md` names on its four paths exists.
