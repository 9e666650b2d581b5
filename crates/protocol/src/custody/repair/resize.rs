//! **The rule for the radius.** A node takes the largest radius within which its share fits its disk.
//!
//! - It *trims* its radius once the copies that the section plans for take more than
//!   [`Watermark::ShrinkAbove`] of its capacity. It gives up only addresses that enough other adults
//!   cover, and the history sees to that. So a section that fills up keeps its radii, and then refuses
//!   publishers.
//! - If even a holder's copies do not fit, it is *forced* to shrink, whoever covers the rest, and just
//!   so far that they do. That may force others in turn, until the chunks have come to disks with room.
//! - Forced radii come to a floor where no disk has room, as at night. When room comes back, those at
//!   the floor cannot pass anything on. So an adult with room *relieves* full neighbours by growing.
//! - A newcomer starts from an unlimited radius, and cuts it down in the same way as it learns what
//!   there is. So does an adult that has much room to spare, at most once a day. Both ask for the
//!   radius only when they have what they would keep in it.
//! - They cut it down on their neighbours' word, and four liars can invent any number of chunks. So
//!   if what they could really fetch leaves half of the disk empty, they widen the radius again,
//!   and now count only the copies that they have.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::scales::{Scales, Weight};
use crate::chunk::footprint;
use crate::custody::catalog::{Catalog, Known};
use crate::custody::neighbours::{Doubts, Neighbours};
use crate::custody::room::{Load, Watermark};
use crate::custody::storage::Storage;
use crate::io::Context;
use crate::network::{HOLDERS, RECEIPTS};
use crate::radius::Coverage;
use crate::{Address, Radius, Share, Time};

/// Each growth costs a reconciliation of all that the node could hold, and an entry.
const GROW_EVERY: Duration = Duration::from_secs(24 * 3600);
/// How often an adult among full neighbours works out whether it could take more. A section needs up
/// to ten rounds of that, as each growth gives the next adult room to grow.
const RELIEVE_EVERY: Duration = Duration::from_secs(10);
/// The most steps that it takes then. It knows little of the chunks that a far larger radius would bring.
const RELIEVE_BY: usize = 16;
/// The most by which a radius is widened at once. A few copies say little of how many lie beyond.
const WIDEN_BY: u64 = 16;
/// To trim takes a walk of the catalog. With many chunks, the result stands until the next refresh, or until
/// one part in so many of the disk has changed. The watermarks are at least five times as far apart.
const TRIM_STANDS_FOR: u64 = 256;
/// Up to so many chunks, a simulation checks each running total against a walk.
const CHECKED_UP_TO: u64 = 2000;

/// A newcomer's search for its radius, or an adult's for a larger one.
#[derive(Clone, Copy, Debug, Default)]
struct Trial {
    /// The adult's radius when it began.
    from: Option<Radius>,
    /// The radius that it last took because the claims had not come true.
    widened_to: Option<Radius>,
    /// The one to take next, if the node can get no more copies than it has.
    wider: Option<Radius>,
}

/// A trim that still stands.
#[derive(Clone, Copy, Debug)]
struct Trimmed {
    /// The radius that it began with, the capacity, and whether the node lacked proofs.
    case: (Radius, Option<u64>, bool),
    aim: Radius,
    /// How many more bytes of chunks may change.
    slack: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Resizer {
    /// When the radius may next grow.
    pub grow_at: Time,
    /// When it may next grow for the sake of full neighbours.
    relieve_at: Time,
    /// Whether it aims at a smaller radius because a holder's copies do not fit.
    pub is_forced: bool,
    /// Whether it aims at a larger one in a section that [`is_bare`].
    pub is_relieving: bool,
    trial: Option<Trial>,
    scales: Scales,
    /// All that their totals depend on. A share names its owner's radius.
    measured: Option<(u64, (usize, Share, Share), Doubts)>,
    trimmed: Option<Trimmed>,
}

impl Resizer {
    /// Measures what the node's share takes, and sets the radius that it aims at.
    pub fn update(&mut self, cx: &Context, storage: &mut Storage, neighbours: &mut Neighbours) {
        let (section, params) = (cx.section, cx.network.params());
        let (signed, planned) = (neighbours.radius(), section.planned_copies(params));
        let mut load = self.measure(cx, &mut storage.catalog, neighbours, planned);
        let mut aim = neighbours.aim().max(signed);
        let from = neighbours.is_adult().then_some(signed);
        let trial = self.trial.filter(|trial| trial.from == from);
        self.trial = trial.or(from.is_none().then(Trial::default));
        let widened_to = self.trial.and_then(|trial| trial.widened_to);
        let counts = if widened_to.is_some() { |known: &Known| known.held } else { is_real };
        // A merge widens the least radius that can be granted.
        if !neighbours.is_adult() || aim > signed {
            aim = aim.max(Radius::least(section.prefix()));
        }
        // Four liars can invent any number of chunks. So an adult shrinks, and refuses publishers,
        // only once the copies that it really has come near to filling its disk. A disk for a few
        // chunks gets no nearer than one of them.
        let ample = storage.room().at(Watermark::ShrinkTo);
        let takes_another = load.wanted + load.largest <= storage.room().at(Watermark::All);
        let has_room = neighbours.is_adult() && load.wanted <= ample && takes_another;
        if has_room {
            load.needed = load.needed.min(ample);
        }
        let is_pressed = load.needed > storage.room().at(Watermark::ShrinkAbove);
        let grows_below = || {
            if section.is_tight(params) { Watermark::TightGrowBelow } else { Watermark::GrowBelow }
        };
        let case = (aim, storage.room().capacity, storage.lacks_proofs);
        let must_trim = is_pressed || aim > signed || storage.lacks_proofs;
        if let Some(trimmed) = self.trimmed.filter(|it| must_trim && it.case == case) {
            aim = trimmed.aim;
        } else if must_trim {
            let mut trimmed = trim(cx, (storage, counts), neighbours, aim);
            self.is_relieving = neighbours.is_adult() && trimmed > signed && is_bare(cx);
            if self.is_relieving {
                trimmed = grow(cx, (storage, counts), signed..=trimmed);
            }
            // What it is forced to give up takes the room of others' spares. Without those it would
            // only force them in turn, entry after entry.
            aim = if params.spares > 0 {
                force(cx, (storage, counts), neighbours, trimmed)
            } else {
                trimmed
            };
            self.is_forced = aim < trimmed;
            aim = if has_room { aim.max(signed) } else { aim };
            let slack = storage.room().at(Watermark::All) / TRIM_STANDS_FOR;
            let has_many = storage.catalog.usage().0 > storage.catalog.short_walk();
            self.trimmed = has_many.then_some(Trimmed { case, aim, slack });
        } else if neighbours.is_adult()
            && signed < Radius::UNLIMITED
            && self.grow_at <= cx.now
            && load.needed < storage.room().at(grows_below())
        {
            (aim, self.grow_at) = (Radius::UNLIMITED, cx.now + GROW_EVERY);
            self.trial = Some(Trial { from, ..Trial::default() });
        } else if neighbours.is_adult() && self.relieve_at <= cx.now && is_crowded(neighbours) {
            self.relieve_at = cx.now + RELIEVE_EVERY;
            if is_bare(cx) {
                let most = (0..RELIEVE_BY).fold(signed, |radius, _| radius.larger());
                aim = grow(cx, (storage, counts), signed..=most);
            }
        }
        let is_least = signed <= Radius::least(section.prefix());
        load.cannot_shrink = is_pressed && aim >= signed && (is_least || section.is_tight(params));
        storage.load = load;
        neighbours.set_aim(aim);
        if let Some(trial) = &mut self.trial {
            // If it has been cut down since it was widened, real copies have done that.
            trial.wider = wider(cx, storage, aim).filter(|_| widened_to <= Some(aim));
        }
    }

    /// Whether [`Self::handle_share`] has anything to do.
    pub fn is_trying(&self) -> bool {
        self.trial.is_some()
    }

    /// Whether the node's copies are too few to bear out the radius that it aims at.
    pub fn is_in_doubt(&self) -> bool {
        self.trial.is_some_and(|trial| trial.wider.is_some())
    }

    /// The node has all that it can get within the radius that it aims at.
    pub fn handle_share(&mut self, neighbours: &mut Neighbours) {
        let Some(trial) = &mut self.trial else { return };
        if let Some(wider) = trial.wider.take() {
            (trial.widened_to, self.trimmed) = (Some(wider), None);
            neighbours.set_aim(wider);
        } else if trial.from >= Some(neighbours.aim()) {
            self.trial = None;
        }
    }

    /// The section or a neighbour may have changed, so the last trim no longer stands.
    pub fn look_again(&mut self) {
        self.trimmed = None;
    }

    /// It walks the whole catalog only if the rule for what counts has changed.
    fn measure(
        &mut self,
        cx: &Context,
        catalog: &mut Catalog,
        neighbours: &Neighbours,
        planned: usize,
    ) -> Load {
        let (assigned_share, share) = (neighbours.assigned_share(), neighbours.share());
        let shares = (planned, assigned_share.clone(), share.clone());
        let last = self.measured.as_ref().filter(|(_, last, _)| *last == shares);
        if last.is_some_and(|(revision, ..)| *revision == catalog.revision()) {
            return self.scales.load();
        }
        let (keeps, doubts, prefix) = (neighbours.keeps(), neighbours.doubts(), share.prefix());
        let weigh = |chunk: &Address, known: &Known| {
            if !prefix.covers(chunk) || !is_real(known) {
                return Weight::default();
            }
            let is_covered = neighbours.radius().covers(&cx.address, chunk);
            let count = if is_covered { planned } else { HOLDERS };
            let is_needed = assigned_share.rank(chunk).is_some_and(|rank| rank < count);
            Weight { is_needed, is_wanted: known.held && (is_needed || keeps(chunk, known)) }
        };
        let is_same = last.is_some_and(|(.., last)| *last == doubts);
        let changed = self.scales.update(catalog, (weigh, is_same));
        if catalog.simulated_walk.is_some() && catalog.usage().0 <= CHECKED_UP_TO {
            assert_eq!(self.scales, Scales::walk(catalog, weigh), "a running total is stale");
        }
        self.measured = Some((catalog.revision(), shares, doubts));
        self.trimmed = self
            .trimmed
            .and_then(|it| Some(Trimmed { slack: it.slack.checked_sub(changed?)?, ..it }));
        self.scales.load()
    }
}

/// Whether a chunk's room is to be counted. Liars must not make a node shrink by inventing chunks.
fn is_real(known: &Known) -> bool {
    known.held || known.claims.count() >= RECEIPTS
}

/// A radius that would fill the disk, going by the copies that the node has within `aim`. None if
/// those take enough of it, or if it may lack others for want of room.
fn wider(cx: &Context, storage: &Storage, aim: Radius) -> Option<Radius> {
    let (room, largest) = (storage.room(), footprint(cx.network.params().chunk_bytes() as u32));
    if aim == Radius::UNLIMITED
        || room.load.wanted >= room.at(Watermark::GrowBelow)
        || room.for_spares() < largest
    {
        return None;
    }
    let ample = room.at(Watermark::ShrinkTo);
    let has = room.load.wanted.max(ample / WIDEN_BY);
    let reach = u128::from(aim.reach()) * u128::from(ample) / u128::from(has);
    let mut radius = aim.larger();
    while radius < Radius::UNLIMITED && u128::from(radius.larger().reach()) <= reach {
        radius = radius.larger();
    }
    Some(if radius.spans(cx.section.prefix()) { Radius::UNLIMITED } else { radius })
}

/// Picks the chunks whose room counts.
type IsReal = fn(&Known) -> bool;

/// The `real` chunks for which the node is among the first `count` if it has this radius.
fn share_with<'a>(
    cx: &Context,
    (storage, real): (&'a Storage, IsReal),
    radius: Radius,
    count: usize,
) -> Vec<(&'a Address, &'a Known)> {
    let share = Share::assigned(cx, (cx.address, radius), count);
    let all = storage.catalog.under(share.prefix(), None);
    all.filter(|(chunk, known)| real(known) && share.covers(chunk)).collect()
}

fn size<'a>(chunks: impl IntoIterator<Item = &'a (&'a Address, &'a Known)>) -> u64 {
    chunks.into_iter().map(|(_, known)| footprint(known.len)).sum()
}

/// Whether so many neighbours say that they are full that one of them is honest, unless four lie.
fn is_crowded(neighbours: &Neighbours) -> bool {
    neighbours.iter().filter(|(_, n)| n.answers() && n.full).count() >= RECEIPTS
}

/// Whether the radii have been forced so far down that under four cover some address. Until then the full
/// can help themselves. A few that cover everything, with large disks or by a lie, must not hide that.
fn is_bare(cx: &Context) -> bool {
    cx.section.least_coverage(cx.section.prefix()) < RECEIPTS
}

/// The largest of `radii` with which a holder's copies leave room for publishers, or else the least.
///
/// A larger radius only ever takes from what others hold. So no growth forces anyone, and adults that
/// grow at once all get less than they have reckoned with.
fn grow(cx: &Context, chunks: (&Storage, IsReal), radii: RangeInclusive<Radius>) -> Radius {
    let room = chunks.0.room().at(Watermark::ShrinkAbove);
    let fits = |radius: &Radius| size(&share_with(cx, chunks, *radius, HOLDERS)) <= room;
    let (least, most) = radii.into_inner();
    if fits(&most) {
        return most;
    }
    let larger = std::iter::successors(Some(least), |radius| Some(radius.larger()));
    let radii = Vec::from_iter(larger.take_while(|radius| *radius < most));
    radii[..radii.partition_point(fits)].last().copied().unwrap_or(least)
}

/// The largest radius up to `radius` with which a holder's copies fit, or the nearest that it may take.
///
/// A smaller radius puts the node further back in every order, so it only ever adds to what others hold.
/// If each gives up no more than it must, they therefore stop at the largest radii that suit all disks.
/// It asks for nobody's word, as the next holders may be waiting for room too. Its copies stay until
/// five ahead of it have proved theirs, and a keeper that lacks a chunk sends readers further.
fn force(
    cx: &Context,
    (storage, real): (&Storage, IsReal),
    neighbours: &Neighbours,
    radius: Radius,
) -> Radius {
    let (own, room) = (cx.address, storage.room());
    let load = |radius| size(&share_with(cx, (storage, real), radius, HOLDERS));
    let chunks = share_with(cx, (storage, real), radius, HOLDERS);
    if size(&chunks) <= room.at(Watermark::HoldersOnly) {
        return radius;
    }
    let smaller = std::iter::successors(Some(radius), |radius| Some(radius.smaller()));
    let mut radii =
        Vec::from_iter(smaller.take_while(|it| *it >= Radius::least(cx.section.prefix())));
    // Where no radii suit all disks, the nodes only pass the chunks round. That has to end.
    // But radii that were left that small must not keep a few full nodes from using the others' room.
    let floor = if is_crowded(neighbours) { room.at(Watermark::ForcedTo) } else { 0 };
    let within = |radius: &Radius| size(chunks.iter().filter(|it| radius.covers(&own, it.0)));
    radii.truncate(1 + radii.partition_point(|it| within(it) >= floor));
    let Some(&least) = radii.last() else { return radius };
    let target = load(least).max(room.at(Watermark::HoldersOnly));
    radii[radii.partition_point(|radius| load(*radius) > target)]
}

/// The largest radius up to `radius` in which the planned copies fit, or the nearest that it may take.
fn trim(
    cx: &Context,
    (storage, real): (&Storage, IsReal),
    neighbours: &Neighbours,
    mut radius: Radius,
) -> Radius {
    let (own, prefix, room) = (cx.address, cx.section.prefix(), storage.room());
    let count = cx.section.planned_copies(cx.network.params());
    // Spares that it cannot delete must fit too. Beyond its radius, more adults are ahead of it.
    let kept = if storage.lacks_proofs { cx.network.params().copies() } else { count };
    let mut chunks = share_with(cx, (storage, real), radius, kept);
    chunks.retain(|(chunk, _)| radius.covers(&own, chunk));
    let mut bytes = size(&chunks);
    if bytes <= room.at(Watermark::ShrinkAbove) {
        return radius;
    }
    // A radius goes by the leading bits alone.
    chunks.sort_by_cached_key(|(chunk, _)| own.leading() ^ chunk.leading());
    // An adult that is full and cannot shrink covers more than it can store, so it does not count
    // as cover. If it did, each of our shrinkings would pass it more chunks, and publishers would
    // get the room that is kept for repair.
    let counts = |adult: &Address| *adult != own && neighbours.get(adult).is_none_or(|n| !n.full);
    let others = Coverage::new(cx.section.places().filter(|(adult, _)| counts(adult)));
    let mut next = radius;
    while bytes > room.at(Watermark::ShrinkTo) && next > Radius::least(prefix) {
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
            bytes -= size(&beyond);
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
    let claimants = first
        .iter()
        .filter_map(|(adult, _)| neighbours.flag(adult))
        .filter(|flag| known.claims.has(*flag));
    !is_holder || claimants.count() >= RECEIPTS
}
