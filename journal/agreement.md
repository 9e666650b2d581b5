# Agreement: deciding one entry

A section's elders decide each entry with one height of Tendermint, from the library Malachite. It has no runtime of its own and is silent
while idle, so the simulator can drive it and 400 sections cost little. We wrap it in a log and signature checks of our own, and pin its
version, as it calls itself alpha.

The code is `crates/protocol/src/elder/voter/`. The problem: a section's elders must fill each slot of its history with
one entry, although a third of them lie and any of them loses power, and 400 sections must cost nothing while idle.

## The library (trials made before the code)

We use Malachite, a Tendermint. It is synchronous and deterministic, takes a new validator set at every height, has Quint
specifications and runs Circle's Arc. It also calls itself alpha and unaudited, so its version is pinned.

| rejected | why |
|---|---|
| commonware | needs its own runtime, and is never idle |
| hotstuff_rs | threads and the wall clock |
| aleph-bft | runs continuously |
| Malachite's older `informalsystems-` crates | no replay checks |
| BLS certificates | 50 bytes against 578 for 9 of 13, but 1.3 ms to verify against 0.4, and 28 times the cost for each vote |

With about 700 lines of glue, a trial ran 170,000 decisions under loss, partitions, f equivocators and torn logs with no
fork, and f+1 equivocators forked in 300 of 300 seeds. With 13 elders a decision cost each 25 messages, 2 fsyncs, 1.2 ms of
CPU and 11 KB. Four dead proposers in a row cost 7.8 s. The trial left a list of traps:

| trap | what the voter does |
|---|---|
| `ProposalOnly` takes every proposal as valid. | Uses `ProposalAndParts`, and gives its own verdict. |
| An elder that judged a value invalid cannot decide it. | Validity is pure. A change that does not match its header is dropped, not judged. |
| The log is ours. | `log.rs` holds every send, and the decision, until it is durable. The next head clears it. |
| Replay has a strict order, and a divergence is fatal. | Logs its own inputs instead: see below. |
| `process!` swallows the handler's errors. | The handler cannot fail. |
| Elders that have decided go silent. | The rest resend, and the node answers their old marks. |
| Rebroadcast leaves out the proposal. A 1 s tick that resent both halved the latency under loss. | Has that tick. It slows to 5 s in a round that is stuck. |
| Certificates are ours to verify, and a failed commit certificate panics. | Checks every signature before Malachite sees it. |
| Liveness messages must be forwarded, and a proposal's sender need not be its signer. | Forwards them, and finds the signer from the round. |
| Certificates for one value differ between elders. | Chains on the header's hash. |
| A started height runs until it decides. | Starts one only for valid work, or for more than f elders. |
| The queue for later heights holds unverified messages. | Gives it no room, and keeps four messages for each elder. |
| Timeouts carry no height, and `select_proposer` sees any round. | Makes a fresh state for each slot, and takes the round modulo the seats. |
| Evidence of equivocation comes out only at the end. | Keeps its own ballots. |
| dalek's batch check accepted 489 of 1,000 crafted signatures that the strict one rejects. | Uses the strict one everywhere. |

Reading the source added two more. Malachite reads the clock when a height starts, but uses the value only with a target
block time, which we do not set. And it forgets the votes of rounds before its lock, so a log that followed its requests
would record such a vote again each time that it was resent.

## Choices by reasoning, not measured

- **The log holds our inputs to Malachite, not Malachite's own records.** The engine is deterministic, so a restart is the
  same function as a first run, with the sends left out. Own votes are logged too. If the replay gives other votes, as it might
  after an upgrade, the elder abstains for that slot. To abort would mean to abort at every start.
- **Malachite agrees on a hash**, and the drafts stay outside it.
- **All votes travel in one kind of message.** The receiver sees for itself when they make a polka or a reason to skip ahead.
- **Any own vote that the elder has forgotten makes it abstain**, whether it comes as an answer to its recall or by chance.
- **A wish for an empty height does not start one.** An elder that started alone would resend for ten minutes, until the
  others' timers ran out. It calls the roll instead, and starts once more than f have.

## Not waiting when waiting is pointless

A timeout is safe at any moment, so the voter fires two early: for a proposer that the failure detector cannot reach, and
once a quorum has precommitted nothing. These are milliseconds from work to the last elder's new head, in the tests' council
(13 elders, 20 to 40 ms one way, 1 to 20 ms for a sync), as the median of 40 seeds in a loop that was not kept (recorded in 620e0cf):

| the first proposers are dead | neither | only after nil precommits | only for the absent | both |
|---|---|---|---|---|
| 1 | 2,127 | 1,627 | 759 | **255** |
| 4 | 11,474 | 7,972 | 4,144 | **648** |

With nobody dead it takes 129 ms. At 5%, 20% and 40% loss it takes 137, 1,075 and 1,191 ms (at worst 4,119).

## Catching liars: a wrong guess

A height ends as soon as a quorum agrees, so an elder's two stories need never meet. The first version passed on votes while a
height was slow, passed on dissenting votes after a decision, and kept the votes of one slot back. That seemed enough.

In the first test with two-faced elders it caught nobody. They had lied across a partition, and the side with the quorum had
gone eight entries on before it healed. The other side held only *prevotes* for the rival, and a certificate has only precommits.
So elders now keep the prevotes of 16 slots, and with the test unchanged both liars are caught in each of its 10 seeds. A liar
still escapes if the witnesses stay apart for longer than that, or if all of them restart. That costs a ban, never a fork.

## Trying to break it

Malachite has assertions that a peer's input must never reach. One test has an elder sign votes and proposals at random,
valid or not, and mix them with real votes, under 40% loss and power cuts. It was run once with 1,500 seeds, with no panic, fork
or deadlock; the suite runs 40 of them.
