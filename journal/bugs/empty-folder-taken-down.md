# A takedown covered the chunk that all empty folders are

**H1. Fixed.** An ordinary takedown could cover the empty folder's page or a chunk of zeros, after which nobody could make a name or a folder, and after a purge never again.

**How it showed.** An outside review followed the guide for a stolen grant. Every later edit that made a folder failed with "taken down".

**Cause.** Those chunks were spared only if a newest version had them just then. An edit saves the empty page as a stepping stone, so it bears some grant's stamp and no version reaches it.

**Fix.** A steward's takedown never covers the empty page, or a whole chunk of 0x00 or 0xFF. `Client::sift` also leaves out any other chunk that is one byte over and over, such as a file's blank end.

**Tests.** `empty_folder_taken_down`, `purge_bans_empty_folders`.

**Cost.** A kilobyte is read of each covered chunk. Other common small files, such as a `bagit.txt`, are spared only if some version or a `--spare` link has them.

## The attack

Only by reading. The empty page is left out before any line is taken, and a purge asks again and leaves what it cannot read. No other chunk that every edit needs was found.
