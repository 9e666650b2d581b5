# A new node refused a disk that a desktop had only looked at

**Fixed.** Found by an independent test of the node's fixes.

**How it showed.** A folder with nothing but `desktop.ini`, `.Trash-1000` or `.Spotlight-V100` counted as holding its owner's files.

**Cause.** The list of what systems put on an empty disk was too short.

**Fix.** It has those of Linux desktops and macOS too, and shares the litter of single folders with `rescue`.

**Test.** `a_new_disk_is_taken_and_stays_the_nodes_whatever_is_added_or_lost`.
