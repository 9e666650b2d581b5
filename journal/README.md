# Journal

One file for each key decision. Each opens with the decision in three sentences. Then come the problem and how we knew, the options
with their numbers, why we chose one, what failed, and our wrong guesses. For the rules as they are today, read [docs/design.md](../docs/design.md).

"Trials before the code" are throwaway programs and models that were run on one shared machine before this repository
existed. Their CPU figures vary by about 25%, and they cannot be rerun from here. Every other figure is of the commit
that is named with it, and not of today's code. Figures from before [nineteen-elders.md](nineteen-elders.md) had at most 13 elders, unless they say otherwise.
Reasoning that was never measured says so. Older files use [words that the code no longer does](#old-words).

| What went wrong, and how we look for it | |
|---|---|
| [bugs.md](bugs.md) | Every bug that was fixed. The open ones are in [docs/known-issues.md](../docs/known-issues.md). |
| [simulator.md](simulator.md) | How the simulator works, what it cannot see, and its sweeps. |
| [checker.md](checker.md) | Judging real processes from outside, and every run. |
| [planted-bugs.md](planted-bugs.md) | Whether the checks can fail, and which bugs got through. |
| [forgery.md](forgery.md) | A liar that forges every signed field, and a checker that does not ask the protocol what is genuine. |
| [mutants.md](mutants.md) | A test for every check, and the small bugs that still get past the unit tests. |
| [changed-tests.md](changed-tests.md) | Each fault test that was changed, with a reviewer's verdict. |
| [test-time.md](test-time.md) | Building less, running tests side by side, and which are left to `.ci/run`. |
| [release-review.md](release-review.md) | An attack on the last changes before 0.3.0. |
| [hostile-input.md](hostile-input.md) | Fuzzing, floods, and what a stranger may cost. |
| [load.md](load.md) | A load generator that hides nothing. |
| [fleets.md](fleets.md) | Running thousands of real processes without a conductor. |
| [v0.1.0.md](v0.1.0.md) | The first whole version, which later ones are measured against. |
| [simplifying.md](simplifying.md) | What was merged, removed or left alone once the features were done. |
| [words.md](words.md) | Replacing our private words with the field's. |

| Sections and their history | |
|---|---|
| [history.md](history.md) | One log for each section, and what an entry holds. |
| [agreement.md](agreement.md) | Deciding one entry with Malachite, and its traps. |
| [elders.md](elders.md) | Why not seven, who they are, and replacing the dead in time. |
| [nineteen-elders.md](nineteen-elders.md) | The odds of a captured section in a year, and what better odds cost. |
| [zones.md](zones.md) | One zone for each provider, from a public table. |
| [ready.md](ready.md) | A new set of elders is seated once a quorum of it is ready. |
| [admission.md](admission.md) | Invites, the founder's key, stamps and tickets. |
| [notice.md](notice.md) | Three keys, revocation, and tickets that last. |
| [merges.md](merges.md) | Merging without rollback. |
| [missed-splits.md](missed-splits.md) | A child that never heard of its split. |
| [forks.md](forks.md) | Telling a rival from an old entry. |
| [checkpoints.md](checkpoints.md) | Forgetting history after a month, and what an old network costs. |
| [refounding.md](refounding.md) | The last resort when a quorum is gone for good, however few are left. |
| [upgrades.md](upgrades.md) | Two protocols at once, converting folders, and when new rules start. |
| [builds.md](builds.md) | Release files for Linux, ARM and Windows, and starting with the machine. |
| [volunteers.md](volunteers.md) | A stranger follows the volunteers' guide: what tripped them, and what changed. |
| [newcomer.md](newcomer.md) | A new engineer explains the system from its documents, and makes one change. |
| [failure-detection.md](failure-detection.md) | Finding the dead without feeding on load. |
| [starved.md](starved.md) | What happens when nodes share too little processor time. |
| [churn-cost.md](churn-cost.md) | The packets that connections cost, and patience with members that answer late. |
| [maps.md](maps.md) | Finding any section, and proving it. |
| [tables.md](tables.md) | One table of speeds, and one routing table. |
| [confirmation.md](confirmation.md) | Knowing without clocks that a generation is current. |
| [stale-reports.md](stale-reports.md) | Why `status` and `audit` confirm the map, and a starting node still gives out its own. |

| Chunks | |
|---|---|
| [custody.md](custody.md) | Why four spares and keeping all that fits, and where the three minutes end. |
| [placement.md](placement.md) | Overtaken: why 0.2.0 had two spares. |
| [repair.md](repair.md) | Finding what is missing, the order of repair, and holders that lie. |
| [radius.md](radius.md) | Unequal disks: the radius, and how a node divides its disk. |
| [handoff.md](handoff.md) | Why nothing is "not found" any more, and how stray copies return to their holders. |
| [custody-review.md](custody-review.md) | An attack on the new custody by someone who did not write it. |
| [not-found.md](not-found.md) | When a node could deny a chunk in 0.2.0. Overtaken. |
| [leaving.md](leaving.md) | When a node may leave. Partly overtaken. |
| [store.md](store.md) | One file for each chunk, the journal, and a full disk. |
| [bad-copies.md](bad-copies.md) | A copy that fails a read is set aside and tried again; the capacity counts whole blocks. |
| [files.md](files.md) | Links, manifests, folders and resuming. |
| [names.md](names.md) | Names and their versions, editing a folder that is only in the network, and how a gateway follows them. |
| [ingest.md](ingest.md) | What limits writing. |
| [write-path.md](write-path.md) | A write asks for room first, looks again if it was slow, and goes round what it cannot reach; `put` waits. |

| Between machines | |
|---|---|
| [transport.md](transport.md) | Why iroh, and what we had to mend around it. |
| [relays.md](relays.md) | Reaching nodes behind home routers. |
| [routers.md](routers.md) | Reading from such homes without an open connection: a hole is punched before the handshake. |
| [lanes.md](lanes.md) | Plain TCP between near machines: what it gained, and why it was removed. |
| [turns.md](turns.md) | Sharing a bandwidth limit among sources. |
| [congestion.md](congestion.md) | BBR3 against Cubic on home links. |
| [striping.md](striping.md) | Reading one chunk from all of its copies. |
| [sources.md](sources.md) | Which sources a read asks for how much, when homes are unequal. |
| [progress.md](progress.md) | Watching replies arrive; an emulator that was late; and six ideas for speed that lost. |
| [allowance.md](allowance.md) | A limit on the month's traffic with which no one stranger can hide a record, and the volunteer's page. |
| [uplinks.md](uplinks.md) | Making repair yield to readers on a link of unknown speed. |
| [guest.md](guest.md) | Disks that are unplugged or slow, and what an idle node costs. |
| [storms.md](storms.md) | Where reads wait while repair is at its busiest. |
| [tails.md](tails.md) | What a lost last packet costs. |
| [parity.md](parity.md) | Forward error correction, so that a read does not wait for a lost packet. |
| [bursts.md](bursts.md) | Finding an uplink's speed from short bursts. |
| [packets.md](packets.md) | What a packet costs a gateway, and why reads on loopback stalled. |

| The gateway and the commands | |
|---|---|
| [gateway.md](gateway.md) | The cache, and reserving memory. |
| [disk-cache.md](disk-cache.md) | A cache on disk of plain files, and why not foyer. |
| [read-ahead.md](read-ahead.md) | Folders, the next page and large files, within a fifth more bytes. |
| [slow-readers.md](slow-readers.md) | A slow reader owns 96 KiB of a gateway, and borrows the rest. |
| [overload.md](overload.md) | A gateway past its capacity. |
| [page.md](page.md) | The network's page. |
| [pages.md](pages.md) | Pages for readers: natural order without an index, and whole listings for mirrors. |
| [years-review.md](years-review.md) | An attack on notices, names and purges by someone who did not write them. |
| [withdrawal.md](withdrawal.md) | Withdrawing a record from readers, and purging it. |
| [takedowns.md](takedowns.md) | What a line of the deny list covers and spares, and finding that in bounded memory. |
| [lab.md](lab.md) | One harness for real processes, with only the judge apart. |
| [local-networks.md](local-networks.md) | How `dev` runs a network, and what "ready" means. |

## Old words

The journal keeps the words and the names of tests that it was written with. [words.md](words.md) says why they changed.

| in the journal | in the code and the documents |
|---|---|
| absorb (an entry), absorber | merge commit (`Change::CommitMerge`), merge target |
| aftermath | `RecentVotes` |
| agenda | `PendingChanges` |
| attendance | `MissedVotes` |
| barren | a stalled source |
| companions | `overlapping_adults` |
| crowd (in the transport) | `PeerGroup`: members, or strangers |
| door | `HandshakeLimiter` |
| doubt, rumour | suspicion |
| duty | the assigned share: a node's share by the signed state alone |
| envoy | `MergeCoordinator` |
| failing, sound (of a neighbour) | `fails_challenges`, `copies_count` |
| farewell | `ElderExit` |
| finding | an elder's observation |
| gauge | `UplinkEstimator` |
| go-between | forwarder |
| hub | the transport's `Shared` |
| in doubt (of a map) | `rests_on_replaced_key` |
| keeper (of `dev`) | supervisor |
| laggard, unfit | inactive, and then ranked last |
| leads | bootstrap peers |
| line, link (in the transport) | a connection (`Conn`), a peer's `Session` |
| lineage | `ProofChain` |
| lookout | `RelayMonitor` |
| mandate, motion, order (of a re-founding) | its approval, its proposal, the root's signature |
| mark | tip |
| navigator | `Resolver` |
| notice (between members) | a note's body (`NoteBody`) |
| orders (of a node's owner) | controls |
| petition, wish | a member's request (`MemberRequest`), its intent |
| pledge | preparing a merge (`Change::PrepareMerge`) |
| ration | quota |
| recall | vote recovery |
| review | refreshing the neighbours |
| rival, rivals | a conflicting entry, a fork |
| roll call | a heartbeat entry; before a re-founding or a seal, a quorum check |
| room (a type) | `Quota`, `DiskBudget`, `BatchBudget`, `Permit`, `Capacity` |
| shelf | `Storage` |
| stance | `ConsentStatus` |
| survey | set reconciliation with a neighbour; in a client, a scan of the network |
| tour | a scan of the network |
| vigil | `QuorumWatch` |
| visit | a round of anti-entropy |
| warden | one of the four nearest neighbours, who challenge a node |
