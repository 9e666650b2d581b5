//! The numbers in the promises. The protocol has its own, and a mistake in those must not also
//! change what the checkers take for right.

use sectionstore_protocol::history::{Seat, Section};
use sectionstore_protocol::{Address, PublicKey};

/// The holders of a chunk.
pub const HOLDERS: usize = 5;
/// The receipts that save it, and so the failures that can lose it.
pub const RECEIPTS: usize = 4;
/// Its copies outside the home region.
pub const COPIES_ABROAD: usize = 4;

/// Whether `agreeing` are more than two thirds of `elders`.
pub fn is_supermajority(agreeing: usize, elders: usize) -> bool {
    3 * agreeing > 2 * elders
}

/// The holders of `chunk` in `section`.
pub fn holders(section: &Section, chunk: &Address) -> Vec<(Address, PublicKey)> {
    order(section, chunk).into_iter().take(HOLDERS).collect()
}

/// All adults of `section` in the order of `chunk`, which begins with its holders.
pub fn order(section: &Section, chunk: &Address) -> Vec<(Address, PublicKey)> {
    let mut adults = Vec::from_iter(section.adults());
    let leading = |&Address([a, b, c, d, e, f, g, h, ..]): &Address| {
        u64::from_be_bytes([a, b, c, d, e, f, g, h])
    };
    adults.sort_by_cached_key(|(at, adult)| {
        (weighted_distance(leading(at) ^ leading(chunk), adult.radius.reach()), at.distance(chunk))
    });
    adults.into_iter().map(|(address, adult)| (*address, adult.key)).collect()
}

/// The distance divided by the square of the radius, in fixed point, unless the radius covers it.
pub fn weighted_distance(distance: u64, reach: u64) -> Option<u128> {
    (distance > reach).then(|| (u128::from(distance) << 64) / u128::from((reach >> 32) + 1).pow(2))
}

/// Who proposes in `round` of the entry after `section`. The first turn moves on with each
/// generation, and seats whose member is gone come last.
pub fn proposer(section: &Section, round: u32) -> PublicKey {
    let (mut turns, gone): (Vec<&Seat>, Vec<_>) =
        section.authority.seats.iter().partition(|seat| section.is_present(seat));
    let first = section.generation.checked_rem(turns.len() as u64).unwrap_or(0);
    turns.rotate_left(first as usize);
    turns.extend(gone);
    turns[round as usize % turns.len()].key
}
