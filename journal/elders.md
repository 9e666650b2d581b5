# How many elders, and who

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
one more home machine whose loss needs a handover. Thirteen is the default, and the limit is stated in the README.

Splitting when both halves have 45 adults gave 381 sections of 45 to 110 at 25,000 nodes (32: 515 sections; 40: 470;
48: 335).

## A fixed rank, not seniority

Trial before the code: 2% of liars who simply stayed online held 9.6% of the seats within 14 days when the oldest were
elders, and 2.0% when the rank was a hash of the address.

The same argument shaped a detail of the code. An elder that has crashed also "does not vote" and a dead candidate is
also "not ready". Ranking those last would bring seniority back, as every honest home machine crashes some day. So only
an adult that *answers probes* while it holds the section up is found unfit.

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
