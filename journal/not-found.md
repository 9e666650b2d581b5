# When a node may deny a chunk

In 0.2.0 a node could say that a chunk does not exist, once it had asked all who could ever have kept it. We kept finding ways in which a
saved chunk was denied all the same, and each needed another rule. So the network no longer says it at all.

**Overtaken.** The proved "not found" was removed after 0.2.0: see [handoff.md](handoff.md).

**The problem.** "Not found" becomes a 404, which readers and caches believe. A reader says it when every holder and spare of
a confirmed generation denies the chunk. But a newcomer fetches its share *before* it is promoted, and a write can be
saved on the old holders in between. If seven newcomers are promoted at once, all the keepers lack a saved chunk. So a
node must ask around after it gains a range, and the question is whom. The argument for the rule that we chose is in the
doc comment of `protocol/src/custody/denial.rs`.

## Whom to ask

| rule | adults asked, in a section of 67 | |
|---|---|---|
| the present neighbours | 11 | **Wrong.** After enough promotions no old holder is a neighbour. Commit `b87ae2b` has it: `s25_a_split_that_takes_every_old_holder_away_loses_nothing` fails there with "h9 denies a saved chunk". |
| the previous keepers, who vouch for theirs | not built | It needs an induction over generations that nodes skip, and a mark on disk, or nobody can vouch after a whole section restarts. |
| every member | 66 | Right, and the simplest. Every call is a new connection, at 5 ms of CPU for each end. |
| **whoever can ever have been a keeper** | 29 | Chosen. |

The counts are means over 300 random sections of 45 to 90 adults, for the youngest adult, from a throwaway script.

The state already records since when each adult is one. An adult cannot ever have kept an address if seven adults are
closer that have been adults at least as long. That needs no history and no memory of earlier runs, and it is the same
function as the one that finds neighbours, with ages in place of zeros. Two property tests in `share.rs` check both uses
against brute force.

## The races that shaped the rest

These came from reasoning, before any test.

- **The copy moves while the node asks.** It asks X, who has nothing yet; X fetches from O; O deletes; it asks O. A grace
  period before deleting would make that rare, but safety must not read a clock. Instead the five proofs for a deletion must
  all come from one generation, and an answer counts only from a generation no earlier than the gain. Then X had the chunk
  before it could give an answer that counts.
- **The copy is damaged, or all its sources are gone.** The address stays in the catalog, so the answer is "unavailable".
- **A witness refuses to answer.** The oldest adults are witnesses for most of a section, so one liar could stop every
  denial. A refusal that no honest node gives counts as "I have nothing", which the liar could have said anyway. Silence does not.

## How soon

A missing chunk is denied by all its keepers 3 s after a removal, in `a_missing_chunk_is_not_found_soon_after_the_last_change`.
It takes one round trip to each witness when nothing differs.

## A wrong guess

We wrote the test with three waves of seven newcomers to catch the first rule in the table, and it does not: it passes on
`b87ae2b`. We think that is because a side with fewer than seven adults always counts as neighbours, and there the old
holders were on such sides. It is the test with the split that catches it. We only knew because we ran the wrong rule.

## A split that took the witnesses away

While a half of a section has fewer than five adults, its chunks are saved partly or wholly in the other half. If it then
fills up and splits off before they have crossed, its keepers have no witness that knows of them. At first only the nodes that
lived through the split went on asking their old witnesses. We listed the rest as a limit, and then built it: with keepers
that restart, and with keepers that join later, a read of a saved chunk gave "not found". These are the first two tests in
`sim/tests/scenarios/strays.rs`.

Only the last of these was built. The rest is reasoning.

| fix | |
|---|---|
| The child's state names its foreign witnesses. | It never hears that one has died, so they need a second way of being removed, and are inherited by later splits. |
| Elders-to-be withhold "ready". | One statement serves handovers too, and whoever withholds it for four seconds is found unfit. |
| The state remembers that a half was thin. | Not needed. Only an adult that is older than the half's fifth oldest can have been a holder there. |
| Wait until the old holders have deleted their strays. | They sweep every 20 s, and rightly keep a copy while they stand in for someone. |
| **A split needs a quorum's finding that each stray is with four holders.** | Chosen: `custody/findings/strays.rs`. It is evidence like any other, so a lying proposer cannot skip it, and handovers go on. |

We wanted no clock in it, and did not manage. An old holder that says nothing may be a liar or the last honest copy, so either
one liar stops the split for good, or the wait ends. It ends after eight minutes, and the holder counts as failed, as it does
when it is removed for not answering.

It costs each elder about ten small calls and one more report. Simulated seconds to grow from 7 nodes until calm, as means
of 8 seeds, from a throwaway test, before and after 22cbe7c:

| network | before | after |
|---|---|---|
| 200 nodes, default sizes | 5.1 | 5.6 |
| 100 nodes, split at 12 | 3.8 | 4.6 |
| the same, with 200 chunks saved on the first 7 | 4.9 | 6.1 |

## When every keeper has gone

We had listed this as a limit: promise 1 allows a chunk to be lost if all its holders fail. The checker showed that it
is worse than that. A partition alone put five holders on the minority's side, the majority removed them, and their
successors, duly reconciled with neighbours who had never kept the range, said "not found" for chunks that were whole on
five disks (seeds 5 and 8, 25 reads). A cache would have kept that 404.

The first fix used the departures of the last 32 entries, which the state lists anyway: no denial where four of an address's five
holders were among them. It was wrong in both directions. After 32 entries the chunk was denied again, and four ordinary deaths
in turn, each long repaired, made a missing chunk "unavailable". The state cannot tell four departures in one repair window from
four in a year, so it has to be told. Only the last of these was built.

| option | |
|---|---|
| Elders keep an index of every saved address. | The cleanest answer, as a quorum confirms each write. But it puts a sync on the elders in every write, and megabytes in every handover. |
| Nodes vouch for ranges, and inherit that from each other. | It needs a mark on disk and every departure since. A range that everyone has lost by accident has no way back. |
| A repair window of three minutes. | It reads a clock, and on home links it is untrue. |
| **A failed adult's place stays open until a quorum finds it mended.** | Chosen: `history/losses.rs` and `custody/findings/vacancies.rs`. Where four holders are open at once, the state records a blind spot until they return. |

The finding matters only when the next adult fails, so it travels in that removal, and costs no entry. Each elder asks about a dozen
adults after each failure. Blind spots are kept apart from the vacancies that made them, or each later death nearby would be a
fourth, and they would spread. A newcomer is not promoted while four of its neighbours are unheard, or it could hide that all of a
chunk's holders are cut off. Tests: `a_chunk_whose_keepers_stay_away` and `a_missing_chunk_is_not_found_after_its_holders_have_died`.

The split needed no clock after all, only a count. A chunk has four receipts, so passing over three old holders is always safe, and
passing over four never is. The eight minutes remain as slack. Test: `s25_a_split_never_gives_up_on_all_the_old_holders`.

## Two races, and novices

We had listed two races here, by reasoning. A reviewer built both, and each gave "not found" for a saved chunk.

- Newcomers that are promoted just after a write push its receipts out of the five holders. When those four then fail, the state
  sees too few vacancies. One newcomer is enough. With seven, the four could even fail in turn, as "mended" never asked the newcomers.
- A holder's return ended a blind spot at its promotion. If it failed again before anyone had heard it, that was one vacancy.

In both, the state took an adult's promotion for proof that it has the chunks. Only the last of these was built.

| option | |
|---|---|
| A quorum finds each new adult complete. | Thirteen calls for each join, and a new elder would ask its whole section. |
| The adult says so, in an entry of its own. | Half as many entries again for each join. |
| **It says so, and that travels in the next batch.** | Chosen: it is a *novice* until it *vouches*. Its own word is enough, as one that lies is a failed holder anyway. |

A novice counts as a vacancy does when blind spots are drawn, and a vacancy waits for the novices that may have displaced it. One
that has returned vouches only once four holders have all that it brought, and only that ends its absence. At first a vouch went to
every elder. After a restart on little CPU that took a node to 34 peers, where the test allows 30, so one elder passes it on.

The price: a blind spot now waits for all who were absent when it was drawn, and not only for its own holders, as one of those may
have been away when the chunk was written. Tests: the three `a_chunk_is_not_denied_if` scenarios.

**Counting seniors let liars stop a split for good.** Four could, as we knew. So could one, by keeping three vacancies open. Now
nobody is passed over: a senior that is not done after the eight minutes is demoted, and the rule for vacancies does the rest.
Tests: the three that end in `stop_a_split_for_good`.

## Full keepers

We had listed this by reasoning: a leaver could go on the proofs of any four adults, also of stand-ins for holders that are full.
But a stand-in need not be a witness, and its failure is no holder's vacancy. We built it: a chunk's seven keepers leave, the next 14 adults
are full, and those restart. A read gave "not found", both with the stand-ins dead and with all of them running.

Only the last of these was built.

| option | |
|---|---|
| Such a leaver opens a vacancy. | Four of them make a blind spot that waits for nodes that never come back. It also needs a new kind of petition. |
| **The proofs must come from four of the five next holders.** | Chosen: `custody/repair/leave.rs`. It changes no message and no state. |

By itself that lets two full holders, or two liars, keep a leaver for good. So it complains of a full holder, as a holder does after a
write, and passes over those that were caught lying. Without either, `two_holders_that_are_full_or_lie` fails.

**The same happened with no leaver**, when the keepers died in turn, 200 s apart. A holder at its owner's limit said that it lacked
nothing, as it counted only what it had room for, so each vacancy was found mended. Our first try missed this: it filled the disks behind
the nodes' backs, and such a node still counts the chunk as owed. Now a full holder says so only if the other four have what it lacks.
If it never said so, one full node would make a blind spot out of ordinary deaths, which `beside_one_that_is_full` shows.

Tests: the two that end in `while_the_next_are_full`. The one with deaths at first passed without its fix: with the stand-ins running,
the denial depends on the run. Now they fail too.

## Leavers are vacancies

We had listed one more case by reasoning, and thought that it took four failures. Built, it took none. Fourteen neighbours leave, the
seven keepers pass over the other seven and go first, and those are now the keepers, with no witness that has the chunk.

Most holes so far had one cause. The state took a change of members for proof that the new holders have the chunks, on the word of a node
that had counted by its own view of who is usable. So we looked for each place where such a view decides what the state believes, and built it:

| how a saved chunk was denied, or left to be | fix |
|---|---|
| The keepers leave, and pass over other leavers. | A leaver opens a vacancy. Where four of five places are in doubt, every adult is a witness. |
| The same, and the heirs fail, together or in turn. | The vacancy counts its heirs, and each failure in the section is taken for one of them. |
| The same, and a split takes the heirs away. | While such a vacancy is not mended, the split asks every adult for strays. |
| Novices leave, and uncover adults that vouched behind them. | The vacancy again. |
| The keepers die in turn while no fetch gets through. Their successors took the chunk for a rumour, and said that they lacked nothing. | A holder lacks whatever anyone claims. |
| A flood of false claims makes the holders forget it. | Whoever forgets a chunk reconciles again. |
| The heirs fail while the leaver waits, or while its petition is on the way. | It begins again, and the petition lapses with each failure. |
| In the root only one adult stays, and fails. | The petition says how many heirs there are. |

Each is a test in `scenarios/bequests.rs`, and failed first. The invariant is at the top of `history/losses.rs`: every change of members only
adds doubt, and doubt ends only on the word of the holders by membership. Of the options, only the last was built.

| option | |
|---|---|
| A leaver passes over nobody. | Leavers that each lack another's chunks wait for ever, or copy a whole side among themselves. |
| Those that pass over each other go in one entry. | Petitions need lists, and one liar who says that it is leaving holds its neighbours up. |
| A leaver that passes over anyone has failed. | A side that leaves in good order would never say "not found" again. |
| **Every leaver is a vacancy, with a count of heirs.** | Chosen. No leaver waits for another, and who was passed over no longer matters. |

**The price**, in `sim sweep --seed 6100000 --seeds 120`, which has a fault or a leave about every second. Each leave also has each elder
ask about a dozen adults, as a failure does.

| | seeds that end with a blind spot | batches | events |
|---|---|---|---|
| before | 14 | 8,412 | 14.5 million |
| a split gives up on all heirs (`ba34be2`) | 33 | 8,873 | 15.1 million |
| a split asks every adult (`969c5d0`, before a rebase) | 20 | not noted | not noted |

We had not expected the second row: splits drew blind spots where nobody had failed. We saw it only because we had just begun to count them.

**Random runs find little of this.** The sweep excuses the denial of a chunk whose every copy has failed, so we added `sim exodus`, which
excuses none, and moves whole neighbourhoods. Its first form caught the old code in 1 of 300 seeds, and four in five end with a blind spot,
which hides any mistake. But it found the last row of the first table, which we had taken for covered (seed 479 of 1,200, before a rebase).

At `eb075ec`, `sim sweep` broke no promise in 1,500 seeds from 6300000 and 1,000 from 1063000000; 295 of them ended with a blind spot.
`sim exodus --seeds 1000` denied nothing, on that commit before a rebase.

**"Never again" stays.** A write is saved on four receipts, and elders learn no addresses. So once four holders are gone for good, a chunk
that only they had looks to everyone else exactly like one that was never saved. Only the index in "When every keeper has gone" could tell.

## Limits

- While a witness is dead and not yet removed, or answers pings but hangs every survey, the nodes that have gained a range
  deny nothing. Readers get "unavailable".
- One of the oldest adults can delay a split by those eight minutes, by lying, and again whenever more than f elders are
  new. Meanwhile each entry waits a second for the split. Two liars among a stray's new holders can get honest seniors demoted for a minute.
- A blind spot lasts until all but three of the absent return with their keys. Otherwise missing chunks in it stay
  "unavailable" for good, and its bytes stay in the state. A liar that keeps vacancies open makes more of them,
  and once they name 4,096 keys they become one for the whole section.
- Only failures that the history shows are counted. Three removed holders and a fourth that lied or lost its files can still
  end in "not found". Promise 1 allows that loss. By reasoning, the fourth can also be a leaver that is restarted, and takes a write
  while its petition is held back.
- One liar that claims a chunk which does not exist keeps that chunk's holders from closing vacancies and from vouching.
- Four failures anywhere in a section use up the heirs of every open vacancy. Leavers never return, so such a blind spot may stay.
- A node keeps at most 128 adults in view. In a larger section it denies nothing where every adult is a witness, and those vacancies stay open.
- A leaver waits while two of a chunk's next holders lack it. It gets full ones demoted only if they are holders already, and
  two thirds of the section have room. Two that never fetch and do not say that they are full keep it until a write exposes them.
- Where two of a chunk's holders are full and lack it, vacancies stay open, so deaths far apart in time can add up to a blind spot.
