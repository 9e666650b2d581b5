# Registers

Each grant has a register: a name that follows from its key, whose versions list the links that were saved without a name. `put` and gateways note a
link on their own disk, and list it soon afterwards, but saving never waits for that. So an audit can miss a listed record, and a purge can spare it.

## The problem

A write told nobody but the chunk's keepers. So `audit` passed once they had all forgotten a record ([W5](bugs/audit-passes-rotten-copies.md)), and the purge of
one nameless folder destroyed the `bagit.txt` of another.

## Options

| option | why not |
|---|---|
| Saved means listed: print the link only once a version has it | One stopped section of 400 would fail every upload, where it fails 0.25% of small ones. At the throttle's pace a loop of 10,000 puts would take 79 hours (calculated). |
| List in the grant's own collection | Most grants have none, and drafts would be published. |
| Every chunk in its section's log | 2,500 entries a day in each section, where there are about 100 (calculated for 1 TB a day). |
| A new field in the state, or a name with a mark that no name can have | Programs of protocol 4 could no longer decode states. Hence `register.` and 30 hex digits, which they take for a name. |
| Links in the version itself | A version has 1 KiB, so about a dozen links. A gateway needs thousands in 30 s. |
| The list as a folder | Gateways of 0.3.0 would let crawlers browse all drafts. |
| **The list as a file of one chunk** | Chosen. Whatever walks a name's versions, in either release, finds the list's chunk with no new code. |

## What the attack on the design changed

By reading, before it was built.

- **A list could be foreseen.** That of one known link had known bytes. Anyone could have saved those as a file and had it taken down. So a list has its version's time in it.
- **The steward's key could sign a register's name for another grant,** and so take its place. The rules of 5 refuse that. Those of 4 must stay as they were, so a register's version
  is told by a `grant` of all zeros, which no old entry can have.
- **A quota like that of names overflows.** Names get twice their part in each section, so merged sections can hold 2,000, or 216 KB. Registers get just their part of 512, and at least 24: 55 KB more.
  A state with 1,000 names, 512 registers and the most members fits, and may forget its departures sooner. With a stolen steward's key, merges of many small sections can overflow a state, as they could with names.
- **A merge can bring registers under the rules of 4.** They count as names there, as old elders count them, and take no version until the section has moved on. Notes wait meanwhile.
- **The throttle would cost each `put` of a long loop its whole 3 s.** Publishing to a register now ends as soon as a quorum of elders says "too soon". Each such try leaves two
  small chunks that nothing reaches, so the folder of notes remembers it for 30 s.
- **Parallel puts on one machine would race,** and n of them would write n²/2 pages. They take turns by a lock, and one page takes the notes of all. Writers on different machines still race, and retry.
- **A revoked grant's notes would wait for ever.** So notes belong to the network, and go with whichever grant is used next.
- **A register that grows for years** has a million versions for each year of a gateway that is never idle. Its reader goes down the skip list as a tree, 32 reads at once, and remembers none.
- **Nodes never look into a list,** so a publisher can name one that does not exist. Each page has its own error, so that the staff can give up one and not the rest.

## What the attack on the code changed

- **A thief could fail every audit and hold up every purge,** by listing links or lists that do not exist, 30,000 to a page. `withdraw --written-by` found no stamps on those, and `--chunks`
  needs each address. Now `--written-by` also withdraws the newest version of a revoked grant's register, which gives the register up, and `--undo` brings it back. Two other signs were rejected.
  Revocation alone would forget the honest records of everyone who has left the staff. The address of the register's name, once withdrawn, could be smuggled into a junk link. No link can have a readable version taken down.
- **Notes were in the cache folder,** so a cleaner unlisted a crashed gateway's uploads in silence. They are now in the user's state folder. The systemd unit and the image already give a `--map-dir` that lasts.
- **One of two gateways with one grant starved for ever** in a model, once the burst of 500 was used up, after four hours. Both came every 30 s, and so did the throttle's one place. Their periods now vary, and the longest wait
  in 10,000 turns is under an hour.
- **A register whose newest version is lost** cannot go on, as only that chunk has the next version's pointers. Letting the next version do without them would let a thief unlist all earlier pages. So `put` now says
  to get a new grant, and the waiting links go with that.

What held, on seven nodes: 50 puts at once were all listed in 1 s. So was a `put` with a full disk, a read-only disk or no home. Twenty puts that were killed left 13 notes, and the next `put` sent them.
The last 39 puts of a long loop each warned, and a `put` 31 s later listed them. No grant could sign for another's register, and no revoked grant for its own. Seven planted bugs each failed a test.

## Cost

`put` of new bytes, old and new program in turn, on ten nodes with seven elders on loopback, on a busy machine:

| size | runs | 0.3.0: least, median, most | now |
|---|---|---|---|
| 1 KB | 20 | 47, 65, 258 ms | 113, 140, 265 ms |
| 20 MiB | 4 | 368, 436, 538 ms | 383, 607, 652 ms |

The listing is a lookup, a read, two writes side by side and one entry. The client then first looked after 50 ms whether the entry was decided, and now looks after 12.
On a busier machine, that took the median of 25 runs from 191 to 158 ms and the least from 113 to 95, where 0.3.0 took 51 and 41. Each page is one entry and two chunks of a few hundred bytes.

## Limits

- A record is unlisted until its note has been sent. If no later `put` comes from that machine, or its notes are deleted, it stays so until the staff adopt it. So do the last records of a throttled loop.
- A register keeps its place for ever, also once its grant is revoked. A network of one section takes 512.
- A version has room for 23 pointers, so a register ends at 16 million versions: 16 years at the throttle's pace.
- A busy register adds 2,880 entries a day to its section, which shortens that section's history: see [history-window](history-window.md).
  By reading, an entry in 30 s does not hold up handovers or deleting, which need a few round trips within one generation. A longer period would make every purge wait as long.
- A re-founding can set a register back, as it can a name.
- A version's chunk that is lost for good hides earlier pages, and stops its register if it is the newest. A new grant has a new register.
- A collection of 0.3.0 that is called `register.` and exactly 30 hex digits is taken for a register, and opens only by its links.
- Lists are chunks, which anyone can read, as anyone could already list all chunks. Programs of 0.3.0 show a register as a name whose versions are small files.

## The details, as of 0.4.0

A link may be listed twice. Once a register's newest version is withdrawn, audits pass over the register, and what it lists spares only as far as it is stored.
After 500 versions of a register in a burst, elders take one in 30 s.

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

Without `--into`, `put` then lists the link in the grant's register, so that `audit` would miss the record. If that takes over 3 s (up to 30 s after a long `put`), it warns, gives
`"listed": false` in its JSON, and still succeeds. The link then waits on disk, and goes with a later `put`.

## From the manual

A gateway sends its notes every 30 s and at a stop, and `put` for up to 10 s before it exits. Notes that are left over go with that grant's next sending, or with another's once it is revoked or its register is broken.
