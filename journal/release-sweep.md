# The sweep, the planted bugs and the fuzzing of 0.4.0

They were run by someone who had written none of the code. **The aim of 20,000 new seeds was missed: 14,500 ran, and 7 failed.**
Four were false alarms of the simulator, which are mended. Three are the protocol's, and remain as expected failures.
No seed reported a wrong byte or a lost chunk. All 34 plants were caught, and the fuzzing found nothing.

## The sweep

`sim sweep` ran at 4d170276, with seeds 41000000 to 41007499 and the harsh ones 1041000000 to 1041006999. None timed out.
A seed took 2.3 s of one core, where we had reckoned with one, so time ran out after 9.4 core-hours. The batch from 1041007000 was cut short, and is not counted.

| seed | message | whose fault |
|---|---|---|
| 1041000528 | a copy "was deleted after proofs from only 4 adults ahead of it" | the protocol's: fixed since |
| 41001988 | "healthy h29 was found Unreachable" | the protocol's: open |
| 1041004189 | "h8 is still leaving" | a stated limit |
| 1041000730, 1041003794, 41005043 | as 1041000528 | the simulator's: mended |
| 1041002661 | "a forged receipt was accepted" | the simulator's: mended |

**A proof outlives a split that is undone (1041000528).** A proof counts if its prefix is the section's present one, and no role or radius has changed.
Here `/1` split and merged again within 1.3 s, while a node of another section had a poll open. Two of its five provers were in the other half for three generations, and might have
given their copies up there. All five were ahead when they proved, and at the deletion. By our reading no chunk can be lost so, as such a prover needs five proofs itself.
A fix would void proofs from before the section's last split or merge. `a_proof_is_void_once_a_split_has_parted_its_prover_from_the_chunk`

We first took this for the same fault as 1041000730, where the judge dropped every proof across generations in which the prefix did not exist. The judge now looks at whichever
section had the chunk. 1041000730, 1041003794 and 41005043 then passed, and 1041000528 did not. Only in the first of those three did we follow each proof.

**A joiner never hears that it is admitted (41001988).** It knew one node. Three lookups in a row lost a message, and each waited 20 s. Meanwhile its section admitted it, split away
from that one node, and removed it after 46 s. It held no chunks. It has [since been fixed](bugs/lost-joiner.md).

**A failed write holds a leaver up (1041004189).** Power was cut as a chunk arrived. No disk finished writing it, four nodes set their torn files aside, and the write failed.
One of them was leaving, and still waited for the chunk ten minutes later. It cannot tell such a file from the last copy of a saved chunk.
The limit is known, but here nothing was ever saved. `a_leaver_goes_although_every_copy_of_a_failed_write_is_torn`

**A surplus receipt (1041002661).** A holder signed, lost its disk, and came back with a new key before the write was confirmed. The client rightly counted only the other four.
The judge checked the fifth against the new key. It now takes a signature by an earlier key of that address for genuine, and does not count it.

## The plants

All 35 `cargo test` commands caught their plants at 4d170276, in 67 core-minutes. They ran through `testing/plants/run` in one incremental build, without their `-p`, and grouped by test program.
The 6 commands of the checker ran on later commits of the same day.

**`three-receipts` was missed by the checker at first:** with that plant the client no longer compiled. CI checks only that a patch applies. The patch is mended, and was then caught.
After the two judges were changed, `unproved-deletion`, `three-receipts` and `unverified-receipt` were run again, and caught.

## The fuzzing

With coverage (libFuzzer, overflow checks, no sanitizer, inputs of up to 6,000 bytes):

| target | minutes | inputs | new in it |
|---|---|---|---|
| `node` | 25 | 3.1 million | the fixtures' messages as seeds, for the last 10 minutes |
| `client` | 25 | 14.0 million | the same |
| `proofs` | 15 | 19.1 million | |
| `decoders` | 8 | 18.8 million | |
| `formats` | 8 | 20.3 million | protocol 5's messages and notices, a release's link, the frames of `put --via` |
| `records` | 18 | 8.4 million | a file's type and encoding, the words for search, an image's size |

Without coverage, by `MUTANTS=200 cargo test mutants_`:

| parsers | inputs |
|---|---|
| versions and registers' lists; shards of attributes; URLs, patterns and release numbers | 4 million each |
| `rescue`'s readers of three releases' folders | 1 million |
| tables of providers | 1 million |
| the root's drafts; its signed files; the ledger; deny lists; the files of S3's uploads | 400,000 each |
| the file of S3 keys | 200,000 |
| the stamps and chunks of `put --via`, at the gateway | 60,000 |
| the desk's forms | 40,000 |

`testing/fuzz/s3.py` sent 79,600 signed requests to 4d170276, and compared 2,192 listings with its model.
A test of the gateway's other routes passed 50,000 damaged queries and headers, for search, ZIP, IIIF and uploads. It is not kept. On a real clock it did not end within four minutes,
probably as each unknown name waits for the network. It passed on a paused one, where a search may end before its index is there.

**Not fuzzed:** the lines of `audit --record`, the updater's own files, the desk's stock and journal, the desk's answer to a node, a node's `index`, a re-founding's file, S3's `aws-chunked` bodies,
and the order of a gateway's answers to `put --via`. Only `sweep` got new seeds, and none of the simulator's other runs.
