# A slow start without a map trusted a rival's clock

**Fixed.** Found by an independent attack on these fixes. That clock was a minute ahead.

**Cause.** [The rule for slow starts](put-with-a-slow-start-overwrites-a-rival.md) needed a saved version.

**Fix.** Without one, a version dated in the future counts as new too.

**Test.** `a_version_that_may_have_come_since_the_start_is_not_the_base`.

**Cost.** A clock that is behind still passes there. Refusing would fail every new machine's first edit on a slow link.
