# Revoking a node's key removed nobody

Found by a review of the steward's commands, at 30235a48.

**How it showed.** `steward revoke KEY` said "revoked 1 key", and the node stayed.

**Cause.** Any 64 hex digits were taken for the address of an invite that the ledger lacks, as a thief's is.

**Fix.** A key stands for its node's invite, if the ledger or the network knows it. An id that neither knows is still revoked, as it may be a thief's grant, and the command says that it removes nobody if it is a key.

**Test.** `revoking_a_nodes_key_removes_it_and_no_lift…`.

**Cost.** One more scan of the network for an unknown id.
