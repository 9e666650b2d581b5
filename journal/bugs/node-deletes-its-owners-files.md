# A node deleted its owner's files

**Found by** an independent test of updates and the node's folder. Given the top of a disk, it emptied `tmp/` at each start, overwrote `index`, and deleted `leave` and `programs/1.2.3/`.

**Cause.** Only the dialogue looked whether a folder was vacant, and the node took all under its plain names for its own.

**Fix.** The store refuses a folder that is no node's and holds anything else, before it makes its lock. Every way of starting passes there, and the dialogue's own rule is gone. A node of an earlier release may already live among other files. So a start deletes only `tmp/*.sectionstore-draft`, and the shelf only its own names, in a place that has its file `heard`.

**Test.** `crates/store/tests/owners_files.rs`, `the_shelf_is_cleared_only_of_the_nodes_own_files`.

**Cost and limits.** An invite's file or a log can no longer lie in a new node's folder. Drafts that a crash of 0.4.0 has left in `tmp/`, 16 chunks at most, stay. In a folder that is a node's, the names `index` and `leave` are still the node's.
