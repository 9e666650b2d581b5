# On a disk that ignores case, a mirror's citation can open a twin

**Open.** Found by an independent test of the mirror. Version 1 has `Index.txt` and `index.txt`, and version 2 only the second. On exFAT, opening `NAME@1/index.txt` gives the bytes of `Index.txt`.

**Cause.** The rule for citations looks in several folders, and such a disk answers to any spelling in the first. The rule now says that the name must be spelt exactly so, which a listing shows. A program that only opens the path still gets the twin.

**Why it stays.** No line of `LEFT-OUT.txt` can stop a search that finds a file. So `Index.txt` would have to leave `NAME@1/`, where it is the right answer to its own citation and may be the last copy.
Failing every run would hide real failures, and change no answer. Another name for the twin would be a new format. None of these was built.

**Test.** `testing/known-bugs/mirror/citation-on-exfat-gives-the-twins-bytes.py` is expected to fail.
