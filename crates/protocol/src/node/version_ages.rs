//! For how long the node has had each collection's last versions.
//!
//! An edit is meant for the version that was newest when its command began, and must not undo a later one. A
//! version's date cannot tell which that was, as it is set before the decision, by any clock. A node's word that
//! it has had the version for longer than the command has run can. The ages are not stored: after a start they count
//! from then, which is too short, and so safe.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::Time;
use crate::history::State;
use crate::names::Name;
use crate::wire::{MAX_AGES, VersionAge};

#[derive(Debug, Default)]
pub struct VersionAges {
    /// The numbers that each name has had, with when the node got there, the oldest first.
    seen: BTreeMap<Name, VecDeque<(u64, Time)>>,
    /// A re-founding can undo versions, which may be decided again later.
    refounding: u32,
}

impl VersionAges {
    pub fn handle_section(&mut self, now: Time, section: &State) {
        let refounding = section.refounding_number();
        let is_same_history = std::mem::replace(&mut self.refounding, refounding) == refounding;
        self.seen.retain(|name, _| is_same_history && section.names.contains_key(name));
        for (name, head) in section.collections() {
            match self.seen.get_mut(name) {
                Some(seen) if seen.back().is_some_and(|(last, _)| *last == head.number) => {}
                Some(seen) => {
                    seen.drain(..(seen.len() + 1).saturating_sub(MAX_AGES));
                    seen.push_back((head.number, now));
                }
                None => _ = self.seen.insert(name.clone(), [(head.number, now)].into()),
            }
        }
    }

    pub fn of(&self, now: Time, name: &Name) -> Vec<VersionAge> {
        let age = |&(number, since): &(u64, Time)| VersionAge { number, age: now - since };
        self.seen.get(name).into_iter().flatten().map(age).collect()
    }
}

impl VersionAge {
    /// The newest of `ages` that is older than `elapsed`, or 0.
    pub fn newest_older_than(ages: &[Self], elapsed: Duration) -> u64 {
        ages.iter().filter(|it| it.age > elapsed).map(|it| it.number).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::history::{JUMP, Section};
    use crate::names::Head;
    use crate::testing::Cast;

    #[test]
    fn a_node_knows_the_ages_of_a_names_last_versions_since_its_last_re_founding() {
        let cast = Cast::new(Params::default());
        let (first, secs) = (cast.version("maps", None, "one").version, Duration::from_secs);
        let (mut state, mut ages) =
            (State::clone(&Section::genesis(&cast.network)), VersionAges::default());
        for number in 1..=100 {
            state.names.insert(first.name.clone(), Head { number, ..first.head() });
            ages.handle_section(Time(secs(2 * number)), &state);
            // An entry that leaves the name alone.
            ages.handle_section(Time(secs(2 * number + 1)), &state);
        }
        let newest = |ages: &VersionAges, elapsed| {
            VersionAge::newest_older_than(&ages.of(Time(secs(210)), &first.name), secs(elapsed))
        };
        assert_eq!([9, 10, 11, 135, 136].map(|it| newest(&ages, it)), [100, 99, 99, 37, 0]);

        state.generation = JUMP;
        ages.handle_section(Time(secs(205)), &state);
        assert_eq!([4, 5].map(|it| newest(&ages, it)), [100, 0]);
    }
}
