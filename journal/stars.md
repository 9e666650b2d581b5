# `word*`, and one hit for each sheet

**The problem.** In an independent test, `feather*` found nothing, although Featherstonehaugh was there. A sheet with ALTO and plain text made two hits, each named by a file's path.

## How a star is expanded

| option | why, or why not |
|---|---|
| Collect 50 words, and search for each | The first plan, not built. Misread words would fill the 50, so most searches would be incomplete. A search in one volume would be cut by the words of all others. |
| **A range of each segment's dictionary** | Built, with tantivy's own query. It takes 50,000 words of a segment, and no word leaves the index. Every hit scores the same. |
| `PhrasePrefixQuery` within phrases | It takes a star only on the last word. `RegexPhraseQuery` takes any, and is used for up to 5,000 words. Beyond that the star is dropped, and the answer says that it is incomplete. |

Snippets and transcripts need no list either. Their tokenizer turns each word that begins with `feather` into `feather*`.
Whether a star was cut can depend on words in withdrawn texts until those are erased. That tells one bit about 50,000 words, and never a word.

## A million pages

The index alone, without a network: all that a search asks of it, and 51 snippets. 1,007,616 different pages have 250 words each, drawn by their frequencies from 289,000 English words. One word in 20 has one or two wrong letters.
That gave 1.6 GiB in 11 segments, with 85 MB of dictionaries. Each row has 100 searches, drawn as words occur. These are wall times in ms, of three alternating runs of the tests' build on a crowded machine.
[The patch](patches/stars-among-a-million.patch) has the program.

| search | p50 | the slowest | the slowest, if each read is checked |
|---|---|---|---|
| a whole word | 41 to 43 | 74 to 75 | 68 to 80 |
| five letters and a star | 41 to 43 | 61 to 64 | 78 to 109 |
| three letters and a star | 56 to 58 | 104 to 106 | 213 to 260 |
| two of those | 77 | 144 to 153 | 300 to 367 |
| a phrase whose second word has a star | 39 to 42 | 90 to 102 | 94 to 101 |
| `con*` | | 114 to 129 | 245 to 336 |
| 16 common starts, which is cut | | 377 to 442 | 1,148 to 1,394 |
| `"of the*"` | | **985 to 1,113** | 880 to 1,221 |

None of the drawn searches was cut. **The aim of 500 ms is missed for a phrase of the commonest words.** `"of the"` itself takes 333 to 370 ms.

The index compares a block of 32 KiB with its checksum for each read, and a star makes thousands of reads in one block. Now one query compares each block once. The last column is without that.

## One hit for each sheet

The index could note each file's sheet. But a corrected table would then change files that have not changed, and a table's takedown would have to be erased from them.
So hits are grouped as their paths are followed, by the table of the version that is asked for. A page already follows all hits before it, so no sheet comes twice.
If a table does not come within 5 s, its files are plain hits.

On five nodes on loopback, 50 hits in 50 volumes of 100 sheets took 113 ms, and then 10 to 14 ms. The twentieth page of hits took 69 to 94 ms.

A trial with `prepare`'s output showed that `sheets`, `files` and `images` found every sheet, as words of their paths. Those names, the table and the note now give no words.
A METS file stays an ordinary text: one hit for a volume, by its title and description, as attributes are not searched.

## PAGE XML

It states a text for a region, its lines, their words and their glyphs, and snippets had each word up to four times. The lines count now, as people correct those. Regions come in the file's order, and `ReadingOrder` is not read.
