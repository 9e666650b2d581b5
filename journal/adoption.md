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

[docs/takedowns.md](../docs/takedowns.md#records-without-a-name) has the table. A file of up to four chunks, or a record that lies wholly inside another, has no manifest that the search could find.
On a network that 0.3.0 had filled, a purge of a folder destroyed a small file that another grant had saved before. These were weighed:

| evidence | verdict |
|---|---|
| A loose chunk may be the rest of a file whose first chunk is being purged. | Nothing ties the two together. Every old upload leaves loose chunks, so to keep what they might share would end all purges, and a refusal would be overruled by habit. The purge counts them in a warning before the root signs. |
| A loose chunk is as long as the purged file's last. | All scans of one size have that, and two files that differ in length do not. |
| **A copy keeps the stamp of the grant that saved it first.** | Chosen. A purge keeps what four copies show to be another grant's. That stops a publisher who copies a record into his junk, and saves a gateway's upload from a purge of a collection. |

Stamps show nothing if one grant saved both, or if the purged record came first. One keeper who helps the publisher can show that publisher's stamp, as the first own stamp settles a chunk: to wait for four
would cost a timeout for each chunk while nodes are off. The grants are noted with the withdrawal, or a second purge would find the top chunk gone and delete the rest.

A withdrawal has to choose too. A scan that was saved by itself, and then in a box, now stays readable when the box is withdrawn. The command shows the link. The other choice lets a publisher have any record hidden by copying it.

## The attack on the code

| tried | outcome |
|---|---|
| A box shares `bagit.txt` with a collection, and its scans with two records without a name. | One example was shown, which could be the harmless one, and no command shows an unlisted record. Now a warning names the records and their shares. |
| A draft spares from a purge. | It was shown under the number of a version that is another's, so it could not be withdrawn. Now its link is shown. |
| A listed link leads nowhere, by loss or by malice. | Every withdrawal was refused without `--force`, for good. A withdrawal now passes over what no member has. A purge still refuses. |
| A thief's register has unreadable pages. | Each had to be given up, even with all his work withdrawn. Now his register raises no doubt. |
| The library saves a record that shares a withdrawn chunk. | The purge spares the chunk, and now says that `--undo` gives it back. To release it unasked would let any publisher end a withdrawal. `put` refuses such a record. |
| Four of nine nodes upgraded. | `withdraw` and `purge` spare, `suspects` counts the old nodes as silent, and `adopt` fails with the reason. Once all are upgraded, a second `adopt` finds nothing. |
| Two of nine nodes frozen, and then two more. | A withdrawal took 2.7 and 4.3 s to show its effect, where 0.3.0 took 1.3 and 1.4 s (one run, on a busy machine). The purge went on once the section had removed sleepers, so a manifest that only removed nodes have spares nothing. |
| The outside check's `purged`. | It failed in one of four finished runs, at a load of up to 279: the keeper on 20 KB/s had its copy 24 s after it woke, and not at 46 s. 0.3.0 passed two of two, at a load of up to 113. The cause was not found. A keeper logged that it was cut off in two of the four runs, and in neither of 0.3.0's. |

## Cost

Five nodes on loopback, on a busy machine, one run each. The old program had saved the records. The large case adds an unlisted folder of 30,000 small files.

| | 0.3.0 | now, three small folders | now, large |
|---|---|---|---|
| `withdraw` | 0.1 s | 0.1 s | 1.9 s, and 0.4 s once adopted |
| `adopt` | | 0.1 s | 2.4 s |
| `purge`, without its wait | 0.05 s | | 2 to 3 s |

No command took over 42 MB. At 60 million chunks each search fetches about 24 GB of lists (calculated, with eleven copies), so an urgent withdrawal there needs `--force`.
Asking each member only for the addresses that it is closest to would cut that, and was not built.

## The exact rules and bounds

These hold in 0.4.0. [docs/takedowns.md](../docs/takedowns.md) has what users need of them.

`put` and gateways *list* each link in their grant's register. Records that 0.3.0 or the library has saved are unlisted, and so is one whose note is still on its way. Every
withdrawal and purge searches for those too: it asks all members what they store, and reads the small chunks that nothing known reaches. Whole or half written, what it finds spares.

Chunks do not say who was given a link to them, so the search cannot tell these apart:

| | what happens | what to do |
|---|---|---|
| An unlisted record that lies wholly inside what is taken down, and a mere part of that | It is withdrawn too, and purged unless another grant had saved it first. | Adopt first, or give `--spare LINK`. |
| An unlisted file of up to four chunks, and its chunks: only its link ties them together | The same goes for a chunk that it shares. `adopt` lists each unshared chunk as a file, and a purge warns while there are such chunks. | Give `--spare LINK`, or `put` it again. |
| A finished folder of an interrupted `put`, and a record | It spares, and `adopt` lists it for good. | Withdraw the link that is shown too. |
| An unlisted record whose top chunk is on no member just now, and none at all | Its subfolders and large files spare, and its other files do not. | Purge while no outage is going on. |
