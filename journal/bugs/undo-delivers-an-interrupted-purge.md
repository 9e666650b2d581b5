# `--undo` delivered an interrupted purge

**Found** by an independent test of the steward's commands. A purge was killed after it had stored its notice. `--list` said "purged", and `--undo` deleted every copy.

**Cause.** Every command delivered all of the folder's notices.

**Fix.** A command that finds a purge in the folder which the network lacks takes it out, and says so. If the root has signed on top of it, the command refuses, and so does `announce`. Each signed purge is counted, so that a later change of key outranks it.

**Test.** `no_other_command_delivers_a_purge`

**Cost.** Such a purge must be run again.
