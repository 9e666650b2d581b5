# A restored node signed two contacts with one version

**W4. Fixed.** A node that had forgotten a move, and came back at a third address, said that it was healthy while nobody could dial it.

**How it showed.** A record's nine keepers each moved, and later came back from a backup at another address. Three minutes later a gateway gave 503 for 29 of 116 saved records, with every node running. A power cut just after a move did the same.

**The cause.** The node signed the next version of its contact a second time. No book took a contact of a version that it had, not even the node's own, so the node never saw the rival that it would have outbid.
The digest that members compare covered only versions, so they swapped nothing.

**The fix.** Contacts are ordered by version and then by signature, and the digest covers both. Either the new contact wins everywhere, or the node learns the old one and outbids it.
It would have been enough for honest nodes to outbid whatever they are shown. But then a liar could give two members rival contacts, and their digests would differ for ever.

**The tests.** `a_node_that_is_restored_from_a_backup_at_another_address_can_be_dialled` and `a_node_that_loses_power_just_after_it_has_moved_can_be_dialled`.

**What it cost.** The digest in a probe's answer has changed. A program from before would swap lists with this one every 2 s, in vain.

## The attack

By reading, and by running its two scenarios on twelve more seeds. Signatures are checked strictly, so nobody but the node can make a rival of its contact, and nothing else orders contacts by version alone. Nothing was found.
