# News of a third release deleted the way back

**Fixed.** A node keeps the last release that has passed its trial, and those that it has chosen since, until the one that runs has passed too.

**Found by** an independent test of the operator's tools. A node was trying 9.1.0, and deleted 9.0.0 when it heard of 9.2.0. After a crash it started the program that its owner had once installed.

**Cause.** The shelf kept only the running and the wanted release.

**Test.** `news_of_a_third_release_leaves_the_way_back_until_the_trial_is_passed`.

**Cost.** One more program on the disk during such a trial.
