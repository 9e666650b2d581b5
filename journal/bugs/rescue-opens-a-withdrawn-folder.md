# `rescue` wrote the names in a withdrawn folder

**Fixed.** Found by an independent test of rescues and upgrades. Files named after patients came out under `NAME@1`, though the network refused their folder.

**Cause.** Versions were compared by a reader that knew no withdrawals, and the differences were written past their page.

**Fix.** The comparison reads no withdrawn page. Such a folder is one difference, and is left out.

**Test.** `a_withdrawn_folder_of_an_earlier_version_gives_no_name_away`.

**Cost.** If the later folder is the withdrawn one, all of the earlier is written.
