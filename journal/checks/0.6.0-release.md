# The check of 0.6.0's builds, upgrade and installing

An independent test built the release's files, upgraded networks of 0.5.0 (b6394a00), opened folders of every earlier format, and installed the program.
**It found no loss, no wrong byte, no lifted takedown and no failed read.** It found one fault on Windows, one untrue sentence about the new rules, and three faults of tests.

It had eight cores of a busy machine. The first round was on 92519ecb, and the second on 0d4b0a77. **No later code was run.**

## What failed

- **`get --mirror` failed in every run on Windows,** under Wine. It made its notes' folder together with one inside that, and Windows makes only the last of several new folders private. It then refused its own folder.
  2ecf7a65 makes each by itself. The tester wrote that mend. `dist/test` now makes a mirror, which failed before the mend and passes since.
- **A small section kept the old rules,** although 14 of its 16 adults had upgraded (`upgrade-signed`, 81004). All 16 had seats, and every elder must know the new rules. That is [the design](../upgrades.md), but the guide named only the four fifths.
  By the code, `require-protocol` does not help, and it can happen in any section of under 24 adults. The guide now says so. The scenario now has 13 seats, so that the old nodes can be unseated.
- **`upgrade` broke D50 and D119** (81003), as it was written for 0.3.0, which had no registers. It took 2 chunks of the grant's register for the purged record's, and expected `adopt` to name folders that `put` had listed.
  The failed record does not name the two chunks. At the same seed, the mended scenario found exactly 2 of the 18 to be a register's by their bytes, and the other 16 were deleted.
- **`dist/test` never started the ARM node.** The program starts itself again to hide an invite in its arguments, which qemu cannot do. The script now gives that node a file. 0.5.0 has the same code.

## Builds

| | 92519ecb | 0d4b0a77 |
|---|---|---|
| `dist/build`, all three systems | built | built |
| `dist/test`, Windows under Wine | passed, without a mirror | passed |
| `dist/test`, ARM under qemu | passed once the script was mended | passed |
| `dist/check-macos` | compiles | compiles |

f1c365a2 also passes `cargo check` for Windows and macOS.

The stripped Linux program has 83 MB. Each system's release build takes about 70 processor minutes from nothing.

On 92519ecb, the Windows program also ran `prepare` on a volume that needed no new image, `deny`, `withdraw`, `purge` and its undo, `rescue` and a gateway. With the mend, its mirror followed a move, a withdrawal, an undo and a damaged file.

## Upgrades under load

The old program is b6394a00's debug build. "load" is the machine's highest, and "cores" says how busy the runs' own were, on average and in the worst ten seconds. Up to four ran at once.

| run | seed | commit | nodes | seconds | faults | writes | reads | load | cores | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| upgrade | 81003 | 92519ecb | 37 | 236 | 90 | 289 | 5850 | 293 | 83%, 99% | **broke D119, D50** |
| upgrade-ingest | 81002 | 92519ecb | 39 | 187 | 89 | 697 | 4117 | 160 | 89%, 99% | passed |
| upgrade-staff | 81001 | 92519ecb | 36 | 257 | 96 | 599 | 4196 | 292 | 81%, 99% | passed |
| upgrade-signed | 81004 | 92519ecb | 16 | 467 | 36 | 1162 | 8125 | 430 | 63%, 99% | **broke D57** |
| upgrade-signed | 81005 | 92519ecb | 16 | 79 | 36 | 213 | 985 | 263 | 39%, 71% | passed |
| upgrade | 81003 | 92519ecb | 35 | 204 | 90 | 282 | 6288 | 592 | 42%, 85% | passed |
| upgrade-ingest | 82002 | 0d4b0a77 | 34 | 166 | 85 | 692 | 4448 | 113 | 81%, 96% | passed |
| upgrade-staff | 82001 | 0d4b0a77 | 43 | 226 | 96 | 570 | 3975 | 108 | 71%, 96% | passed |
| upgrade | 82003 | 0d4b0a77 | 32 | 211 | 88 | 335 | 5879 | 105 | 74%, 96% | passed |
| upgrade-signed | 82004 | 0d4b0a77 | 16 | 84 | 36 | 206 | 983 | 117 | 81%, 96% | passed |

The second run of 81003, and 81005, are of the mended scenarios. In `upgrade-staff`, 6 and 32 S3 calls got no answer, all at a gateway within about a second of its being stopped for its own upgrade.
The writes that were not acknowledged were killed on purpose, had lost a race for one path, or had a revoked grant.

`upgrade` had 40 TIFFs and JPEGs of 120 MB, made with libvips from noise and text. It had no PDF.
`upgrade-signed` is new: the steward signs the real program, and 14 nodes of 0.5.0 update themselves while two, whose owners have not agreed, stay. Four are then killed, and must come back on the right program.
It ran with the program from `dist/build`. In 81004, the 14 had updated 53 s after they heard of the release.

## Earlier formats

Each old program was built from the history, and ran 14 nodes. It saved files of 1 byte, 2.5 MB and 9 MB, two folders with 704 files, and, except for 53fe7d7, three versions of a name and a withdrawn record. Half of the nodes were then killed, and half stopped. The results were the same in both rounds.

| written by | the new node | `rescue` |
|---|---|---|
| 53fe7d7, 9196d54 | refuses the folder, names `rescue`, and changes no byte | gives every record |
| bbedf5e5 (0.3.0), 71c9db53 (0.4.0), b6394a00 | opens it in place | gives every record |

In place, every record and version read back, the withdrawal held and could be undone, an old invite and grant worked, the new rules began, and `audit --from-start` passed.
`rescue` left the withdrawn record out. Up to 0.3.0, it needed `--links` for the file of 2.5 MB, as [its guide](../../docs/rescue.md) says.

## The changelog's steps

The numbers here are those of 92519ecb. The steps have since been put in order, and the unclear ones reworded.

They were followed by hand on 92519ecb, on 12 running nodes of 0.5.0 with gateways, a deny list, four withdrawals, a purge, a desk and both signers of checkpoints.
Fifteen probes of denied, withdrawn, spared and public files got the same answers before and after, at both gateways. All 774 reads during the nodes' upgrade succeeded. No step was harmful, but these were unclear, and were reported:

| step | what happened |
|---|---|
| all | The list does not say when the nodes are upgraded. |
| 5 | 0.6.0 answers 0.5.0's signed change of key by asking for `--new-key`, which that never had. Step 10 then voids the file. Step 12's `steward grant` refuses until `steward/next-key` is deleted, and says so. |
| 6 | If a line names a withdrawn folder, the command that the gateway prints writes nothing. It then needs the steward's folder and the gateway's `--map-dir` on one machine. Its errors name the flags. |
| 9 | `revoke LABEL --unused` also ends the invites that are handed out and not yet used. Two stocks of one day have one label, so it ended the new stock too. |

Steps 3, 10 and 12 worked as written, and `promtool` accepts the alerts of step 15.

## Installing

| from | commit | the main job |
|---|---|---|
| the package for Linux from `dist/build` | 92519ecb and 0d4b0a77 | all 810 reads had the right bytes, each time |
| `cargo install --locked --git`, with a `file:` URL | 1d4c6d07, which has the code of 0d4b0a77 | all 810 reads had the right bytes |

The last two programs were run from outside the checkout. Each started 20 nodes, and saved the 40 scans by a link and by a name, and 20 MB through the gateway.
Three times, four nodes were killed and four added. Every file was read through a gateway without a cache after the kills, after the joins and after the audit had passed.

With a `CARGO_TARGET_DIR` that an earlier commit had used, `cargo install --git` compiled nothing, and installed the earlier program under the new commit's name. That program was discarded, and the project's crates were compiled again.

## Not tried

- Real Windows, ARM or macOS, and a signed update on any but Linux for x86_64. No updated node ran for the ten minutes of its trial.
- The changelog's steps 1, 4, 7, 8, 11, 13, 14 and 16, an upgrade with relays, and one of a network with several sections.
- `adopt` of a folder that is not listed, as 0.5.0 lists them all.
- The `Dockerfile`, and the units under systemd.
