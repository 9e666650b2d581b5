# Journal

One file for each key decision. Each opens with the decision in three sentences. Then come the problem and how we knew, the options
with their numbers, why we chose one, what failed, and our wrong guesses. For the rules as they are today, read [docs/design.md](../docs/design.md).

"Trials before the code" are throwaway programs and models that were run on one shared machine before this repository
existed. Their CPU figures vary by about 25%, and they cannot be rerun from here. Every other figure is of the commit
that is named with it, and not of today's code. Figures from before [nineteen-elders.md](nineteen-elders.md) had at most 13 elders, unless they say otherwise.
Reasoning that was never measured says so. Older files use [words that the code no longer does](#old-words).

| What went wrong, and how we look for it | |
|---|---|
| [bugs.md](bugs.md) | Every bug that was fixed up to 9196d54. Later ones have [a file each](#the-bugs-of-the-last-round). The open ones are in [docs/known-issues.md](../docs/known-issues.md). |
| [bugs-of-0.4.0.md](bugs-of-0.4.0.md) | The bugs that independent tests found in 0.4.0 and in its fixes, a file each. |
| [protocol-6.md](protocol-6.md) | The step to protocol 6, and the brittle scenarios that it showed. |
| [no-fix-is-possible.md](no-fix-is-possible.md) | A second reading of each argument that a bug cannot be fixed. |
| [restored-tests.md](restored-tests.md) | Tests that were eased for 0.4.0, and are strict again. |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | What the last round's fixes cost the commands in time, and what the latest cost in availability and formats. |
| [simulator.md](simulator.md) | How the simulator works, what it cannot see, and its sweeps. |
| [checker.md](checker.md) | Judging real processes from outside, and every run. |
| [planted-bugs.md](planted-bugs.md) | Whether the checks can fail, and which bugs got through. |
| [forgery.md](forgery.md) | A liar that forges every signed field, and a checker that does not ask the protocol what is genuine. |
| [mutants.md](mutants.md) | A test for every check, and the small bugs that still get past the unit tests. |
| [changed-tests.md](changed-tests.md) | Each fault test that was changed, with a reviewer's verdict. |
| [chance-failures.md](chance-failures.md) | Tests on real processes that failed by chance, and their causes. |
| [checks/0.6.0-deny.md](checks/0.6.0-deny.md) | An independent test of the deny list, the gateway's deadlines and its open files. |
| [checks/0.6.0-http.md](checks/0.6.0-http.md) | An independent test of ranges at two gateways, conditions, read-only keys and the refusal of rclone. |
| [checks/0.6.0-mirror.md](checks/0.6.0-mirror.md) | An independent test of mirrors, through outages, purges and their owners' edits. |
| [checks/0.6.0-t-prepare.md](checks/0.6.0-t-prepare.md) | An independent test of volumes, from `prepare` through redactions to a hit. |
| [checks/0.6.0-t-sheets.md](checks/0.6.0-t-sheets.md) | An independent test of takedowns by sheet, of `word*`, and of odd tables. |
| [checks/0.6.0-t-store.md](checks/0.6.0-t-store.md) | An independent test of bundles, shared syncs and the rules for very many chunks. |
| [checks/0.6.0-promises.md](checks/0.6.0-promises.md) | The first outside check of 0.6.0's promises, with every run. |
| [checks/0.6.0-pages.md](checks/0.6.0-pages.md) | An independent test of forms, searches and record pages, on the layouts of real exports. |
| [checks/0.6.0-protocol.md](checks/0.6.0-protocol.md) | An independent test of the upgrade to protocol 6, of knocks, and of the scenarios that it changed. |
| [checks/0.6.0-rest.md](checks/0.6.0-rest.md) | An independent test of S3's notes, kept headers and the mirror's index. |
| [checks/0.6.0-reserve.md](checks/0.6.0-reserve.md) | An independent test of the reserve for people, through revocations, upgrades and changed clocks. |
| [checks/0.6.0-repeats.md](checks/0.6.0-repeats.md) | An independent test of fewer repeats, gathered joins and tiny newcomers. |
| [checks/0.6.0-quiet.md](checks/0.6.0-quiet.md) | An independent test of quiet connections, behind routers and beside 0.5.0. |
| [checks/0.6.0-people.md](checks/0.6.0-people.md) | An independent test of the gateway's gate, in ordinary use and beside crawls. |
| [checks/0.6.0-purge.md](checks/0.6.0-purge.md) | An independent test of purges, their copies and their undo. |
| [checks/0.6.0-desk.md](checks/0.6.0-desk.md) | An independent test of the desk, `rescue`, the library's bookmarks and nodes that move. |
| [checks/0.6.0-keys.md](checks/0.6.0-keys.md) | An independent test of the steward's keys, revocations and re-foundings. |
| [checks/0.6.0-seals.md](checks/0.6.0-seals.md) | An independent test of sealed notices, under kills, rivals and a thief, and beside 0.5.0. |
| [checks/0.6.0-keys-faults.md](checks/0.6.0-keys-faults.md) | An independent test of the steward's commands under kills and full disks, of a large re-founding, and of the upgrade's steps. |
| [checks/0.6.0-late-mends.md](checks/0.6.0-late-mends.md) | An independent reading of the late mends that had no tester. Nothing was run. |
| [checks/0.6.0-t-times.md](checks/0.6.0-t-times.md) | An independent test of the note that keeps S3's times when versions are withdrawn. |
| [checks/0.6.0-far-times.md](checks/0.6.0-far-times.md) | An independent test of a bound on S3's times, which was left out, and a reading of the argument on a second copy of a key. |
| [checks/0.6.0-unchecked.md](checks/0.6.0-unchecked.md) | An independent test of the last mends: sheets' takedowns, redactions, and uploads at holders without a share. |
| [checks/0.6.0-first-contact.md](checks/0.6.0-first-contact.md) | An independent test of a new client's first contact, and of counting a crawl's late reads. |
| [checks/0.6.0-release.md](checks/0.6.0-release.md) | The last check of 0.6.0's builds, upgrade, earlier formats and installing. |
| [checks/0.6.0-last.md](checks/0.6.0-last.md) | The last outside check of 0.6.0's promises, with every run. |
| [checks/0.6.0-driver.md](checks/0.6.0-driver.md) | An independent test of taking replies before timers. |
| [checks/0.6.0-guides.md](checks/0.6.0-guides.md) | An independent test that follows the guides as a newcomer would. |
| [checks/0.7.0-core.md](checks/0.7.0-core.md) | An independent test of 43 elders, snapshots, re-foundings and moves. |
| [checks/0.7.0-promises.md](checks/0.7.0-promises.md) | An independent check of clients' records against the promises. |
| [checks/0.7.0-tools.md](checks/0.7.0-tools.md) | An independent test of the operator's tools, with power cuts. |
| [checks/0.7.0-disk-fixes.md](checks/0.7.0-disk-fixes.md) | An independent test of the fixes for disks and reach, and verdicts on laxer tests. |
| [checks/0.7.0-purge-fixes.md](checks/0.7.0-purge-fixes.md) | The same for purges and the deny list. |
| [checks/0.7.0-volume-fixes.md](checks/0.7.0-volume-fixes.md) | The same for volumes, mirrors and `get`. |
| [checks/0.7.0-gateway-fixes.md](checks/0.7.0-gateway-fixes.md) | The same for times, searches and the saved map. |
| [checks/0.7.0-late-fixes.md](checks/0.7.0-late-fixes.md) | The same for pictures, and the mends that those tests led to. |
| [loosened.md](loosened.md) | What became of the tests that had become laxer, and of the bugs that had become limits. |
| [costs-after-0.6.0.md](costs-after-0.6.0.md) | What these fixes cost the main job and the commands. |
| [last-check-0.5.0.md](last-check-0.5.0.md) | The last check of 0.5.0: scenarios, storms, the upgrade and the fixes' cost. |
| [scripts-on-0.5.0.md](scripts-on-0.5.0.md) | The verdict of each script of 0.4.0's bugs. |
| [release-check.md](release-check.md) | The outside check of 0.4.0: each run and its verdict. |
| [outside-checks.md](outside-checks.md) | The verdicts of the earlier outside checks. |
| [release-sweep.md](release-sweep.md) | The sweep, the planted bugs and the fuzzing of 0.4.0. |
| [test-time.md](test-time.md) | Building less, running tests side by side, and which are left to `.ci/run`. |
| [release-review.md](release-review.md) | An attack on the last changes before 0.3.0. |
| [hostile-input.md](hostile-input.md) | Fuzzing, floods, and what a stranger may cost. |
| [baseline-0.5.0.md](baseline-0.5.0.md) | Benchmarks of crawls, capacity, first views, joins and deaths, and 0.5.0 in each. |
| [after-people-first.md](after-people-first.md) | The main job, a crawl, cached files and first views after the gate for people, in turn with 0.5.0. |
| [small-gains.md](small-gains.md) | Small savings of a gateway's processor, each by itself; a crawl's start; first views after ten idle minutes. |
| [load.md](load.md) | A load generator that hides nothing. |
| [fleets.md](fleets.md) | Running thousands of real processes without a conductor. |
| [full-size.md](full-size.md) | The runs of 25,000 nodes, real and simulated, and a million on paper. |
| [thousands-of-homes.md](thousands-of-homes.md) | Whether the aims for reading hold when one gateway faces thousands of mixed homes. |
| [where-the-time-goes.md](where-the-time-goes.md) | Where the time went among 5,000 homes, and what that says of the engine and of dividing the sections. |
| [timings-0.6.0.md](timings-0.6.0.md) | Timing 0.6.0 beside 0.5.0, Kubo and the first complete version, with every run. |
| [25000-homes.md](25000-homes.md) | The main job at full size: the missed target, where the time went, and a gateway that stops for minutes. |
| [v0.1.0.md](v0.1.0.md) | The first whole version, which later ones are measured against. |
| [simplifying.md](simplifying.md) | What was merged, removed or left alone once the features were done. |
| [words.md](words.md) | Replacing our private words with the field's. |
| [finer-points.md](finer-points.md) | Inner workings and rare cases that docs/ links to. |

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
| [signing-on-the-head.md](signing-on-the-head.md) | Two seals on what a quorum has adopted, so that no other copy of the folder undoes a command. |
| [keys-stay-put.md](keys-stay-put.md) | New keys are made where they are used, and named at the signer. |
| [ask-the-steward.md](ask-the-steward.md) | Which undone withdrawals go down again, and which grants a rebuild keeps. |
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
| [repeats.md](repeats.md) | No note is repeated faster than it can be answered, and joins are gathered. |
| [churn-cost.md](churn-cost.md) | The packets that connections cost, and patience with members that answer late. |
| [maps.md](maps.md) | Finding any section, and proving it. |
| [tables.md](tables.md) | One table of speeds, and one routing table. |
| [confirmation.md](confirmation.md) | Knowing without clocks that a generation is current. |
| [stale-reports.md](stale-reports.md) | Why `status` and `audit` confirm the map, and a starting node still gives out its own. |
| [roll-call.md](roll-call.md) | A restarted node signs nothing until over two thirds of the adults have answered, and a sole elder needs its owner. |

| Chunks | |
|---|---|
| [custody.md](custody.md) | Why spares and keeping all that fits, and where the three minutes end. |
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
| [small-files.md](small-files.md) | Spares fetch small chunks in bundles, a node stores them in groups, and `put` keeps its queues short. |
| [write-path.md](write-path.md) | A write asks for room first, looks again if it was slow, and goes round what it cannot reach; `put` waits. |
| [bugs/purge-freezes-nodes.md](bugs/purge-freezes-nodes.md) | A large purge froze every node. |
| [suspects.md](suspects.md) | Naming who brings chunks under a revoked grant. |
| [rescue.md](rescue.md) | Getting an archive back from nodes' folders. |
| [mirror.md](mirror.md) | A second copy in plain files, which a kill or a stolen key cannot harm. |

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
| [reserve.md](reserve.md) | Letting people borrow from an allowance's later hours when crawlers have taken this one. |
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
| [engine.md](engine.md) | An engine that drives QUIC in batches saved a gateway a tenth to a quarter, and is not merged. |
| [cached-reads.md](cached-reads.md) | Cached small files are answered from kept headers. |
| [page.md](page.md) | The network's page. |
| [pages.md](pages.md) | Pages for readers: natural order without an index, and whole listings for mirrors. |
| [volume-pages.md](volume-pages.md) | Thumbnails, sheets and titles from a volume's table, and what a takedown hides of them. |
| [years-review.md](years-review.md) | An attack on notices, names and purges by someone who did not write them. |
| [withdrawal.md](withdrawal.md) | Withdrawing a record from readers, and purging it. |
| [takedowns.md](takedowns.md) | What a line of the deny list covers and spares, and finding that in bounded memory. |
| [deny-list.md](deny-list.md) | A command resolves each denial once, and the gateway only loads the result. |
| [lab.md](lab.md) | One harness for real processes, with only the judge apart. |
| [local-networks.md](local-networks.md) | How `dev` runs a network, and what "ready" means. |
| [registers.md](registers.md) | Each grant lists its nameless records in a name of its own. |
| [purge-copies.md](purge-copies.md) | A purge is a copy first, and takes only what is named. |
| [adoption.md](adoption.md) | Takedowns, and records that nothing lists. |
| [audit-rebuilt.md](audit-rebuilt.md) | The audit keeps what it has verified, and looks again. |
| [edited-files.md](edited-files.md) | One reader for the files that people edit, and what a gateway does with an unclear deny list. |
| [accents.md](accents.md) | Matching names whose accents are stored differently, without changing links. |
| [bugs/mirrors-and-resumed-downloads.md](bugs/mirrors-and-resumed-downloads.md) | Wrong bytes through uploads, rclone's mirror and resumed downloads. |
| [bugs/unknown-shown-as-zero.md](bugs/unknown-shown-as-zero.md) | Pages said zero where nobody had answered. |
| [table-of-reads.md](table-of-reads.md) | One table of reads, an emulator with lanes, and why 1,200 nodes seemed slow. |
| [slowest-reads.md](slowest-reads.md) | One rule for hedges, greetings and probes, and why reads are not coded across keepers. |
| [cheaper-reads.md](cheaper-reads.md) | Fewer wake-ups and a shorter erasure code, and why bare datagrams lost. |
| [crowds-and-cut-offs.md](crowds-and-cut-offs.md) | Crowds, crawlers, and readers who were cut off. |
| [one-verdict.md](one-verdict.md) | One verdict on each neighbour, the order at a source, why newcomers jammed, and outages. |
| [giving-up-a-copy.md](giving-up-a-copy.md) | One rule for deleting and leaving. |
| [many-chunks.md](many-chunks.md) | A node's memory and start with 300,000 and 2 million chunks. |
| [writes-beside-0.5.0.md](writes-beside-0.5.0.md) | Large and small writes, S3 and full nodes, in turn with 0.5.0 and Garage. |
| [full-nodes.md](full-nodes.md) | Writes to nodes with a million chunks, and what a MiB's packets cost the nodes. |
| [abroad.md](abroad.md) | Who is abroad, what a blackout showed, and how 250 TB is measured. |
| [seats.md](seats.md) | Up to 43 elders, set by the root's notice. |
| [collector.md](collector.md) | Reports go through a collector, and why votes do not. |
| [checks/0.6.0-collector.md](checks/0.6.0-collector.md) | An independent test of the collector, with old disks, liars and an upgrade. |
| [gossip.md](gossip.md) | Others' votes go to three elders in turn. |
| [slow-is-not-dead.md](slow-is-not-dead.md) | Waits and repeats follow the measured lag. |
| [checkpoint-fallbacks.md](checkpoint-fallbacks.md) | One section holds up no checkpoint. |
| [history-window.md](history-window.md) | How much history a node keeps when a name is busy. |
| [intake.md](intake.md) | A congestion window for a gateway, and fewer hedges. |
| [people-first.md](people-first.md) | One gate that refuses a gateway's heaviest readers, and no hedges past the knee. |
| [measurements.md](measurements.md) | The runs that the page on performance showed up to 0.3.0. |
| [earlier-figures.md](earlier-figures.md) | The figures of earlier commits that the manual showed until 0.6.0. |
| [before-the-release.md](before-the-release.md) | The figures that the manual showed between 0.3.0 and 0.4.0. |
| [release-timings.md](release-timings.md) | Timing 0.4.0 beside earlier releases and Kubo, with every run. |
| [slow-links.md](slow-links.md) | What filled slow links when a crowd joined. |
| [upkeep.md](upkeep.md) | What an elder's upkeep is made of. |
| [quiet-connections.md](quiet-connections.md) | A gateway stays connected to every home, and what an idle node sends. |
| [dark-homes-and-first-measures.md](dark-homes-and-first-measures.md) | Slow first views after a pause, and how a gateway learns of dark homes. |
| [bursts-of-lookups.md](bursts-of-lookups.md) | A new client's lookups run side by side. |
| [put-via.md](put-via.md) | Sending each byte once. |
| [s3.md](s3.md) | S3, and where its ETags and times are kept. |
| [s3-writes.md](s3-writes.md) | Turns between gateways, early refusals, and the round trips of one object. |
| [ranges.md](ranges.md) | One rule for ranges, and no invented answers for rclone. |
| [panics.md](panics.md) | A library's panic costs one request, and ours still abort. |
| [busy-names.md](busy-names.md) | A version a second, and the windows that counted entries. |
| [root-key.md](root-key.md) | A root key that stays offline, and a folder that can be lost. |
| [desk.md](desk.md) | A desk with a stock of invites, and no key. |
| [safe-defaults.md](safe-defaults.md) | Warnings that stood in for a safe default. |
| [updates.md](updates.md) | Nodes update themselves in turn, to releases that the root signs. |
| [audit-rounds.md](audit-rounds.md) | An audit that resumes. |
| [prepare.md](prepare.md) | Making volumes of scans, so that no copy outlives a redaction. |
| [forms.md](forms.md) | Which files are one record in several forms, for hits, citations and withdrawals. |
| [sheet-takedowns.md](sheet-takedowns.md) | What a takedown takes along with a file, by a table that it does not trust. |
| [stars.md](stars.md) | `word*` among a million pages, and one hit for each sheet. |
| [search.md](search.md) | An index that only proposes hits; ZIPs; IIIF. |
| [catalog-of-copies.md](catalog-of-copies.md) | The steward's folder knows each purge's copy by what it holds. |
| [mirror-keeps.md](mirror-keeps.md) | A mirror needs no network to keep what it has. |
| [volumes-by-bytes.md](volumes-by-bytes.md) | A sheet is known by its bytes. |
| [dates.md](dates.md) | Elders check a version's date. |
| [losers-turn.md](losers-turn.md) | A loser of a race asks the elders for a turn. |
| [gateway-shortages.md](gateway-shortages.md) | A client does less while it lags. |
| [last-copies-first.md](last-copies-first.md) | A source sends first what it knows to be scarce. |
| [notices-with-proofs.md](notices-with-proofs.md) | Two modelled cures for a second copy of a key. |

## The bugs of the last round

An outside review of 9196d54 listed 86 bugs. L is lost data, W a wrong answer, S a security hole, H a crash or hang, P another broken promise, and J a fault in a judge.
Numbers beyond L18, W18, S20, H13, P17 and J5 were found since. Numbers with K or X are that review's for what this journal had already admitted, and for what the judges excused.

| | bug | |
|---|---|---|
| L1 | [Two waves of leavers took the last copies](bugs/leavers-in-a-cycle.md) | fixed |
| L2 | [A purge deleted what another name had at the same path](bugs/purge-takes-another-name.md) | fixed |
| L3 | [A purge destroyed earlier versions, and one that came while it waited](bugs/purge-takes-earlier-versions.md) | fixed |
| L4 | [Any withdrawal widened the earlier ones unseen](bugs/withdrawal-grows-unseen.md) | fixed |
| L5 | [`--written-by` took an honest record on one holder's word](bugs/written-by-one-answer.md) | fixed |
| L6 | ["Saved" was said of chunks that had no sound copy](bugs/saved-without-receipts.md) | fixed |
| L7 | [In a network of one section, leavers left a single copy](bugs/last-stayers.md) | fixed |
| L8 | [Leavers drained a section to four adults](bugs/drained-section.md) | fixed |
| L9 | [A leaver skipped the copies that it could not read](bugs/leaver-skips-unreadable-copies.md) | fixed |
| L10 | [Elders with old disks forked the history](bugs/old-disks-fork-the-history.md) | partly fixed |
| L11 | [A slow `put --into` undid what another had published meanwhile](bugs/overlapping-puts.md) | fixed |
| L12 | [A re-founding dropped acknowledged versions](bugs/refounding-drops-versions.md) | partly fixed |
| L13 | [A publisher cut a name off from its past with a version whose record was taken down](bugs/version-whose-record-is-taken-down.md) | fixed |
| L14 | [A last copy with sound bytes was never served again](bugs/sound-copy-never-served.md) | fixed |
| L15 | [A paused node went on with a deleted journal](bugs/paused-node-keeps-a-deleted-journal.md) | fixed |
| L16 | [A quick write was acknowledged after its copies had gone](bugs/acknowledged-without-copies.md) | partly fixed |
| L17 | [A revoked node could not hand over a last copy under a revoked grant](bugs/revoked-node-with-a-last-copy.md) | partly fixed |
| L18 | [A thief of the steward's key destroys a record by surrounding it](bugs/surrounded-record.md) | open |
| L23 | [The store trusted a second sync after a failed one](bugs/second-sync-trusted.md) | fixed |
| L24 | [Lying spares let a leaver go with a last copy](bugs/lying-spares-let-a-leaver-go.md) | fixed |
| W1 | [Two sections owned the same addresses after a re-founding](bugs/refound-after-a-merge.md) | partly fixed |
| W2 | [One child's elders confirmed an address of the other](bugs/confirmation-across-a-split.md) | fixed |
| W3 | [A node with an old disk answered before it had caught up](bugs/old-disk-answers.md) | fixed |
| W4 | [A restored node signed two contacts with one version](bugs/two-contacts-with-one-version.md) | fixed |
| W5 | [`audit` passed records that had no sound copy](bugs/audit-passes-rotten-copies.md) | fixed for listed records |
| W6 | [One lying member could pass an audit, fail it, or hold it up](bugs/audit-liars.md) | fixed |
| W7 | [A gateway erased the fork alarm of a command on the same machine](bugs/erased-fork-alarm.md) | fixed |
| W8 | [Gateways denied a version that had been announced](bugs/announced-version.md) | fixed |
| W9 | [`put` gave a link to bytes that the file never had](bugs/torn-file.md) | fixed |
| W10 | [A gateway that was cut off served withdrawn records](bugs/cut-off-gateway.md) | fixed |
| W10 | [Nodes served withdrawn and purged records](bugs/nodes-serve-what-is-taken-down.md) | partly fixed |
| W11 | [`withdraw` reported a notice that the network had discarded](bugs/withdrawal-reported-but-lost.md) | fixed |
| W12 | [A revoked grant went on writing](bugs/revoked-grant-writes.md) | partly fixed |
| W13 | [A denied folder's files were served by their own links](bugs/denied-files.md) | fixed |
| W14 | [A resumed download was half of each version, and five smaller wrong answers](bugs/small-wrong-answers.md) | fixed |
| W15 | [A resumed `get` left half files in a folder that it called verified](bugs/half-files.md) | fixed |
| W16 | [An entry ended up on no running node](bugs/entry-on-no-node.md) | fixed |
| W17 | [`put` said that the disks were full when they were not](bugs/disks-are-full.md) | fixed |
| W18 | [A distant fork raises no alarm, and a captured section takes over its sibling](bugs/unnoticed-fork-and-false-absorb.md) | fixed |
| W19 | [Four dead adults made a command say that no node answers](bugs/four-dead-adults-stop-a-command.md) | fixed |
| W20 | [`put` said "Saved" of a record that had been taken down](bugs/old-lists-of-takedowns.md) | fixed |
| W25 | [rclone left out every file with a colon in its name](bugs/dot-in-a-path.md) | fixed |
| W26 | [wget saved one file over another](bugs/wget-and-percent-signs.md) | fixed |
| W27 | [Alarms outlast a merged section that has split again](bugs/alarm-after-a-merge-and-a-split.md) | open |
| W28 | [A version that was still undecided was called "not published"](bugs/undecided-version-called-not-published.md) | fixed |
| W29 | [Lists did not get from one section to the next](bugs/lists-do-not-cross-sections.md) | fixed |
| W30 | [`audit` reported a fork in a sound history](bugs/false-fork-after-a-refounding.md) | fixed |
| S1 | [One elder stopped its section with a padded entry](bugs/padded-entry.md) | fixed |
| S2 | [One elder stranded half of a splitting section](bugs/stranded-child.md) | fixed |
| S3 | [A stranger's 21 MB made a node take 1.6 GB](bugs/decoding-memory.md) | fixed |
| S4 | [An old copy of the steward's folder undid what the newest had signed](bugs/old-copy-of-the-stewards-folder.md) | fixed |
| S5 | [One member stopped all repair at its neighbours](bugs/invented-chunks.md) | fixed |
| S6 | [A few requests for a very deep folder stopped a gateway](bugs/deep-path.md) | fixed |
| S7 | [One address filled a relay for good](bugs/silent-connections-fill-a-relay.md) | fixed |
| S8 | [One stranger held all of a node's handshakes](bugs/held-handshakes.md) | fixed |
| S9 | [One stranger silenced a stable contact](bugs/stable-contact-held.md) | fixed |
| S10 | [One member stopped repair from nodes that have an upload limit](bugs/false-urgency.md) | fixed |
| S11 | [A publisher made takedowns run for ever, or take a gigabyte](bugs/crafted-folders-stop-takedowns.md) | fixed |
| S12 | [One elder removed a healthy member by adding up old reports](bugs/stale-reports.md) | fixed |
| S13 | [A re-founding seated revoked nodes](bugs/refounding-seats-revoked-nodes.md) | fixed |
| S14 | [Two lying holders block a write for ever](bugs/two-refusers.md) | partly fixed |
| S14 | [One lying elder undid a demotion](bugs/undone-demotion.md) | fixed |
| S15 | [A publisher takes the room that is kept for repair](bugs/room-for-repair.md) | partly fixed |
| S16 | [The founder's retired key stops a client's writes](bugs/retired-founder.md) | fixed for new networks |
| S17 | [Eight addresses used up a node's allowance](bugs/rubbish-uses-up-an-allowance.md) | fixed |
| S18 | [Secrets lay where others could read them](bugs/secrets-lie-open.md) | fixed |
| S19 | [A replaced steward's key changed the terms of what the root had kept](bugs/terms-of-kept-invites.md) | fixed |
| S20 | [What stolen keys and many sources can still do](bugs/stolen-keys-and-many-sources.md) | partly fixed |
| S24 | [Many sources that each held a little kept a reader out](bugs/many-sources-that-each-hold-a-little.md) | fixed |
| S25 | [Any stranger could abort any node](bugs/acknowledgments-overflow-a-packet.md) | fixed |
| S26 | [One source could hold all places in five tables](bugs/places-that-one-source-could-hold.md) | fixed |
| S27 | [A publisher can have a holder on a slow link demoted](bugs/publisher-demotes-a-slow-holder.md) | open |
| H1 | [A takedown covered the chunk that all empty folders are](bugs/empty-folder-taken-down.md) | fixed |
| H2 | [Elders left before the handover was on any disk](bugs/leavers-and-a-power-cut.md) | fixed |
| H3 | [A party that was off during a merge could not catch up](bugs/short-sleep-through-a-merge.md) | fixed |
| H4 | [A section grew until no lookup's answer fitted a message](bugs/crowded-section.md) | fixed |
| H5 | [A node lost its socket for good](bugs/socket-lost-for-good.md) | fixed |
| H6 | [A few liars kept a leaver for ever](bugs/liars-keep-a-leaver.md) | partly fixed |
| H7 | [A full disk hid the node](bugs/full-disk-hides-the-node.md) | fixed |
| H8 | [Two times at which the checkpoint was not to be had](bugs/checkpoint-gaps.md) | fixed |
| H9 | [Crafted folders made commands spin, and a crafted version made one abort](bugs/crafted-folders.md) | fixed |
| H10 | [`put` waited ten minutes for a network of which no node answered](bugs/put-waits-for-a-dead-network.md) | fixed |
| H11 | [A newcomer with the least radius was never promoted after a merge](bugs/least-radius-after-a-merge.md) | fixed |
| H12 | [Stalls on starved machines, stranded nodes, and an abort inside noq](bugs/stalls-and-stranded-nodes.md) | partly fixed |
| H13 | [A node with a small allowance was never admitted](bugs/joiner-shuts-out-its-section.md) | fixed |
| H17 | [A large draft never arrived over slow links](bugs/large-notes-never-arrived.md) | fixed |
| H20 | [Elders that had just restarted kept a dead one in its seat](bugs/dead-elder-after-a-restart.md) | fixed |
| H21 | [Many leavers on slow links starved their own proofs](bugs/leavers-starve-their-proofs.md) | fixed |
| H22 | [Late answers stopped the elders](bugs/late-answers-stop-the-elders.md) | fixed |
| H23 | [A node that had slept never asked its fresh ticket](bugs/fresh-ticket-is-never-asked.md) | fixed |
| H24 | [A leaver waited for proofs that nobody may give](bugs/leaver-with-a-rotten-withdrawn-copy.md) | fixed |
| H25 | [Leavers wait for room that only the sibling has](bugs/leavers-wait-for-a-siblings-room.md) | open |
| H26 | [One liar keeps a client with an old map out](bugs/one-liar-keeps-an-old-map-out.md) | open |
| H27 | [A dead elder kept its seat through a storm](bugs/dead-elder-outlasts-a-storm.md) | partly fixed |
| P1 | [News of full neighbours was up to 20 minutes old](bugs/old-news-of-full-disks.md) | fixed |
| P2 | [Dead adults kept full disks from deleting](bugs/dead-provers.md) | fixed |
| P3 | [A full section deadlocks although it has room](bugs/full-section-deadlock.md) | partly fixed |
| P4 | [A holder that gave nothing to anyone was never found out](bugs/evaded-challenges.md) | fixed |
| P5 | [Copies far down the order were neither read nor repaired](bugs/far-copies.md) | fixed |
| P6 | [A node kept only 112 neighbours in view](bugs/many-neighbours.md) | fixed |
| P7 | [A few lost messages keep a full node from making room](bugs/lost-proofs.md) | fixed |
| P8 | [One lost request kept a holder waiting for minutes](bugs/lost-fetch.md) | fixed |
| P9 | [Repair misses its three minutes after some drops of 5%](bugs/large-drops.md) | partly fixed |
| P10 | [The chunks of failed writes take the room of saved ones](bugs/failed-writes-take-room.md) | partly fixed |
| P11 | [A healthy node was removed just after its admission](bugs/removed-after-admission.md) | fixed |
| P12 | [Dead members stayed if their watchers kept quiet](bugs/quiet-watchers.md) | fixed |
| P13 | [A zone could hold all of a section's spare seats](bugs/zone-and-one-more.md) | partly fixed |
| P14 | [A start without the disk made a second node](bugs/start-without-the-disk.md) | fixed |
| P15 | [Four lying neighbours shrank a newcomer that had room](bugs/invented-load.md) | fixed |
| P16 | [An elder that voted twice escaped if the witness was heard late](bugs/late-witness.md) | partly fixed |
| P45 | [Lying proposers can have an honest elder ranked last](bugs/proposers-frame-an-elder.md) | open |
| P17 | [A node forgot its files if their folder was away for a moment](bugs/folder-away-for-a-moment.md) | fixed |
| P17 | [Healthy nodes are removed on starved machines, and members pass an owner's limit](bugs/starved-machines-and-owners-limits.md) | partly fixed |
| P25 | [`get` named only the first path that it had left out](bugs/get-names-one-path.md) | fixed |
| P26 | [A gateway whose nodes were slow refused nobody at once](bugs/overload-with-slow-nodes.md) | fixed |
| P27 | [A new allowance had nothing left for its first hour](bugs/new-allowance-had-no-hour-left.md) | fixed |
| P28 | [A leaver that had to wait stood in for nobody](bugs/waiting-leaver-stands-in-for-nobody.md) | fixed |
| P29 | [Repair all but stalls when a few slow nodes have the only copies](bugs/repair-stalls-on-slow-uplinks.md) | partly fixed |
| P30 | [A holder that answers only challenges is not stood in for](bugs/holder-answers-only-challenges.md) | partly fixed |
| P31 | [A publisher that reached no elder saved nothing](bugs/no-elder-in-reach.md) | fixed |
| P32 | [Proofs that could no longer count kept a full node from deleting](bugs/stale-attempts-to-delete.md) | fixed |
| P33 | [Uploads that were given up took a node past its download limit](bugs/abandoned-uploads-pass-the-limit.md) | partly fixed |
| P34 | [Many leavers can get a starved elder removed](bugs/leavers-overload-a-starved-elder.md) | open |
| P35 | [Three liars keep a chunk from its holders](bugs/liars-keep-a-chunk-from-its-holders.md) | fixed |
| P36 | [An elder that is alone in a height repeats itself](bugs/lone-elder-repeats-itself.md) | fixed |
| P37 | [On slow links `audit` failed a sound history, and passed a broken one](bugs/audit-pages-too-long.md) | fixed |
| P38 | [Many newcomers on slow links hold each other up, and the leavers too](bugs/newcomers-hold-each-other-up.md) | partly fixed |
| P39 | [Four lying neighbours kept a newcomer waiting](bugs/liars-keep-a-newcomer-waiting.md) | fixed |
| J1 | [The sweep passed even if leavers handed nothing over](bugs/blind-sweep.md) | fixed |
| J2 | [The simulator carried messages of any size](bugs/simulator-carried-any-size.md) | fixed |
| J3 | [The checker excused disks that were at their capacity](bugs/checker-excused-crammed-disks.md) | fixed |
| J4 | [The checker failed two runs for the wrong reasons](bugs/checker-failed-sound-runs.md) | fixed |
| J4 | [The simulator judged a removal too late](bugs/removal-judged-late.md) | fixed |
| J5 | [The judges excuse what the promises do not](bugs/judges-excuse-too-much.md) | fixed |
| J6 | [Some tests on real processes failed now and then](bugs/tests-that-failed-now-and-then.md) | fixed |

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
