# The arguments that no fix is possible

An independent reading checked these arguments against the code and the promises; no code was run, so every fix below is untried.

## Those that fail, or claim too much

Paths are under `crates/`.

| argument | verdict | the flaw, the fix and its cost |
|---|---|---|
| [L10, a quorum of copies](bugs/old-disks-fork-the-history.md#why-no-fix-is-possible) | **Fails** | It says that the copies must go on, but false alarms are promised to keep the quorum only while more than f elders are as they were. With fewer, wait for every member or for `node vouch` (`protocol/src/node/copy_check.rs:113`, `:151`); to wait for `node vouch` alone also covers an entry that no member has heard of. The promise that a section resumes by itself then excludes a quorum of false alarms with a member away. |
| [Old steward](safe-defaults.md), row 8 | **Fails** | Nodes cannot check a chain, but the delivering command can: keep the serials that a notice descends from beside it, and refuse without `--overrule` or `--lift` if the network's is not among them (`cli/src/steward/undone.rs:31` compares no settings). Also give the root's settings, except contacts, a major step, and keep those out of tickets until they are delivered (`protocol/src/notice/mod.rs:210`, `:249`). That costs no promise, and leaves the minor settings that tickets carry. |
| [Twins](accents.md#the-attack) | **Fails** | The history tells a second run from a first, as [the fix for 100 versions](bugs/twins.md) shows. Search all versions, and ask for the exact spelling where one cannot be read, which today lets the removal pass (`cli/src/collection/change.rs:306` to `:314`). That costs time in long histories, and no promise. |
| [Copies on FAT](bugs/old-disks-fork-the-history.md#what-is-left) | **Too wide** | The folder is bit for bit the old one, but the rest of the machine is not. Keep the mark's count on the system's disk too, written after the journal's, and take a journal that is behind it for a copy (`store/src/mark.rs:56`, `:71`). A missing count means what it does today, so this costs no promise, and misses a move to another machine or a restore of both disks. |
| [Resume](bugs/mirrors-and-resumed-downloads.md#resumed-downloads) | **Too wide** | It weighs only refusing every open range, though a splice needs a path that has had other bytes. At an unnumbered URL, refuse curl's and wget's open range past byte 0 without a validator, unless the path is known never to have changed, and name the numbered URL (`gateway/src/content/mod.rs:204`, with `refuse_resuming` at `:419`). That costs a cached walk of the history, and the promised 206 for `curl -r 100-` on such a file; other programs can still splice. |
| [L12, a name that has moved on](bugs/refounding-drops-versions.md#why-no-fix-is-possible) | **Too wide** | It needs both records to be version 2, which is no longer so where the order skips numbers. The state could keep the undone head beside the newest, for `NAME@2`, audits and purges alone (`protocol/src/node/undone.rs:13`, `history/numbering.rs`). That takes a new format, and the promise of one chain would have to allow a closed side branch. |
| [S16](bugs/retired-founder.md#some-other-key-must-speak) | **Too wide** | It holds for a thief with the founder's key and a few invites, if a trial must take writes with no word from the staff. It does not cover the key alone, against which proofs could carry the first elders' invites (`protocol/src/map/founding.rs`). That costs a new format and no promise, and gains little. |

## Those that stand

| argument | what it rests on |
|---|---|
| [L10, snapshots](roll-call.md#what-is-left) | It stands as corrected. A section must resume once over two thirds of its adults answer, and a snapshot among those looks like a power cut. |
| [L10, a vote that only liars hold](bugs/old-disks-fork-the-history.md#why-no-fix-is-possible) | One false alarm must not cost the quorum while f other elders cast no votes. The copy cannot tell that from a vote which only they have seen. |
| [L10, a decision that only liars and silent elders know of](bugs/old-disks-fork-the-history.md#why-no-fix-is-possible) | Here more than f elders are originals, so going on is promised. Waiting for the owners would end the fork, and break that promise. |
| [L16](bugs/acknowledged-without-copies.md) | A holder can die after its last message. It needs only that messages take time. |
| [L18](bugs/surrounded-record.md#why-no-fix-is-possible) | The stolen key can invite any number of nodes, and honest volunteers may leave. That proves the loss in the end, but not as quickly as the test's full disks bring it. To count no young member's proof would buy time, and keep full disks from making room meanwhile. |
| [A purge of unlisted records](adoption.md#what-cannot-be-told-apart) | The network holds the same bytes whether or not one grant also saved a part by itself, so refusing in doubt would refuse every purge. But the warning needs a loose or adopted chunk (`cli/src/steward/takedown/purge.rs:151`), and a record that lies wholly inside leaves no loose one, so it should not depend on that. Nor can `audit` miss what nothing names; for new records, [listing before the link is given](registers.md#options) is costly and not impossible. |
| [L12, a revoked grant](bugs/refounding-drops-versions.md#a-grant-that-has-since-been-revoked) | A revoked grant must publish nothing more, and nothing orders events across the cut. Only a person can say that the content is good. |
| [S20, a used invite](bugs/stolen-keys-and-many-sources.md#why-no-fix-is-possible) | A wiped node must get in again with its invite alone. Invites that name their node give that up, and are safe. |
| [S20, both checkpoint keys](bugs/stolen-keys-and-many-sources.md#why-no-fix-is-possible) | The new party has nothing recent to trust but those keys, and reaches only the thief's nodes. It does not rule out an anchor in a fresh ticket. |
| [S20, a captured section](bugs/stolen-keys-and-many-sources.md#why-no-fix-is-possible) | No membership changes without a quorum of the sitting elders. Whatever overrides them is a re-founding. |
| [W10](bugs/nodes-serve-what-is-taken-down.md#why-no-fix-is-possible) | A section without a quorum must serve its bytes, which a lease would end. A node without the list cannot know which copy to delete. |
| [Comments](edited-files.md#decisions) | An honest comment such as `# Lifted: URL` must deny nothing, and an appended line gives the same file. The gateway does see the doubt (`gateway/src/deny/list.rs`), so to deny there is a small change, but it would refuse records that staff mean to serve. |
| [Earlier states of a folder](s3.md#limits) | A thief signs with the honest grant, and a purge must spare what other versions use. The default keeps the data, and the steward's option supplies what the network cannot know. |
| [Old elders after a re-founding](bugs/refound-after-a-merge.md) | A quorum takes writes with nobody's leave, and a re-founding needs no word from the absent. A lease from outside would end it, but make safety depend on clocks and every write on whoever renews it. |
| [`rclone check`](bugs/mirrors-and-resumed-downloads.md#rclones-mirror) | rclone's HTTP backend has no hashes, which was taken from the journal and not from rclone's source. It says nothing of S3, where the gateway gives MD5s. |
