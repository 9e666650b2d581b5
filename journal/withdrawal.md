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
reads. The last whole list is stored with the notices, so a restart changes nothing. A node that has never had it [gets it through its section](bugs/nodes-serve-what-is-taken-down.md).

**That holds for a replaced key too.** At first its list went at once, as it may be a thief's. That lifted the true withdrawals as well, and a reader got such a record in two of six runs of `upkeep.py`.
Now the thief's list lasts until the new key's is there, which is seconds longer. The root's notice names that list too, or whoever passed it on without the new key's notice could lift everything.

**A gateway that is cut off goes on serving its cache.** It could refuse once it has not heard from the network for some minutes. But then each outage of its link would close the
archive, to hide a record that is seldom there. Its `/readyz` fails meanwhile, and its operator's deny list needs no network.

**The steward reads as a member does.** A second withdrawal may lie above or beside the first, and must know what is under its manifests. The other ways were to keep those
manifests in the steward's folder, where a purge would leave them behind, or to lift a withdrawal for a moment. Showing the key to nodes adds one comparison, and gives its thief nothing that he could not take by undoing the withdrawal.

**All withdrawals are worked out together.** Two bags spare each other's `bagit.txt` until both are withdrawn, and it must come back with either. Only the later one has it, as
[none may grow unseen](bugs/withdrawal-grows-unseen.md). But a chunk that a later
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

## The exact rules and bounds

These hold in 0.4.0. [docs/takedowns.md](../docs/takedowns.md) has what users need of them.

A path that you give by a name is covered in that name's versions alone, and one that you give under a link only below that link. A whole version is covered alone, even if another has the same link. A withdrawal never grows by itself: if it should cover
what it has spared, ask for it again. Some chunks are never covered: the page that all empty folders are, a chunk of one byte over and over, and what could be a version's own record.

`withdraw` refuses while a part of another record cannot be read, as it could not tell what to spare. It passes over a part of a listed record that no member has. With `--force` it goes on, searches for unlisted records for 20 s at most,
and may hide files that others share. Undo it and withdraw again once all can be read. With `--json`, each warning is in `warnings`.

A record that is lost for good fails every `audit` until it is withdrawn. If its link is unknown, or its manifests are lost too, give `steward withdraw --chunks` the addresses
that `audit --json` lists under `short` with no copies. That too spares what collections reach, and it leaves out each chunk that a node still gives. First wait for nodes that are only away, as readers will not get these chunks from them.
Such a withdrawal cannot be purged. Undo it if the chunks come back, or if a `put` is refused for one of them: two liars can have an audit list any address that is not saved yet.

`withdraw --written-by` takes the grant, its file, its label, or its key as `log` shows it, and warns if the grant is not revoked or its name not restored. It covers each chunk that no name's newest version and no other grant's record uses, if four holders show that grant's stamp, and no holder or spare another. It says how many it could not decide. Without `--yes` it only counts
them, and `--json` lists their addresses. **That includes honest work** under the same grant which is cited only by a link or in an older version. A copy keeps
the stamp that it was first saved with. So give `--spare` for each link that matters, and wait for complaints before you purge.
If the grant is revoked, this also gives up its register, so that links which a thief has made up fail no audit and hold up no purge.

`purge` needs the root key. It first waits until the withdrawal is 35 s old, for gateways to list their latest uploads. It deletes only chunks that those withdrawals were shown to cover. Of these it leaves withdrawn:

- what **any version of any name** reaches by a path that the chosen withdrawals do not cover. It prints one such path. So a thief's version keeps its junk until you name it:
  run `steward withdraw letters@3`, and purge both withdrawals together. A folder's withdrawal covers its path only in the versions that have exactly that folder. If it has grown over several, as under S3, withdraw each file too.
- what a version has under a folder that a publisher can still edit or restore. That is so if you have given `LINK/path`, or a version or folder whose own top page is spared.
  It warns of that. Withdraw those records as `NAME/path` or by their own links, and purge both withdrawals together.
- what another withdrawal has too, or a record without a name, or a link that was given with `--spare`. Look for small files that others may want to save again, such as a `bagit.txt`
  that no record has yet.
- what another grant had saved first, by the stamps on four copies, as an unlisted record may have it. A withdrawal's own grants are the publishers of its name, or the one that has saved its link.
  It says how many chunks those are, and `--whoever-saved` deletes them too.
- what no node gives just now, as it cannot tell what that is.

Readers get what it leaves only after `steward withdraw --undo`, or any publisher could end a withdrawal by listing its files.

After your "yes" it reads the versions and records that have come meanwhile. It deletes nothing, and says why, in these cases:

| it refuses | what to do |
|---|---|
| A section cannot be reached, or has no quorum. | Wait, or re-found it. |
| Four adults of a section are silent, and may be all the holders of an unlisted record. | Wait until they are back or removed. |
| A part of a register, or a small chunk that four members list, cannot be read. | Try again. If it stays so, add the `--give-up LINK` that it prints. |
| A part of a listed record cannot be read. | The same. A thief can list any number of those: revoke his grant and withdraw what it has written. |
| A new version or record uses some of the chunks. | Run it again. |
| Nodes still serve some of the chunks. | Run `steward withdraw --again`. |
| A part of a version cannot be read, is in a later release's format, or is beyond the bounds. | Try again, with the newest release. If it stays so, add `--give-up NAME@VERSION`, or `--give-up NAME` for all of its versions. These still spare as far as they can be read. |
| A section has been re-founded, which may have lost versions. | Check that `ls` and `log` show them all, and that no node that has come back warns of one. Give `--spare` for the links that `bring-back` lists, and add `--after-refounding`. |
| `--overrule` has taken the withdrawal over from another copy of the folder. | Withdraw the records that you mean yourself. |

- Each list holds 524,000 chunks, and takes up to 16 MiB on each node and gateway. Purged chunks stay listed.
- A node serves no reader while it lacks the lists that its section has adopted, unless a quorum of its elders lacks them too. Nor does it while it has heard from no other node for 20 s. Nodes that are cut off together go on serving.
- It knows chunks, and no more: a small file with one byte added is another chunk.
- Commands that publish, and `audit`, fail if no node that serves readers gives them the newest lists, or else those that its section has adopted.
- A gateway serves no record, and acknowledges no upload, until it has the newest lists, nor from 20 s after a node last answered it.
- A node that a list cannot reach in time, as under a flood or on a very slow link, keeps its purged copies until that has come.
- Use one copy of the steward's folder at a time. If two sign at once, one undoes the other. One of the commands then fails. So does any that the first section cannot confirm, although its notice takes effect.
- While a chunk is withdrawn, `audit` has the nodes check their copies, and takes their word for that. A copy that a split has left in another section stays there until the withdrawal ends.
- For each name, and each new withdrawal, a command reads up to 14.6 million pages of folders, and manifests that name 537 million chunks. It stops after 2,000 that are missing or about 100,000 that are flawed or repeated, and in a version
  it goes 128 folders deep. What lies beyond counts as a part that cannot be read. A purge goes on with the name's other versions, from both ends, until it has been stopped 16 times. With `--give-up NAME` it reads them all, however long that takes: give a thief's up by their numbers too, and they share those 16. It takes up to 60 bytes of memory for each manifest.
- A program that saves with the library while a purge runs must call `ensure_still_saved` before it gives out its link, as `put` does. Its record may otherwise come after the last look.
- Each command fetches every member's list of chunks, and goes through the manifests of all versions and records up to twice. `withdraw` fetches only those that are new to it: it keeps the others
  beside the map, in a `.manifests` file that may be deleted between commands, and drops from it what is withdrawn. On a large archive, run one without confirming it before you need one urgently. A purge and `adopt` also read every file of up to 32 KiB. That takes 8 bytes of memory and 48 of a
  temporary file for each stored chunk, and about 100 of memory for each record without a name. One `adopt` lists a million small files at most. `--written-by` also holds the address of every stored chunk in memory.
