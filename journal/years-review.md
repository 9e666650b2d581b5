# An attack on notices, names and purges

A reviewer who wrote none of it attacked the three keys, revocation, checkpoints, re-founding, upgrades, names, takedowns and the monthly allowance. Five faults were
shown by a failing test and are fixed, of which three could lose saved records or versions. What is left is in [SECURITY.md](../SECURITY.md) and [known-issues.md](../docs/known-issues.md).

## Fixed

| fault | cause | fix | test |
|---|---|---|---|
| **A name went back to an old version,** with no liar. | A section of which no state is left is re-founded from its sibling's, and kept that one's names. At the next merge the stale heads replaced the true ones. | A state that is narrowed to a prefix keeps only that prefix's names, as in a split. | `a_name_does_not_go_back_when…` |
| **The thief of any grant could have others' records purged,** if only a link or an older version uses them. | A second write replaced a copy's stamp, and `--written-by` goes by stamps. | A sound copy keeps its stamp. | `a_second_publisher_cannot_put_its_stamp…` |
| **A purge could delete what a thief had withdrawn.** | `withdraw --overrule` takes the network's list into the steward's record, from which `purge` takes its addresses. | `purge` refuses that entry. | `what_another_copy_of_the_stewards_folder…` |
| **An honest steward could stop all writes and admissions,** from the second revocation on. | Nodes dropped their section's list on seeing a later notice. A ticket has the notice without its list, so handing one out before `steward announce` was enough. | The old pieces stay until the new revocations are whole, also through a restart. | `a_notice_that_comes_without_its_list…` |
| **A publisher could cut his name off from its past for good.** | He has his next version's record purged among his junk, and publishes it then. | Elders take no version whose record is purged. | `a_version_whose_record_is_purged…` |

For the fourth we did not let a node without either list take any genuine grant. One such holder is enough for repair to spread a revoked grant's chunk.

## Purges under random faults

`sim takedowns` is the sweep with a steward who withdraws, restores and purges 48 chunks, and may revoke their grant, while a publisher writes them again. Each notice
reaches one node at a time, and half of the time without its lists. Beside all the sweep's checks, no node may keep what is purged or serve what is withdrawn, and all else must be read in the end.

Seeds 0 to 299, and 1,200 harsh ones from 1000000000, made 23,700 purges, and none went wrong. One seed, 1000000418, missed the 180 s of promise 5 for a chunk that was not taken down: nodes
were still leaving. That is [open](../docs/known-issues.md).

With a planted bug that lets a node fetch a purged chunk again, four of the test's eight seeds fail. The lab's checker still does not withdraw or purge.

## Not closed

Only the first is tried by a test. The rest is by reading.

- **Eight addresses (then two) can use up an hour's budget for readers,** by sending rubbish. They so hide a record all of whose keepers have a monthly allowance. With 500 GB, eight make the node step
  aside after 584 hours, and a hundred after 50 (`eight_sources_that_send_rubbish…`). That is a leave, and costs no chunk.
- **A thief can still get his stamp on a copy that is missing,** by writing it before repair does. He must win that race at all five holders.
- **One lying elder can propose a version whose record is purged.** Validity cannot depend on purges, as a section does not adopt them.
- **A purge spares only what it can see:** not a name that a re-founding has lost or set back, a version that comes while the command waits for "yes", or a collection in a later release's format. A publisher who moves
  good records under a bad folder has them covered with it. Each of these chunks must have been withdrawn first.
- **The thief of the service's key can sign a notice of 384 KiB as often as he likes.** Every node fetches and stores each, and counts it against its allowance.

## Read, and nothing found

The lists' Merkle proofs; the order of epochs and numbers; replayed re-foundings and their permits; when a checkpoint moves a map; dropping entries and steps; a stranger's versions at the
elders; the start of new rules; converting a folder. No new test was written for these.
