# `withdraw` reported a notice that the network had discarded

**W11. Partly fixed.** `steward withdraw` and `purge` ended well although the network had a later notice, so the record was still served.

Still open: if two copies of the steward's folder sign at the same moment, both commands can end well although one's withdrawal or revocation is undone, so use one copy at a time. Expected to fail: `of_two_copies_that_sign_at_once_one_says_that_a_withdrawal_is_lost`.

**How it showed.** Another copy of the folder signed while the command waited for "yes".

**Cause.** They counted a node with a later notice as one that had taken theirs. So did `clear-alarm`.

**Fix.** All three now end in `store_and_deliver`. It looks at the network again before anything is stored, since a notice with the same number could also win, and undo the other. Afterwards it checks that the network's
newest notice is its own. Two copies that sign within the same second or so can still both end well, as [below](#what-is-left).

**Test.** `withdrawal_reported_but_lost`.

**Cost.** One more scan of the network for each of these commands.

## The attack

The script that first showed it passes. By reading, the look before storing could be cut short by one quick liar, which is [mended](bug-old-copy-of-the-stewards-folder.md#the-attack). Nothing else was found.

## What is left

One copy has its last look. The other then signs, delivers, checks and ends well, which is true at that moment. The first then delivers a notice that outranks it, and sees only its own. The window is from that look to the delivery:
a write to disk and a scan of the network, so seconds if nodes are dead. The expected failure stops the command there. `steward withdraw --list` in the losing copy then fails, and says that nodes still serve its chunks.

A pause and a second look would not close it, as nothing bounds how long the other command is held up, and every command would pay for the pause. Two fixes might, and neither has been tried:

- A node could say which notice the one that it is handed has replaced. The winner would then know, unless that reply is lost. That changes the protocol.
- Each command could wait until one fixed section has adopted its notice, and read that section's entries since its look. That costs an entry's time, and does not work without a quorum there, when notices must still get through.
