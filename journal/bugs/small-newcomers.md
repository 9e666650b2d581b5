# A newcomer with a small disk is promoted without a holder's copy

**Fixed.**

**Who found it.** [A trial of protocol 6](../protocol-6.md), which threw other dice in the simulator.

**How it showed.** On 2 of 30 seeds, a newcomer with room for 50 chunks became an adult, and lacked a chunk of which it was a holder.

**Cause.** It had filled its disk before it knew enough to cut its radius down. A newcomer owes only what fits, as it may be of use to a full section all the same. So it asked for promotion while it was still deleting.

**Fix.** A newcomer that lacks room for a holder's copy does not ask while deleting may make room (`Evictor::may_make_room`). Once three passes in a row have deleted nothing, it asks as before.
To wait for ever would keep a returning node out of a full section, whose copies nobody can prove until it is back.

**Test.** `a_newcomer_with_a_small_disk_makes_room_before_it_is_promoted` runs 200 seeds, and was an expected failure.

**Cost.** A newcomer that can make no room is promoted a few seconds later. Each change of members begins the three passes anew.
