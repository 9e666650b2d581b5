# Withdrawing and purging

The steward's notice lists withdrawn addresses, and nodes give those chunks only to their section's members and to the steward's key. The root's notice lists purged
addresses, which nodes delete and keep out of their catalogs. Which paths the addresses stand for is known only in the steward's folder.

## The problem

A deny list binds one gateway. Volunteers went on serving the record to `get`, and keeping it. But a way to delete is also a way for a thief to destroy the archive, so the key
that is in use can only hide, and hiding must cost no copies.

## Decisions

**A node says "not here", and never "withdrawn".** A reader could not believe that from one node anyway, so it needs no new answer. The command fetches the notice once a
read has failed, and then says why. Gateways ask every 3 s, since their caches would never let a read fail.

**One test covers reads, proofs and fetches.** Each gives bytes. Members need all three, as a challenge is an ordinary read. The price is that `audit` cannot have withdrawn
copies proved, and that a copy left in the other half of a split cannot get the proofs on which it would be deleted.

**The last whole list counts.** A notice comes seconds before its list. Failing open would expose all earlier withdrawals at each new one, and failing closed would stop all
reads. The last whole list is stored with the notices, so a restart changes nothing. A node that has never had it [gets it through its section](bug-nodes-serve-what-is-taken-down.md).

**That holds for a replaced key too.** At first its list went at once, as it may be a thief's. That lifted the true withdrawals as well, and a reader got such a record in two of six runs of `upkeep.py`.
Now the thief's list lasts until the new key's is there, which is seconds longer. The root's notice names that list too, or whoever passed it on without the new key's notice could lift everything.

**A gateway that is cut off goes on serving its cache.** It could refuse once it has not heard from the network for some minutes. But then each outage of its link would close the
archive, to hide a record that is seldom there. Its `/readyz` fails meanwhile, and its operator's deny list needs no network.

**The steward reads as a member does.** A second withdrawal may lie above or beside the first, and must know what is under its manifests. The other ways were to keep those
manifests in the steward's folder, where a purge would leave them behind, or to lift a withdrawal for a moment. Showing the key to nodes adds one comparison, and gives its thief nothing that he could not take by undoing the withdrawal.

**All withdrawals are worked out together.** Two bags spare each other's `bagit.txt` until both are withdrawn, and it must come back with either. Only the later one has it, as
[none may grow unseen](bug-withdrawal-grows-unseen.md). But a chunk that a later
version lists elsewhere stays withdrawn, or any publisher could end a withdrawal with `mv`. A purge leaves such a chunk alone.

**A withdrawal is refused while a collection cannot be read,** as it would hide shared files. `--force` overrides that, or any publisher could block all takedowns with one missing manifest.
A name that only cannot be confirmed gets a warning. Refusing for that too held two withdrawals up for 20 and 60 s in a run of `upkeep.py`.

**A purge takes its addresses from the steward's folder,** and never from the notice, which a thief may have changed a moment before. They are whole addresses: at 8 bytes, 2^38 tries
would make an illegal file collide with one of 60 million chunks.

**A purged chunk is kept out of the catalog,** so nothing else in custody knows of purges: it is never listed, wanted or owed. Only elders need a second rule, to drop a complaint
that a holder refuses it.

**A grant's chunks are found by asking for stamps,** of only those chunks that no collection uses. A list of grants in the notice would be shorter, but a stamp says who wrote a chunk and not who needs it.

## How long it takes

On loopback, with a debug build on a busy machine, a gateway answered 451 about a second after `steward withdraw` had begun. It asks every 3 s. Withdrawing one file from a collection of
10 million (`lab large --dir`) took 11 s and 38 MiB, as all manifests are read to find what to spare.

## Tests

`takedowns` in the simulator's scenarios, with churn, a split and nodes that hear late, and in the system tests, which follow [docs/takedowns.md](../docs/takedowns.md).
`sim takedowns` does so under the sweep's faults ([years-review.md](years-review.md)). The lab's checker does not.
