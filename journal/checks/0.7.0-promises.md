# Clients and connectors against the promises, at 419d4922

Seven records under load and faults showed no lost write, wrong byte or stale answer. The seven finds came from reading the code behind
registers, revocations and allowances. Each is shown on the unchanged programs.

## Finds

Worst first. Each script needs `common.py`, and its docstring has the whole cause. Each passes with `CONTROL=1`.

| script | what a user sees | takes | cause | failed |
|---|---|---|---|---|
| `put-says-listed-and-a-purge-takes-the-record.py` | **Loss** (D120, D121, B14). `put` says `"listed": true` and leaves no bookmark. A purge of another folder deleted 10 and 8 of 12 such records from the nodes. | parallel `put`s on one machine, with a grant that can get no register, as the quota is full | client/src/register/notes.rs, `send`: the one that has the turn moves everybody's notes away, and the others take an empty folder for success | 2 of 2 |
| `put-forgets-its-base-in-an-outage.py` | A repeated `put` overwrites a colleague's correction (N103, D61). The failed run has said that the name has changed, and "try again later". | the keepers of one page of its base are off | cli/src/collection/publishing.rs forgets the base on any error of `is_foreseen` | 3 of 3 |
| `restore-publishes-withdrawn-attributes.py` | `restore` ends well, and S3 then gives 451 for the whole bucket (D42, D139, D143). | `restore` after `withdraw --written-by`, which is not the guide's order | `restore` neither checks nor acknowledges a version's attributes | 3 of 3 |
| `live-grants-later-records-spare-nothing.py` | A listed record goes down with another's withdrawal, with no warning (D48, D121). A purge spares it. | an earlier `withdraw --written-by` of a grant that stays in use | cli/src/steward/takedown/withdraw.rs:213 disowns the register for good | 3 of 3 |
| `guides-withdrawal-makes-a-key-undeletable.py` | Deleting a public, honest file gets 451, and `rm` fails (D143, E11). | the guide's steps for a stolen grant | the deletion makes an earlier version's page again, which is withdrawn | 3 of 3 |
| `revoked-grants-uploads-escape-their-withdrawal.py` | A revoked grant's last uploads stay public (E72). The command names them, but as other records. | a gateway restarts with a new grant | notes.rs, `take_over`, lists them in the new grant's register | 3 of 3 |
| `audit-calls-a-rationed-folder-missing.py` | The fixity report says MISSING and "copies 0" of a sound folder (D56). | nodes past three quarters of their month | client/src/audit/fixity.rs takes `Allowance` for a lost manifest | 3 of 3 |

## What held

`storm/parts.py` records clients at four gateways and by commands. `storm/check.py` judges the record against every decided version and
against real time. Eight forgeries of one record each broke the right rule. The nodes had four elders a section, one spare, chunks of
64 KiB, and three cores in all. A fault counts once for each party that it hits, and a partition once.

| seed | nodes, sections | faults | requests | versions |
|---|---|---|---|---|
| 1 | 24, 1 | 33: full disks of nodes and gateways, kills, a pause, a cut | 1,533 | 242 |
| 2 | 28, 3 | 13: lost quorums, kills, churn | 1,646 | 163 |
| 3 | 28, 3 | 24: used-up allowances, kills, pauses | 1,645 | 62 |
| 4 | 28, 3 | 27: power cuts, kills, cuts, lost packets, churn | 3,943 | 671 |
| 5 | 28, 3 | 134, two at a time: full disks, kills, cuts | 3,174 | 383 |
| 6 | 28, 2 | 29: lost quorums, cuts, lost packets, churn | 3,670 | 488 |
| 7 | 28, 3 | 100, two at a time: allowances, full disks, kills, cuts | 1,895 | 108 |

- **Uploads in parts:** 404 uploads, 925 parts, 402 lists of parts and 509 completions with their repeats. No acknowledged part was gone,
  no upload took effect twice, and no aborted one was completed.
- **Other writes:** all of 1,424 objects, 101 deletions and 310 `put --into`, about half of those with `--via`, agree with the versions. No refused write took effect.
- **Reads:** 3,724 by name, 2,685 by link, 724 listings, 616 ZIPs, 270 `get`s and 1,317 complete searches each equal a version that real time allows.
- **Revocations:** none of 283 writes that began after one of 20 revocations succeeded.
- **Registers:** of 1,283 records without a name, all were listed but 31. The checker excuses a `put` that says so, and the uploads of a gateway whose own grant was revoked, which all that were looked at were.
- Each run's last `audit` passed within three minutes.

The checker was changed after three flags that were no bugs: 500 for a gateway's full disk, the 500 that boto3 makes of an error after a late
completion's 200, and a warning of an index on a full disk that the recorder takes for a panic. In seed 5 the load script woke a gateway that it
had killed, which the record still shows as a crash. The load script grew between the runs, so the early seeds do not repeat exactly.

## Promises

| the records | promises |
|---|---|
| could have shown these broken | B3, B6, B12, B14; B7 by the last audit; D3, D13, D31, D34, D41, D42, D44, D45, D51, D84, D120, D138 to D142, D144 with an honest gateway, D156 for plain texts, D157 without takedowns; E8, E26, N59, N67 |
| could not | B1's count of receipts; B4 and B5 but through `audit`; scale; all deadlines (D40, D173); ranges and times (D33, D169, N74 to N78); who is refused and why (D170 to D172, N15 to N33), and the hour's turn; D18's "before any holder stores it"; takedowns and denials under load; copies and copied parts; checksums; mirrors, volumes and IIIF; liars; clocks; re-foundings; upgrades; relays |

## Leads

All only read.

- A broken register should give the first find too. So should another grant's `put` that takes the note over and then fails.
- `restore` should also close a bucket if the version's attributes are lost, or their keepers are off.
- A completion that gets 503 and is decided afterwards keeps its upload, so a repeat can overwrite a later write. The end of an upload is not synced either.
- `put` does not look at the takedowns again after a listing that succeeds. With `--listing-patience` over 35 s, a purge fits in between.
- A gateway that restarts with another grant, while the old one is not revoked, never lists the old one's notes.
- Each aligned part is read back for its MD5, with no class. In seed 3, completions took up to 80 s, and one failed for the allowances.
- S3's copies of parts read as people do, and so may borrow from the reserve.
- A ZIP can have two entries of one name, if a folder has both `a\b` and its escaped form.
