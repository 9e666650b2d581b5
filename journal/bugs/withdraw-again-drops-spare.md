# `withdraw --again` dropped `--spare`

**Found** by an independent test of the steward's commands. It accepted the link and stored it nowhere, as only a new withdrawal had a place for it. The purge then destroyed the record.

The fix, its test and its cost are in [purge-forgets-spare](purge-forgets-spare.md).
