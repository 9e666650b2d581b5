# Nineteen elders

A section has 19 elders by default, where it had 13. If 2% of the nodes lie, some section of 512 then seats too many of them once in
fifteen years, and not three times a year. That costs twice the votes and twice the proofs, and a write takes no longer.

## The problem

[Thirteen](elders.md) was chosen by the chance at one moment: 0.14% for 2% of liars. But every arrival and departure draws again, and
the bound of f holds for retired sets too. One bad draw, for a minute, gives the liars keys that can fork that section. An archive
should be told the chance for a year.

## The odds

    cargo run --profile sim -p sectionstore-sim --example capture

512 sections have 49 adults, who stay for 50 hours. Liars come and go like the rest, with a new address each time. The program draws sections, asks the real
rule for their seats, and counts the arrivals and departures that take one past f. These are the times a year that this happens somewhere:

| honest homes | elders | 0.5% lie | 1% | 2% | 5% |
|---|---|---|---|---|---|
| each in a zone of its own | 13 | 0.003 | 0.10 | **2.9** | 230 |
| | 19 | 0.000005 | 0.0006 | **0.06** | 26 |
| providers with 20%, 15% and 10% | 13 | 0.004 | 0.13 | 3.7 | 270 |
| | 19 | 0.000005 | 0.0006 | 0.06 | 26 |
| two providers with 40% each | 13 | 0.011 | 0.34 | 9.4 | 590 |
| | 19 | 0.00002 | 0.002 | 0.21 | 70 |

The cap on a zone's seats helps liars, who take care to be alone in theirs. That shows only where a provider has more than a third of the homes.

The model leaves out liars who choose among their invites, or stay once seated: for those, what counts is the share of *invites*. It also
leaves out that a handover takes a moment, and that sections differ in size.

## The cost

    cargo run --profile sim -p sectionstore-sim --example elders

One simulated section of 49 on home links, five seeds, medians. Signatures take no time there.

| | 13 | 19 | |
|---|---|---|---|
| a write of 16 KiB, ms (slowest 1%) | 132 (196) | 132 (198) | |
| from a node's start to its admission, ms | 216 | 232 | |
| a handover after the entry before it, ms | 323 | 336 | |
| idle, the section's messages a second | 78 | 86 | 1.1 times |
| deciding an entry, messages; kB in all | 321; 82 | 701; 183 | 2.2 |
| a step of proof, bytes | 1,589 | 2,233 | 1.4 |
| proofs for each node replaced, bytes | 715 | 1,563 | 2.2 |
| history for each node replaced, bytes | 7,455 | 11,380 | 1.5 |

Proofs grow twice over: each step has more signatures, and more of the nodes that go are elders. While proofs went back to the genesis, that would have
decided against 19. From a daily checkpoint it is about 37 kB a section, by arithmetic. Reads of chunks involve no elder.

What we give up besides: 19 of 49 adults now bear an elder's idle cost, and a write's confirmation asks 19 nodes to sign, for a quorum of 13. More
than 19 would not fit the section that merges at 20 adults, and 22 would not save a network in which 5% lie.

## Small networks

A section seats the largest 3f + 1 that its adults allow. So under 16 adults nothing has changed. With 16 to 18 it seats 16 and bears five deaths at once, and from
19 on six, where it bore four. Up to 19 adults nearly all are elders, so most departures need a handover; at that size they are rare.
`steward init --elders 13` is still there, and a network keeps the number that it was founded with.

## What was tested at 19

The fault tests were written for 13 elders or fewer, and [still run with those](changed-tests.md#nineteen-elders-by-default). The simulator's `defaults` kill six and seven elders,
have six vote both ways, and take a network through a split, a merge and down to five nodes. One test kills six real ones under load.
Figures that are older than this file were measured with 13.
