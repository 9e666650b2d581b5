# Warnings that stood in for a safe default

A review of 0.3.0 listed twenty places where the documents warn, and the program should be safe by itself. Seven no longer need their warning, six need less of it, and seven stand.
The review's signed cuts and its new key for each restored node were rejected, and `--contact` stays optional.

| | the documents said | today |
|---|---|---|
| 1 | Keep your link, and give `--spare`. | **Done.** Every `put` is listed in its grant's register. |
| 2 | Run `clear-alarm` once five nodes run. | **Done.** A real network takes no write before. |
| 3 | Move `founder/`, keep no copy, and vouch. | **Partly.** A copy does not vote without the owner's word, and the key is retired before any write. The genesis names that key, so making it on the founder's machine costs one more command and trip. |
| 4 | Move the root key to a safe. | **Partly.** [Every action can be signed offline](root-key.md), and `init --root-key` writes to a stick. `init` cannot demand a place, as scripts for 0.3.0 name none. |
| 5 | Keep the steward's key offline. | **Partly.** Daily invites need only [a stock](desk.md). `withdraw`, `purge` and `adopt` still dial with that key, as nodes give withdrawn chunks to no other. A key for reading needs a new rule in nodes, and is not built. |
| 6 | Never put both checkpoint keys on one server. | **Stands.** The root vouches for both, so keys made on the servers add two commands and a trip to the safe to every founding. The folder that has both also has the steward's key. |
| 7 | Leave two signers running, and audit daily. | **Partly.** Both have units, and `status` warns while a large network has no checkpoint. A checkpoint has no date, so nothing warns of an old one. |
| 8 | Sign from one folder only. | **Done,** in that a command which would undo another copy's work [refuses](bugs/old-copy-of-the-stewards-folder.md). Nodes cannot demand a chain of hashes: they keep only the newest notice, and a thief could break the chain. |
| 9 | Delete an undelivered re-founding. | **Stands.** Only cuts would void one, as no rule reads a clock. |
| 10 | Publish nothing while old elders may return. | **Done** where a version may be unknown: the re-founding then closes the name's numbers. |
| 11 | Never copy a node's folder. | **Partly.** A node that starts waits for two thirds of its section. Two copies that run at once still get banned. |
| 12 | A script must check `unconfirmed`. | **Stands.** Exit code 0 without a quorum is documented and released, and scripts need the map most just then. |
| 13 | Keep a used invite secret. | **Done** for the desk's invites. One that staff send by hand has nobody to bind it, and needs `--node-key`. |
| 14 | A secret in an argument can be seen. | **Done.** On Unix the program moves it into its environment at once. A shell's history still has it. |
| 15 | Choose `--contact` for good. | **Stands,** so that a trial needs no domain name. |
| 16 | Load `steward zones`. | **Done.** `status` warns from 500 members on. A table that came with the program would grow old unseen. |
| 17 | Have nginx refuse `/metrics`, and set `--trusted-proxy`. | **Stands.** `/metrics` on the gateway's port is released. The desk warns of a proxy that it does not trust. The gateway could, and does not yet. |
| 18 | Clear your proxy's cache after a takedown. | **Stands.** Immutable caching is released, and any lifetime that helps a cache is too long for a takedown. The guide's proxy caches nothing. |
| 19 | `--written-by` includes honest work. | **Stands.** A stamp has no time, and the thief writes the same register. The withdrawal can be undone. |
| 20 | Run one `get` at a time into a folder. | **Partly.** On Unix a `get` of a folder locks its target, which leaves no file behind, and a second is refused. Windows cannot lock a folder. Locking all folders above too would let one `get -o .` stop every other. |

## Founding in five commands

`steward init`, `node vouch`, `node`, `steward invite` and `steward clear-alarm` give a network that takes writes, and the first prints the others. None was removed. A publisher's grant is a sixth, and
a relay takes three more. Folding `vouch` into the first start would put the owner's word into units and scripts, where a restored snapshot would use it too.
