# A purge took a refused register for an empty one

**Fixed.** Each search reads through a watch that keeps any refusal or silence. That stops whatever deletes, lists or gives back. A withdrawal stops for a register as it does for a version, and otherwise warns.

**Found** by an independent test of allowances. The keepers of a register's newest record had used up their share. `withdraw` and `purge` took a listed record, and exited with 0.

**Cause.** Only a missing chunk counted as unread. `adopt`, `withdraw --chunks`, the undos and the list of a grant's work dropped such errors too, and `--give-up` excused them.

Failing each read in turn found three more, with a chunk that was away for one read. A withdrawal's second search dropped a record that the first had missed. `adopt` listed the folder of a version whose record it had missed, and a subfolder of an unlisted record.

**Test.** The four in `client/src/adopt/tests/each_call.rs`. The commands' own steps have no such test, as they need a network.

**Cost.** A purge waits for the allowances if the reserve is used up too.
