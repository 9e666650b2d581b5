# `withdraw` reported a notice that the network had discarded

**W11. Fixed.** `steward withdraw` and `purge` ended well although the network had a later notice, so the record was still served.

**How it showed.** Another copy of the folder signed while the command waited for "yes".

**Cause.** They counted a node with a later notice as one that had taken theirs. So did `clear-alarm`.

**Fix.** All three now end in `store_and_deliver`. It looks at the network again before anything is stored, since a notice with the same number could also win, and undo the other. Afterwards it checks that the network's
newest notice is its own. Two copies that sign within the same second or so can still both end well, as each may ask nodes that the other's has not reached.

**Test.** `withdrawal_reported_but_lost`.

**Cost.** One more scan of the network for each of these commands.

## The attack

The script that first showed it passes. By reading, the look before storing could be cut short by one quick liar, which is [mended](bug-old-copy-of-the-stewards-folder.md#the-attack). Nothing else was found.
