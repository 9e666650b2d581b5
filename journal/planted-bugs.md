# Planted bugs: can the checks fail?

We keep bugs as patches in `testing/plants/`, each with the commands that must catch it. That is how we know that the checks can fail. Several got
through at first, and this file says which, and how the holes were closed.

A run without violations means nothing unless a wrong system would have had some. So we broke the system on purpose, one
bug at a time. Each bug is a patch in `testing/plants/`, and never a switch in the code. The patch names the commands that must
catch it and what they must say. `testing/plants/run [PLANT...]` applies it to a scratch copy and runs them, and `.ci/run` fails when
a patch no longer applies.

## What caught what

"At first" is the simulator's 92 scenarios and the unit tests of `protocol`, `sim` and `store`, as they were at 1d13906.
One of them failed there without any plant, for not reaching a rare path, and that failure is not counted.
The checker ran 30 real processes through two storms of 30 s, once for each plant, with the faults that the patch names.

| plant | real processes: the checker | simulator and unit tests now | at first |
|---|---|---|---|
| `three-receipts` | `Receipts`, 622 times: "only 3 holders signed" | random runs: "acknowledged without receipts from 4 current holders" | **No random run noticed.** Three hand-made scenarios (29, 32, a write's errors) failed. |
| `no-confirmation` | `Currency`, 599 times: "0 of 7 elders confirmed" | scenario 21 and random runs: no receipts from *current* holders | 11 scenarios failed. |
| `unsynced-chunk` | `Durability`, 31 times: "signed while no sync returned". After real power cuts on separate machines, `Survival` (3,869 of about 4,100 chunks gone) and `Denial`. | `store`'s `power_loss`: "the power cut took a chunk" | **No test looked at syncs.** |
| `unsynced-vote` | `Durability`, once in each of three runs: "an elder voted for it while no sync returned". **It survived the first two fault plans, and real power cuts** (below). | `store`'s `power_loss`: "the power cut took a vote" | **No test looked at syncs.** |
| `majority-quorum` | `Quorum`, 4 times: "4 of 7 elders signed"; `Currency`, 605 times | "certified by only 4 of 7 elders" | **No random run noticed, nor scenario 11**, which is about this. Scenario 33 and one test of the voter failed. |
| `unproved-deletion` | `Deletion`, 65 of 717 deletions: "could have no proofs" | random runs: "deleted after proofs from only 4 closer nodes" | **No random run noticed.** Scenario 27 failed. |
| `unverified-read` | `Bytes`, 87 times, with a corrupter | scenario 32 and random runs: "gave wrong bytes" | 5 scenarios failed. |

Some of these bugs can be made in a second place, so there are four more plants:

| plant | caught by | note |
|---|---|---|
| `early-confirmation`: an elder confirms after its precommit | random runs: "confirmed a generation after it had precommitted the next" | At first four tests of the voter, and **no scenario**. The checker was not tried: it cannot see precommits. |
| `early-vote`: a vote does not wait for the journal | scenario 12: "sent before it was on disk" | The checker was not tried. |
| `unsynced-name`: the file is synced, its folder is not | `power_loss` | The checker was not tried: the file's own sync would stall and hide it. |
| `unverified-disk`: a holder does not hash what it reads | `store`'s `a_torn_or_flipped_file_is_never_served…` | The checker was not tried: clients verify too, so no reader would get a wrong byte. |

`testing/spec/` shares no code with the system, so no plant can reach it. It has flaws of its own, three of which match plants here:
no confirmation, confirming despite a precommit, and a restart that forgets a precommit. The simulator replaces `store`, so
it cannot see the plants in that.

## The holes, and how they were closed

**The simulator asked the protocol what is right.** Its checkers used the protocol's `RECEIPTS` and `quorum()`, so a wrong
number changed the promise along with the system. They now have their own (`check/promised.rs`), and count the signers of
every entry. They went on sharing the rules of validity with the protocol, signatures included, which [hid 21 more bugs](#the-21-that-got-through).

**Scenario 11 passed with a majority for a quorum.** Its larger side, 4 of 7 elders, had nothing to vote on: the only leaver
was on the other side, and an elder that misses more than f others removes nobody. We had expected this scenario to be the
first to fail. `s11_a_majority_that_is_no_quorum_lets_nobody_go` gives that side a leave.

**Checks of outcomes miss a bug whose outcome is rare.** A careless deletion loses a chunk only if all the other copies fail too,
and an early confirmation does harm only if that very entry changes the holders. The simulator now checks the rules themselves, from the
messages (`check/deletions.rs`, `check/votes.rs`). 300 seeds without a plant gave no false alarm.

**The checker could not see a deletion at all.** No promise was broken in the planted run, and proofs travel encrypted. But a
corrupter, a pretender or a refuser never proves a chunk, so no copy may go while one is among the holders
(`judge/deletions.rs`). Two runs without the plant had 390 deletions and no alarm. **This check, and `Bytes` against a client
that does not verify, have little to see in a run without `--liars`.**

**Nothing on one machine tested a sync.** Killing a process loses nothing that it has written. We thought of `strace`, FUSE and
device-mapper, which all need more than Rust. `crates/store/tests/power_loss.rs` instead defines `fsync` and `fdatasync` itself,
and the linker prefers those. They copy what is being synced, and a "power cut" opens a folder made of only those copies.
It says nothing about whether a real disk honours a sync.

**A vote that is not synced was the hardest to catch.** Five real power cuts did not show it, as no elder happened to vote
twice. Nor did the checker's stalled disks, where no sync returns and so no vote may come. It took three changes, each of
which only makes the checker stricter:

1. The judge looked only at entries whose parent came after the stall. But a stalled elder gets stuck on writing that parent,
   with or without the plant. So an entry's voting now also counts as begun no earlier than its join or leave was asked for.
   Missed, in 9 stalls.
2. We guessed that there was too seldom a vote just after a stall, and now start a node at each one. Missed, in 24 stalls.
3. The record suggested why: a certificate holds only the first five votes, and with two of seven elders stalled the others
   were enough. A stall now hits f+1. Caught with each of the seeds 0, 1 and 2, and no alarm in two runs without the plant.

That is one violation in a run, which is thin. `unsynced-chunk` was run against the checker before these changes.

## Two plants that got through later

At df75f96 the checker passed `unsynced-vote`, and gave no **Quorum** for `majority-quorum`. Someone who wrote none of the code
traced both.

**The judge threw the evidence away.** A vote counts as cast during a stall if its join was asked for after the stall began. But the
join came at once, and times are whole milliseconds. We ran the old checker again: it passed the plant, and in 23 of its 24 stalls both had the
same time. We had first suspected that stalled elders get stuck on other writes. Letting the judge take equal times
would accuse a receipt that came just before a stall, so the join now waits 2 ms. The same storms then gave 7 violations.

**The storms left nothing to sign.** Of 30 nodes, the founder alone decides the three entries that make two sections. By our reading, kills and lost
quorums then overlap, and mostly leave fewer than 4 of 7 elders. Where 4 are left they have nothing to decide, as an elder that misses more
than f others removes nobody. That is the hole that scenario 11 had.

**So a run now ends with two trials** (3aaaad6). In a still network, f+1 elders of every section are stalled, or dead, and each section
gets a join. They come last, so that a seed's storms stay as they were, and their entries do not save idle storms from **Vacuity**.
They add about 25 s each. With `unsynced-vote`, all three sections decided within 0.4 s. With `majority-quorum`, both did within 4 s, in each of two runs,
and in one of those the storms had again decided nothing.

Without a plant, no trial gave a violation: 30 nodes with each of the two plants' commands, and 210 to 238 with all faults and six kinds of
liar (`--seed 8001 --rounds 1`, 13 sections). The run with `--faults kill,lost-quorum` was rightly refused for its idle storms.

`testing/plants/run` then passed twice, in 25 minutes each on a busy machine. Each plant failed its `cargo test`, as in the tables above. In the second
run, three plants also got **Vacuity**: their storms decided nothing. In the two that we looked at, every quorum was gone within seconds. The checker said:

| plant | check | violations, with these changes on 89f1ec1 | at 4bd3815 |
|---|---|---|---|
| `three-receipts` | **Receipts** | 497 | 407 |
| `no-confirmation` | **Currency** | 603 | 608 |
| `unsynced-chunk` | **Durability** | 103 | 72 |
| `unsynced-vote` | **Durability** | 10, of which 3 in the trial | 9 |
| `majority-quorum` | **Quorum** | 4, all in the trial; and 609 of **Currency** | 2; and 652 |
| `unproved-deletion` | **Deletion** | 79 | 94 |
| `unverified-read` | **Bytes** | 396 | 73 |

## All plants again, at 0e7aeed

The patches of `unproved-deletion` and `unverified-read` had moved with their code (9e51a98, 1ac32c6), and had not been run since. So someone who
wrote none of the code ran `testing/plants/run` once, in 27 minutes on a very busy machine. **All 11 plants were caught, by all 18 commands**: 11 of
`cargo test` and 7 of the checker.

| plant | check | violations |
|---|---|---|
| `three-receipts` | **Receipts** | 462 |
| `no-confirmation` | **Currency** | 605 |
| `unsynced-chunk` | **Durability** | 97 |
| `unsynced-vote` | **Durability** | 11 |
| `majority-quorum` | **Quorum** | 3; and 653 of **Currency** |
| `unproved-deletion` | **Deletion** | 9, of 256 deletions |
| `unverified-read` | **Bytes** | 21 |

`majority-quorum` and `unverified-read` also got **Vacuity**, as their storms decided nothing.

The two moved plants gave far fewer violations than before: 9 against 65 to 94, and 21 against 73 to 396. Their patches make the same changes as
they did, and the judge of deletions is unchanged. Both counts depend on which chunks the few liars hold, and the keys are new in every run. That is
our guess at the cause, and was not tested. The checker might miss these two in an unlucky run; the simulator's tests of them have fixed seeds.

## The 21 that got through

Every plant above was chosen by us. Trials from outside then planted 21 others at 53fe7d7, and all but `three-fifths-quorum` passed `cargo test` and 600 seeds.
[forgery.md](forgery.md) says why, and what has changed. `testing/plants/run` now catches all 21, each by the test below. The last column is how many seeds of
`sim forgery --seeds 40` fail as well, just after d7a14c9. Without a plant none does. That run is the second half of each seed of `sim sweep`.

| plant | the test that catches it | seeds of 40 |
|---|---|---|
| `three-fifths-quorum` | `two_thirds_of_the_elders_or_fewer_certify_nothing` | 6, as few seeds have 13 elders |
| `signer-counted-twice` | `one_elders_signature_under_other_seats_is_refused` | 39 |
| `signature-omits-network` | `an_invite_or_a_grant_from_another_network_of_the_same_steward_is_refused` | 40 |
| `signature-omits-purpose` | `a_ready_is_refused_as_a_consent` | 40 |
| `ready-omits-slot` | `a_ready_from_an_earlier_slot_of_the_same_term_is_refused` | 40 |
| `unverified-relayed-votes` | `votes_in_other_elders_names_are_refused_beside_a_genuine_one` | 35 |
| `unverified-receipt` | `a_writer_refuses_receipts_for_another_nonce` | 40 |
| `absorb-foreign-state` | `an_absorb_of_another_state_than_the_sealed_one_is_refused` | 7 |
| `unverified-petition` | `a_petition_in_anothers_name_is_refused` | 40 |
| `ban-on-one-signature` | `a_ban_on_one_genuine_vote_is_refused` | 34 |
| `replayed-invitation` | `a_join_with_a_public_invitation_but_without_its_key_is_refused` | 29 |
| `unverified-proof` | `no_copy_is_deleted_on_proofs_that_are_noise` | 16 |
| `repair-ignores-stamp` | `repair_refuses_a_chunk_whose_stamp_is_forged` | 31 |
| `unverified-empty-slice` | `an_empty_slice_is_refused_for_any_chunk_but_the_empty_one` | 9 |
| `missing-consent` | `a_refounding_that_one_of_its_elders_has_not_consented_to_is_refused` | none: no run has a re-founding |
| `unsynced-start` | `a_chunk_that_a_killed_node_had_only_renamed_survives_once_the_next_start_has_seen_it` | none: the store is not simulated |
| `range-cached-as-whole` | `a_cached_range_is_never_taken_for_another_part_of_its_chunk` | none: nor is the gateway |
| `unverified-disk-cache` | `a_damaged_file_is_never_served_and_is_replaced` | none |
| `deny-first-chunk-only` | `a_link_that_puts_a_harmless_chunk_before_a_denied_one_is_refused` | none |
| `unverified-confirmation` | `a_writer_refuses_confirmations_for_another_nonce` | 40 |
| `unverified-ready` | `a_ready_in_anothers_name_is_refused` | 27 |
| `unverified-probe-receipt` | `a_holder_whose_receipts_are_forged_is_demoted` | 0: it breaks no promise within a run |

`deny-first-chunk-only`, `range-cached-as-whole` and `unverified-proof` make the same mistake as the originals, in code that has been rewritten since.

## All plants again, at 054706b

After some 250 commits of fixes, **all 34 plants were caught, by all 41 commands**: 35 of `cargo test` and 6 of the checker. None had gone stale.
The machine was very busy, so the patches' commands were not run by `testing/plants/run` itself. They ran in one warm build of the profile `edit`, without their `-p`, and had to fail with the same texts.

| plant | check | violations |
|---|---|---|
| `three-receipts` | **Receipts** | 641 |
| `no-confirmation` | **Currency** | 656 |
| `unsynced-chunk` | **Durability** | 47 |
| `unsynced-vote` | **Durability** | 20 |
| `majority-quorum` | **Quorum**, with **Currency** and **Vacuity** | 627 in all |
| `unverified-read` | **Bytes** | 45 |

No plant is in the transport. The simulator does not run that, and [W29](bugs/lists-do-not-cross-sections.md) was there.

## Liars as real processes

`liar <kind> node --dir D` runs the real node with one of the simulator's liars between it and the transport. The seam is
`node::Tap`, two methods that the shipped binary fills with plain forwarding. It logs when it has really changed a message,
and the checker refuses a run in which no liar did.

One run had all ten kinds among 50 nodes (`checker run --nodes 50 --rounds 2 --storm 30 --rate 30 --faults
kill,pause,join,leave --liar-count 10 --liars equivocator,silent,…`, a debug build on an overloaded machine). Every kind
lied at least 32 times, one node was banned and two were demoted, and there was no violation. But the copies were in
place only **158 s and 150 s** after the last fault, against 6 and 7 s in a run of 30 nodes with only pretenders and
corrupters. We did not find out which liar costs the time.

`.ci/run` now has one short storm with two forgers, an equivocator and a corrupter among 30 nodes. In our two runs it took about a minute, and gave no violation.
