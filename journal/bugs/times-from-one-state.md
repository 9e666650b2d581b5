# S3's times moved, so a sync skipped corrections

**Fixed.** An independent test of the gateway found the first six. The seventh was recorded in the journal, and the seeded test found the last two.

| how it showed | cause | fix |
|---|---|---|
| An undone withdrawal dated every file anew. | The new note was paired with the old takedowns. | Both come from one set of notices, and a result that they have shaped is dropped when those change (`s3/calendar.rs`). |
| So did one start in eight. | The takedowns were taken before they were current, and withdrawn pages passed for lost ones. | The same, and a read waits for current takedowns. |
| A long upload was dated after 256 deletions of other keys. | The search among deleted objects had that bound. | It has none. It goes on over several tries, so other writes do not wait for it. |
| A slow clock turned a time back after `rm` of a folder. | The rows in the folder were not looked up. | They are, up to 10,000 entries. |
| And after a `restore`. | The dropped row of deletions was passed over. | It is followed. |
| A new key got the time of a fast clock's removed folder. | That time counted for every path under the folder. | The path is looked up in the folder. |
| A full temporary disk, or a version that was out of reach for 30 s, dated every file anew. | Not knowing counted as a change. | Requests get 503. A chunk counts as lost only if every member says that it lacks it, and then only its folder is dated anew. |
| A time that a `restore` had kept was forgotten when its folder went. | Dropped rows were not looked up for a folder. | They are. |
| A write could be earlier than a file that had come in a hidden version. | The note had no time for the paths that it leaves out. | It has one for all of them, under an id that earlier gateways pass over. |

Comparisons that run side by side now hold 7,812 differences each, where each could hold 250,000.

**Tests.** `s3/tests/clocks.rs`. [Its results](../dates.md) include what is still open.

**Cost.** We listed a bucket of about 1,470 keys that the last release had made, with a withdrawal, a moved and a removed folder, and a slow clock. It had the same times as before. A new gateway's first listing took 200 to 220 ms of processor time, against 180 to 220 ms, and later ones 59 to 64 ms, against 55 to 61. That is three runs each, of development builds on a busy machine, and not in turn. A small `put` took 0.15 to 0.18 s, against 0.14 to 0.15 s for the last release's own build.

A bucket is closed while an earlier `put`'s pages are out of reach, if the gateway has not compared them yet. After a start, a gateway also reads the rows of each folder that `rm` or `mv` has taken away.
