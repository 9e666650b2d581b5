# A killed `withdraw` closed every gateway

**Found** by an independent test of the steward's commands. Nodes had its notice and not its list, so gateways gave 503 for all records.

**Cause.** A notice and each piece of its lists went in messages of their own.

**Fix.** A client sends a list of takedowns of one piece in the same message as its notice. Nodes of 0.4.0 take that too. Letting gateways go by the adopted lists was rejected, as they would serve what is withdrawn. Lists of over 4,095 chunks [came later](long-lists.md).

**Test.** `a_steward_that_is_killed_leaves_no_notice_without_its_list`.

**Cost.** Up to 256 KiB more for each of the few nodes that a command tells.

At first every client sent such a list, and `a_client_pushes_a_list_only_when_it_is_told_to` failed. Now only one that has announced does, also in its background swaps, which come first.
