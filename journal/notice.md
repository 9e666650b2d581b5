# Three keys, and the notice

The steward's one key is now three: a root in a safe, which can replace the other two, the steward's, and the service's. Each signs a numbered series of notices that
everyone passes on, and a section adopts revocations by an entry, so that who is revoked is a function of its state. The root also names stable contacts, which answer one
plain HTTP request, so that tickets and invites outlive the nodes that they name.

## The problem

An attack on 0.2.0 found that nothing could be taken back. A used invite let a thief take a sleeping volunteer's address. A stolen steward's key deleted a record in 19 s by
surrounding it, and pinned its list of relays for ever by signing the highest number. And a ticket named eight nodes: at 2% an hour, all have gone in about a week.

## Decisions

**The keys are parted as in The Update Framework, without its expiry dates.** No safety rule here reads a clock, and an archive whose staff miss a renewal must not
stop. The price is that a party which is kept from all honest nodes and all contacts goes on believing a replaced key. The epoch orders before the number, and only the
root chooses it, so no number of a thief's outbids the next key. Each series is taken whatever the others are like, so a bad one cannot hold up its correction.

**Genuine is for ever, and live is for now.** Every invite, grant and stamp carries the root's word for the key that signed it. So a disk or a repair judges a stamp from the genesis
alone, and no revocation can make saved chunks unrepairable. Only joining and publishing ask whether a credential is live.

**Lists are named by hash, and entries bring proofs.** 25,000 invites are 800 KB, which fits neither a state nor a ticket. A list is cut into Merkle trees over the gaps between
its items, as in NSEC, so 450 bytes show that an item is listed or that it is not. Whoever replays an entry years later needs no list. Elders adopt a notice only once they have its lists.

**A node fetches the lists that its section has adopted, and not only the newest.** A ticket can bring in a notice whose lists nobody has. Nodes that joined after that could judge no grant, and so
took no write. A request names one piece of each unfinished list, so that such a list holds up no other.

**The root lists what to keep, and not what to void.** Nobody knows what a thief has issued, but the steward knows its own. So every invite and grant goes into the ledger
before it is printed, and `replace-key` signs that. Issuing them all again would need every volunteer to act. A line that is missing from the ledger costs an honest node its place, so the
command first says how many members it would remove.

**Revoked adults go one in ten minutes, and not below the size at which a section merges.** The same power is in the thief's hands first. At once, it would remove all of a chunk's
holders together, or fold the whole network up merge by merge. The price is that a thief's army goes as slowly. Its elders go first, and its newcomers at once.

**No command builds on the network's notice.** That may be a thief's, and `replace-key` signs the folder's notice again. A first `withdraw` did build on it, and would so have carried
a thief's relays into the next epoch. Now a later notice in the network stops the command, and is how the steward learns of the theft.

**An invite that is issued again has a new address.** The state remembers no bindings, so at the old address the new invite could not be told from the old one.

**A stable contact is plain HTTP.** Our own transport needs the other side's key, a common protocol and perhaps a relay, and each of those can be lost or be the fault itself. Any machine that takes over the name can
answer, and every gateway does. TLS would add certificates that expire, and protect nothing but privacy: notices are signed, and nodes must prove what they say. All contacts are asked, as one may withhold a notice.

**A node asks those that a contact names for news, even if it feels well.** Nodes that were away together answer each other, and so never felt lost (`sim exodus --seed 118` at `d8d2519`).

## Surrounding a record

Revocation does not close this, as the thief is done in seconds. What changed it is that nodes [keep what fits](custody.md): displaced holders no longer delete, and give the record back once
the thief's nodes have gone. We then tried the next step, and it works. The thief also writes junk that lies nearer to each honest keeper than the record does. A full node deletes what is farthest
once five adults ahead of it have proved their copies, and those are the thief's. Junk at random addresses left some honest copies in our one trial (400 chunks, disks of 60).

We see no rule against it. Counting only the proofs of long-standing members makes the thief wait, and keeps a young or growing section from making room. [SECURITY.md](../SECURITY.md#stolen-keys) has this and the
other things that stay open. That list comes from those who wrote the code: an earlier, independent attack on the design also found some, but its notes were lost.

## What went wrong

- **No section ever adopted a notice.** Voters take a batch without changes to members or names for an empty one, and start no round for it. Adopting now counts as a change.
- **An elder would have demoted a holder for obeying a revocation.** Its inquiry writes the chunk as a publisher would, which an honest holder refuses. It now tries only chunks under live grants.
- **A re-founding would have seated revoked nodes,** and taken every member for one of the first key's. Both were found by reading.

## Stranded nodes

`sim exodus` broke promise 5 in about one seed in 300, when the only copies of a chunk were on nodes that came back after all whom they knew had gone. Seeds 24 and 118 did so on
older commits, and no longer replay. So we ran seeds 0 to 299 twice at `e0b0df7`, alike but for a stable contact that is named once the faults have stopped.

| | seeds that break a promise |
|---|---|
| without a contact | 1 (seed 296: two nodes come back together, and take themselves for adults) |
| with one | 0 |

The run now always names one. Both situations are also built by hand, and must fail without a contact: `s45_` for a node alone, and `nodes_that_come_back_together`.
The simulator's contact always knows live members, as a gateway does. One that is a node knows only its own section, and can be stranded itself.

## Tests

In the simulator, `notices` and `revocation`. There a notice reaches every machine at once, and there are no relays, so gossip and false relays are tested only on real processes: `notices` in
the network tests, `relays` in the transport's, and the staff's guide. The rules are in `history::tests::revocation`. The random sweep, the forger and the lab's checker revoke nothing.

## The details, as of 0.4.0

Sections also adopt notices that revoke nothing, as their entries are how one copy of the steward's folder sees that it has undone another's.
An elder ignores a proposal with a join or version that its own newest notices revoke, unless a quorum has backed it in an earlier round. Elders may differ on that, so after f+1 rounds one that has ignored a proposal proposes no joins or versions.
