# Mutants

Every check in the code that verifies or decides now has a unit test in which it alone refuses. `cargo-mutants` shows where one is missing: of its
1,583 mutants, 525 survived their crate's own tests before, and 185 do now. By reading each of the 185, none accepts what must be refused or loses data.

## The problem

Of 21 one-line bugs that were planted from outside, such as a receipt that is not verified, 20 passed every test ([forgery.md](forgery.md)).
The tests showed that honest parties get along. Few showed that anything is refused, and where two checks overlap, either could go unnoticed.

## What was done

- **Tables of refusals**, beside the code: each case is sound but for one thing, and most tables have the sound case too.
- **`testing::assert_tamper_proof`** flips a bit in each byte of a signed value, and demands that every such value is refused. So it also covers fields that are added later.
  `no_two_statements_share_a_purpose` reads the source, for the same reason.
- **The test plays everyone else.** `elder/voter/tests/solo.rs` drives one voter, and `client/tests/world.rs` one client. Among honest voters a missing
  check seldom shows, and these take milliseconds.
- **The map is shown bare headers after a checkpoint**, as otherwise its ancestries catch the lie and hide the check that is meant.
- **The store's test of power loss can fail any sync.** Before, no sync ever failed, and the journal's reserve was never used.

Writing the tables turned up two bugs, both in what a captured section can do to others. They are fixed in `ed618b0`, and described in [bugs.md](bugs.md).

## The counts

    ulimit -v 8000000                                      # some mutants loop and allocate
    cargo mutants -j 8                                     # all; .cargo/mutants.toml names the files
    cargo mutants -F map/trust.rs                          # one file
    cargo mutants -j 8 --iterate                           # only what survived the last run

A mutant is *unviable* if it does not compile. Those that time out make a test loop for ever, which fails it too. *Before* is how many pass
the crate's own tests without the new ones. The simulator and the tests of real processes were run on no mutant, and would catch some more.

| file | mutants | unviable | caught | timeout | survived before | survive now |
|---|---|---|---|---|---|---|
| `admission` | 12 | 5 | 7 | 0 | 2 | 0 |
| `chunk` | 23 | 1 | 14 | 0 | 15 | 8 |
| `client/confirm` | 15 | 3 | 8 | 1 | 12 | 3 |
| `client/holder` | 27 | 2 | 14 | 0 | 25 | 11 |
| `client/proof` | 11 | 3 | 8 | 0 | 8 | 0 |
| `client/round` | 47 | 10 | 22 | 4 | 37 | 11 |
| `client/write` | 180 | 26 | 82 | 1 | 154 | 71 |
| `consensus` | 7 | 3 | 1 | 0 | 3 | 3 |
| `contact` | 31 | 6 | 18 | 0 | 17 | 7 |
| `crypto` | 11 | 5 | 5 | 0 | 4 | 1 |
| `elder/voter/aftermath` | 21 | 3 | 17 | 0 | 5 | 1 |
| `elder/voter/attendance` | 41 | 11 | 25 | 0 | 7 | 5 |
| `elder/voter/ballots` | 43 | 8 | 34 | 0 | 3 | 1 |
| `elder/voter/confirm` | 12 | 2 | 10 | 0 | 2 | 0 |
| `elder/voter/engine` | 58 | 27 | 26 | 2 | 5 | 3 |
| `elder/voter/height` | 90 | 22 | 51 | 6 | 15 | 11 |
| `elder/voter/inbox` | 47 | 4 | 40 | 2 | 5 | 1 |
| `elder/voter/log` | 20 | 1 | 18 | 0 | 2 | 1 |
| `elder/voter/malachite` | 63 | 35 | 10 | 0 | 18 | 18 |
| `elder/voter/mod` | 55 | 7 | 44 | 3 | 11 | 1 |
| `elder/voter/recall` | 39 | 5 | 32 | 0 | 12 | 2 |
| `history/ancestry` | 11 | 1 | 8 | 1 | 1 | 1 |
| `history/change` | 36 | 3 | 29 | 2 | 5 | 2 |
| `history/entry` | 55 | 11 | 44 | 0 | 5 | 0 |
| `history/refounding` | 26 | 4 | 22 | 0 | 6 | 0 |
| `history/rules` | 94 | 12 | 78 | 0 | 21 | 4 |
| `history/state` | 119 | 18 | 100 | 0 | 43 | 1 |
| `map/anchor` | 7 | 1 | 6 | 0 | 1 | 0 |
| `map/checkpoint` | 15 | 1 | 14 | 0 | 6 | 0 |
| `map/rivals` | 2 | 1 | 1 | 0 | 0 | 0 |
| `map/trust` | 131 | 12 | 113 | 0 | 22 | 6 |
| `network` | 35 | 7 | 28 | 0 | 10 | 0 |
| `relays` | 17 | 1 | 16 | 0 | 16 | 0 |
| `store/chunk_file` | 30 | 4 | 26 | 0 | 0 | 0 |
| `store/chunks` | 44 | 14 | 25 | 0 | 13 | 5 |
| `store/error` | 2 | 0 | 2 | 0 | 1 | 0 |
| `store/files` | 14 | 0 | 14 | 0 | 1 | 0 |
| `store/folder` | 32 | 7 | 25 | 0 | 1 | 0 |
| `store/journal` | 49 | 10 | 32 | 0 | 10 | 7 |
| `wire/verified` | 11 | 2 | 9 | 0 | 1 | 0 |
| **all** | 1583 | 298 | 1078 | 22 | 525 | 185 |

| the survivors change | count | for example |
|---|---|---|
| when and by which way a write asks again | 87 | whom it takes as a go-between, and when it looks a section up |
| how much memory or disk is used | 29 | the store's headroom, `footprint` (which the store's tests check), how many ended terms are kept |
| what is reported or looked up | 22 | why a write is held up, `Book::count`, the drafts from which a node can fill in an entry that it missed |
| nothing that matters | 21 | methods that Malachite demands and never calls |
| when a voter starts, resends or finds an elder silent | 20 | a timeout, which is safe at any moment |
| code that has since been deleted | 6 | vacancies |

The code was changing meanwhile, so the counts are of several commits. Most files were run near `f28db78`, the store near `50359cb`, and `write.rs` and `holder.rs` with the new
write path. Survivors that mattered, and the new rules for a radius and for "ready", were run again up to `aa0bfb5`. A run today has a few more mutants.
To save time, each mutant met the nearest tests first and stopped at the first failure, and most of the voter's met a cheap stand-in for signatures.

## Bugs that cargo-mutants does not plant

It turns `a && b` into `a || b`, which any one refusal catches, but it never drops just `b`. So a throwaway script made a second set, all compiled into one
program and chosen by a variable at run time. It dropped each statement and each side of `&&` and `||`, made each condition and filter constant,
let `all` and `any` see only the first item, lowered each quorum by one, and left each field out of what is signed or hashed.

| | mutants | caught | timeout | survive |
|---|---|---|---|---|
| protocol | 990 | 772 | 9 | 209 |
| of those, a field left out | 34 | 33 | 0 | 1 |
| store | 85 | 76 | 1 | 8 |

Of the 209, 191 are the timing and retries of the client and the voter, or checks there that another repeats. The other 18 are accessors, bounds on memory,
checks that another repeats, and the order in which one zone's adults rank. The field is the receipt in a round's nonce, which the holders' signatures cover anyway.

**This set found most of the gaps that mattered** once the first tables were written. Each now has a test:

- a section absorbs its sealed nephew, and so loses its sibling's addresses;
- a write counts three receipts in the confirmed generation;
- a restarted voter takes an invalid draft for work, or proposes before its recall is answered;
- a voter forgets its lock when it is told of the same section again;
- a re-founding reaches the last generation, or a checkpoint leaves anchors that overlap.

`cargo-mutants` found two: a wrong formula for the quorum of "ready" that is right for four elders, and a voter that claims another part's disk result.

## Wrong guesses

- That a copy of `target` would save each job its first build. `--copy-target` does not keep the files' times, so everything was built again.
- That four elders are enough for a test of a threshold. Too many formulas give 3.
- That a timeout means a loop. On a busy machine, a few were only slow, and were run again.
