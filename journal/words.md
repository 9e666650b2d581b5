# Words

We renamed our private words to the field's terms, or to names that say what a thing does, in the code and the documents.
What is left is a glossary of 25 in [docs/design.md](../docs/design.md#words), and no two unrelated types share a name. The
journal keeps the words of its time, and [its index](README.md#old-words) translates them.

## The problem

A newcomer to 0.2.0 had to learn 94 words of ours, and more came after it. They were short and vivid, and could not be looked
up anywhere. Several had more than one meaning. "Doubt" had six, "notice" was both a signed announcement and the body of any
one-way message, and "link" was a file's name, a peer and a speed estimate. In the shipped crates, 111 type names were
each defined more than once, not counting `Args`, `Command`, `Config`, `Error` and `Stats`. There were five types called `Room`.

## What we chose

- **The field's term where the idea is the field's.** A merge is a two-phase commit, so it has a prepare and a commit, as in
  TiKV. Repair is anti-entropy with set reconciliation. Suspicion is SWIM's word, and a tip is that of any chain.
- **A plain description where the idea is ours but local:** `MergeCoordinator`, `PendingChanges`, `HandshakeLimiter`. Such a
  name is longer, and needs no glossary.
- **A word of our own only for what a user or the promises need.** The glossary has those.

Eight type names still repeat, each with one meaning: `BindError`, `Client`, `Driver`, `Interrupts`, `Limits`, `Request`,
`Response` and `Shared`.

## What we left

- **Whatever is signed, hashed or read by scripts.** The purpose of a member's request is still `"petition"`. A node's
  `status.json` still has `rivals`, `standing` and the stall `recalling`. The relay's flags and metric still say "guests".
- **Seal.** Logs are sealed in the same sense in Corfu and Delos. "Absorb" is left as the ordinary verb.
- **Seat and keeper.** "Voter" is the part of an elder that runs consensus, and a seat can outlast its elder. "Replica" would
  suggest the five holders of the promises, and not nine.
- **"Link" still has two senses,** a file's name and a volunteer's connection. Both are in the project's requirements.

## What went wrong

A substitution that keeps the code compiling can still make nonsense. It gave us "a fork is a fork" in a test's name, and
`tip_changed` for tokio's `mark_changed`. So identifiers and prose had separate rules, string literals were changed only by
hand, and the changed sentences were read. The compiler does not report a new name that shadows another variable, so each
file was also checked for a new name that it already had.

## One meaning for each word, in 0.4.0

Seven words had two meanings in the manual. Each kept the meaning that the program's output or a command's name already has, so that no interface changed.

| word | kept for | the other meaning is now |
|---|---|---|
| order | a chunk's order of adults | a re-founding |
| copy | one node's copy of a chunk | a copied folder |
| journal | a node's database | the path `journal/` |
| vouch | `node vouch` | an attestation |
| inquiry | an elder's trial write | gone, with the leaver's inquiries |
| link | a record's name | a connection or uplink |
| record | a saved file or folder | an entry, a version or a recording |

We did not rename identifiers: `Voucher`, `copy_check` and `LinkEstimate` keep the older senses, and so do these files.
