//! When a section starts on the rules of the next protocol.
//!
//! An elder that does not know the rules cannot vote. So once most adults run a release that knows
//! the next ones, the others are ranked last, and an ordinary handover under the old rules unseats
//! them. Only when every elder knows the next rules do they report [`Finding::Upgraded`]. If a bare
//! quorum did that, one crash or one liar among them would stop the section.
//!
//! The others stay adults: they store and serve as before, and follow the section by its proofs.

use crate::PublicKey;
use crate::history::{Finding, Section};

/// Of every five adults, so many must know the next rules. The elders come from those alone
/// afterwards, so a lower share would make it that much cheaper to capture their seats.
const FIFTHS: usize = 4;

/// What an elder finds, given the protocol that each member says it runs, if that is known.
pub fn findings(
    section: &Section,
    protocol_of: impl Fn(&PublicKey) -> Option<u32>,
) -> Vec<Finding> {
    let next = section.protocol.saturating_add(1);
    let adults = Vec::from_iter(section.adults().map(|(a, member)| (a, protocol_of(&member.key))));
    let ready = adults.iter().filter(|(_, protocol)| *protocol >= Some(next)).count();
    let is_due = 5 * ready >= FIFTHS * adults.len();
    if is_due && section.authority.seats.iter().all(|seat| protocol_of(&seat.key) >= Some(next)) {
        return vec![Finding::Upgraded(next)];
    }
    let needed = if is_due { next } else { section.protocol };
    let old = adults.into_iter().filter(|(_, protocol)| protocol.is_some_and(|own| own < needed));
    // To mark one again would move it behind the others. In a section that must seat some of them,
    // that would cause one handover after another.
    old.filter(|(address, _)| !section.unfit.contains_key(address))
        .map(|(address, _)| Finding::Unfit(*address))
        .collect()
}
