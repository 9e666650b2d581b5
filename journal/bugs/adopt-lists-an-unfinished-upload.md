# `steward adopt` lists the parts of an open multipart upload

**Closed in 0.6.0.** [An adopted piece of a larger file](../purge-copies.md#adopted-pieces) is hidden with that file and named, and spares from a purge.

Found by an independent test of the steward's commands.

**How it showed.** `steward adopt` ran while an upload had one part of 8 MiB. The finished object was withdrawn, and those 8 MiB stayed readable by links in the adopter's register. `withdraw` warns of that.

**Cause.** A part's chunks are saved at once, and only its gateway knows what they are for. In the network they look like small files of 0.3.0, which adoption is meant to list. Listed records are spared.

**Test.** `testing/known-bugs/upgrade/adopt-lists-an-unfinished-upload.py`. The manual now says to finish or abort uploads first.

**An attempt that failed** (5b8ed4fc, undone). Adopted pieces spared nothing if one file had over four of them, all saved first by its own grant. It passed the script.
An independent test found that a purge then destroyed adopted small files for good: two that a larger file joined, or one with which an upload began. A withdrawal hid them without a word. That is worse than a leak of which `withdraw` warns.
