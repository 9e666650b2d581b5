# One lying elder undid a demotion

**S14. Fixed.** A demoted holder should wait a minute or more before it is promoted again, and one lying elder could have it promoted at once.

**How it showed.** It was known by reading, and an outside review built it in the simulator.

**Cause.** The wait was only each elder's policy for what it proposes (`Throttles::allow`). Honest elders vote for any valid draft, and a member's own request to serve was valid.

**Fix.** For a newcomer that is ranked last, that request is valid only with a quorum's reports of `Observation::Waited`. An elder reports it while it holds the request, which it takes up only once its own wait is over.
The rule goes by `ranked_last` and not by `demoted()`, or leaving and joining again would clear it. To prevote nil by policy would not do, as Malachite can never decide a value that it was told is invalid.

**Tests.** `one_elder_cannot_undo_a_demotion` and `nor_can_it_once_the_demoted_node_has_gone_and_joined_again`.

**Cost.** A new observation, and a new rule for entries. Such a promotion waits for a quorum of elders and not for the first, so it is put off by a minute if more than f have just been seated or restarted.
The rank lasts for 1,000 entries, so an elder that makes that many can still cut short a wait of several minutes.

## The attack

Only by reading: a request of any kind but a leave needs the reports, and the proposer leaves out one that lacks them, so it holds up no batch. Nothing was found.

With `evidence_for` asking for nothing, both tests fail.
