# A release that froze was not undone

**Found by** an independent test of updates and the node's folder. The node never went back.

**Cause.** Once a program had been at work, the launcher noticed only its exit.

**Fix.** On trial, a status that has not changed for five minutes is a failure, unless the node rests or waits for its disk. A trial does not end during such a silence.

**Test.** `a_program_that_stops_reporting_on_trial_is_given_up`.

**Cost and limits.** The launcher is the installed program, so this needs an upgrade by hand.
