//! How many elders a section should have, who they are, and when it splits.
//!
//! All of it is a function of the state alone. A change in the number of elders is an ordinary handover:
//! a quorum of the old set decides it, once a quorum of the new set is ready.

use std::collections::BTreeMap;

use super::entry::tolerated;
use super::{Generation, Seat, State};
use crate::network::Seating;
use crate::{Address, Hash, Params, Prefix, Zone};

/// The first protocol whose rules go by the root's [`Seating`].
const SEATING_FROM: u32 = 5;

impl State {
    /// The sizes that this section goes by.
    pub fn seating(&self, params: &Params) -> Seating {
        match self.protocol >= SEATING_FROM {
            true => self.notices.root().seating(params),
            false => params.into(),
        }
    }

    /// How far the seats may grow with so many `adults`, of whom so many are `active`: not ranked last.
    ///
    /// Seats beyond those of the genesis take two thirds of the adults at most, as the cap on a zone
    /// needs others to choose from. And they go only to the active. The rest may be unable to vote, as
    /// after `require-protocol`, and a set with too many of them could never get ready.
    fn room_for_seats(&self, params: &Params, adults: usize, active: usize) -> usize {
        (adults * 2 / 3).min(active).min(self.seating(params).elders.into())
    }

    /// The elders that the adults under `prefix` should have, in the order of their addresses.
    ///
    /// Adults rank by a hash of their address, which nobody can improve by waiting. To spread the
    /// seats, an adult is moved back by how many adults of its zone are ahead of it beyond the
    /// first few: f - 1, or f if two zones have most adults. Those who have been found inactive come behind everyone
    /// else, and the most recent of them last.
    ///
    /// More seats need more adults outside each zone. So seats beyond those of the genesis are added only as
    /// far as the section then bears the loss of a zone no worse.
    pub fn preferred(&self, params: &Params, prefix: Prefix) -> Vec<Seat> {
        let adults = self.adults().filter(|(address, _)| prefix.covers(address));
        let mut ranked = Vec::from_iter(adults.map(|(address, member)| RankedAdult {
            ranked_last: self.ranked_last.get(address).copied(),
            rank: Hash::of("rank", address),
            seat: Seat { address: *address, key: member.key },
            zone: member.zone,
        }));
        ranked.sort_unstable_by_key(|it| (it.ranked_last, it.rank));
        let active = ranked.partition_point(|it| it.ranked_last.is_none());
        let least = tolerated(ranked.len().min(params.elders.into()));
        let most = tolerated(self.room_for_seats(params, ranked.len(), active));

        let fewest = Spread::new(&ranked, least);
        let mut larger = (least + 1..=most).rev().map(|tolerated| Spread::new(&ranked, tolerated));
        larger.find(|it| it.bears_zones_as_well_as(&fewest)).unwrap_or(fewest).seats
    }

    /// The elders that a handover would install, if one is due.
    pub fn due_handover(&self, params: &Params) -> Option<Vec<Seat>> {
        let preferred = self.preferred(params, self.prefix());
        (!self.sealed && preferred != self.authority.seats).then_some(preferred)
    }

    /// Whether the adult at `address` has been found inactive in this very term.
    pub fn is_ranked_last(&self, address: &Address) -> bool {
        self.ranked_last.get(address).is_some_and(|at| *at > self.authority.since)
    }

    /// The children and their elders, if a split is due: each half has enough adults, and they cover
    /// all of its addresses without help from the other half.
    pub fn due_split(&self, params: &Params) -> Option<[(Prefix, Vec<Seat>); 2]> {
        let (children, split_at) = (self.prefix().children()?, self.seating(params).split_at);
        let grown = |child: &Prefix| {
            self.adults().filter(|(address, _)| child.covers(address)).count() >= split_at.into()
                && self.least_coverage(*child) >= params.copies()
        };
        (self.prepared_merge.is_none() && children.iter().all(grown))
            .then(|| children.map(|child| (child, self.preferred(params, child))))
    }
}

struct RankedAdult {
    ranked_last: Option<Generation>,
    rank: Hash,
    seat: Seat,
    zone: Zone,
}

/// A set of 3f + 1 seats, spread over the zones as well as they allow.
struct Spread {
    seats: Vec<Seat>,
    /// How many zones have more than [their share](seats_for_a_zone), for want of other candidates.
    crowded_zones: usize,
    /// How many have more than f, and so would take the quorum with them.
    vital_zones: usize,
}

impl Spread {
    fn new(ranked: &[RankedAdult], tolerated: usize) -> Self {
        let seats_for_a_zone = seats_for_a_zone(tolerated, ranked.iter().map(|it| it.zone));
        let mut ahead = BTreeMap::<Zone, usize>::new();
        let mut seated = Vec::from_iter(ranked.iter().map(|adult| {
            let place_in_zone = ahead.entry(adult.zone).or_default();
            *place_in_zone += 1;
            (adult, *place_in_zone)
        }));
        seated.sort_unstable_by_key(|(adult, place_in_zone)| {
            (adult.ranked_last, place_in_zone.saturating_sub(seats_for_a_zone), adult.rank)
        });
        seated.truncate(3 * tolerated + 1);
        let zones_over = |limit| seated.iter().filter(|(_, place)| *place == limit + 1).count();
        let (crowded_zones, vital_zones) = (zones_over(seats_for_a_zone), zones_over(tolerated));
        let mut seats = Vec::from_iter(seated.iter().map(|(adult, _)| adult.seat));
        seats.sort_unstable();
        Self { seats, crowded_zones, vital_zones }
    }

    fn bears_zones_as_well_as(&self, other: &Self) -> bool {
        self.crowded_zones <= other.crowded_zones && self.vital_zones <= other.vital_zones
    }
}

/// How many seats one zone gets while there are other candidates, given each candidate's zone.
///
/// With all f that are `tolerated`, the loss of that zone and one more death would stop the section.
/// So it is one fewer, unless two zones have over three fifths of the adults. The few others would then
/// be nearly sure of seats, and liars take care to be among those. A fork is worse than a pause.
fn seats_for_a_zone(tolerated: usize, zones: impl Iterator<Item = Zone>) -> usize {
    let mut sizes = BTreeMap::<Zone, usize>::new();
    zones.for_each(|zone| *sizes.entry(zone).or_default() += 1);
    let mut sizes = Vec::from_iter(sizes.into_values());
    sizes.sort_unstable();
    let (largest, all): (usize, usize) = (sizes.iter().rev().take(2).sum(), sizes.iter().sum());
    if tolerated > 1 && largest * 5 <= all * 3 { tolerated - 1 } else { tolerated }
}
