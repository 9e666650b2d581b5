# `steward adopt` lists the parts of an open multipart upload

**Open, and no fix has been tried.** Found by an independent test of the steward's commands.

**How it showed.** `steward adopt` ran while an upload had one part of 8 MiB. The finished object was withdrawn, and those 8 MiB stayed readable by links in the adopter's register. `withdraw` warns of that.

**Cause.** A part's chunks are saved at once, and only its gateway knows what they are for. In the network they look like small files of 0.3.0, which adoption is meant to list. Listed records are spared.

**Test.** `testing/known-bugs/upgrade/adopt-lists-an-unfinished-upload.py`. The manual now says to finish or abort uploads first.
