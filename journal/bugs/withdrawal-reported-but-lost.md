# `withdraw` reported a notice that the network had discarded

**W11. Fixed.** `steward withdraw` and `purge` ended well although the network had a later notice, so the record was still served.

**How it showed.** Another copy of the folder signed while the command waited for "yes".

**Cause.** They counted a node with a later notice as one that had taken theirs. So did `clear-alarm`.

**Fix.** All three now end in `store_and_deliver`. It looks at the network again before anything is stored, since a notice with the same number could also win, and undo the other. Afterwards it checks that the network's
newest notice is its own. That left two copies that sign within the same second or so, as [below](#two-copies-at-once).

**Test.** `withdrawal_reported_but_lost`.

**Cost.** One more scan of the network for each of these commands.

## The attack

The script that first showed it passes. By reading, the look before storing could be cut short by one quick liar, which is [mended](old-copy-of-the-stewards-folder.md#the-attack). Nothing else was found.

## Two copies at once

One copy has its last look. The other then signs, delivers, checks and ends well, which is true at that moment. The first then delivers a notice that outranks it, and sees only its own. The window is from that look to the delivery:
a write to disk and a scan of the network, so seconds if nodes are dead. A pause and a second look would not close it, as nothing bounds how long the other command is held up.

**Fix.** Nodes forget a notice that is replaced, but a section's entries do not. After the delivery, every command that hands over a notice waits until a quorum confirms that the section of address 0 has its lists
(`steward/rivals.rs`). It then reads the entries since its last look, back by hash, and fails if one has adopted a notice that it had not seen. If the loser's notice is in an entry, the winner finds it there. If it is in none, the
loser finds the winner's. The winner's notice stays in force, and its error says how to bring the other's back. No message or format has changed.

**A sibling.** The look before storing passed any notice below the folder's own number. So a copy that had signed offline undid a withdrawal that came at any time while it waited for "yes". It now passes only what the command
has seen in the network, and the folder's own notice.

**Tests.** `of_two_copies_that_sign_at_once_one_says_that_a_withdrawal_is_lost`, `a_copy_that_has_signed_offline_undoes_no_withdrawal_that_comes_while_it_waits`, and
`without_a_quorum_a_notice_gets_through_and_the_command_says_what_it_could_not_check`. None has a split or a merge between the look and the check.

**Cost.** A confirmation for each command. One that changes a list also waits for an entry, reads a page of entries, and scans the network once more. Without a quorum in that section it takes five seconds more, and at
most twenty if the section has one and is slow. The notice spreads meanwhile, as before.

**The attack on it** read `rivals.rs`, its callers and `adopted_since`, and ran nothing. It found no order of two commands that both run to their end, beside a quorum, in which a withdrawal or a revocation is lost unseen, but for the second of these gaps:

- Only the winner can tell, if the loser has already ended. If it is killed between its delivery and its check, nobody does: run again, it takes its own notice for the network's last.
- A winner that changes no list waits for no entry, so the loser's last scan of the network must find it. If that scan fails, the loser ends well, and without the warning.

## A command that cannot know

That fix left four ways for both commands to end well: the two gaps above, a first section that could not confirm (the command only warned), and a loser that changed only relays, zones, contacts, cleared alarms or the service's key,
as no section adopted such a notice.

**Not built: nodes that say which notice they have replaced.** It was the untried idea, and cannot be whole. Cut five nodes into two and three, and let each copy reach one side: no node has seen both notices, so both commands
end well. Only a quorum is sure to be met by both. So without one, a command cannot know.

**Fix.**

- A command that cannot check **fails**, after its delivery. The notice spreads and takes effect as before, so it can still be the cure for a lost quorum. It keeps asking for a minute (`--patience`), where one lost confirmation ended it.
- Sections adopt **every** notice of the root or the steward, but for the one that a network is founded with. So every command waits for an entry with its own notice or a later one, and the loser's last scan is gone.
- Before it delivers, a command writes its last look to `notice.unchecked`. That stays until a check has come to its end, so the next command or `steward announce` finishes what a killed or impatient one has left.
  If the entries since are gone, or lie behind a re-founding, that command fails and says so, once.
- The look before the delivery refuses any notice that has come since the command's first look. It had compared only lists, or only the steward's series.

**Tests.** `without_a_quorum_one_of_two_copies_that_sign_at_once_says_that_a_withdrawal_is_lost`, which was the expected failure, `a_copy_that_is_killed_after_its_delivery_says_at_its_next_run_that_a_withdrawal_is_lost`,
`of_two_copies_that_sign_at_once_one_says_that_a_table_of_zones_is_lost` and `a_copy_undoes_no_contacts_that_are_named_while_it_signs`. None has a split or a merge between the look and the check.

**Cost.** Without a quorum in the first section, each of these commands takes a minute and ends with an error, even if the folder has no copy. `reissue` then prints no invite and must be run again, and `relays` prints no ticket, which is in the folder.
The same holds while a thief's list is nowhere, as no notice is adopted then, and for `replace-key service` while new clients get no map. Each notice costs every section an entry. `steward announce` must be able to write beside its file.

**What it does not cover,** as designed: a notice replaces the last in full. One that was signed offline and is announced later is compared by what it revokes and withdraws, and by its keys, so it sets relays, zones and contacts to what its own folder has.

## The attack on that fix

It was not broken. These ran once each, on real processes.

- **A split, and a merge, between the look and the check.** The winner was killed after its delivery. `steward announce` then named the lost withdrawal, once with three sections and, from a copy of that folder, once they had merged again.
- **Endless entries.** Seven notices of five kinds took seven entries. A rival's key, an old notice and a repeated one took none, and neither did 20 s of rest.
- **No quorum, and then a re-founding.** `reissue` and `withdraw` failed as delivered, and the record was refused. After the re-founding the next command failed once, as the entries could not be read, and the one after it printed the invite.

By reading, no test that CI runs demands a good end of such a command where the first section may have lost its quorum for good. Where it is only slow, tests wait 360 s.
