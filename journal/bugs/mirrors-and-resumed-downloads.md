# Wrong bytes through ordinary HTTP tools

**Since 0.6.0, [one rule](../ranges.md) has replaced what this says of rclone and of resumed downloads.** An independent reading agrees with the two limits that are left. An rclone with another `--user-agent` sends what any program sends, and a resume after a day looks like a seek. The rest is history.

`/upload` refuses a body that may not be the whole file, and checks every checksum that it is given. rclone gets a date that stands for a file's content, and wget is
sent to the numbered URL. Nothing can stop `curl -C -` from joining two versions at an unnumbered URL, so only numbered ones are offered.

## Uploads

`curl -C 2000000 -T` saved the last megabyte of three, `curl -F` saved the form, tus's opening request saved an empty file, and a wrong `Content-MD5` was ignored: each with 201.

| option | verdict |
|---|---|
| Unwrap forms and gzip | No. It adds two parsers, and `Content-Encoding: gzip` on a `.tar.gz` is as often a mislabelling as a wrapping. |
| Allow only known headers | No. Proxies and tracing add their own. |
| Refuse the headers that speak of parts, and any query | Chosen. Browsers' uploaders each number their pieces in other words, and `/upload` never had a query. |

The checks end the body's stream with an error, so the last chunk and the manifest are never saved. `curl -d` cannot be caught: it drops line ends, and sends the headers of `--data-binary`.
A revoked grant gave 503 because every error of the client that had no status of its own did. It now gives 403.

## rclone's mirror

rclone 1.60's HTTP backend has no hashes. It compares lengths and `Last-Modified`, which the gateway did not send, so "1884" stayed after it became "1885".

| `Last-Modified` | verdict |
|---|---|
| The version's time | The first guess. But the guide mirrors `/a/LINK`, which has no time. And each version would have all files fetched again. |
| When the path last changed | No time for links either, and a walk through the history for each file. |
| Now | Right bytes, but each run fetches everything. |
| Made from the content, for everyone | By reading, `wget -N` and `curl -z` would keep the old file whenever the new date is earlier: half of all corrections. Today they fetch it. |
| Made from the content, for rclone alone | Chosen. It fetches just the files that differ, also after going back a version. It misses one correction in 2²⁸. |

Only rclone's answers have `Vary: User-Agent`, as that header on every file would split a shared cache by browser. So such a cache can hand rclone an answer without a date.
`rclone check` still compares only lengths, and no header changes that. The guide's wget command fetches everything again, with and without `-N`, and is right.

## Resumed downloads

A file of 3 MB was cut after the first, corrected, and resumed.

| tool | before | after |
|---|---|---|
| wget 1.21, retrying by itself | spliced | the first version, whole |
| `wget -c` or `curl -C -`, run again at `/c/NAME/path` | spliced | spliced |
| `curl -C -` at `/c/NAME@VERSION/path` | whole | whole |

| option | verdict |
|---|---|
| Ignore the range and send 200 | By reading, wget skips the bytes that it has, and still splices. |
| Refuse an open range without a validator | `curl -C 100` and `curl -r 100-` send the same request, as do media players. Ranges at `/c/NAME/path` are promised. |
| Remember what each address began to read | It fails with two gateways, a restart or a shared address, and refuses viewers wrongly. |
| Redirect to the numbered URL | A second run asks for the first URL again. But wget's retries within one run stay at the second, so wget gets this. |
| Numbered links in the plain listing | rclone and `wget -np` follow only links below the listing's URL, so mirrors would be empty. The listing names its numbered URL above the rows. |

Pages already led only to numbered downloads. The guide no longer offers `/c/NAME`.

## The attack

By someone who did not write it.

- **Uploads are no slower.** One run had shown 2.05 s against 1.22 s for 50 MB. Five alternating runs with new bytes, each release on six nodes of its own in memory, gave 0.32 to 0.47 s, and 0.33 to 0.55 s for 0.3.0.
- The guide's wget and rclone commands, aimed at `/c/NAME/`, mirror names with spaces, `%`, `?`, `#`, `:` and accents, and take up a correction of the same length. wget keeps a file's name after its 307.
- Each of the eleven new unit tests of uploads, downloads and pages failed with its fix taken out.
- A text's encoding had shortcuts of our own for byte order marks and UTF-8. The libraries do both, so the shortcuts are gone.
- By reading, the 307 leads to a path from the host's top, as all our redirects do. So wget cannot fetch `/c/NAME/path` through a proxy that serves the gateway under a folder and leaves `Location` alone.
