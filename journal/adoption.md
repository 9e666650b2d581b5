# Takedowns and records without a name

Every withdrawal and purge spares the records that registers list, and searches the stored chunks for unlisted ones. A purge refuses unless it can be sure, and a withdrawal warns.
Only `steward adopt` lists what the search finds, because a listing is for good and the search can guess wrong.

## The problem

Two plain `put`s shared `bagit.txt`. After one was purged the other could not be fetched or put again. The documents said to give `--spare` for each link that matters, and nobody knows them all.

## The design that was attacked

"Find the chunks that nothing listed reaches, and list the records among them. A purge does that first." These attacks were made by reasoning, before any code.

| attack | what it would have done | the answer |
|---|---|---|
| `mv` and `rm a b` save the folder as it is after each step. | Such a page is in no version and holds nearly the whole collection. One `mv` in the past would have spared everything from every later withdrawal. | A stray that is a version less some of what the next version has removed is a *leftover*, and is no record. |
| A publisher loses a race. | The same, by the loser's top page. | Its version record is stored too, and names it. It spares as an earlier version does. |
| A version comes during the search. | The same. | Members are asked first, and names are looked up afterwards. |
| A purge adopts while a `put` is running. | The finished subfolders would be listed for good, and spare from the withdrawal of their own parent. At 2 TB a day some `put` is always running. | A purge finds and spares, and lists nothing. That is as safe, and needs no write. |
| A file of three chunks has no manifest. | Its chunks are adopted as three files, which spare it from its own withdrawal. | An adopted piece does not spare from a withdrawal of its file, unless that file is listed by a publisher. |
| `--written-by` meets the thief's register, or his adopted junk. | It would cover nothing. | His register is passed over, and so is an unlisted or adopted record whose top chunk he has stamped. |
| A small file has the bytes of an unlisted record's top page. | The page counts as reached, and the record is never seen. | Marks tell "opened" from "named as data". A purge and `adopt` read every small file. A withdrawal does not, as it is urgent and can be undone. |
| A member invents addresses, or lengths. | Every purge is refused, or a manifest passes for a large chunk. | The least length counts. A failed read stops a purge only if four members list the chunk, and a member is dropped after 128. |
| Members are off or trickle. | The search never ends, or misses a record. | It goes on without three of a section. With four silent, a purge refuses. |
| A gateway has acknowledged a small file, and not sent its note. | No manifest shows it. | A purge waits until the withdrawal is 35 s old. |
| 60 million chunks. | A set of their addresses takes over 3 GB. | 62 bits of a keyed hash and two marks make 480 MB (calculated). The addresses go to a temporary file. |

## Wrong guesses

- That a named withdrawal's path could simply hold in strays too. A leftover has the box as it was then, so one file added later makes another link, and the leftover spares all the rest.
- That the leftover of an edit could be replayed. `rm` goes through its paths in the order in which they were typed.
- That adopted records could count as unlisted, so that a wrong guess is harmless. Then a folder that is saved later and holds one whole would take it along, which is the main reason to adopt.

## What cannot be told apart

[docs/takedowns.md](../docs/takedowns.md#records-without-a-name) has the table. Until it is adopted, any publisher can put an unlisted record whole into his junk, and a purge of that deletes it.
Comparing the stamps of a part and of its parent might show that another grant saved the part first. That was not tried.

A withdrawal has to choose too. A scan that was saved by itself, and then in a box, now stays readable when the box is withdrawn. The command shows the link. The other choice lets a publisher have any record hidden by copying it.

## Cost

Five nodes on loopback, on a busy machine, one run each. The old program had saved the records. The large case adds an unlisted folder of 30,000 small files.

| | 0.3.0 | now, three small folders | now, large |
|---|---|---|---|
| `withdraw` | 0.1 s | 0.1 s | 1.9 s, and 0.4 s once adopted |
| `adopt` | | 0.1 s | 2.4 s |
| `purge`, without its wait | 0.05 s | | 2 to 3 s |

No command took over 42 MB. At 60 million chunks each search fetches about 24 GB of lists (calculated, with eleven copies), so an urgent withdrawal there needs `--force`.
Asking each member only for the addresses that it is closest to would cut that, and was not built.
