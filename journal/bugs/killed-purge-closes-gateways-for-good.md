# A killed purge closed gateways for good

**Found** by an independent test of the steward's commands. Nodes had its notice and not its list, which was lost with the steward's folder.

The fix, its test and its cost are in [killed-withdraw-closes-gateways](killed-withdraw-closes-gateways.md).
