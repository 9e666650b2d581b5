# One lying elder undoes a demotion

**S14. Open.** A demoted holder should wait a minute or more before it is promoted again, and one lying elder can have it promoted at once.

Still open: a holder that refuses writes and has been demoted for it is an adult again within seconds if one lying elder helps it. Expected to fail: `one_elder_cannot_undo_a_demotion`.

**How it showed.** It was known by reading, and an outside review built it in the simulator.

**Cause.** The wait is only each elder's policy for what it proposes (`Throttles::allow`). Honest elders vote for any valid draft, and a member's own request to serve is valid.

**What has not been tried.** Make that request valid for a newcomer in `ranked_last` only with a quorum's reports of a new observation, which an elder makes once its own wait is over. It must go by `ranked_last` and not by
`demoted()`, or leaving and joining again would clear it. That adds an observation and a rule. To prevote nil by policy would not do, as Malachite can never decide a value that it was told is invalid.
