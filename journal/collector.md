# Reports go through a collector, and votes do not

From protocol 6, in a section of over seven seats, an elder sends its report and its "ready" to the slot's first proposer and to its four neighbours. After a wait it also tells the next proposer,
and after another, everyone. Stored entries and all that is signed are unchanged.

Votes were collected too at first, and **that was taken out,** although it brought most of the gain. [The patch](patches/collected-votes.patch) has its code.

## Why votes go to all again

An elder that comes back with an old disk asks the others for its own votes. In 0.5.0, any elder that its vote had reached could show it. The promises count a restored elder among the f, so none of them rested on that.
But the rule that a node catches up before it votes did, and an independent test found runs that were safe in 0.5.0 and no longer were. No message is lost in them:

- **An honest elder is banned.** A lying collector shows its proposal to one elder, whose four neighbours lie or are silent. The elder votes, and is restored within two seconds. Nobody shows it that vote, so it casts another.
  That takes five faulty elders, where 6 of 19 or 14 of 43 are allowed. `a_collector_and_the_neighbours_cannot_hide_a_vote_from_an_elder_that_has_forgotten_it` fails with the patch.
- **A slot forks,** if more than f lie or are restored, and those who hold the lock are restored or silent. In 0.5.0 any one sound elder prevented that. [The model](../testing/spec/README.md#collector-srccollectorrs) finds it among four.

Abstaining if a peer holds an unknown proposal closes neither, as the model shows: a lying collector need show its proposal to no sound elder. No rule can find a vote that only faulty elders have.
A starting elder could instead stay out of round 0 altogether. That was not built: it keeps no lock, and a section whose elders all restart would need a new way into round 1.

Collected votes had a second price. A missing vote no longer proved anything, so an elder whose votes never came in time kept its seat. It loses it again.

## The problem

With 43 elders, [one join or death](baseline-0.5.0.md) cost 14 to 16 MB and 1,300 handshakes. Connections and packets caused that, and not signatures.
Nine dials in ten for a death carried reports, so collecting only the votes would have saved no handshake.

## Figures with collected votes

**These are of the patch, and not of the product.** Its own are in [the independent test](checks/0.6.0-collector.md).

`lab events`, with 100 nodes on four cores, and with [fewer repeats](repeats.md). Builds kept the machine's load at 100 to 400. Commas separate runs. The first overrated idling, which the lab takes off, so its figures are too low, and one is below zero.
0.5.0 was measured on an idle machine and not in turn with this, so its processor seconds do not compare well. **This is not yet three runs in turn.**

| event | MB: 0.5.0 | patch | handshakes: 0.5.0 | patch | the busiest node's KB: 0.5.0 | patch | processor s in all: 0.5.0 | patch |
|---|---|---|---|---|---|---|---|---|
| a join | 14.2 | 6.0, 6.2 | 1,284 | 260, 309 | 515 | 600, 443 | 11.0 | 5.9, 6.6 |
| an adult dies | 14.3 | 4.1, 4.7 | 1,275 | -75, 206 | 495 | 511, 491 | 11.3 | 0.4, 5.3 |
| an elder dies | 16.3 | 6.6, 8.1 | 1,296 | 191, 288 | 605 | 652, 566 | 14.1 | 4.4, 7.4 |
| ten join | 44.6 | 30.0 | 1,662 | 916 | 1,615 | 1,118 | 30.9 | 16.4 |
| ten adults die | 41.0 | 32.0 | 1,370 | 810 | 1,203 | 1,003 | 20.1 | 14.5 |
| ten elders die | 47.4 | 37.0 | 1,347 | 883 | 1,778 | 1,395 | 19.2 | 18.8 |

The aims were a third of the bytes and processor time and 300 handshakes for one event, half of the bytes for ten, and 500 KB from the busiest node. The second run meets or nearly meets the handshakes, an adult's death's bytes, and the busiest node's for a join and an adult. The rest are missed.

A build that counted messages shows what is left. For ten adults' deaths, votes, reports and the proposal were 0.9 MB and 24 dials, and the entry's copies 1.6 MB. Comparisons of chunks dialled 679 times, suspicions 503 times, and
probes, mostly of the dead, 434 times. For ten joins, the applicants dialled 370 times. Suspicions could go through the collector too, but a lying one would then put off the finding of the dead.

## What a collector could do, and the rule against each

The first two parts are about the patch. So are the first three of the smaller decisions.
Tendermint's promise does not rest on who carries a vote. But four other rules had counted on everyone seeing everything.

### Hide a vote that its voter then forgets

A starting elder asks the others for its own votes. If only the collector has one, the elder may contradict it and be banned, or lose a lock.
The first model tried these:

| rule | result |
|---|---|
| None | A restored elder contradicts itself as soon as an honest collector is silent, and with a lying one a lost lock forks the slot. |
| Abstain if a peer holds a proposal that the journal lacks | This was the plan. An elder that was merely switched off then abstains, also when its section cannot do without it. |
| Show the elder the proposal | It casts the same prevote, but still loses its lock. |
| **Show it the proposal and the polka, and have it take those first** | It casts the very votes that it has forgotten. An honest collector sends both to all, so they are as easy to find as the votes were. Only round 0's votes for a value are collected, so nothing else can be hidden. |
| **Also send each vote to the neighbours** | Covers a lying collector, who shows its proposal to few. The probes keep those connections open, so it costs no handshake, and about 340 small notes an entry (calculated). |
| Send each vote to f + 1 elders | Not built. It needs about 215 more handshakes (calculated), and liars beside silent elders still hide a vote. |

Reading the code beside the model found three more cases. An elder that is shown a polka must not confirm the generation. It must not ignore that polka's proposal as hasty or revoked.
And a proposer cannot be given its own proposal again, so its prevote goes to all.

**What is weaker than before.** A vote escapes if the collector lies, all four neighbours lie, are silent or are restored too, and the elder stops in the two seconds before it tells all.
All-to-all votes would have been found at any other elder. The same holds with an honest collector that is silent, if the restored elder ignores the proposal or only echoes.
I took that for acceptable, as such an elder counts among the f.

### Make an elder look silent

| rule | result |
|---|---|
| Count only heights in which all tell all | Not built. A busy section has none, and would never find an elder that does not vote. |
| Ask the missing elder for its vote | It frames nobody by leaving votes out. But on real processes a collector decides before some of those that it must dial have voted. One join then cost two empty entries and 722 handshakes. |
| Also accept its vote of the height before | An elder that has just been seated has none. And proposers in a row could still frame an elder by sending it no proposal. By reading, they could in 0.5.0 too. |
| **Ask, and accept its word that it has the entry and was fit to vote** | Kept. A liar gains nothing, as it could always vote too late to count. An elder that is always too late, and nothing else, is no longer unseated. |

Asking costs up to 42 handshakes for each late elder, and was 167 of an adult's death's dials in one run. So the collector passes late votes on, with the precommits and again a second later.

### Keep reports, and add them up

The elders [end a slot](bugs/stale-reports.md) once an accusation has lapsed, but more than f must know of it. Now the signer, or a neighbour that no longer hears the report, tells all (`Withdrawn`).
Without that, `a_lying_collector_cannot_add_up_two_cuts` has a healthy member removed. A report escapes only if its signer stops within seconds of it, and all four neighbours stop too or lie.
It then counts as one more liar's until the slot ends, and a removal still needs a quorum's reports.

### Censor

Reports go to everyone after 4 s, and the collector changes with each entry. A silent collector so costs a removal about 4 s more than a silent proposer did (calculated).

## Smaller decisions

- **Later rounds and votes for no value go to all.** A dead first proposer therefore costs as much as before. Collecting those too would hide votes that no proposal can bring back.
- **A collector that has itself given up on collectors sends no quorum.** `forty_three_elders_replace_their_dead_on_uplinks_of_10_kb` failed before that, the short forms and the next point, which were made together.
- **The wait for a collector follows the link, and not the owner's limit.** I first took the limit, and an elder under 10 KB/s waited 10 s.
- **An impatient elder sends its draft to two proposers,** and not up to 37. An earlier trial saw ten joins' drafts fall from 8.3 to 1.2 MB. It was not measured by itself again.
- **Short forms** leave the seats out of drafts and of votes that are passed on. By themselves they took the busiest node from 999 to 497 KB for an adult's death, and from 1,054 to 557 for an elder's (one run each).
  Entries for members keep their seats: one from another term could not be read, and it may be the proof of a fork. That would save 0.27 MB an entry (calculated).
- **Up to seven seats, all tell all.** The collectors and the neighbours would be everyone.

## Tests

`collectors::` has the scenarios, and sweeps draw a `Withholder` in sections that collect. The [plant](../testing/plants) `collector-keeps-reports` takes the withdrawals out.

The new timing drew two older faults of clients, which are mended:

- **A lookup gave up with most known nodes unasked.** In `a_network_splits_at_64_merges_and_shrinks_to_five_nodes_with_its_chunks`, five of the 130 nodes that a client knows are left, and its lookup had time for 40.
  That misses all five one time in six (calculated). [Using all of its 64 asks](patches/lost-walks-hurry.patch) would leave one time in thirty. Now a client that has heard from nobody after 12 s asks twelve more every half second.
  Nodes do not, as they try again by themselves, and a starved one must not dial more.
- **A read gave up while its holders were starting.** Nodes that all start together refuse readers for 8 s, and on fast links a read's eight passes took 5.2 s. A seed of `sim defaults` failed so.
  It needs no collector: seven elders show it at six seeds of six. A read that is told "starting" now makes twelve passes.
