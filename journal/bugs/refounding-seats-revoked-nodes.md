# A re-founding seated revoked nodes

**S13. Fixed.** `steward refound` made nodes whose invites were revoked adults and elders of the new section.

**Cause.** It left out only those that it knew to be revoked, and never fetched the list.

**Fix.** Gathering fetches the notices and their lists from the nodes that it asks for consent, and from others. If nobody has the list it stops, unless `--force` is given: with no node left, nobody could have it.
Signing also refuses a node that the folder's own notice revokes, as that may have come after the gathering. A node that is revoked after the signing is seated, and then removed as any other is.

**Test.** `refound_seats_revoked_nodes`.

**Cost.** Gathering takes up to 3 s longer if some of those asked are dead.

## The attack

The script that first showed it passes. By reading, a node that withholds the list cannot get itself seated: gathering stops without the list, and signing asks the folder's own. It takes `--force` and an old folder together to seat one.
