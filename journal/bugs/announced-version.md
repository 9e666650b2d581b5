# Gateways denied a version that had been announced

**W8. Fixed.** For up to five seconds after `put --into` had ended, a gateway gave 404 for the new version or its paths, or the old bytes.

**How it showed.** Of 160 requests for `NAME@N` just after the command, 119 got 404. By the bare name, 15 of 15 got 404 for a new path, and the old bytes for a changed one.

**Cause.** A gateway goes by a confirmation for five seconds. Only eight requests at a time could look further, and only for a version by its number.

**Fix.** There are two parts.

- A command waits those five seconds between the decision and its announcement, as Spanner's *commit wait* does. A round that confirmed the earlier version began before the
  decision, so it has lapsed by then. This needs clocks that run at the same rate, but not ones that agree.
- A gateway says that a name or a number does not exist only after a round that began after the request, and otherwise gives 503. That also covers a number that was learnt from `log`.

The other way was to have a quorum confirm each request by a bare name. That puts a round trip to 19 homes before every page that a reader opens, so we chose to make the publisher wait.

**Tests.** `new_version_gives_404` and `a_version_is_called_absent_only_by_a_round_that_began_after_the_request`.

**Cost.** Five seconds for each command that publishes, and up to two for a true 404 of a name or a version. Users of the library must wait `GATEWAY_LAG` themselves.

## The attack

The reviewer's script passes. The steady clock stands still in a suspended machine, so a gateway that woke passed its old version off as the newest for up to five seconds. A confirmation now lapses by the wall clock too.
Test: `a_gateway_that_was_suspended_passes_no_version_off_as_the_newest`, which sets the time by hand.
