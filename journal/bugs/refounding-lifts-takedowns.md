# A re-founding lifted takedowns

**Who found it.** An independent test of the operator's tools.

**How it showed.** Five nodes were off during a purge or a revocation. All others were then lost, and the five were re-founded. `get` fetched the purged record, and the revoked grant wrote.

**Cause.** Notices spread from node to node. No node that had this one was left, and `steward refound` never compared the folder's with the nodes'.

**Fix.** The gathered plan notes the notices that the consenting nodes have. The signer adds what they lack, with the lists, and they get that just before the order (`refound/missed.rs`):

- what the folder's ticket carries, as that has been delivered once;
- the steward's own later notice, which may have been signed offline, if it lifts nothing.

A purge that the folder has never delivered stays out. If the nodes lack a steward's key that it has never delivered, the command refuses, and names `steward announce`.

**The first fix had four faults,** which an independent test of it found. It announced the folder's notices while it gathered, and refused to sign if the nodes still lacked any.

| fault | now |
|---|---|
| A run without `--yes` on a healthy network delivered an old copy's settings. | Nothing is handed over before an order, nor for settings alone. |
| In three steps, nodes that had a notice from the ticket, without its list, passed for informed. They served the purged record. | The file carries the lists. |
| A network that was wholly gone could not be re-founded after an offline revocation, as `announce` reached no node. | The fresh nodes get it with the order. |
| Nor could one whose last purge had been killed, as `announce` rightly refused that. | That purge is left out. |

**Test.** `a_re_founding_lifts_nothing_that_its_nodes_have_missed`, on real processes.

**Cost.** The file grows by the lists, for each section. One from an earlier release must be gathered again. An old copy of the folder knows no more than the nodes do, and if it has a revocation that they lack, its settings come with that.
