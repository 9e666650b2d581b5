# Names with accents

A folder keeps the bytes of the names that it was given, so the same files have the same link as before. Every lookup matches all canonically equivalent spellings, and the exact one wins.
In a large folder, a lookup opens only the pages whose range of names has room for some spelling.

## The problem

A Mac stores `ü` as `u` and U+0308, and a keyboard types U+00FC. On bbedf5e5 the typed URL gave 404, a correction with `put --into` made a second `Müller` beside the one with the old scan,
and a deny line missed the record.

## Options

| option | why not |
|---|---|
| Normalise names on saving | The same files would get other links, and stored folders would still not match. |
| Sort pages by the normal form | It changes the format of folders. |
| Read the whole folder on a miss | Over 1,000 pages for the test's 50,000 names, and any reader can ask for a name that is not there. |
| Try the name as given, composed and decomposed | Three lookups, and my first thought. It misses mixed names, as a Mac's name with a typed ending, and Vietnamese as Windows types it, which is in neither form. |
| Try every spelling | A name with ten accents has at least 1,024. |
| **Open the pages that have room for a spelling** | Chosen. |

An index page gives each page's first name and the next page's. `fits_between` follows those two bounds a character at a time, and asks which characters can come next in some spelling.
The library gives decompositions and the classes of accents, and a table of their inverses is made on first use. In the test's folder of 50,000 names in 16 spellings, a name that is given
as it is stored reads 3 pages, as before, and any other at most 16. A folder that was made to be slow is given up after 256 pages.

I assumed that a name in ASCII has one spelling. `K`, `;` and the backquote have others: the Kelvin sign and two Greek marks. A test checks that there are no more.

## Twins

bbedf5e5 stored folders with both spellings, and a Linux disk can have them.

- **Reading** takes the exact spelling, so both stay reachable and `get` fetches both.
- **`put` of a folder with twins** saves both and warns. To refuse would stop a fetched folder from getting its link again.
- **An edit** changes one twin, and warns if the path leads to several. Changing all would leave no way to merge them.
- **A deny line or a withdrawal** stands for each stored path that is a spelling of its own. Matching paths alone was not enough: the other twin's file stayed served by its own link.
- **`get` over an earlier copy** renames an entry that is spelt otherwise there. Else a mirror on Linux gets the twin that the collection was spared.
  A lookup for each such entry took 21 s for 20,000 files, against 0.6 s with nothing to rename. So the folder is listed once instead: 1.9 s against 1.6 s, on a busier machine.
- **`diff`** pairs a removed and an added name that are spellings of each other, so a folder that comes again from another system is no large removal.

Letters that only look alike, and upper and lower case, stay different names.

## The attack

Once one twin is gone, its path leads to the other. So `rm A A/letter` removed the other twin's letter too, and `restore` of a removed twin replaced the one that was left. `rm` now fixes its paths before it removes any,
and such a `restore` is refused. A second run of the same `rm` does remove the other twin, as nothing tells it from a first run: the first run warns, and earlier versions keep both.
`mv` of a file to another spelling of its own name said "remove it first". A twin's own link was served while the page with that twin was unavailable, as the line counted as followed.
