# A newcomer follows the guides

A model that had read none of the code typed the guides' commands in their sequence, with a release build of 0.6.0. It had eight nodes, a relay, a gateway behind the guide's nginx with TLS, and two checkpoint signers, all in one network namespace.
Nothing was lost, and no answer was wrong. The tests of these guides had hidden most of the stumbles, as they copy files and set variables that the text did not mention.

## Stumbles, all mended in the text

| guide | what happened | the text now says |
|---|---|---|
| staff, 1 | The trial of the backup prints an invite that the real ledger lacks. | Throw it away. |
| staff, 1 | `root-key.newest` appears in the safe unannounced. | Keep it. |
| staff, 2 | The relay did not start, as nothing had said to copy the ticket there. Which of the three commands runs where was a guess. | Both. |
| staff, 4 | "Run `prepare` first" came after the `put`. | It comes before. |
| staff, 5 | The gateway warned of the mode of `sectionstore.toml`. | Mode 600. |
| staff, 5 | `curl -T scans/page` and `deny add …/private` failed: both names are stand-ins, and the machines were not named. | Both. |
| staff, 6 | `audit --keep DIR` lacked `--ticket`, and the checkpoints' step 2 lacked `--root-key`. | Both flags. |
| staff, 6 | The audit's unit counts no copies, unlike the command that it stood for. The alerts' real names have a prefix. | Both. |
| staff, 8 | The first `refound` ends with an error. "The root `/`" read like the root key. | The first run fails. |
| staff, 9 | `\|\| true` was unexplained. For a lost folder, "all other grants end" was false: those that an earlier replacement had kept stayed good. | Both. |
| takedowns | The very first command failed for want of a ticket, `rm` for want of that name's grant, and `purge` for want of the root key. | All three. |
| takedowns | Followed from the top, `--undo 1` ends the withdrawal, and `purge 1` then finds none. | An ended withdrawal cannot be purged. |
| takedowns | "Listings say taken down", but `ls` does not. | A gateway's listings. |
| takedowns | The copy stays after `purge --undo`. | So. |
| takedowns | "Forms" and a purge's "names" were used before they were explained, and three paragraphs took several readings. | They are rewritten, and longer. |
| volumes | The table's rules were split between two pages. Redacting did not say to `put` again. | One page has them. |
| deny list | "Spares the files that a collection also has elsewhere", but an exact copy of the whole folder was denied too. | So. |
| volunteers | "Section" was never explained. | It is. |

The mirror's guide had no stumble.

## Messages that mislead

The program was not changed for these by this check.

- `--ticket ticket` with no such file says that the ticket is "mistyped or cut short".
- The gateway calls `sectionstore.toml` a secret although it only names the files of the grant and the token. The warning about a secret's mode comes twice from `put`, and four times from `steward revoke`.
- A network's first `replace-key service` speaks of old keys and a theft.
- After a second `replace-key steward`, which rebuilt a lost folder, the command counted 208 invites and grants where the first had kept 104. The ledger showed most as `unknown`.
- `withdraw` names a spared file without its collection, which was another one. `deny add` names it in full.
- `withdraw --list NUMBER` says to delete the lines of records even if it prints none.
- `bring-back` calls a version's own chunk a "record", and so does the JSON. The glossary says so.

## Not tried

Systemd's units, Prometheus, Windows, an offline root key, METS and PDFs, and `mirror.md`'s "Leaving" in a second network. The re-founding was followed until it said to come back in 60 minutes. The test of the staff's guide completes one, with a shorter wait.

## The manual's length

The aim was 24,000 words for docs/, from 34,800. **It was missed:** this work left 33,700. It dropped what was said twice or repeats `--help`, and moved inner workings and rare cases to [finer-points.md](../finer-points.md), which has 1,900 words. The mends above, plainer sentences and the glossary's new rows put many back. It left out the pages on performance, scale, upgrades and known issues, which have 7,100.

The guess was that much is said twice. Little was. What remains is commands that tests run, formats, limits, promises and the design's reasons, each said once and tersely.
Another 9,700 words would mean moving whole references, such as HTTP, S3 and the stored formats, out of the manual. That would make the count smaller and the reader's way longer.
