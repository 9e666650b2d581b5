# A mirror needs no network to keep what it has

A mirror makes a lost page again from its own rows, as a folder's pages follow from its entries. Where it cannot, a file's row stays until some plan has the file, or its folder is withdrawn.
A version of which it has nothing is passed over, and its neighbours are compared.

## The problem

[The first design](mirror.md) planned each folder from the network alone. An independent test deleted one page from every node, and the next `rm` or `mv` made the mirror give up the last copy of a box.

## Options

These were reasoned, and only the last two were built.

| | why not |
|---|---|
| Store every page that is read. | S3 makes a version for each few files, and each has its own pages. Earlier mirrors have none, and withdrawn pages would need erasing. |
| Store each folder's link in its row. | It changes the index, and earlier mirrors would need the network to learn them. |
| Only hand the dropped rows down to `NAME@N/`. | The files stay, but every later run fails, and a renamed box is in `NAME@N/` and not in `NAME/`. It is kept for the folders that the mirror has only in part. |
| **Build the pages from the rows, when the network first fails to give one.** | Chosen. It stores nothing, and a page's hash shows whether it is right. |

## Smaller decisions

- **The mirror compares versions with its own walk.** The library's `diff` fails at an unread page, or calls the whole folder different. One lost page of a large folder would then have doubled it.
- **All of a name's plans and versions are stored at once.** In batches, a kill could come between dropping a row and giving it its next place.
- **An absent version stops only its own citations.** That needs a third word in `LEFT-OUT.txt`. Its lines keep their shape, so a program that follows the earlier rule stops too early, and is never wrong.
- **A version with a lost page is taken up, and one that meets an outage is not.** Waiting for a lost page would stop the mirror until staff act. Going on in an outage would replace a whole version with half of one.
- **The lists are held back by adding to `LEFT-OUT.txt`.** Writing all lists before the first move would list a version while `NAME/` has the old files. Writing them only afterwards lets a withdrawn file's citation fall through to its correction.
- **A file moves only to the path that it had,** in whichever version's folder. That one rule spares renames the shelf, and leaves a withdrawn folder its shared files.

## Wrong guesses

- Making the new folders before the old ones go failed on exFAT: FUSE remembers for a second that `Bag` has answered as `bag`. Such names are not tried early.
- A page of the *later* version that could not be read seemed harmless, as the earlier folder only gets too many files. Failing each call in turn showed that the run then succeeded with another result. It now names the page, and fails.
