# S3

A version can name a second tree, of attributes, so that every gateway has S3's ETags and metadata while no link changes. A gateway gathers a name's waiting writes into one version, and answers them once
that is decided. The price is that 0.3.0 cannot open a name that S3 has written to.

## The problem

Archivematica, DSpace, Fedora and Omeka write to S3 and to nothing of ours. A named `put` took 5.3 s, and an entry has no time, MD5, type or metadata.

## Where attributes go

Only the last option was built, so the others have reasons and no numbers.

| option | why not |
|---|---|
| On the gateway's disk | No other gateway has them. |
| In entries, or in a file in each folder | Every folder gets another link than `put` gives. |
| In a hidden folder at the top | The top link differs, and `get`, `ls`, `diff`, ZIPs and searches would each have to hide it. |
| Under a second name, or in the register | Two decisions, so a crash leaves bytes without their ETag. A register takes one version in 30 s. |
| After the link, in the version's `link` field | 0.3.0 takes a field that it cannot decode for an empty file, which is a wrong answer. |
| **Both links, packed as the link of a file that cannot be** | Chosen. Nodes never look into the field. 0.3.0's `get` fails, and says to upgrade. |

## What the attack on the design changed

- **A row that is found by its path goes stale** when `put` replaces the file. The id hashes the link too, so no other command has to know of rows. `mv` loses the row.
- **A tree that mirrors the paths would list the names in a withdrawn folder.** Ids are hashes, and rows are encrypted by path and link. Whoever can still read a page that lists the file can read its row. A guess at a folder's path can be confirmed.
- **A chunk for each row** doubles the writes of small files, and makes a listing 1,000 reads. Rows are in shards, by folder.
- **A manifest that nothing names passes for a record, and spares from takedowns.** An edit saved the folder after each step, which would be 255 such records for a version. It now saves only what the last step reaches. Parts get no manifests.
- **The newest version's time for files from `put`** would make `aws s3 sync` skip a correction of the same length. The gateway bisected the versions, which [was wrong](bugs/time-goes-back.md).
- **Keys that differ only in their accents' spelling** are one path. `sync --delete` would write the one, and then delete it as the other. So S3 refuses the second spelling.
- **A version that is undecided may still be decided.** Made again, it would fail its own `If-None-Match`. The gateway announces the same version until it knows.
- **`s3s`** holds a whole form in memory before it checks who has sent it, takes unsigned `x-amz-` headers, and logs signatures when debugging. The gateway refuses the first two, and turns its log off.

## What trials changed

- Over HTTPS, boto3 sends its checksum in a trailer and no `Content-Length`. The first version refused that.
- `rclone check` compared 2,000 hashes of 2,001: a multipart ETag is no MD5. The gateway now reads each part back for the MD5 of the whole, and tells it to rclone. That is one more transfer beside the five of a write.
- Once in six runs of a test, the request after a refused one got `SignatureDoesNotMatch`. Its first byte was taken for the body that `Expect` had held back. Such a refusal now closes its connection.
- The first large trial failed. Its ten nodes shared a disk that stalled for minutes, and were demoted until the section had under five adults. aws gave the large file up. Later trials kept the nodes' folders in memory.

## Measurements

Each is one run, of the default build, on loopback with seven nodes and on a busy machine. Nothing was measured on home links.

Objects of 4 KiB, with everything on four cores. Each was read back at the second gateway, and none was wrong or refused. All rows but one are from within a name's first 500 versions.

| in flight | objects a second | versions a second | median, worst wait |
|---|---|---|---|
| 1 | 4.2 | 4.2 | 0.21, 0.94 s |
| 150 | 190, and later 157 | 1.4, 1.1 | 0.90, 2.40 s |
| 150, after those 500 | 155 | 1.05 | 0.93, 2.51 s |
| 75 at each of two gateways | 139, shared 44 to 56 | 1.9 | 0.88, 3.26 s |

A `GET` took 7 ms, and a listing of 1,000 keys 43 to 69 ms.

`aws s3 sync` with its defaults sent 10,000 files of 1 to 40 KB and one of 2 GB in 646 s and 1,021 versions. The gateway was killed once amid the large file. Two nodes died for good, and a third came back.
A second sync sent nothing, in 4 s. `rclone check` at another gateway compared all 10,001 hashes, in 11 s. The folder had the link that `put` gives, and `audit` found all 18,989 chunks. The gateway's memory
peaked at 641 MiB, with its cache. aws has ten files in flight, so after 500 versions it sends ten a second.

ceph's s3-tests at 5b39871: `test_s3.py`, less those marked `fails_on_aws`, `lifecycle_expiration` or `lifecycle_transition`, with one user and no clean-up between tests. Our buckets were granted beforehand. This was before the whole MD5.

| of 595 | passed | passed by it alone |
|---|---|---|
| Sectionstore | 172 | 36 |
| Garage 2.2.0, one node | 207 | 71 |

Of Garage's 71, most are for encryption, forms, lifecycles, or making and deleting buckets. Five have keys that cannot be paths. One sends a body of unknown length, and one reads a finished object by parts.

## The attack on the code

- **The cause of that `SignatureDoesNotMatch` is proved.** Of 600 refused writes in a row, 20 got it before the fix and 24 lost their connection. After it, none did.
- **aws hung for a minute after each empty file,** and failed with `'ETag'` if the connection's next request was a part. An empty body gets no `100 Continue`, and aws then keeps that answer's status for its next write. boto3 does not. Such a connection is now closed too.
- **The test of `aws s3 sync` could fail by chance too.** An object's time is in whole seconds, so a file that is sent in the second of its making is sent again: 2 of 12 tries. Rounding up would hide a correction, so the test's files are now a day old.
  The test of the deny list also assumed that a ready gateway has found each line's chunks, and now waits for that.
- **Rows were encrypted with a keystream of our own,** from BLAKE3, with the clock as its nonce and no tag. They now use ring's ChaCha20-Poly1305 and a random nonce ([since changed](s3-writes.md)), for about 20 bytes more each. With no cipher, a withdrawn folder's metadata would stay readable in shards that other folders need.
- **Races held.** For 50 s, six writers appended to one key with `If-Match` over two gateways, beside twelve with new keys and `put --into`. Pairs of nodes, or a gateway, were paused for 4 s of every 7.
  None of 601 acknowledged writes was lost, none of 183 refused ones took effect, and no read was stale or had another's ETag. No version stayed undecided for a minute, so that path has only been read.
- **Access held:** unsigned calls, another bucket's keys, presigned URLs of both kinds with another method, key or header or after their end, a bucket with a route's name, and a copy of a withdrawn file into another bucket.

## Three eased tests, and what they hid

Each had been changed to pass. Each is strict again, and an in-process test fails without each mend.

- **The second sync.** Times are now in milliseconds, so no file is backdated. Rounding up would hide a correction, and holding the answer until the next second would cost half a second a write. By reading, `aws s3 sync --exact-timestamps` now fetches files again, as aws gives them whole seconds.
- **The wait for a denied link hid a leak.** Until a line's chunks were found, a write of the same bytes into the collection was taken, and its new path then spared them for good. Such a write now waits, or gets 503. So a line that cannot be followed stops S3's writes.
  By reading, so can a line under a withdrawn folder of a name with very many versions, as all are read again for each new one.
- **The index** did take words back unprompted. The test has both orders now.

Two completions of one upload both succeed now: the later is not judged by its condition, and its failure counts only if the object is not there. A lock would not have covered a completion that timed out and was decided later.

A version is now saved from its record down, so a killed gateway leaves only a draft, which spares nothing from a withdrawal. That takes a round of writes for each level, three or more in place of one, and is not timed.
Guessing which stray pages are a version's would have cost writers nothing, but could take a real record down.

## Limits

Their tests are in [adopt/tests.rs](../crates/client/src/adopt/tests.rs).

- A `put` that is killed before its version leaves a folder that nothing names. That spared from takedowns, until [it was fixed](bugs/added-file-cannot-be-withdrawn.md).
- A purge of a folder that had filled over 30 versions deleted 2 of its 61 chunks. The earlier versions have other links at that path, and so spare. They cannot be told from the honest folder to which a thief has added junk.
  A purge of the thief's folder must leave that one whole, so the default stays, and the purge points to `--with-earlier-states`. With that option the steward names the path in all earlier versions of that one name.
  Other paths, other names and later versions still spare. Comparing the versions' grants would not do, as a thief has the honest grant. A folder of four versions lost 2 of its 5 chunks without the option, and the rest with it.
