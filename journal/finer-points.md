# Finer points from the manual

These sentences were in the manual until 0.6.0, and hold in that release. They say how something works inside, or what happens in a rare case.
Each page of the manual that has lost some links here.

## takedowns.md

From [docs/takedowns.md](../docs/takedowns.md).

**Scans and their other forms**

- If the table has a fault, the command says so, and follows its sound cells.

**Records without a name**

- `steward adopt`: If an upload is under way, it lists that upload's pieces too, as small files. A withdrawal of the finished file hides such pieces and names them, and a purge takes them with `--links`.

**Limits**

- Releases before 0.5.0 cannot withdraw or purge in a steward's folder that this one has opened. They can in an older copy, and 0.3.0 then destroys what it cannot read.

## deny-list.md

From [docs/deny-list.md](../docs/deny-list.md).

**What a denial covers**

- The record's own link is denied at once, and a folder's files and earlier states when the command ends.

**A record that is withdrawn already**

- With a withdrawn folder, and no `--steward`: Without that key, the command denies the folder **and the chunks of everything that is taken down,** and fails. After an undo, the folder's paths and its files' own links then stay refused, as do the own links of other records that were taken down. Its files are not denied where another folder has them, nor are those that the withdrawal has spared. The command says so, and the gateway's log names each incomplete denial. Run the command again after the undo, and it denies exactly that folder. A path that only leads through a withdrawn folder needs the key.

## volunteers.md

From [docs/volunteers.md](../docs/volunteers.md).

**In a terminal**

- A new node's folder must be empty. `settings.toml` does no harm, nor does what systems put on an empty disk, such as `lost+found` or `desktop.ini`.
- `node status`: Without relays it notices within about two minutes if your router does not forward the port, or if `--advertise` is missing. If the router passes nothing from inside back in, it also complains after an hour without a reader.

## commands.md

From [docs/commands.md](../docs/commands.md).

**Commands**

- `--map-dir`: All who can enter that folder can read the map, and a command that cannot read it fails.

**Saving and reading**

- `prepare`: A second run in the same volume is refused while the first is at work. It remembers files' hashes in the user's cache, under `sectionstore/prepare`. On Windows and exFAT it cannot trust those, so there it reads every file in every run, and `put` reads the masters once more.
- If the folder holds `--map-dir`, `put` leaves its own files there out, and says so.

**Named collections**

- When a command counts as having begun: A `put` of a path that is run again after a failure counts from its first run, by `.start` and `.base` files in `--map-dir`. The elders say which version they had before the command began. If too few answer, or most have restarted since, any change since this machine last saw the name counts, and the refusal says so.
- **If the newest version's own chunk is lost,** any edit saves it again from the section's last 6,144 entries.

**Tickets that last**

- Stable contacts: A node tells them where it is whenever it asks, so nodes find each other even if all have moved at once.

**Zones**

- The table: Each row has two addresses or a network, and then an AS number.

**Keys, the ledger and revoking**

- For `--keep-members` and `--overrule`: **Who is in use** is read from the network, by those flags and by `revoke --unused`: each section's members, and all who came or went in its last 1,024 entries, which is about ten days. These commands do nothing while a section has no quorum, if no node gives those entries, or if the old elders of a re-founded section may have gone on alone. A ledger is not completed if it lacks a member that is off, and whose join no node has any more. Any `replace-key steward` with a ticket needs the first section's quorum, unless it has `--lift`. `--partial` goes on all the same, and can expel members and lift what only absent nodes know to be revoked or withdrawn.

**A root key that stays offline**

- `sign --new-key KEYFILE`: If `sign` is killed or its disk is full, run it again with another `KEYFILE`, and with `--overrule` if it asks. If it says that the file is no draft, that is signed already, with the first key.

**When a quorum is lost for good**

- The command names the new elders that do not consent. A node that has restarted waits its hour again. If one node fails every attempt, `steward revoke` its address. No quorum confirms that, but the next attempt leaves the node out.

## design.md

From [docs/design.md](../docs/design.md).

**One history for each section**

- Among more than seven elders, reports and "ready" go to a *collector*, the slot's first proposer, and to the sender's four neighbours. If nothing comes of that, they also go to the next proposer, and then to all. Votes always go to all, so that any elder can show a restored one what it has forgotten (`elder/voter/collector.rs`, [why](collector.md)).
- In a handover, a quorum of the new elders must be ready. The old elders wait briefly for the rest and then go on, so nobody has a veto. Meanwhile they ignore a proposal that does not wait.
- Votes, reports and requests are repeated for as long as they matter. The transport drops a copy of one that is still on its way, and spaces out copies of one that has arrived (`wire/repeats.rs`, [why](repeats.md)).

**Maps and fresh authority**

- Members that have all moved while apart leave their new ones with the outsiders that they can still reach, and so find each other (`node/introductions.rs`). Without relays, a node that has moved also tests all its routes, and the outsiders test theirs to its section.
- Forks: Members compare their last entries' hashes every few minutes, in the answers to probes.

**Reads**

- A gateway stays connected to every home. A node has places for 512 strangers' connections. When they are full, it closes the longest unused one of the address that has most, and a gateway dials such a node ever more seldom (`client/greetings.rs`, [why](quiet-connections.md)). Reads pass over a home whose connection has ended, until it answers again.

**Names**

- Elders hold versions back for up to 8 s while other work is due ([why](busy-names.md)).

**Registers**

- A link that waits to be listed is *noted*. A note is an empty file in `NETWORK.notes`, in `--map-dir` or else `~/.local/state/sectionstore` (on Windows and macOS, the local application data).

**Who may join and write**

- A command gives a node a notice's lists before the notice itself, so it can be killed at any moment.

## http.md

From [docs/http.md](../docs/http.md).

**Reading**

- Types follow the extension, unless the first bytes say otherwise. A range from the middle goes by the extension, and may lack a type without one. A text's `charset` is guessed from its first bytes beyond ASCII. It has none if those may lie beyond its first MiB, or have not come within 5 s.

**Names**

- A gateway follows the names of 64 sections, so beyond that a first request may be redirected too.
- Ranges of a file that was replaced within the last day are refused. A file also counts as replaced if one of that day's versions is withdrawn, so that the gateway cannot tell. While it is still reading those versions, a whole file may lack `Accept-Ranges`, and other ranges wait, and may get 503.

**Running a gateway**

- A gateway: **It reads ahead** into the next file or range, though not for crawlers or after a URL with `?thumbnail`, and wastes about a fifth of its traffic on that at most.

**Memory and capacity**

- A slow reader or a slow network only makes it take longer. A slow reader reserves only 96 KiB. A ZIP also takes a temporary file, with 50 bytes and the path for each item.

**People first**

- A heavy or bulk reader is refused if it would wait over 2 s behind readers as heavy or lighter (10 s if no people are reading), or behind a sixth of `--buffer-mib`, or less once a quarter of that is in use.

## s3.md

From [docs/s3.md](../docs/s3.md).

**Speed**

- Gateways take turns at a name. One with few writes lets one with many go first, for up to 17 s. A gateway of 0.5.0 does not.
- An upload gets `SlowDown` after 5 s if its name has 1,024 under way at that gateway, or 12 that have waited for 15 s, or if its key has 40. It waits up to 30 s for memory, and as long while such late writes are being answered.

**Calls**

- A presigned URL may have its headers in its query. A checksum of no bytes is passed over there, as Amazon's JavaScript SDK adds one for any body.

**Times and checksums**

- Objects' times: To find those times, a gateway reads the versions that S3 has not made, once after each start. With thousands of them, requests get 503 until it has. They also get 503 while one is out of reach.
- If two `put`s of a file share a second, a condition with that date counts the file as changed.

**S3**

- A region must be of a-z, 0-9 and hyphens. For another, s3cmd and boto3 are sent on to `us-east-1`.

**Limits**

- A presigned URL for a region with capitals gets `invalid credential region`.

## folders.md

From [docs/folders.md](../docs/folders.md).

**`?search=WORDS`**

- `complete`: It is false too if the stars stand for over 50,000 words in one part of the index, or over 5,000 within a phrase.
- A text of several sheets is a hit of its own, unless each has its own text and one is a better hit. A sheet whose scan is taken down or missing is no hit. The table is no hit either, nor are the names of `prepare`'s folders.
- A word that a line's end or an element breaks is found both whole and in parts. Attributes are not searched, but for ALTO's words. A text that declares no encoding and is not Unicode is read in a guessed one, and the gateway's log names it. A search is not complete if that text might match in another.

**Volumes**

- A listing waits 1.5 s for its folders' titles, and shows the names of the rest.

**Forms of a record**

- A hit opens an image in another folder only if all such images are likely, and their folders have equally many. It never opens a thumbnail there.
- Pages look at 40,000 items around a folder, and beyond that only at files with the same stem.

## rescue.md

From [docs/rescue.md](../docs/rescue.md).

**Getting records back from nodes' folders**

- `OUT/LINK`: Of a version that no name leads to, such as one that lost a race, it has only the files that differ from the name's (`drafts` in the JSON). `--links` gives it whole.
- If `OUT/NAME` has a later version than these folders, or is not noted in `.sectionstore-rescue` and matches no version, the name is left out and the command fails.
- **Proved journals can differ across a re-founding.** Most of them then decide, and the other version is written under its link. If they are evenly split, the command fails.
