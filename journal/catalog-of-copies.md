# The steward's folder has a catalog of the copies

Commands find a purge's copy through a catalog in the steward's folder, and never by the number in the copy's own index. An entry stays until the copy is forgotten, so later purges leave what its undo needs.
A copy also has its records' shared chunks, up to a bound, and who had saved the others.

## The problem

[The copy](purge-copies.md) was to end the losses of purges. An independent test of the steward's commands then found seven more, and `--forget` refused in none.
Three had one cause: all that the folder knew of a copy lay in its withdrawal, which an undo removes, a backup lacks and a second purge overwrites.

## How a copy is known

| option | verdict |
|---|---|
| Compare the copy with the folder's withdrawal of that number, and refuse if they differ | The other record's copy could then never be undone from this folder. |
| Renumber the copy's own index | Another steward's folder may go by that number, and the disk may be read-only. |
| Know a copy by its set of chunks | A purge that is undone and repeated onto a second disk looks like one disk that has moved. The first would be forgotten. |
| **A catalog, and a random id in each copy** | Chosen. Each command learns of the copies at hand. One whose number is taken gets a new one in this folder alone. |

A folder cannot tell what a number once meant if that withdrawal is off its record, as after an undo under 0.6.0. Such an entry is *doubtful*, and `--forget` needs `--copy` for it.
The seeded test found at once that a second copy of the same withdrawal took its number from a doubtful entry, and lost the doubt.

An entry can outlast its copy: the disk is lost, or another folder has forgotten it. It then only protects. `--forget --no-copy` ends it.
We weighed dropping the entry before the files are deleted. A failure in between would leave a copy that staff may not hold and that nothing names.

## Shared chunks

We first meant a whole copy to replace the list of what it relies on. But an undo must not restore what a later `--no-copy` has taken, so the list still has to stop that purge. The copy's shared chunks serve `rescue`, and an undo after the nodes have lost one.
The list had a bound of 200,000 chunks, beyond which it was cut in silence. It now takes four million, at 67 bytes each in the folder and in the index, and a purge refuses beyond that.

A copy takes all shared chunks or none, as a part in the order of addresses would open no file.

## What a withdrawal has missed

A purge could walk every withdrawal again, and refuse if it finds a chunk that is served. But that cannot tell a missed chunk from one that was spared for a record which has gone since, and a withdrawal must not grow by itself.
So a withdrawal notes whether its walk was whole. Only one that was not is walked again: before its purge, and when another is undone. Those of 0.6.0 count as not whole.

## Refusals

Eleven places in the searches dropped an error, each rightly for a link that leads nowhere. Sorting the error in each would have left the twelfth. Every search now reads through one watch, which keeps the first read that was refused or not answered.
Failing each read in turn then found three more faults, with a chunk that was away for one read. They are in [their entry](bugs/purge-takes-a-refusal-for-absence.md).

## Unlisted small files

[An earlier weighing](adoption.md#what-cannot-be-told-apart) chose a warning, as a refusal would be overruled by habit. Since then a purge has become a copy first, so only the last step need refuse. It does so while the archive has any loose chunk.
Every upload that is under way has such chunks, so a busy archive will often need `--despite-unlisted`. A record that lies wholly inside another still leaves no trace.

## Wrong guess

That the steward's code would shrink. Each of these faults needed a stored fact, and only the exception for small files could go.
