# 0.6.0: the steward's commands under kills and full disks, and the upgrade's steps

A second independent test on real processes, of what [the first](0.6.0-keys.md) left untried.

## Kills and full disks

Each command was killed before its first sync, before its second, and so on until it ran through. All but those for checkpoints were also killed after 20 to 700 ms.
Each also ran on a disk with no free page, one, two and so on. It was then repeated. That made about 220 kills and 230 full disks, in networks of five nodes.
Twenty more timed kills, of the first four commands below, were in two sections of 22 nodes in all.
Meanwhile a reader asked a gateway for a public and a withdrawn record. After each round a kept and a new grant had to write, and a revoked one had to fail.
For checkpoints, both new keys had to sign instead. Nothing was lost or lifted.

| command | the same command again |
|---|---|
| `revoke` | always finished it |
| `withdraw --again --take-down N`, after another copy had undone two withdrawals | always finished it, and exactly one went down |
| `replace-key steward --take-down N`, with the key at hand | the same |
| a rebuild with `--keep-grant` | always finished it, and the other grant ended |
| `replace-key service`, `checkpoint-key --vouched`, `replace-key steward --gather` | always finished it |
| `checkpoint-key` | asks for a new file, if the key was stored and not yet printed |
| `sign --new-key` | may ask for a new file and for `--overrule`, or say that the file is no draft. The guide now says what to do. |
| `replace-key steward --deliver` | asks for `steward announce` once the notice is stored, and that finishes it |

**Mended:** a delivery that was killed just after storing its notice left `next-key` behind. `invite` and `grant` then asked for `--deliver`, which refused the file as used.
0.5.0 has the same code. The file no longer counts once the folder has the key that it waited for.

## A re-founding of 60 nodes

They seated 40 elders, of whom 16 were killed. Gathering took 26 s, and gave a file of 63 KB. With three new elders frozen, the delivery failed after 21 s and named exactly those three.
Once they ran again, three deliveries were killed, and the fourth took 11 s with the same file. The 16 were adults again 27 s after their restart. Both versions of a name could be read, the newer was compared, and `audit` passed.

## The upgrade's steps

Four times, on ten running nodes of 0.5.0 with two names, withdrawals, a revoked grant, two gateways with deny lists, a desk, both signers of checkpoints, and a gathered change of key.
The second run added a `--spare`, had that change signed, and converted the lists with `--anyway` in place of `--steward`. The third repeated that with the mend above.
The fourth took the steps in their final order, and delivered the signed change with 0.5.0 after this release's `withdraw --again`.

All 11,644 requests to the gateways got the right bytes or 451, also after a denied folder's withdrawal was undone. A gateway was not asked while it restarted. In the last three runs, 449 `get`s by both releases were right.
Invites of the old stock joined, whether they were handed out before or after the desk's upgrade.

- **Both signers started at once left the new checkpoint without its second signature,** as the second looks every ten minutes. The guide now says to start it after the first.
- **A gathered change of key stops the desk's restocking,** so its step now comes first. The error says what to do.

## The first test's mends

A late `--keep-grant` is refused, and works once it is gathered again. A failed delivery names its nodes.
`reissue` says that it has made no invite only if a section other than the first is stopped. With the first one stopped it advises only `announce`, and a later `reissue` works.

## Left as it is

- After an earlier change of key, a rebuilt folder counts each kept invite twice in what it prints: 2,014 for about 1,007.
- A killed rebuild can leave a hidden `.tmp…` folder beside the steward's, with a ledger and a ticket. Only its owner can read it.

Not tried: 43 elders, power cuts, and the steps for nginx, rclone and scripts that purge.
