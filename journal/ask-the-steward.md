# Ask where only a person can know

`withdraw --again` and `replace-key steward` list the withdrawals that the network has undone, and sign nothing until `--take-down` says which go down again.
A rebuilt ledger keeps only the grants that `--keep-grant` names or shows. Both replace a guess that no program could get right.

## The problem

Three bugs of 0.5.0 had one cause. The network holds the same bytes in two cases, which need opposite actions:

| what the network shows | one case | the other |
|---|---|---|
| a later notice without one of our withdrawals | a thief has undone it | staff have, in a newer copy of the folder |
| a grant that has written | a publisher's | a thief's, or the one that follows from the old key |
| a grant that has published no name | it has none | it has not used it yet |

0.5.0 took the first case each time, and warned. A script with `--yes` never read the warning.

## Undos

| option | why not |
|---|---|
| Leave every undo alone | The cure for a theft would leave private records public. |
| A signed log of operations in the notice | A thief can sign an undo into that too, so a person must still decide. It would also publish the link of all that was ever withdrawn. |
| Let `--lift` mean "all", and `--overrule` "none" | A backup can meet a thief's withdrawals and an honest undo at once. |
| **A separate answer** | Chosen. It is needed only if something is undone, so other scripts go on working. |

A withdrawal that stays undone leaves the folder's record. Otherwise the "all" of a theft years later would take it down.
A number that was not listed is refused, as it may be a slip for one that was. If the record is damaged, its chunks are listed as one item, which only "all" takes down.

Reading the callers showed two more ways to the same result: `--lift` in any other command, and `announce --lift` of a notice that was signed offline. The first now refuses. The second cannot change what is signed, so it needs `--take-down all`.

## Grants

A grant's own word has its name, so showing it is enough. Its digits are enough if the network has shown the name. Otherwise staff must add `=NAME`, or `=` for none: to assume "none" was the old bug.
`--keep-members` follows the same rule, as it found the same grants. What an earlier replacement has kept stays, since the root has signed for it.

We had thought that ending the adopter's grant would end that bug. It does not: a void grant's register still spares its records, as it must, and so the adopted pieces still spared their file from its withdrawal.
Nothing in a register shows that it is an adopter's. So the ledger lists each grant that nobody has claimed, and a withdrawal treats those as adopters. A purge does not, as it would then take a stranger's small record that happens to be a piece of the file.

**Cost.** After a rebuild, publishers whose grants were not named need new ones. A purge of an adopted file then needs its pieces withdrawn too, and names them.
