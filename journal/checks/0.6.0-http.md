# An independent test of ranges, conditions and S3 in 0.6.0

It ran on six real nodes, with two gateways behind the guide's nginx.

## Found and mended

| find | mend |
|---|---|
| **Two versions were joined,** 8 times in 8, if a download began at a gateway that had a correction, and went on at one that was up to 2 s behind. A gateway without a quorum redirected such a resume to its older version. | A later part waits for [a quorum's word](../ranges.md). All 8 then got 412. It costs a round trip to the elders. |
| **`rclone sync` emptied a mirror and exited with 0** if its `:http:` URL had a query, such as a browser's `?view`. | It is refused too. rclone puts a slash after the query, which tells it from `copyurl`. |
| **Each plain read took a second** while a new gateway read a busy name's versions, only to choose `Accept-Ranges`. | A file of up to 8 MiB waits 5 ms. |
| That gateway read the versions' records one after another: a round trip for each, and so hours for a busy day. | It reads them in runs, side by side. |
| `If-None-Match: *` with a range beyond the end got 416 on the public routes. | It gets 304. |

A new gateway, on a name with 1,625 versions of that day, on loopback and a busy machine. The mended program was an unoptimised build.

| | 0.5.0 | before the mends | after, in two runs |
|---|---|---|---|
| the first three plain reads | 10, 16, 4 ms | 1,007, 1,007, 440 ms | 11 to 20 ms, and 10 to 20 |
| the first later part, after | 0.1 s | 2.5 s | 2.2 s |
| later parts after that, median | 2 ms | 1 ms | 4.5 ms |

So a first range is still slower than in 0.5.0, which looked at the history only for wget and rclone. Slow links were not timed, as the set-up for delays failed. A test with delayed chunks shows the runs.

## What held

- curl, wget and aria2 resumed an unchanged file, and failed on a corrected one. New downloads were whole. ffmpeg and Chromium's player sought in an unchanged MP4, and Chromium in a corrected one too.
- 3,600 drawn mixes of conditions and ranges agreed with a model of RFC 9110, on S3, by name and by number, but for the 416 above and S3's `HEAD` with a range, which gets 200.
- Read-only keys were refused 17 calls that write or look into uploads, and took the reads. Preflights and errors had CORS's headers.
- aws, boto3, s3cmd and restic did their ordinary jobs, and rclone mirrored with read-only keys through nginx.
- After a noted `restore`: S3's times, purge, audit, `get --mirror` and `rescue`, and 0.5.0's nodes, `put`, `mv`, `restore`, `withdraw`, gateway and `rescue`.
- The earlier reproductions of the gateway's bugs passed, where they need neither the old deny list nor rclone's `:http:`. That of large ZIPs was not run.
- A node, a gateway and `put` each aborted when a preloaded library made one call to the clock fail in a background thread.

**Not mended.** rclone's `:http:` still takes the network's own pages for an empty folder. They never had files to mirror. Chromium's PDF viewer was not tried.
