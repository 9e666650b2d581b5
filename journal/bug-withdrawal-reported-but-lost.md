# `withdraw` reported a notice that the network had discarded

**W11. Partly fixed.** `steward withdraw` and `purge` ended well although the network had a later notice, so the record was still served.

Still open: while the first section has no quorum, two copies of the steward's folder that sign at the same moment can both end well, with only a warning, although one's withdrawal or revocation is undone, so use one copy at a time. Expected to fail: `without_a_quorum_one_of_two_copies_that_sign_at_once_says_that_a_withdrawal_is_lost`.

**How it showed.** Another copy of the folder signed while the command waited for "yes".

**Cause.** They counted a node with a later notice as one that had taken theirs. So did `clear-alarm`.

**Fix.** All three now end in `store_and_deliver`. It looks at the network again before anything is stored, since a notice with the same number could also win, and undo the other. Afterwards it checks that the network's
newest notice is its own. That left two copies that sign within the same second or so, as [below](#two-copies-at-once).

**Test.** `withdrawal_reported_but_lost`.

**Cost.** One more scan of the network for each of these commands.

## The attack

The script that first showed it passes. By reading, the look before storing could be cut short by one quick liar, which is [mended](bug-old-copy-of-the-stewards-folder.md#the-attack). Nothing else was found.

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

## What is left

- If that section has no quorum, is re-founded meanwhile, or takes over twenty seconds, the command warns that it could not check, and ends well. It does not fail, as a notice may be the cure for the lost quorum.
- Sections adopt only notices that change what is revoked or taken down, or the steward's key. So the loss of one that changes only relays, zones, contacts, cleared alarms or the service's key can still go unnoticed. That is by reading.

One fix for both is untried, as it changes the protocol: a node could say which notice the one that it is handed has replaced. The winner would then know, unless that reply is lost.
