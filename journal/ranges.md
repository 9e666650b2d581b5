# One rule for ranges, and no invented answers

At `/c/NAME/path`, a file that was replaced within a day gives no later part without a validator, whoever asks. rclone's HTTP backend is refused, and mirrors use S3 or `get --mirror`. The gateway remembers nothing about addresses.

**The problem.** curl, wget, rclone and players resume at the URL that they began with, and send no validator. 0.5.0 guessed from each address's last requests whether a range continued another file. Two readers at one address, or one reader at two gateways, broke the guess both ways: six bugs in two releases. rclone also takes a failed `HEAD` for a missing file, so 0.5.0 invented a 200 for it, which then misled `rclone check`.

| option | why not |
|---|---|
| No ranges without a validator at any unnumbered URL | `wget -c` and ffmpeg's seeks would fail on unchanged files too. |
| The writer stores when each path changed | Old gateways' writes make the table stale, and it tells names that were purged. |
| WebDAV for rclone | A third format of listing, where S3 serves already. |
| Treat rclone as any other program | In an outage, `rclone sync :http:` emptied a mirror and exited with 0. |

**Finding replaced files.** 0.5.0 looked the path up in every version of the day, for each file, but only for wget and rclone. Now every read needs the answer, for `Accept-Ranges`, and S3 makes up to 86,400 versions a day. So each version is compared once with the one before it, and a request looks only into those that changed its path. A name that is a day old costs nothing. A whole read runs beside the lookup. It waits a second for it at most, and for a file of up to 8 MiB only 5 ms.

A new gateway's first later part on a busy name cannot be as quick as in 0.5.0, which did not look, and joined versions. Any one of the day's versions may have had another file there, so each must be read.
For 1,000 versions in memory, with a delay on each read, that takes 200 round trips with 16 comparisons at once, and 153 with 64, which is what we use. The rest is the walk over the records. A validator or a number needs none of it.

**A wrong guess.** We meant to refuse only rclone's listing. But its date, which stood for the content, was an invented answer too, and without one `rclone copy` of a single file would pass over a correction of the same length. So its `HEAD` is refused as well. rclone shows only the status line, so the advice is there.

**The trial,** on real processes, once each. None joined two versions.

| program | unchanged file | corrected file |
|---|---|---|
| `curl -C -`, `wget -c`, `aria2c -c -x4` | resumes | fails, and keeps its part. A new download is whole. |
| ffmpeg, seeking in an MP4 | works | fails, as it goes back to the first URL. It works by number. |
| Chromium's player | plays and seeks. If the file is corrected meanwhile, it stops with an error. | plays and seeks, and stays in its version through another correction |
| Chromium's PDF viewer | works | works |

**A gateway that lags.** [An independent test](checks/0.6.0-http.md) began a download at a gateway that had a correction, and resumed it at one that had yet to hear of it. The rule looked only backwards, so the two were joined. A later part without a validator now waits for a quorum's word from after its request, as S3's reads do, and shares their rounds.
Waiting for the next round in the background would have cost each seek up to 2 s. Without a quorum such a part gets 503, as the last version seen may be older than the download's.

**What stays.** A resume over a day after a correction can join two versions, as at any web server. A withdrawn version cannot be compared, so its files count as replaced for a day, unless this gateway has served them from it. Counting them as unchanged would join a thief's bytes to the restored ones. An rclone with another `--user-agent` cannot be known.

**Conditions.** `conditions/` judges them for S3 and the public routes, whose two copies had differed on weak tags. The `headers` crate did not serve: by its source it drops a suffix range that is longer than the file, takes no tag without quotes, which S3's programs send, and brings a second `sha1`.
