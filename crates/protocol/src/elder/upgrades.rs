//! When a section starts on the rules of the next protocol.
//!
//! An elder that does not know the rules cannot vote. So once most adults run a release that knows
//! the next ones, the others are ranked last, and an ordinary handover under the old rules unseats
//! them. Only when every elder knows the next rules do they report [`Observation::Upgraded`]. If a bare
//! quorum did that, one crash or one liar among them would stop the section.
//!
//! The others stay adults: they store and serve as before, and follow the section by its proofs.

use crate::PublicKey;
use crate::history::{Observation, Section};

/// Of every five adults, so many must know the next rules. The elders come from those alone
/// afterwards, so a lower share would make it that much cheaper to capture their seats.
const FIFTHS: usize = 4;

/// What an elder finds, given the protocol that each member says it runs, if that is known.
/// If the root's `least` protocol is the next or later, it does not wait for four fifths. So those who
/// never upgrade, or only say that they have not, cannot hold a section back for good.
pub fn observations(
    section: &Section,
    least: u32,
    protocol_of: impl Fn(&PublicKey) -> Option<u32>,
) -> Vec<Observation> {
    let next = section.protocol.saturating_add(1);
    let adults = Vec::from_iter(section.adults().map(|(a, member)| (a, protocol_of(&member.key))));
    let ready = adults.iter().filter(|(_, protocol)| *protocol >= Some(next)).count();
    let is_due = least >= next || 5 * ready >= FIFTHS * adults.len();
    if is_due && section.authority.seats.iter().all(|seat| protocol_of(&seat.key) >= Some(next)) {
        return vec![Observation::Upgraded(next)];
    }
    let needed = if is_due { next } else { section.protocol };
    let old = adults.into_iter().filter(|(_, protocol)| protocol.is_some_and(|own| own < needed));
    // To rank one last again would move it behind the others. In a section that must seat some of them,
    // that would cause one handover after another.
    old.filter(|(address, _)| !section.ranked_last.contains_key(address))
        .map(|(address, _)| Observation::Inactive(*address))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::testing::Cast;

    #[test]
    fn the_root_can_have_a_section_stop_waiting_for_its_adults_but_not_for_its_elders() {
        let mut cast = Cast::new(Params { elders: 4, ..Params::default() });
        let grown = cast.grow(&Section::genesis(&cast.network), 1..10).1;
        let section = cast.decide(&grown, cast.succession(&grown).unwrap()).1.remove(0);
        let (now, next, seats) = (section.protocol, section.protocol + 1, &section.authority.seats);
        let find = |least, upgraded: usize| {
            let is_upgraded = |key: &PublicKey| seats[..upgraded].iter().any(|it| it.key == *key);
            observations(&section, least, |key| Some(if is_upgraded(key) { next } else { now }))
        };
        assert_eq!(find(now, 4), []);
        assert_eq!(find(next, 4), [Observation::Upgraded(next)]);
        let passed_over = find(next, 3);
        assert!(
            passed_over.len() == 7
                && passed_over.contains(&Observation::Inactive(seats[3].address))
        );
    }
}
