//! Giving a turn to a publisher that keeps losing the race for a name's next number.
//!
//! A section decides the first successor that it is sent. So a gateway near the elders would keep a distant publisher
//! out for as long as it has writes, and would never hear of that. The elders do hear of it. They have the name's other
//! publishers wait for as long as the loser's tries take.
//!
//! This is each elder's own policy. A turn is bounded, and a pause of twice its length follows it. Only versions that are
//! signed, new and never decided count as losses, so it takes a grant for the name to get a turn.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::history::Section;
use crate::names::Version;
use crate::{Address, Name, PublicKey, Time};

/// In a row. Rivals of equal speed seldom lose so many.
const LOSSES: u32 = 3;
/// The try that is under way may still lose to a version that was taken before, and the next needs some slack.
const TRIES_IN_A_TURN: u32 = 3;
/// S3's writes wait for 50 s.
const TURN: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(20));
/// A loser who has not tried for so long has given up.
const FORGET_AFTER: Duration = Duration::from_secs(120);
const MOST_NAMES: usize = 64;
const MOST_LOSERS: usize = 32;
/// A loss counts if its number is among so many last ones.
const MOST_DECIDED: usize = 256;

/// The races that somebody has lately lost.
#[derive(Default)]
pub struct Losers(BTreeMap<Name, Race>);

#[derive(Default)]
struct Race {
    /// By the key of their connections, as several may have one grant.
    losers: BTreeMap<PublicKey, Loser>,
    /// The last versions, which anybody could send again.
    decided: VecDeque<Address>,
    /// Whose turn it is, its start and its end.
    turn: Option<(PublicKey, Time, Time)>,
}

struct Loser {
    losses: u32,
    /// When it last lost, and the name's number then. Its next try has a higher one.
    at: Time,
    number: u64,
}

impl Losers {
    /// Whether a version of `name` has to wait, as it is not the turn of the one who has sent it.
    pub fn holds(&self, now: Time, name: &Name, from: &PublicKey) -> bool {
        let turn = self.0.get(name).and_then(|race| race.turn);
        turn.is_some_and(|(whose, _, end)| whose != *from && now < end)
    }

    /// The version that `from` has sent is the first for its number, or is decided.
    pub fn handle_win(&mut self, now: Time, name: &Name, from: &PublicKey) {
        let Some(race) = self.0.get_mut(name) else { return };
        race.losers.remove(from);
        if let Some((_, _, end)) = race.turn.as_mut().filter(|(whose, ..)| whose == from) {
            *end = now.min(*end);
        }
    }

    /// `from` has sent a `version` that does not follow its name's newest.
    pub fn handle_late(
        &mut self,
        (now, section): (Time, &Section),
        (from, version): (PublicKey, &Version),
        is_signed: impl FnOnce() -> bool,
    ) {
        let (name, address) = (&version.name, version.address());
        let Some(head) = section.names.get(name).filter(|it| it.number >= version.number) else {
            return;
        };
        let race = self.0.get(name);
        if head.record == address || race.is_some_and(|it| it.decided.contains(&address)) {
            return self.handle_win(now, name, &from);
        }
        let has_room = race.map_or(self.0.len() < MOST_NAMES, |it| it.losers.len() < MOST_LOSERS);
        let counts = match race.and_then(|it| it.losers.get(&from)) {
            Some(last) => version.number > last.number,
            None => has_room,
        };
        let is_recent = head.number - version.number < MOST_DECIDED as u64;
        if !(counts && is_recent && !name.is_register() && is_signed()) {
            return;
        }
        let race = self.0.entry(name.clone()).or_default();
        let loser = race.losers.entry(from).or_insert(Loser { losses: 0, at: now, number: 0 });
        let took = now - loser.at;
        *loser = Loser { losses: loser.losses + 1, at: now, number: head.number };
        let is_free = race.turn.is_none_or(|(_, start, end)| end + 2 * (end - start) <= now);
        if loser.losses >= LOSSES && is_free {
            race.turn = Some((from, now, now + (TRIES_IN_A_TURN * took).clamp(TURN.0, TURN.1)));
        }
    }

    pub fn handle_section(&mut self, now: Time, section: &Section) {
        self.0.retain(|name, race| {
            let Some(head) = section.names.get(name) else { return false };
            if race.decided.back() != Some(&head.record) {
                race.decided.push_back(head.record);
                race.decided.drain(..race.decided.len().saturating_sub(MOST_DECIDED));
            }
            race.losers.retain(|_, loser| now < loser.at + FORGET_AFTER);
            !race.losers.is_empty() || race.turn.is_some_and(|(.., end)| now < end + 2 * TURN.1)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::history::{Batch, Change};
    use crate::testing::{Cast, key};

    /// Each second a version is decided, and a party sends its rival or, if it `replays`, that very version a second late.
    /// Gives the seconds in which the others are held.
    fn held(replays: bool, is_signed: bool) -> Vec<u64> {
        let cast = Cast::new(Params::default());
        let (mut section, mut losers) = (Section::genesis(&cast.network), Losers::default());
        let ([loser, other], mut last) = ([0, 1].map(|it| key("client", it).public()), None);
        let mut held = Vec::new();
        for second in 0..20 {
            let now = Time(Duration::from_secs(second));
            let [won, lost] = ["won", "lost"].map(|link| cast.version("maps", last.as_ref(), link));
            let sent =
                last.replace(won.version.clone()).filter(|_| replays).unwrap_or(lost.version);
            let change = Change::Batch(Batch { versions: vec![won], ..Batch::default() });
            section = cast.decide(&section, change).1.remove(0);
            losers.handle_section(now, &section);
            losers.handle_late((now, &section), (loser, &sent), || is_signed);
            assert!(!losers.holds(now, &sent.name, &loser));
            held.extend(losers.holds(now, &sent.name, &other).then_some(second));
        }
        held
    }

    #[test]
    fn a_loser_who_never_uses_its_turns_holds_a_name_up_for_a_third_of_the_time() {
        assert_eq!(held(false, true), [2, 3, 4, 11, 12, 13]);
    }

    #[test]
    fn neither_decided_versions_nor_forged_ones_get_a_turn() {
        assert_eq!([held(true, true), held(false, false)], [[0; 0]; 2]);
    }
}
