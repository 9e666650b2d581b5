# A re-founding lifted takedowns

**Who found it.** An independent test of the operator's tools.

**How it showed.** Five nodes were off during a purge or a revocation. All others were then lost, and the five were re-founded. `get` fetched the purged record, and the revoked grant wrote.

**Cause.** Notices spread from node to node. No node that had this one was left, and `steward refound` never compared the folder's with the nodes'.

**Fix.** While it gathers, the command hands over the folder's notices, if the folder has delivered them before. It notes what the consenting nodes have, and refuses to sign if the folder has a takedown, a revocation or a key beyond that.
The refusal names `steward announce`, with a new `--map-dir`: in our own run, the saved map was ahead of the nodes that were left, and refused them.

We did not put the folder's notices into the order. One that was signed and never delivered may be a stale purge, or an old copy's, and only `announce` checks for those.

**Test.** `a_re_founding_lifts_nothing_that_its_nodes_have_missed`, on real processes.

**Cost.** A file of `--gather` or `--sign` from an earlier release must be gathered again. `--force` leaves the refusal out, as fresh nodes of a network that is wholly gone cannot be announced to. An old copy of the folder knows no more than the nodes do.
