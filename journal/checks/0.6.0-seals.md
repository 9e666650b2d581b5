# 0.6.0: sealed notices

An independent test of [seals](../signing-on-the-head.md) for half an hour, on real processes in networks of 5 or 6 nodes. Most had the nodes of 0.5.0.

## What held

| tried | result |
|---|---|
| Withdrawals, revocations, purges, their undos, a resize and both changes of key, in a folder of 0.5.0 | Each took about 3 s, but for a purge's wait after its withdrawal. Records came back byte for byte. A revocation that 0.5.0 had signed offline came into force. |
| The program of 0.5.0 in the same folder afterwards, and this one again | It revoked, withdrew, purged and replaced both keys. |
| A thief who undid a withdrawal, withdrew and revoked, each with seals | `replace-key steward --take-down all --lift` ended all of that, and his grant. |
| Two folders that sign at once, 8 times | Exactly one succeeded each time. Its withdrawal or revocation stayed in force. |
| `purge`, `purge --undo`, `contacts` and `replace-key steward`, each killed at five places among the root's notices | The next run, or `announce`, ended well. |
| 53 revocations from three folders, which signed offline, were killed at random, or ran beside a frozen node | Each that finished outranked all earlier notices, and stayed in force. |
| A revocation, new contacts and a new key without a quorum | Each failed and said how to finish, and was in force afterwards. |

## What was mended

- **`purge --undo` ended well without the root's seals,** if an earlier run had been killed after the root's first notice. It now signs and seals again.
- **A seal that reached no node got the advice "run this again",** which `withdraw --undo` cannot be. The error also lacked the words by which the lab and scripts know that a notice is in force.
- **`announce` in a whole copy of an offline folder put that folder out of date without a word.** Its next revocation was refused, with advice for a theft. `announce` now says which files to take back.

## What is left

- **Three limits are an open bug,** as their arguments cover only some rules: see [what is still open](../signing-on-the-head.md#what-is-still-open).
- `clear-alarm` that was killed before its seals finds no alarm at its next run, and says so. Any other command with the root key seals its notice.
- `steward_notice` in `--json` passes 2^53 after 64 commands. A sealed number is still exact as a double, but an offline one may not be.

## The tests

The new tests on real processes passed 7 times in a row. With the program from before the seals, 8 of the 11 in `backups/seals.rs` failed. So did the three for the mends, with the program from before those.

`where_they_cannot_it_is_relayed_and_the_relays_can_all_be_replaced` failed once, before its change of relays, on two cores that other networks shared: the writes outran a newcomer, which had 232 of 285 MB. It passed with less beside it.
A storm of 60 s with `--notices` on 12 nodes broke no promise. Its judge failed it all the same, as it had no entry under faults and no copy to check.
