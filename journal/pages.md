# Pages for readers

A browser gets a folder 200 entries at a time in natural order, and any other program gets it whole. Each page reads all of its folder's manifests
afresh, and keeps only the entries that it shows. So there is no index to bound or to invalidate, and a folder of 100,000 files takes about a tenth of a second.

## The problem

Readers got an operator's dashboard, and then bare names in the order 1, 10, 11, 2. A folder of 20,000 files was one page of 5 MB. Manifests are sorted by
their names' bytes, and that cannot change, as the same bytes must keep the same link.

## Natural order

| option | for | against |
|---|---|---|
| **Scan for each page** (chosen) | About 400 entries in memory for any folder. The deny list is judged afresh. It works without a cache. | The time grows with the folder, and a record's page pays it too, to find its neighbours. |
| A sorted index of each folder, in a cache | Numbered pages, and next to no time once it is built. | An estimated 15 MB for 100,000 files, so a limit, and a second way to list what is beyond it. |
| Sort in the browser | Nothing in the gateway. | It needs scripts, and all 100,000 names. |

Only the scan was built, as it met the aim of 300 ms. Chromium, from the request to the page's `load` event, with 100,000 files in one folder, a debug build, seven nodes on loopback and the machine
overloaded twice over (`cargo test -p sectionstore --features system-tests --test system 100_000 -- --nocapture`, two runs):

| page | ms | sent |
|---|---|---|
| the first, from a cold gateway | 380, 400 | 5.2 kB |
| the last | 137, 145 | 4.5 kB |
| filtered | 73, 122 | 3.9 kB |
| a record in the middle | 96, 124 | 3.8 kB |

The first page from a warm gateway took `curl` 76 to 110 ms in six tries, and was 5.0 kB.

At that rate a folder of about 250,000 files misses the aim, and an index would then be worth its cost.

A page is named by its first entry (`?from=`), so there is no "page 17". The filter is the way to jump.

The order is a key of bytes for each name, in place of the `alphanumeric-sort` crate's comparison. Readers expect neither case nor accents to matter, a record's forms
(`7.tif`, `7.jpg`) must stay together, and paging by "the next 200 after this" skips entries unless the order is total. Reading ahead uses the same key.

## Who gets pages

rclone reads one page for each folder and drops links that have a query, so it would silently copy 200 files. Neither it nor wget asks for `text/html`, and every browser does. So
that header decides, with `Vary`. The whole listing is compressed piece by piece, as `pigz` does, since a compressor for each of 8,192 stalled readers would take more than the whole budget.

## Smaller decisions

- **Pages are never immutable.** They change with the deny list, and must say when a later version exists. Images on them are fetched by version number, and so are cached for good.
- **Only the collection is cited under the archive's title.** Anyone with a grant can save a folder, and open it through the archive's gateway.
- **No thumbnails.** They need decoding, or 200 whole images. A folder's `About.txt` is shown above it, and is all the description there is.
- **Deep zoom is a [recipe](../docs/deep-zoom.md).** A pyramidal TIFF is one file of whole chunks, where Deep Zoom tiles would be thousands of small ones.

## What failed

The recipe's first draft showed nothing: `getAllTileSources` throws unless it is given options, even empty ones. Only following it in a browser found that.

The pages pass axe-core's rules at two widths. Nobody has tried them with a real screen reader, nor in Firefox or Safari.

## The exact rules and bounds

These hold in 0.4.0. [docs/http.md](../docs/http.md) has what users need of them.

- Files that differ only in a known extension are forms of one record. Its page offers them all, says if a later version has changed any, and "next" leads past them. An image that browsers cannot show
  is stood in for by a form that they can. The gateway decodes no images.

- A folder is sorted once and kept. With `--cache-mib 0`, or above about 1,400 entries for each MiB of it, each page reads all manifests of its folder instead: about a tenth of a second for 100,000 files that are in the cache. If they take over 5 s, a record's page goes without its neighbours.

## Deep zoom

`cargo test --features system-tests --test system deep_zoom -- --nocapture` follows [the guide](../docs/deep-zoom.md) in Chromium, with a master of 12,000 by 9,000 pixels.
Opening the whole map and zooming in to full size took 1.7 MB of the pyramid's 30.
