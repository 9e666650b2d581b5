# Choosing sources on unequal homes

A read asks each source for one stripe, and cuts the stripes so that all should arrive together. For that it learns each source's round trip and rate
apart, and takes a rate to be as low as it may well be. Extra copies are sources too, and a short stripe that is late is asked of another at once.

## The problem

0.2.0 cut a chunk into 32 equal stripes, and made a call for each. That was 76 calls for a record of 2 MiB, and only holders and spares were asked. On mixed
homes its p99 was 612 ms, against 343 on equal ones.

## What we tried

All figures are p50; p99 in ms for uncached records of 2 MiB, at 10 a second, from `[LINKS=--mixed] testing/lab/home-links.sh calm`. They are single runs of
450 to 1,200 reads, so 5 to 12 lie beyond a p99. Other work kept the machine busy, and 2 to 10% of the packets were late unless noted. Compare only within a table.
[measurements.md](measurements.md) has repeated runs.

**1. One call for each source (032ece6), with one number for a node's speed.** That number was a time for each KiB, with the round trip counted as 150 KiB.
It makes about 12 calls for a record. On mixed homes it was worse than what it replaced:

| | equal homes | mixed homes |
|---|---|---|
| 32 stripes | 233; 523 | 358; 858 |
| one call for each source | 240; 518 | 363; **1,337** |

A trace of every stripe on 40 nodes showed three causes. Nearly all slow reads were in one neighbourhood of slow homes.

- **One number cannot tell slow from far.** It expected a leaf from a 2 Mbit/s home to take about half a second, where it took 130 ms, and each further leaf far too little.
- **An early delivery made all others look late.** A read judged lateness by its own deliveries, but the first to come are those that were early. One that came
  in a fifth of its time set off hedges to homes that needed a second. Up to half of a slow home's stripes were cancelled, which took link from the next reads.
- **The slow homes' queues overflowed**, as nodes sent at a 20 Mbit/s pace. That was the transport's: see [bursts.md](bursts.md).

**2. Two numbers, by a Kalman filter (22fb929, kept).** It also says how sure it is, which gives caution about a new node without a rule for new nodes.
These ran side by side on copies of one network of 60, both with [parity](parity.md):

| | equal homes | mixed homes | hedges, mixed | under `faults`: equal | mixed |
|---|---|---|---|---|---|
| one number | 144; 248 | 193; 491 | 453 | 167; 559 | 237; 1,178 |
| two numbers | 145; 244 | **179; 423** | 196 | 169; **430** | 214; **981** |

In the simulator (`--example reads`, 14,400 chunks) a first version took mixed homes from 142; 699 to 137; 570. It left calm equal homes level, and
under faults took their p99 from 245 to 279.

**3. Variants of that**, as switches in a scratch build, on mixed homes, in two batches:

| | |
|---|---|
| one number, in the first batch | 217; 615 |
| two numbers, one standard deviation of caution | 199; 554 |
| and slow sources given less than their share | 207; 572 |
| a call must save three leaves, and stripes of up to four are hedged early | 202; 492 |
| second batch: the same, with stripes of up to eight | 190; 592 |
| two deviations, a call must save two leaves, and stripes of up to six are hedged early | 187; 435 |

The differences are near the noise. We took about the last, as the traces agreed with it: reads ended on stripes of 32 to 112 KiB, which bring little and are cheap to fetch again.

## Wrong guesses

- **That fewer calls could only help.** Many small stripes had shown a slow source's progress, and limited what a hedge repeated.
- **That the filter alone would do.** On the old transport its first run had a p99 of 2,109 ms, against 1,210. By the trace, it took a call that had overtaken others to have
  waited behind them, and so learnt a rate that was too high. Now only what a node really delivered meanwhile counts as waited for. We changed the transport in the same step, so the two gains are not told apart.
- **That caution should cover the round trip too.** A node that had been frozen then got too little to be learnt again: `a_copy_that_has_fallen_silent…` failed.
- **That a short stripe could be hedged the moment it is due.** Half of all are later than that: `extra_copies_become_sources…` counted 12 calls for 10 sources. It now gets an eighth more.

## What is left

The first two have since been taken up in [progress.md](progress.md), which doubts the first's figure and its cause.

- **Mixed homes under faults miss their aim of 460 ms by far.** Queues dropped 45,000 packets in that run, and 2,600 when calm. By our reading, repair fills the
  slowest uplinks, which give readers no priority ([uplinks.md](uplinks.md)), and four spares that are refilled at once make more of it.
- A reader sees nothing of a stripe until all of it has come, so it cannot tell a slow source from a dead one until the stripe is due.
- A new gateway's first ten seconds on mixed homes have a p99 of 0.6 to 1.3 s. Speeds are kept for a day, but not over a restart.
