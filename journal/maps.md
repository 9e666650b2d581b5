# Maps, lookups and routes

Nobody follows all sections, so every message says which generation its sender knows, and whoever is behind fetches the missing part of the
proof. A lookup follows several separate paths, so that one liar cannot starve it. In the simulator, reading with a map that was ten minutes
old took 1.22 times the messages.

The leads and trails of this page have since been folded into [one routing table](tables.md), under other names.

## The problem

Nobody can follow 400 sections, so every map is stale. Corrections must stay small and must not cause each other, and one
live contact has to be enough to find any section, although any node may lie about the way.

## Decided before the code

Every message names the generation that its sender knows, and whoever is behind gets only the missing steps of the proof.
A node keeps live leads for each bit of its prefix; a client keeps all that it learns. How to reach a member is its own
signed record, outside the history. Proofs grow with age and retired elders could sign a rival past, so a ticket may name a
checkpoint. The first plan had the node that is ahead *send* a correction. Now the one behind *pulls*, which makes
loops and echoed payloads impossible instead of merely forbidden.

## Figures

In the simulator, at 04248f0, with seed 0 only. Every second a node leaves, half of them killed, and three join. `sim scale` has since
replaced this command.

    cargo run --profile sim --bin sim -- maps                                          # 25 minutes, 6 GB
    cargo run --profile sim --bin sim -- maps --elders 7 --split-at 12 --merge-at 9    # 5 minutes

| | 409 default sections, 25,467 nodes | 412 small sections, 7,329 nodes |
|---|---|---|
| messages for 2,000 reads at 200 a second: map 10 minutes old, current map | 2,483, 2,036 (1.22 times) | 2,575, 2,037 (1.26) |
| the same at 2,000 a second | 2,456, 2,011 (1.22 times) | 2,574, 2,015 (1.28) |
| reads that failed, or waited for more than 2 corrections | none | none |
| most bytes for a new client to reach a section, from a checkpoint 10 minutes old | 64,581 | 46,649 |
| the same from the genesis, under half an hour old | 148,728 | 66,296 |
| an idle node's bytes an hour, and the same with 4 sections | 237,229, 242,127 | 257,182, 249,329 |

The old map costs no more at ten times the load. The small sections' ratio moves only because the faster run with a current
map meets less churn. Bytes are those of our messages, without the transport's handshakes, and the idle nodes hold no chunks.
Stale writes are tested (scenario 20) but not measured here.

A read rarely waits for a correction at all: it goes to a holder of the section as last seen, which mostly still has the
chunk, and the mark on the reply starts a lookup in the background, at most one for a section in 2 s.

## Lookups that a liar cannot starve

From reasoning. The usual search keeps one list of candidates, sorted by distance. Our leads are unproved, so one liar could
fill that list with invented nodes right at the target. Instead each starting point has its own *trail* of at most 12
questions, and a late answer also starts the next trail (the idea of S/Kademlia's disjoint paths). Stale answers end a lookup
after three, but count once for each trail, or a liar could end it by naming three stale friends.

A node of a rival branch sends only what is later than our map, which looks like a forgery and raises no alarm. So a node
whose proof does not connect is asked once more, from the first step that the map ever accepted.

After a merge the proof comes through the other side, and may start *before* a checkpoint of that side. The map first
rejected such steps as unconnected, for good. It now skips them.

## Routes under churn

Each route is checked in turn, one check every 15 s whatever the depth, so idle traffic does not grow with the network.
We guessed that three leads for each bit would be plenty, and at 4% an hour they are. They were not in
`one_contact_reaches_every_section_after_every_first_node_has_gone`, which replaces all 240 nodes in ten minutes, oldest
first: new nodes copy their leads from old ones, so the leads die together. Three remedies went in, and we then switched
them off by hand, on seeds 1 to 10 (`SIM_SEED`):

| checks come sooner as members leave | a spare lead from the last answer | ask a caller to prove a section | seeds passed |
|---|---|---|---|
| no | no | no | 1 |
| no | no | yes | 4 |
| no | yes | yes | 7 |
| yes | no | no | 10 |
| yes | yes | yes | 10 |

The first does most of the work. The third is for a case that the others cannot mend, found by sweep seed 99: every node
that one section knew of its sibling left within 18 s. The sibling still called it, but leads are never taken from
callers. Now the caller is asked to *prove* a section there, and the leads are that section's members.

## A cold start on real machines

Among 12,300 processes, a new gateway kept 1% of its reads waiting for 5 to 9 s, in its first ten seconds only. The run's "old map" had four sections,
so that was a cold start too. We suspected dead leads and long timeouts. But the simulator has those, and takes about one second. What it lacks is
handshakes and signatures. By arithmetic, with no profile, the run's 5,000 to 7,000 splits and handovers and its contacts make about 70,000, which is 7 s at 0.1 ms each. All were checked on the one task that
also answers every read.

Now each correction is checked on another thread first, and true signatures are remembered (`client/src/proofs.rs`). The machine is unchanged, and
finds them known. Marking a correction as checked was rejected on paper: a late lookup is sent to more nodes, and each copy would be checked in full.

Among 400 local nodes in 18 sections, a new gateway's first 200 reads in 2 s, four times each and in turn, with test builds on a busy machine (recorded in 91d4c69). The
second row also has the page's [quiet start](page.md#asking-only-while-someone-looks), so the gain is of both:

| | p90, ms | slowest, ms |
|---|---|---|
| before | 339, 132, 51, 121 | 699, 388, 252, 356 |
| after | 31, 33, 20, 25 | 264, 266, 216, 281 |

What is left is that a new client finds the sections a level at a time, each with a few handshakes.

## Limits

- A stranger cannot plant a lead, but a lying node that has become a lead keeps that route for as long as it answers, and new
  members copy leads. So liars who stay for months could slowly gain routes. That can delay a lookup and never falsify one.
  We have not measured it. The cure is a lead that proves its address with its invitation.
- A stale node that learns from a client's request that it is behind asks that client first, and loses half a second.
- [checkpoints.md](checkpoints.md#limits) has those of checkpoints.
