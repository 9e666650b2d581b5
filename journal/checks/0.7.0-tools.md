# Outside test: the operator's tools

At 419d4922. No chunk was lost, and no read gave wrong bytes. There are seven finds, worst first.
Each script failed 3 of 3: twice at 419d4922, and once at 0da80a8d. Each control passed once. All need `common.py`, and their docstrings have the full causes.
Paths are under `crates/`.

| script | promise | what happens | cause |
|---|---|---|---|
| audit-drops-a-withdrawn-folders-checksums.py | N165 | While a holder is away, `audit --sha256` replaces the earlier list with one that lacks a withdrawn folder's lines, and does not say so. | `Short` hides `TakenDown`: client/src/audit/fixity.rs, `judge` |
| refused-replacement-keeps-the-thiefs-members.py [`gather`] | E101, E121 | A `replace-key steward --keep-members` refuses, or its file is dropped. The next run, without that flag, keeps the thief's nodes. | The ledger is written before the checks: cli/src/steward/replace.rs, `choose_kept` |
| lift-lifts-nothing-after-a-dropped-rebuild.py | E121 | The folder is lost, and an `--overrule --gather` is dropped. `--lift` then succeeds, and leaves the thief's withdrawals and revocations. | The folder is stored before anything is signed: the same file, `run` |
| report-passes-a-version-that-it-has-not-checked.py | D155, M8 | A resumed `audit --record` passes, and names as checked a version with a lost file, if the publisher's clock is slow. This was a lead. | cli/src/audit/subject.rs compares two clocks |
| spare-is-not-told-after-an-outage.py | N133 | `withdraw --spare` meets an outage, and `announce` finishes it. There is no bookmark or warning, and a backup of the folder hides the record. It needs `OLD`. | The bookmark comes after the seals: cli/src/steward/takedown/withdraw.rs, `change` |
| hotfix-deletes-the-way-back.py | E90 | A node on trial deletes its previous release when it hears of a third. After a crash it runs the installed program. | cli/src/node/update/mod.rs, `attempt` |
| desk-says-that-a-revoked-invite-works.py | a wrong answer | The desk says that a revoked, unused invite "still works". This was a lead. | cli/src/desk/counter.rs, `reissue` |

## What held

- **Four random histories,** 513 steps in all, of puts, withdrawals, purges, undos, revocations and new keys. They skipped a purge's 35 s by clearing `signed_at`.
  Three had 18 to 24 nodes at the start, set to split at eight, and one of those split or merged 20 times meanwhile. The fourth had 46 nodes and the default sizes.
  135 commands were killed, or got ENOSPC or EIO, at a chosen rename or sync. In 36, half of the addresses or two thirds of the nodes were killed or paused.
  All 8,740 reads were right. Nothing withdrawn was served, no revoked grant wrote, and all came back whole in the end. 49 audits passed, those after an outage within a minute. 98 rescues had every readable file in its place.
- **Power cuts on ext4,** with the steward's folder, the purge's copy and the outputs on that disk: 14 just after a command, and 59 at random moments of, or just after, `purge`, `purge --undo`, `replace-key`, `audit --keep --record` and `rescue`. Each of the 59 could be run again, and the archive came back whole.
- **1,651 versions of one name:** withdrawals, purges, their undos, a rebuilt folder, audits and `rescue` were right. A withdrawal took 3 to 5 s.
- **Long lists in two sections:** 120,000 invites, 60,000 revoked, two new keys, and 9,085 chunks withdrawn, purged and put back. No read of another record failed.
- **All eight first nodes left or died** after 18 had joined. Chunks that were withdrawn, put back from a purge, or under revoked or void grants all survived.
- **Self-updates of 18 nodes in two sections,** under load: two good releases, and one that fails at its start. None of 88 writes and reads failed. The releases were scripts that run the real program.
- **Checkpoints** every second for five minutes, with nodes paused and restarted and signers killed: 172 signed, 144 countersigned, and no false alarm.
- **One run each:** a stopped network of 0.3.0 in two sections, with its takedowns, new key, checkpoints, kept entries and a backup of the steward's folder; a whole section re-founded with fresh nodes, and its old nodes' return; ten commands with Latin-1 paths and `--json`.

## Leads

- Seen twice: with 14 of 20 nodes paused, `withdraw` took 190 s, and 181 s with `--force`. Only the last 60 s are the wait for a quorum. `revoke` needed 24 s before its wait. This may be why `withdraw` was "killed after 100 s". Not traced.
- Seen five times: a `withdraw --undo` that ends just before its seals cannot be run again: "there is no withdrawal". It has taken effect, unsealed.
- Seen once: the first list of `audit --sha256` is not synced, and a power cut after the command took it.
- Read: `audit` leaves out of its report, in silence, each collection whose newest version it has not read within 10 s. It can still pass.
- Read: `replace-key` counts only today's members among those that the ledger lacks. If all of a later batch are asleep it says 0, and voids them.
- Read: a rebuilt folder lacks the table of zones, which `steward home` then takes for empty.
- Read: after a failed trial, a launcher that began with the machine applies the first flags again, over limits that the owner has lowered since.
- Not tried: an update between two real releases, as no two programs at hand could do one; relays; nodes' folders restored from backups; power cuts at the desk; lying nodes.
