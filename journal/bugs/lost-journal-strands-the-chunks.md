# The dialogue stranded the chunks of a node without its journal

**Found by** an independent test of updates and the node's folder. It made an empty node in `FOLDER/sectionstore`.

**Cause.** Its own rule for a node's folder knew only the journal, `capacity` and `node-key`.

**Fix.** It asks [the store's rule](node-deletes-its-owners-files.md).

**Test.** `a_new_disk_is_taken_and_stays_the_nodes_whatever_is_added_or_lost`.

**Cost and limits.** None.
