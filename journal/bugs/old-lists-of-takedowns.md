# `put` said "Saved" of a record that had been taken down

**W20. Fixed.** `put`, `cp` and `audit` went by old lists of takedowns, or by none, if they did not get the newest within five seconds.

**How it showed.** It was found by reading, and then shown in three ways. `put` gave the link of a withdrawn record when the nodes were frozen for its first seven seconds. It did so too while the newest
list was nowhere, as after a killed `steward withdraw`. And it said "Saved" of a file whose first chunk was withdrawn while it ran. No reader could get any of them.

**Cause.** `fresh_takedowns` tried once, dropped the error, and gave what the client had. A `put` without `--into` never looked again.

**Fix.** `fresh_takedowns` gives the lists of nodes that serve readers now, or fails. It tries another place each second for 15 s, and a long list may take as long as its pieces keep coming. If those nodes lack the
newest list too, it fetches the lists that their section has adopted, as a quorum confirms, since nodes go by those. Refusing then would be simpler, but one killed command would stop every publisher.
A publisher waits out its `--patience`, unless no node at all answers at its start. Every `put` looks again before it says "Saved". `get` keeps the old, quick try, as it only explains a failure by it.

**Tests.** `put_does_not_go_by_old_takedowns_because_the_nodes_were_silent_for_a_while`, `put_and_audit_know_of_earlier_takedowns_while_the_newest_list_is_nowhere` and
`put_does_not_say_saved_of_what_was_taken_down_while_it_ran`. Each fails without the fix.

**Cost.** A lookup and eight small calls at the end of each `put`, and a walk of its manifests if the lists have grown meanwhile. On a dead network `put` ends after 15 s, also without a saved map, where it took 5 s.
While a list that a section has *adopted* is nowhere, which takes a thief of the steward's key or a lying elder after a killed command, `put` and `audit` fail until the steward signs again. No format has changed.

## The gateway's uploads

They had the same fault: a gateway said 201 by the lists that it had when the upload began, or by none just after its start. Now it answers only while its lists are current, and looks through the file's chunks if they have changed.
Test: `an_upload_is_not_acknowledged_by_old_lists_of_takedowns`. So a gateway that serves no record for want of the lists acknowledges no upload either.

## The attack

Broken once, on real nodes. The second look covered only what a change brings, and not the pages that the edit makes. Those can be an earlier version's: `rm` took a folder out again, the steward withdrew `maps@1` while
the new version waited for a quorum, and `rm` said "Published" of a version whose top page no reader could get. Every change now saves its pages by the lists of that moment, asks for them again before it announces the version,
and begins again if they have grown. Test: `nothing_is_published_that_was_withdrawn_while_its_version_waited_to_be_saved`, which was seen to fail first.

That costs a lookup and eight small calls for each version, and twice that for `rm`. `mv` and `restore` now wait for the lists as long as `put` does. A version that is refused so late has been signed and saved, like one
whose command was killed, and `bring-back` can still publish it. The gateway's test was seen to fail without its second look.

A second developer read that loop. It goes round again only while the lists grow, and no way was found to announce by old lists. But `restore` [missed a top that was purged](purge-takes-earlier-versions.md#the-fourth-attack).
