# One history for each section

Every change to a section, from a join to a split, is an entry in one log. A quorum of elders certifies each entry with plain Ed25519
signatures, so there is no shared key to generate. Whether an entry is valid depends only on it and on the state before it, so anyone can
check a history.

## The problem

MaidSafe's Safe Network ran three protocols side by side: membership votes, key generation and handover. Many of its
forks and lost joins lay between them. We need "for any address, the entries that cover it form one chain" to be
something that a person can check by reading one file (`history/rules.rs`).

## Decided before the code

- **Every change is an entry in one log**, decided by one height of Tendermint ([agreement](agreement.md)).
- **Certificates are lists of Ed25519 signatures**, with no threshold key and so no key generation. In trials before the
  code a 9-of-13 certificate was 578 bytes and took 0.4 ms to verify. With BLS it was 50 bytes and 1.3 ms, and each vote
  cost 28 times more.
- **Validity is a pure function** of the parent and the proposal. An elder that has judged a value invalid cannot decide
  it later, even with a certificate, so anything that depends on observation must travel as signed evidence.

## What changed when we wrote it

These were found by reasoning while writing the types. Their figures are arithmetic, not measurements.

**A vote names its term, and a header carries its signers.** The first design had each vote cover "the hash of the entry
that installed its elders", so that a proof which skips handovers cannot pass off the founder's precommit in a failed
round as a 1-of-1 certificate (scenario 22). But a state cannot hold the hash of the entry that holds the state's hash.
So a term is named by its prefix, its seats, and the generation and *parent* of the installing entry. Only one entry is
ever certified after a parent, so that is as unique. Putting the whole `Authority` in each header costs 0.9 KB with 13
elders and bought three simplifications: any entry's certificate can be checked alone; a proof step need not carry its
successor's keys; and a checkpoint needs one hash for each section, not 13 keys (166 KB at 400 sections).

**An entry is a batch of member changes or one change of authority, never both.** "Ready" statements name the parent. If
a handover could share an entry with removals, candidates would have to know the batch before they knew whether they
were candidates. The price is one more entry between a dead elder's removal and its replacement.

**One report for each elder and slot**, in place of one statement for each elder and member. Removing 20 members with
13 elders takes 9 signatures and not 180. The same report carries every other observation (unfit, refuses to store,
what the other side of a merge has done), so there is one evidence rule.

**A join names a recent generation.** The first design had it name the address's previous admission. Then a state must
remember every address that ever left, and states travel whole to every client. Now a join is good for 32 generations
and not from before the address's last departure, so departures are forgotten after 32 generations.

**Nodes follow a section as clients do**: by the steps that changed authority and a snapshot. The other option was for a
joiner to replay every entry from the genesis. That is less code, but at about six entries an hour it is 50,000
certificates (20 s) for each year of age, before the node can do anything. And the members of a sealed section need the
snapshot path anyway, as their next entry is signed by strangers. Skipped entries are fetched afterwards, backwards by
hash, so that every member ends up with the whole history for `audit`.

## Known limits

- Nodes have since come to keep only a month of entries and proofs: see [checkpoints.md](checkpoints.md).
- A report holds for its whole slot. In an idle section a lying proposer could add up statements made minutes apart;
  the empty entry that idle sections decide now and then bounds that.

## The details, as of 0.4.0

- A section of 1,400 members admits no more.
- A newcomer that is ranked last is promoted only with a quorum's reports that it has waited out any demotion.
- A demoted member is also ranked last. Demotions may take a section at most one below the merge size, and not below five adults if it is the only section.
- Each half of a split must have enough adults whose radii cover its addresses.
- Preparing a merge needs no evidence if the section is too small. Otherwise a quorum reports that too few adults are staying, or that the other side has prepared.
  A seal needs a quorum's reports that the sibling has prepared and its elders answer. A commit needs the seal and a quorum's reports that they have verified it, and has the later of the two generations plus one.
