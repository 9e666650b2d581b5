# A second purge took another grant's record

**Found** by an independent test of the steward's commands. The first had deleted the top page, whose stamp showed the withdrawal's grant. With no grant known, the guard was off.

The fix, its test and its cost are in [purge-takes-silence-for-consent](purge-takes-silence-for-consent.md).
