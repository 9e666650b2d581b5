# Unfinished S3 requests filled a gateway's memory, and its cache left uploads no room

**Both are fixed.** Found by an independent test of the gateway.

## Read-only keys took gigabytes

150 unfinished DeleteObjects with read-only keys, which may be published, took 1.2 GiB with `--buffer-mib 64`. They now take 4 MiB.

**Cause.** `s3s` gathers a call's XML before the call is made, and so did we. Rights were checked only then, and no memory was reserved.

**Fix.** No body is read beyond 8 KiB unless its call has been allowed more. DeleteObjects and CompleteMultipartUpload are once their keys may write to the bucket, and memory is reserved from S3's quarter of the buffers. That also bounds CreateBucket, which any keys may call.

**Cost.** A long list of keys or parts may wait for memory behind uploads, for up to 30 s.

**Test.** `a_long_body_is_not_gathered_unless_its_call_is_allowed_one`.

## A full cache failed multipart uploads

On a disk with under 2.5 GiB free, parts got 500 once readers had filled the cache.

**Cause.** The cache left a tenth of the room that it found at its start, and a part needs 256 MiB beside it.

**Fix.** The cache looks at the disk every second, and deletes chunks if its room has shrunk. With `--s3` it leaves 1.25 GiB free, so parts of up to 1 GiB find room at once, and it gives way as they arrive.

**Cost.** With `--s3`, a disk with less than that gets no cache. What the cache deletes for room is not chosen by use.

**Test.** `it_gives_way_as_the_disk_fills_and_leaves_room_for_uploads`.
