# `--erase-withdrawn` deleted files that no run had named

**Fixed.** Found by an independent test of the mirror. A keeper checked one withdrawn letter, and erased. A thief had meanwhile purged the rest, which the same command moved out and deleted.
It likewise deleted the only whole copy of a film that staff had withdrawn because the network had lost it, and it called every other file on the shelf deletable.

**Cause.** It erased by the newest takedowns, with no regard to what anybody had been told.

**Fix.** The index notes each file that is named as withdrawn, with the chunk that is taken down. An undo forgets that note. Only such a file is erased, and any other is named for the next time.
On a terminal the command lists them and asks, as a timer may have named them while nobody looked. Every message says that this may be the last copy, and none calls a file deletable.

**What remains.** Without a terminal the option itself is the answer, so that scripts go on working. A script that runs it twice erases a thief's takedowns.

**Test.** `only_what_an_earlier_run_has_named_for_a_takedown_that_stands_is_erased`, and the seeded test.

**Cost.** What an earlier release or a deleted index has named takes two such commands.
