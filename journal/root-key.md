# A root key that stays offline, and a folder that can be lost

Every action of the root is gathered on a machine with a network, signed on one without, and delivered by running the first command again. The root's list of what outlasts a
steward's key takes the invites in use first, so a ledger of millions no longer stops a change of key. The same census of the network makes a lost folder again.

## The problem

`purge` and `clear-alarm` needed the root key and the network in one process, and every new archive runs the second. `replace-key` failed from 262,144 invites, which is day 22 at 500 an hour.
Without a backup of the folder, the root key could do nothing. On an NTFS stick the key was refused, with the advice `chmod 600`, which does nothing there.

Reading found two more. Each `invite` parsed and rewrote the whole ledger, and no file of over 256 MiB is read, so at 1.4 million invites every command would have stopped.

## Three steps

| option | why not |
|---|---|
| Three flags and a format for each command, as `refound` has | Six copies of one idea. |
| One `deliver` command for any signed file | A purge's checks are hours old by then, and its withdrawal may have been undone. It would need a branch for each action. |
| Carry the steward's folder to the safe and back | Two copies of the folder, which [undo each other](bugs/old-copy-of-the-stewards-folder.md). |
| **Run the command again, with the signed file in the place of the key** | Chosen. Every check runs twice, and a new action needs no code for it. A purge reads the archive twice. |

Two things cannot be the same on both runs: new keys, and the list of what is kept. The keys wait in the folder, so the file has no secret. The list is taken from the file. The folder issues nothing
in between, as that would be void on delivery. `refound` signs entries and no notice, so it keeps its own format, and `steward sign` takes that too.

**Attacks on it.** The gathering machine is online, so the signer shows what it works out from the notice, and no description. A file may follow a notice that is long past, so the keys are always shown.
Purges outrank changes of key, which was sound only while a purge could not be signed offline: one that was signed and dropped would later bring a stolen key back. So the folder notes each gathered
file, and its next notice [outranks that](bugs/signed-file-outlasts-a-later-notice.md). A lost folder loses the note. The signer sees how many chunks a purge deletes, and cannot tell which records those are.

**A second attack, on the built commands,** found that showing only differences was the wrong idea: the thief chooses the notice that they are taken from.

| what a thief of the gathering machine, or a stale file, could do | now |
|---|---|
| Have an old release's programs signed under a new number. `--programs` was ignored if the earlier notice had the same ones. | Only a halt needs no programs, and those that are given are always compared. |
| Follow a notice from before a halt, and so resume the release unseen. | The signer shows what is taken over too. |
| Name a new key with empty lists. No line was shown, though that voids every member and lifts every withdrawal. | Both counts are shown with each new key. |
| Have any second key vouched for, unseen. | It is shown. |
| Name a key with the highest epoch, which nothing can follow. | Refused. |
| A change of key that was signed and dropped had the same epoch as the next one, so a hash chose between them. If it won, all that the steward had signed since was void. | Gathering again takes the next epoch. |

Any other signed purge or change of key outranks later notices of a lower rank. `--deliver` with a ticket refused such a file. But delivered offline into an old folder, `announce` or that folder's next command handed it over without a word.
The root's numbers run on through all ranks, so a notice with a higher rank and no higher number than the network's was made without knowing the network's. Every command now refuses that, unless `--lift` says that a stolen key cannot wait.
That matters only for a notice of another copy of the folder, as the one that has gathered a file outranks it. The signer keeps [a note](bugs/signer-follows-an-old-notice.md) of how far the notices have come.

## A list for 4.4 million invites

| option | why not |
|---|---|
| A longer list | 282 MB on every node. |
| Invites carry a proof that they are in a batch | Invites keep their bytes, and entries their encoding. |
| Keep only today's members | A third of the volunteers sleep at night. |
| Members and the state's departures | A wrong guess: a departure is remembered for 32 entries, which is hours. |
| **Grants, members, all who came or went in the last 1,024 entries of each section, and then the newest** | Chosen. No new rule. |

The price: once the ledger has over 262,000, an older invite whose node has been away for over about ten days is void.
Without a ticket the command cannot know who is in use, so delivering a full list that leaves members out is refused.

One run with 4.4 million real invites and five nodes, in the default build on a crowded machine:

| | time | memory |
|---|---|---|
| the first and the last 100,000 invites | 10 s and 7 s | 427 MB |
| one more invite | 0.01 s | 20 MB |
| `ledger LABEL`, in 739 MB | 16 s | 65 MB |
| `revoke`, which reads it twice | 38 s | 163 MB |
| `replace-key`, which kept all five, the oldest lines of all | 42 s | 433 MB |

## A lost folder

Naming a new key for the *same* epoch would keep every old invite and grant with no list. But whoever finds the lost laptop could then issue more for ever, so the old key is voided as after a theft.
The new ledger has the census, the root's last list and the revocations. Joins in the entries give each invite's exact terms. For a member without one, both possible terms are kept: naming its node, and naming none.
Grants are found by the stamps on each name's and register's newest version. Labels, unused invites and grants, and which record each withdrawal meant are lost.

Nothing in the network tells a thief's members from the steward's, so those are kept too, and the command says so. Only a backup helps there.

The second attack found three silent losses. With `--lift` the census left out the members whom the thief had revoked. It stopped without a word if no node gave the earlier entries, which drops sleepers.
And two missing files in a row hid the rest of a ledger. Those are mended. In a network of 0.3.0, a rebuilt folder kept the members, a sleeper, the named grants and a withdrawal. It lost a grant without a name that had
just been used, as that release has no registers. The command now says that such grants become void.

## Sticks

A trial file shows whether a disk keeps permissions, as for a node's folder. If it keeps none, the root key is taken, as the safe protects it. Keys that are in daily use are refused, with the mount option that helps.
exFAT under FUSE has neither hard links nor a rename that spares its target, so `init` could not write the key there. It now reserves the name first.

## Tests

`root_key` in the network tests, and `the_root_key_works_from_a_disk_without_permissions`. `--keep-members` and a lost folder were also run once by hand on 31 nodes in three sections, and kept them all. The census has run on nothing larger.

## Seen up to 0.4.0, and not mended

With an offline root, new keys are still made on the gathering machine. A rebuilt folder voids a nameless grant that only 0.3.0 has used.

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

`sign` shows the whole notice, and asks. The fingerprint shows only that the file is the one that was gathered. A thief of that machine can build on an old notice, so read what is taken over as well as what changes.
Lists are shown only by their sizes. New keys are made where you gather, so gather those on a machine that you trust.
For a release it needs `--programs FOLDER`, shows their checksums, and refuses a file that names any other programs.
The last step makes all of the command's checks again, and refuses if the root has signed anything else since, or if the result would now differ. Use one release for all three steps.

While a new steward's key waits in `next-key`, the folder issues nothing. Gathering a key again skips a number, so that it outranks the earlier file, and `sign` refuses a jump of over 32.
