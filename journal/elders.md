# How many elders, and who

A section needs more than the usual seven elders, as with 400 sections some section would too often have lost a third of them. Elders are
ranked by a hash of their address and not by age, so that liars gain no seats by staying online. This file chose 13, and the default has
since become [19](nineteen-elders.md).

## Thirteen, not seven

Trials before the code: the chance that some section of 400 has more than f elders gone or lying at one moment, when a
random share of all nodes is.

| elders | 1% | 2% | 5% | 10% |
|---|---|---|---|---|
| 7 | 1.3% | 10% | 78% | 100% |
| 10 | 0.08% | 1.2% | 34% | 99% |
| **13** | 0.005% | **0.14%** | **11%** | 93% |
| 16 | 0.000% | 0.017% | 3.2% | 73% |
| 19 | 0.000% | 0.002% | 0.9% | 49% |

Seven, the usual choice, fails one time in ten at a mere 2%. Messages grow with the square, and each further elder is
one more home machine whose loss needs a handover. Thirteen was the default, until we worked out [the odds for a year](nineteen-elders.md).

Splitting when both halves have 45 adults gave 381 sections of 45 to 110 at 25,000 nodes (32: 515 sections; 40: 470;
48: 335).

## A fixed rank, not seniority

Trial before the code: 2% of liars who simply stayed online held 9.6% of the seats within 14 days when the oldest were
elders, and 2.0% when the rank was a hash of the address.

The same argument shaped a detail of the code. An elder that has crashed also "does not vote" and a dead candidate is
also "not ready". Ranking those last would bring seniority back, as every honest home machine crashes some day. So only
an adult that *answers probes* while it holds the section up is ranked last. (An elder that cannot reach an unready successor reports it as
both unreachable and unfit, and removal goes first. [A liar](bugs.md#found-in-a-third-review) could otherwise answer half of the elders.)

## Ranking last must beat the zone cap

First thought: fill the seats with at most f from each zone, then look at who is unfit. But a liar that is alone in its
zone would then be picked for ever and block every handover by never saying "ready". The order is therefore: fit before
unfit; less crowded zone before more crowded; then the hash. Among the unfit, the latest ranks last, so the rule still
works when everyone has been unfit once. Nodes with neither a label nor a public address count as one zone, or hiding
behind a relay would escape the cap.

## Keeping churn from outrunning a handover

"Ready" is good for one slot. If other entries keep coming, the statements are always one generation old. So when a
handover or split is due, elders hold other work back for up to a second. Blame for lateness adds up over the term and
is not reset by one "ready", or two liars could take turns.

## Deaths that add up

The rule for "ready" that this section arrived at has since become simpler: see [ready.md](ready.md).

In one run of the churn test on real processes, a removed elder still sat 7 s later, when the fifth of 13 died. A handover needed
"ready" from those who keep their seats too, so it waited for the next dead elder's removal, by when another had died. We took that for bad
luck. The simulator showed that with a death every 6 s *no* elder was ever replaced.

"Ready" is no part of safety. It keeps a handover from seating a set that cannot work, and a silent elder that stays is no worse than it
was. So a handover is now valid without up to f who sit already, and a quorum of the new set has still said "ready". Elders propose that only to
free the seat of one that is gone, and only past those who have missed a probe. One that answers is waited for, and so still found unfit.

That was half of it. A verdict on an elder also waited up to four probes for any other suspected elder, so that they leave in one entry.

One section of 40 with 13 elders, in which 16 sitting elders are killed in turn, seeds 0 to 19. Each cell has the runs that lost the quorum, and
then the seconds for which a dead elder sat (median, most), of those that were replaced at all:

| a death | before | no wait for "ready" | **and verdicts wait only if 2 probes apart** | and never wait |
|---|---|---|---|---|
| every 20 s | 0; 8.1, 9.4 | 0; 8.1, 9.4 | 0; 8.1, 9.4 | 0; 8.1, 9.4 |
| every 8 s | 0; 7.9, 16.3 | 0; 7.9, 11.9 | 0; 7.9, 11.9 | 0; 7.9, 11.9 |
| every 6 s | 20; none | 0; 9.0, 11.0 | 0; 9.0, 11.0 | 0; 9.0, 11.0 |
| every 4 s | 20; none | 2; 10.6, 15.8 | 0; 8.3, 13.0 | 0; 8.2, 11.9 |
| every 3 s | 20; none | 20; 9.8, 12.1 | 20; 9.7, 11.7 | 20; 9.5, 11.9 |
| at random, 10 s on average | 9; 8.5, 23.5 | 4; 8.4, 15.2 | 4; 8.4, 12.3 | 4; 8.2, 11.8 |
| at random, 6 s on average | 19; 9.0, 20.7 | 10; 8.8, 13.5 | 9; 8.7, 13.7 | 9; 8.2, 12.7 |

Never waiting gains little more, and a third of a section that dies at once then took over four entries in 7 of 12 seeds. With one probe it did in 4,
and with two in none. What is left is the 8 s that it takes to be sure of a death. We did not shorten that, as it is what keeps slow nodes from
being removed.

The table came from a loop around `seat_times` that we did not keep, and is of 4bd3815. This prints one seed of the rows for 4 and 6 s:

    SIM_SEED=0 cargo test -p sectionstore-sim s10_a_dead_elder -- --nocapture
