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

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

A ticket or an invite names a few nodes, which will leave, and the network's *stable contacts*, which say who is there today. Every party asks them at its start, daily, and when it
finds nobody. A contact is a `HOST:PORT` that answers plain HTTP at `/.well-known/sectionstore/`. Every gateway does, and so does `node --stable-contact`, on the TCP port of its `--listen`.
It has no key, so any machine can take over its name.

| in the steward's folder | |
|---|---|
| `key` | The steward's: invites, grants, relays, revocations and withdrawals. |
| `service-key`, `second-key` | Both sign each checkpoint. Never put both on one server. |
| `ledger` | Every invite and grant, as lines of JSON. It has no secrets, but **only what it lists survives a change of key**. Every 50,000 lines are set aside as `ledger.1`, `ledger.2` and so on. |
| `notice`, `ticket` | The newest notices that were signed here, and what goes into new invites. Neither is secret. |

`replace-key steward` needs the root key and not the old one. It voids all that the old key has signed, but for the ledger's invites and grants, and signs this folder's relays and withdrawals again.
If the network revokes or withdraws more than this folder, it shows that, and needs `--lift` if those are a thief's or `--overrule` to keep them.

- **At most 262,000 invites and grants are kept:** every grant, then the invites of members and of nodes that have joined in about the last ten days, then the newest. The others must be issued again.
  That choice needs `--ticket`. If it was made without, a delivery that would remove members is refused.
- **If the ledger is from an old backup,** `--keep-members` adds the invites and grants that the network shows to be in use.
- **If the folder is lost,** the same command with `--ticket T --overrule` makes it again. It keeps those invites and grants, the relays, zones, revocations and withdrawals. With `--lift` it keeps only
  the invites and grants. Labels are lost, and so is the record of which chunks each withdrawal had. Unused invites become void, and so do grants that have published to no name or register, such as those without a name that only 0.3.0 has used. The new folder has no service's keys: the signers' copies go on working.
- The last two also keep what a thief has brought into use, so read the list of grants that they print. All three stop if a section does not answer or lacks its latest entries, unless you add `--partial`.

**Sign from one folder only.** A command that finds a later notice in the network than its own stops, as that means a thief or an old copy. `--overrule` signs all the same. It keeps what the network
revokes and withdraws, and undoes the rest of what the other said. Only `--lift` ends those two, and no command undoes a purge or a change of key. After the delivery, a command waits until the first section has adopted its notice, and fails if
another copy's came between. It also fails if that section has not done so within a minute (`--patience SECONDS`, or `SECTIONSTORE_NOTICE_PATIENCE`), as without a quorum. Its error then says that **the notice is delivered**: it spreads and
takes effect all the same. What is still to be checked stays in the file `notice.unchecked`, also if the command is killed, and the next command checks that too. `steward announce` does so without signing anything.

`steward announce` makes the same comparison and check, and must be able to write beside the file. Nodes take a ticket's notices unchecked, so the folder's ticket and new invites carry no revocation or change of key that was signed offline, nor what was signed after it.
They catch up once you have announced that, and give `steward invite --ticket` a ticket from `status --fresh-ticket`.
