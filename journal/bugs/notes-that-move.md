# Notes that moved lost a record, and kept a revoked grant's uploads public

**Both are fixed.** A note of an unlisted link never moves, and nobody lists a revoked grant's notes.

**Found by** an independent check of the promises, with two scripts.

## `put` said "listed" of a record that no register had

Twelve `put`s ran at once, with a grant that could get no register. Ten said `"listed": true`, and so left no bookmark. A purge of another folder then deleted them.

**Cause.** The one that had the turn moved all of the grant's notes to the folder above, for another grant to take. The others found no note, and took that for success.

**Fix.** The grant's folder is marked instead, and other grants list from it in place. A note goes only once a page has its link. Notes that an earlier release has moved up are still listed.

**Test.** `a_link_that_a_broken_register_cannot_take_goes_with_the_next_grant` now runs eight `put`s at once.

## A revoked grant's last uploads escaped `withdraw --written-by`

A gateway was restarted with a new grant, which listed the revoked one's waiting links. They then counted as the new grant's records, and were spared.

**Fix.** That rule is deleted. We also thought of marking such links in the register, but that is a new format, which earlier releases would read as before.

**Test.** `a_grant_lists_anothers_notes_only_if_that_has_no_register_and_is_not_revoked`.

**Cost.** The links that a grant had not listed when it was revoked stay unlisted, as a rule those of its last 30 s. Their bookmarks protect them from takedowns, but no audit would miss them until `steward adopt` lists them.

**Left.** Links that another grant has listed for one without a register still count as that other's.
