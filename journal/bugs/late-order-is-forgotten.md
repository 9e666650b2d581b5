# A restart forgot a late re-founding

**Who found it.** It was noted as a limit in [the fifth attack](refound-after-a-merge.md#the-fifth-attack-random-histories), and a review of the journal listed it.

**How it showed.** A map that is past an order for a part of its prefix cannot obey it, and the deposed sections of the rest must stop. An elder there voted again after a restart, until a fellow showed it the order. If all restarted, two sections owned those addresses.

**Cause.** The map kept such orders in a field that is not stored.

**Fix.** A node writes them among the steps behind its stored map. At a start they come too late again, with the same effect. No format has changed.

**Test.** `a_node_that_a_late_order_has_stopped_is_still_stopped_after_a_restart`. At first it passed without the fix too, as it handed the map over without encoding it. It now does, and checks that the map alone forgets the order.

**Cost.** One more write of the map for each such order.

**The other case of that review** was a sibling that misses the delivery and absorbs a deposed seal. Earlier fixes cover it: the merged section stops once it is shown the order. `a_sibling_that_has_absorbed_a_deposed_seal_stops_for_the_order` needed no change to pass.
