//! **The rule for the radius.** A node takes the largest radius within which its share fits its disk.
//!
//! - It shrinks once the copies that the section plans for take more than [`Watermark::ShrinkAbove`] of its
//!   capacity. It gives up only addresses that enough other adults cover, so a section that fills
//!   up keeps its radii, and then refuses publishers. What falls to a node outside its radius is not
//!   counted, or the radii of a full section would all go to nothing.
//! - If even a holder's copies do not fit, it gives up whatever five others cover.
//! - A newcomer starts from an unlimited radius, and cuts it down in the same way as it learns what
//!   there is. So does an adult that has much room to spare, at most once a day. Both ask for the
//!   radius only when they have what they would keep in it.

use std::time::Duration;

use crate::chunk::footprint;
use crate::custody::catalog::{Catalog, Known};
use crate::custody::neighbours::Neighbours;
use crate::custody::room::{Load, Watermark};
use crate::custody::storage::Storage;
use crate::io::Context;
use crate::network::{HOLDERS, RECEIPTS};
use crate::radius::Coverage;
use crate::{Address, Radius, Share, Time};

/// Each growth costs a reconciliation of all that the node could hold, and an entry.
const GROW_EVERY: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Debug, Default)]
pub struct Resizer {
    /// When the radius may next grow.
    pub grow_at: Time,
    /// The last measurement, and all that it depended on. A share names its owner's radius.
    measured: Option<((u64, usize, Share, Share), Load)>,
}

impl Resizer {
    /// Measures what the node's share takes, and sets the radius that it aims at.
    pub fn update(&mut self, cx: &Context, storage: &mut Storage, neighbours: &mut Neighbours) {
        let (section, params) = (cx.section, cx.network.params());
        let (signed, planned) = (neighbours.radius(), section.planned_copies(params));
        let mut load = self.measure(cx, &storage.catalog, neighbours, planned);
        let mut aim = neighbours.aim().max(signed);
        // Four liars can invent any number of chunks. So an adult shrinks, and refuses publishers,
        // only once the copies that it really has come near to filling its disk.
        let ample = storage.room().at(Watermark::ShrinkTo);
        let has_room = neighbours.is_adult() && load.wanted <= ample;
        if has_room {
            load.needed = load.needed.min(ample);
        }
        let is_pressed = load.needed > storage.room().at(Watermark::ShrinkAbove);
        let grows_below = || {
            if section.is_tight(params) { Watermark::TightGrowBelow } else { Watermark::GrowBelow }
        };
        if is_pressed || aim > signed {
            let counts = [planned, HOLDERS].into_iter();
            aim = counts.fold(aim, |aim, count| fit(cx, storage, neighbours, aim, count));
            aim = if has_room { aim.max(signed) } else { aim };
        } else if neighbours.is_adult()
            && signed < Radius::UNLIMITED
            && self.grow_at <= cx.now
            && load.needed < storage.room().at(grows_below())
        {
            (aim, self.grow_at) = (Radius::UNLIMITED, cx.now + GROW_EVERY);
        }
        let is_least = signed <= Radius::least(section.prefix());
        load.cannot_shrink = is_pressed && aim >= signed && (is_least || section.is_tight(params));
        storage.load = load;
        neighbours.set_aim(aim);
    }

    /// It walks the whole catalog, and an idle node asks twice at every anti-entropy round.
    fn measure(
        &mut self,
        cx: &Context,
        catalog: &Catalog,
        neighbours: &Neighbours,
        planned: usize,
    ) -> Load {
        let (assigned_share, share) = (neighbours.assigned_share(), neighbours.share());
        let inputs = (catalog.revision(), planned, assigned_share.clone(), share.clone());
        if let Some((_, load)) = self.measured.as_ref().filter(|(last, _)| *last == inputs) {
            return *load;
        }
        let mut load = Load::default();
        for (chunk, known) in catalog.under(share.prefix(), None).filter(|it| is_real(it.1)) {
            let is_covered = neighbours.radius().covers(&cx.address, chunk);
            let count = if is_covered { planned } else { HOLDERS };
            let is_needed = assigned_share.rank(chunk).is_some_and(|rank| rank < count);
            let is_wanted = known.held && (is_needed || share.covers(chunk));
            load.needed += u64::from(is_needed) * footprint(known.len);
            load.wanted += u64::from(is_wanted) * footprint(known.len);
        }
        self.measured = Some((inputs, load));
        load
    }
}

/// Whether a chunk's room is to be counted. Liars must not make a node shrink by inventing chunks.
fn is_real(known: &Known) -> bool {
    known.held || known.claims.count_ones() as usize >= RECEIPTS
}

/// The largest radius up to `radius` in which the chunks fit for which the node is among the first
/// `count`, or the nearest to that which it may take.
fn fit(
    cx: &Context,
    storage: &Storage,
    neighbours: &Neighbours,
    mut radius: Radius,
    count: usize,
) -> Radius {
    let (own, prefix) = (cx.address, cx.section.prefix());
    let share = Share::new((own, radius), prefix, cx.section.places(), count);
    let mut chunks = Vec::from_iter(storage.catalog.under(share.prefix(), None));
    chunks.retain(|(a, known)| is_real(known) && radius.covers(&own, a) && share.covers(a));
    let mut bytes: u64 = chunks.iter().map(|(_, known)| footprint(known.len)).sum();
    if bytes <= storage.room().at(Watermark::ShrinkAbove) {
        return radius;
    }
    chunks.sort_unstable_by_key(|(chunk, _)| own.distance(chunk));
    // One that is full and cannot shrink covers more than it can store. If it counted, each shrinking
    // would leave it more, and publishers would get the room that is kept for repair. But a
    // node must get below its capacity, so for a holder's copies any five will do.
    let is_full = |adult: &Address| neighbours.get(adult).is_some_and(|n| n.full);
    let counts = |adult: &Address| *adult != own && !(count > HOLDERS && is_full(adult));
    let others = Coverage::new(cx.section.places().filter(|(adult, _)| counts(adult)));
    let mut next = radius;
    while bytes > storage.room().at(Watermark::ShrinkTo) && next > Radius::least(prefix) {
        let from = next;
        next = from.smaller();
        let beyond = chunks.split_off(chunks.partition_point(|(a, _)| next.covers(&own, a)));
        let may_give_up = || {
            others.least_given_up(prefix, own, from, next).is_none_or(|left| left >= count)
                && beyond.iter().all(|chunk| has_successors(cx, neighbours, *chunk))
        };
        // A newcomer, or an adult that is growing, gives up nothing that it has.
        if neighbours.is_adult() && next < neighbours.radius() && !may_give_up() {
            break;
        } else if !beyond.is_empty() {
            bytes -= beyond.iter().map(|(_, known)| footprint(known.len)).sum::<u64>();
            radius = next;
        }
    }
    radius
}

/// Whether four of the next holders say that they have the chunk, if this node is a holder with a copy.
///
/// Their word is enough, as the copy here stays until five have proved theirs. This only keeps one
/// shrinking after another from making holders of nodes that have yet to fetch the chunk.
fn has_successors(
    cx: &Context,
    neighbours: &Neighbours,
    (chunk, known): (&Address, &Known),
) -> bool {
    let first = cx.section.closest(chunk, HOLDERS + 1);
    let is_holder = known.held && first.iter().take(HOLDERS).any(|(a, _)| *a == cx.address);
    let claimants = first.iter().filter(|(adult, _)| known.claims & neighbours.flag(adult) != 0);
    !is_holder || claimants.count() >= RECEIPTS
}
