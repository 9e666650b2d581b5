# After a re-founding, a gateway of 0.3.0 refuses earlier versions

**Open, with a warning.** Found by an independent test of rescues and upgrades. After a re-founding and one more version, such a gateway answers 400 for `NAME@1`.

**Cause.** A re-founding makes a name's numbers skip, and 0.3.0 takes a skip for a malformed record.

**No fix.** The fault is in the released program. Without the skip, a number could get two meanings, which is worse. `steward refound` now says, before it signs, to upgrade such gateways and publishers. It cannot know whether there are any.

**Test.** None of the project's own, as it needs the old program.
