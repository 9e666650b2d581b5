# Telling a rival from an old entry

Each section's state names the 32 entries before it. So a reader who meets two rival histories within that distance raises the alarm,
whichever is the longer. Rivals that lie further apart show by [a list in each step](bugs/unnoticed-fork-and-false-absorb.md#the-fork), which came later.

## The problem

`two_founders_with_one_key_fork_the_history_and_readers_raise_the_alarm` failed once, on a busy machine: `status` said "behind"
where it should have said `FORK`. We read the code, and blamed a reader that had followed one history past a handover and then met
a shorter rival. That was right, but it was one case of three. Histories made by hand (`map/tests/rivals.rs`) showed them all:

| the rival is | what a map did |
|---|---|
| shorter, and of a term that has ended | took it for an old entry |
| shorter, and of the sitting term | the same |
| longer by two entries or more, with no step of its own that gives it away | **followed it** |

The cause is the same. A header names only its parent, and a proof skips all but steps. So a map could compare two entries
only if they filled one slot or neighbouring ones, or both ended one term. Which case the failed run hit was not recorded.

## Options

We built only the last. The reasons against the others are not measured.

- **The map remembers each entry that it has seen.** A reader sees few of them, so it would still depend on when it looked.
- **Fetch the entries in between.** That costs every lookup a second call, and the first history's nodes may all be gone.
- **A correction carries the skipped headers.** A liar leaves them out, and an honest node that has restarted must find them first.
- **Each state names its last 32 ancestors** (`history/ancestry.rs`). The elders certify them with the rest of the state, so they
  cannot be withheld or forged, and a map has them already in the last section that it saw. It takes no message, and 1.2 KB
  in each state. Steps do not grow. It changed the formats of the wire, the node's folder and the saved map.

A hash of all ancestors would be smaller, but only someone who has the longer history can prove that an entry is not in it.

## No false alarms

The rule is the invariant itself: two entries with one generation and a common address are the same entry. The offered one must be
certified by a term that the map trusts. A re-founding abandons only generations that the true history skips. The simulator fails
any run in which a node raises the alarm.

An ancestry is only the word of its own elders, and a captured section could lie in it about the root's past. So the alarm
covers only the addresses that both sets of elders decide for.

## Limits

- A checkpoint has no ancestry. Until a reader has fetched the section, it tells only a longer rival.
