//! A root that keeps changing its mind about the sizes of sections.

use sectionstore_protocol::network::Seating;

use crate::{Tally, World, secs};

/// About every ten seconds it signs other sizes. Some nodes hear of those only with the next.
pub fn tick(world: &mut World) {
    if world.dice.u8(..100) > 0 {
        return;
    }
    let (params, dice) = (world.setup.params, &mut world.dice);
    let elders = params.elders + 3 * dice.u8(0..=3);
    let seating = Seating { elders, split_at: params.split_at + dice.u16(0..=15) };
    let (notices, heard) = (world.cast().with_seating(world.notices(), seating), world.dice.f64());
    world.announce_quietly(&notices);
    for node in world.nodes() {
        if world.dice.f64() < 2.0 * heard {
            world.hand_notices(node, &notices);
        }
    }
}

/// Demands that every section of the calm network comes to go by the last notice.
pub fn finish(world: &mut World, tally: &mut Tally) {
    let (params, notices) = (world.setup.params, world.notices().clone());
    world.announce(&notices);
    let last = notices.root().seating(&params);
    let follow = |w: &World| w.history().sections().all(|it| it.seating(&params) == last);
    world.run_until("all sections go by the last notice", secs(120), follow);
    for decision in world.history().decisions() {
        let [before, after] =
            [&decision.before, &decision.after[0]].map(|it| it.authority.seats.len());
        let is_noticed = before.max(after) > params.elders.into();
        tally.add("seats: added by a notice", (is_noticed && after > before).into());
        tally.add("seats: taken back", (is_noticed && after < before).into());
    }
}
