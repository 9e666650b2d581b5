# `purge --forget --spare` lost its link by refusing

**Fixed.** Every form of `purge` stores and bookmarks its `--spare` first.

**Found** by an independent test of the steward's commands. The refusal advised an undo and a second purge, which took the spared record again.

**Cause.** The link was stored only after the search, which fails exactly when the link matters.

**Test.** `a_link_that_has_stopped_forgetting_is_spared_by_the_steps_that_this_advises`

**Cost.** A run that is not confirmed spares the link too.
