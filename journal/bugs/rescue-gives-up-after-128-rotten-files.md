# `rescue` stopped searching after 128 rotten chunks

**Fixed.** Found by an independent test of rescues and upgrades. Sound folders without a name came out as loose chunks.

**Cause.** It shares adoption's search, which ends after 128 failed reads, as each costs a network much.

**Fix.** To that search, a chunk that no disk gives is now one to pass over. It is still named as missing.

**Test.** `no_number_of_rotten_chunks_hides_a_sound_folder_however_deep`. It also shows that the made-up folder around nameless records no longer counts as a level.

**Cost.** Every rotten chunk is read.
