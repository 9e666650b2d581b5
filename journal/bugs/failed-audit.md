# A slow entry failed every audit, and a failed first audit kept nothing

**Who found it.** The attacks on [the audit's pages](audit-pages-too-long.md) and on [its rebuilding](../audit-rebuilt.md), which left two expected failures.

**How it showed.** A sound history was called withheld if one entry took over 15 s to arrive. And after a fault in one section, a first audit kept no entry of the others.

**Cause.** Pages shrink in each round, but not below one entry, and every call had the same timeout. After a fault, each section of the bookmark moved on whole or not at all, and a first audit has only the genesis.

**Fix.** Before silence counts as a fault, up to six members that answer a ping get 150 s each for that one entry. After a fault, the bookmark moves on by head. A faulty half stays at the split that parted it from a sound one, so each later audit finds its fault again.

**Tests.** `an_audit_passes_although_an_entry_takes_over_15_s_to_arrive` and `a_first_audit_that_fails_keeps_the_sections_that_are_sound` were the expected failures. The first one's slow link now takes its limit from the call, where it had 15 s built in.
`what_a_failed_first_audit_keeps_hides_no_fault` is new. No real link was slowed.

**Cost.** An audit that fails can take 15 minutes longer for each withheld entry, and asks for that entry twice. A section with a gap behind it is still not kept by an audit that fails, so a first audit of a network that has dropped its oldest entries gains nothing.
