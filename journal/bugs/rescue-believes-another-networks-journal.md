# `rescue` believed another network's journal

**Fixed.** Found by an independent test of rescues and upgrades. A trial network's folder with an empty `format` chose the newest version, and lifted a withdrawal.

**Cause.** Networks were compared only by that file.

**Fix.** The journal's own network counts too, and so does that of earlier runs into the output.

**Test.** `what_is_no_folder_of_one_network_is_refused`.

**Cost.** None.
