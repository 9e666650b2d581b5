//! How more than f elders that have forgotten votes of one slot come to vote in it again.
//!
//! Such an elder abstains, as it may contradict itself or have lost a lock. If more than f do, no quorum is left
//! to end the slot. So each says that it abstains, and once more than f have, but no quorum:
//!
//! - **They leap over the rounds that they may have voted in.** A round begins only after a quorum has precommitted
//!   in the one before. So every other elder must show its round, and they prevote nil two rounds beyond the
//!   furthest. That many votes take the others there too.
//! - **From there they back only what every other elder has prevoted in the same round.** Each quorum has one of those
//!   *witnesses* in it, and that one remembers the quorum's lock.
//!
//! So a second value takes a whole quorum of the forgetful and of liars. One silent witness keeps them abstaining.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::history::Term;
use crate::{PublicKey, Time};

/// A note can be 5 s on its way, and name a round that its sender has left. Most slots have ended by then.
const WAIT: Duration = Duration::from_secs(6);
/// How often it says that it abstains, and looks whether it may go on.
const GAP: Duration = Duration::from_secs(1);

/// An elder that has lost track of its votes in this slot.
pub struct Rejoin {
    /// The first and the last round that it has leapt to. It has forgotten no vote from the first on, and
    /// backs no value up to the last.
    pub leaps: Option<RangeInclusive<u32>>,
    next_look: Time,
}

impl Rejoin {
    pub fn new(now: Time) -> Self {
        Self { leaps: None, next_look: now + WAIT }
    }

    pub fn poll_timeout(&self) -> Time {
        self.next_look
    }

    /// Whether it is time for the next look.
    pub fn take_look(&mut self, now: Time) -> bool {
        let is_due = self.next_look <= now;
        if is_due {
            self.next_look = now + GAP;
        }
        is_due
    }

    /// It votes for no value in `round`, nor before.
    pub fn pass_over(&mut self, round: u32) {
        let (first, last) = self.leaps.take().map_or((round, round), RangeInclusive::into_inner);
        self.leaps = Some(first..=last.max(round));
    }
}

/// The elders that are not among the `forgetful`, if those are needed and are no quorum.
pub fn witnesses(authority: &Term, forgetful: &BTreeSet<PublicKey>) -> Option<BTreeSet<PublicKey>> {
    let seated = authority.seats.iter().map(|seat| seat.key);
    (authority.tolerated() + 1..authority.quorum())
        .contains(&forgetful.len())
        .then(|| seated.filter(|key| !forgetful.contains(key)).collect())
}
