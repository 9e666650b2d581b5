//! When to ask outsiders the way, which is how a party gets in once all whom it knew have gone.
//!
//! The root's notice names the stable contacts. They are asked directly, and need no membership, relay or version of
//! the protocol, so no bad notice can cut off its own correction. The driver does the asking.
//! A node asks one of its ticket's nodes on the same timer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::io::back_off;
use crate::{Contact, Network, Notices, Peer, Time, codec};

/// When all is well.
const DAILY: Duration = Duration::from_secs(24 * 3600);
/// The first and the longest pause of a party that is lost. If all of 25,000 nodes are, a contact
/// gets 40 questions a second.
const WHEN_LOST: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(600));
/// The first pause after a restart, which doubles up to a day. All whom the node probes may have slept
/// with it, so that nothing seems amiss. No answer ends the doubling, as it may be a liar's.
const AFTER_RESTART: Duration = Duration::from_secs(30);
/// The longest pause while no outsider has answered a node that was started with a ticket.
const WHEN_HELPED: Duration = Duration::from_secs(60);

/// What a stable contact answers. **This format never changes.**
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directions {
    /// The newest that it has seen, without their lists.
    pub notices: Notices,
    /// Nodes that it takes to be alive. They are unsigned, and good only for asking the way.
    pub peers: Vec<Peer>,
}

impl Directions {
    /// One live peer is enough.
    pub const PEERS: usize = 4;

    /// Where a stable contact serves them, encoded, over HTTP.
    pub fn path(network: &Network) -> String {
        format!("/.well-known/sectionstore/{}", network.id())
    }

    /// The header in which a node that asks gives its own [`Contact`], as a word of the kind [`Self::CALLER_WORD`].
    /// Were all nodes to move at once, nobody could otherwise dial anybody. A stable contact may ignore it.
    pub const CALLER_HEADER: &str = "sectionstore-contact";
    /// See [`Self::CALLER_HEADER`].
    pub const CALLER_WORD: &str = "contact";

    /// Keeps no more than an honest answer has.
    pub fn new(notices: &Notices, peers: impl IntoIterator<Item = Peer>) -> Self {
        let is_small = |peer: &Peer| codec::encoded_len(&peer.reach) <= Contact::MAX_REACH_BYTES;
        let peers = peers.into_iter().filter(is_small).take(Self::PEERS).collect();
        Self { notices: notices.since(Default::default()), peers }
    }
}

/// The schedule: at the start, daily, and sooner after a restart or whenever the party is lost.
#[derive(Debug, Default)]
pub struct StableContacts {
    asked_at: Option<Time>,
    /// Whether there has been a sign of being lost since then.
    is_lost: bool,
    /// How many times in a row that was why they were asked.
    times_lost: u32,
    restarted_at: Option<Time>,
    awaits_outsider: bool,
    /// The contacts at the last question. Others are asked as soon as they are named.
    named: Vec<String>,
    /// Those that the driver has yet to be told to ask.
    to_ask: Vec<String>,
}

impl StableContacts {
    /// The party is cut off, or a lookup has found nobody.
    pub fn suspect_lost(&mut self) {
        self.is_lost = true;
    }

    /// The node has been admitted, so it was not lost after all.
    pub fn admitted(&mut self) {
        self.is_lost = false;
    }

    /// The node has started from a disk by which it is a member, or has moved. Only a question tells a contact of that.
    pub fn restarted(&mut self, now: Time) {
        self.restarted_at = Some(now);
    }

    /// True if the owner has given a ticket for this start, and false once an outsider has answered.
    pub fn set_awaits_outsider(&mut self, awaits: bool) {
        self.awaits_outsider = awaits;
    }

    /// When the next question is due. None before the first.
    pub fn next_round(&self) -> Option<Time> {
        let last = self.asked_at?;
        let pauses = [
            self.is_lost.then(|| back_off(WHEN_LOST, self.times_lost)),
            self.restarted_at.map(|start| (last - start).clamp(AFTER_RESTART, DAILY)),
            self.awaits_outsider.then_some(WHEN_HELPED),
        ];
        Some(last + pauses.into_iter().flatten().min().unwrap_or(DAILY))
    }

    /// When to call [`Self::ask`].
    pub fn poll_timeout(&self, notices: &Notices) -> Option<Time> {
        let due =
            self.next_round().filter(|_| self.named == notices.root().contacts).unwrap_or_default();
        (!notices.root().contacts.is_empty()).then_some(due)
    }

    /// Has all of them asked if it is time, as one may withhold a notice. Says how many that are.
    pub fn ask(&mut self, now: Time, notices: &Notices) -> usize {
        if self.poll_timeout(notices).or(self.next_round()).is_some_and(|due| now < due) {
            return 0;
        }
        let is_again = self.asked_at.replace(now).is_some_and(|last| now - last < 2 * WHEN_LOST.1);
        self.times_lost =
            if is_again && self.is_lost { self.times_lost.saturating_add(1) } else { 0 };
        (self.is_lost, self.to_ask) = (false, notices.root().contacts.clone());
        let before = std::mem::replace(&mut self.named, self.to_ask.clone());
        if !before.is_empty() && before != self.named {
            // The old ones may have been dead or false, and the new ones may not be up yet.
            self.restarted(now);
        }
        self.to_ask.len()
    }

    /// The next one that the driver must ask.
    pub fn poll(&mut self) -> Option<String> {
        self.to_ask.pop()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds in which a node that restarts at zero asks, if an outsider first answers at `answered`.
    fn questions(answered: u64) -> Vec<u64> {
        let mut contacts = StableContacts::default();
        contacts.restarted(Time::default());
        let asks = |second: &u64| {
            let now = Time(Duration::from_secs(*second));
            contacts.set_awaits_outsider(*second < answered);
            contacts.ask(now, &Notices::default());
            contacts.asked_at == Some(now)
        };
        (0..1000).filter(asks).collect()
    }

    #[test]
    fn the_pause_after_a_restart_doubles_but_not_while_a_given_ticket_is_unanswered() {
        assert_eq!(questions(0), [0, 30, 60, 120, 240, 480, 960]);
        assert_eq!(questions(361), [0, 30, 60, 120, 180, 240, 300, 360, 720]);
    }

    #[test]
    fn a_contact_that_replaces_another_is_asked_at_once_and_soon_again() {
        let (cast, mut notices) =
            (crate::testing::Cast::new(Default::default()), Notices::default());
        let (mut contacts, at) = (StableContacts::default(), |s| Time(Duration::from_secs(s)));
        for (second, name) in [(0, "old:80"), (10, "new:80")] {
            notices
                .amend_root(&cast.network, cast.root(), |it| it.contacts = vec![name.into()])
                .unwrap();
            assert_eq!([0, 1].map(|later| contacts.ask(at(second + later), &notices)), [1, 0]);
        }
        assert_eq!(contacts.next_round(), Some(at(40)));
    }

    #[test]
    fn the_questions_after_a_restart_do_not_slow_those_of_a_node_that_is_then_lost() {
        let (mut contacts, at) = (StableContacts::default(), |s| Time(Duration::from_secs(s)));
        contacts.restarted(at(0));
        for second in 0..=960 {
            contacts.ask(at(second), &Notices::default());
        }
        contacts.suspect_lost();
        assert_eq!(contacts.next_round(), Some(at(965)));
    }
}
