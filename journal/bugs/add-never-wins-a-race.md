# `put --add` neither won a race nor gave up

**Fixed.** Found by an independent test of the commands. Two scanners published elsewhere in the collection every few seconds.

**Cause.** Each lost race redid the whole addition, without bound.

**Fix.** If its folder is unchanged, the addition keeps what it has made. Lost races count against `--patience`.

**Test.** `an_addition_that_has_lost_a_race_elsewhere_is_not_made_again`.

**Cost.** A very large addition to a folder that others keep changing can give up.
