//! Giving a turn to a publisher that has lost the race for a name's next number.
//!
//! A section decides the first successor that it is sent. So a gateway near the elders would keep a distant publisher
//! out for as long as it has writes, and would never hear of that. The loser therefore asks the elders for a turn, by
//! asking them each second to bring back the version that has lost. They refuse that, as elders of every release do,
//! but have the name's other publishers wait until the loser's next version has come.
//!
//! This is each elder's own policy. A turn is bounded, and a pause of twice its length follows it. It takes a signed
//! version that has lately lost, which only a publisher of that name has.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::history::Section;
use crate::names::{Head, Version};
use crate::{Name, PublicKey, Time};

/// A turn ends so long after the last request for it, as its publisher may have found that it has nothing to publish.
const LEASE: Duration = Duration::from_secs(4);
/// S3's writes wait for 50 s.
const LONGEST_TURN: Duration = Duration::from_secs(30);
/// A loss counts if its number is among the section's last so many.
const MOST_DECIDED: usize = 4096;

#[derive(Default)]
pub struct Losers {
    decided: VecDeque<(Name, Head)>,
    /// Each name's last, while it or the pause after it lasts.
    turns: BTreeMap<Name, Turn>,
}

struct Turn {
    /// The key of its connection, as several publishers may have one grant.
    whose: PublicKey,
    start: Time,
    end: Time,
}

impl Turn {
    fn has_passed(&self, now: Time) -> bool {
        self.end + 2 * (self.end - self.start) <= now
    }
}

impl Losers {
    /// Whether a version of `name` has to wait, as it is not the turn of the one who has sent it.
    pub fn holds(&self, now: Time, name: &Name, from: &PublicKey) -> bool {
        self.turns.get(name).is_some_and(|turn| turn.whose != *from && now < turn.end)
    }

    /// The version that `from` has sent is the first for its number.
    pub fn handle_win(&mut self, now: Time, name: &Name, from: &PublicKey) {
        if let Some(turn) = self.turns.get_mut(name).filter(|turn| turn.whose == *from) {
            turn.end = turn.end.min(now);
        }
    }

    /// `from` wants `version` brought back, which asks for a turn if that has lost.
    pub fn handle_ask(
        &mut self,
        now: Time,
        (from, version): (PublicKey, &Version),
        is_signed: impl FnOnce() -> bool,
    ) {
        let start = match self.turns.get(&version.name).filter(|turn| !turn.has_passed(now)) {
            Some(turn) if turn.whose == from && now < turn.end => turn.start,
            Some(_) => return,
            None => now,
        };
        let mut decided = self.decided.iter().rev();
        let winner =
            decided.find(|(name, it)| it.number == version.number && *name == version.name);
        if winner.is_some_and(|(_, winner)| winner.record != version.address()) && is_signed() {
            let end = (now + LEASE).min(start + LONGEST_TURN);
            self.turns.insert(version.name.clone(), Turn { whose: from, start, end });
        }
    }

    pub fn handle_section(&mut self, now: Time, section: &Section, before: &Section) {
        self.turns.retain(|_, turn| !turn.has_passed(now));
        let moved = section.collections().filter(|(name, it)| before.names.get(name) != Some(it));
        self.decided.extend(moved.map(|(name, head)| (name.clone(), *head)));
        self.decided.drain(..self.decided.len().saturating_sub(MOST_DECIDED));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::history::{Batch, Change};
    use crate::testing::{Cast, key};

    /// A party sends the version with this `link` each second, for so long. Gives the seconds in which others are held.
    fn held(link: &str, is_signed: bool, asks_for: u64) -> Vec<u64> {
        let cast = Cast::new(Params::default());
        let (before, mut losers) = (Section::genesis(&cast.network), Losers::default());
        let [won, sent] = ["won", link].map(|link| cast.version("maps", None, link));
        let change = Change::Batch(Batch { versions: vec![won], ..Batch::default() });
        losers.handle_section(Time::default(), &cast.decide(&before, change).1[0], &before);
        let [loser, other] = [0, 1].map(|it| key("client", it).public());
        let is_held = |second: &u64| {
            let (now, name) = (Time(Duration::from_secs(*second)), &sent.version.name);
            if *second < asks_for {
                losers.handle_ask(now, (loser, &sent.version), || is_signed);
            }
            assert!(!losers.holds(now, name, &loser));
            losers.holds(now, name, &other)
        };
        (0..100).filter(is_held).collect()
    }

    #[test]
    fn a_turn_ends_soon_after_its_loser_has_gone_and_takes_a_third_of_the_time_at_most() {
        assert_eq!(held("lost", true, 2), [0, 1, 2, 3, 4]);
        assert_eq!(held("lost", true, 100), Vec::from_iter((0..30).chain(90..100)));
    }

    #[test]
    fn neither_a_decided_version_nor_a_forged_one_gets_a_turn() {
        assert_eq!([held("won", true, 100), held("lost", false, 100)], [[0; 0]; 2]);
    }
}
