//! When to ask the stable contacts, which is how a party gets in once all whom it knew have gone.
//!
//! The root's notice names them. They are asked directly, and need no membership, relay or version of
//! the protocol, so no bad notice can cut off its own correction. The driver does the asking.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::io::back_off;
use crate::{Contact, Network, Notices, Peer, Time, codec};

/// When all is well.
const DAILY: Duration = Duration::from_secs(24 * 3600);
/// The first and the longest pause of a party that is lost. If all of 25,000 nodes are, a contact
/// gets 40 questions a second.
const WHEN_LOST: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(600));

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

    /// Keeps no more than an honest answer has.
    pub fn new(notices: &Notices, peers: impl IntoIterator<Item = Peer>) -> Self {
        let is_small = |peer: &Peer| codec::encoded_len(&peer.reach) <= Contact::MAX_REACH_BYTES;
        let peers = peers.into_iter().filter(is_small).take(Self::PEERS).collect();
        Self { notices: notices.since(Default::default()), peers }
    }
}

/// The schedule: at the start, daily, and sooner whenever the party is lost.
#[derive(Debug, Default)]
pub struct StableContacts {
    asked_at: Option<Time>,
    /// Whether there has been a sign of being lost since then.
    is_lost: bool,
    /// How many times in a row that was why they were asked.
    times_lost: u32,
    /// Those that the driver has yet to be told to ask.
    to_ask: Vec<String>,
}

impl StableContacts {
    /// The party is cut off, or a lookup has found nobody.
    pub fn suspect_lost(&mut self) {
        self.is_lost = true;
    }

    /// When to call [`Self::ask`].
    pub fn poll_timeout(&self, notices: &Notices) -> Option<Time> {
        let pause = if self.is_lost { back_off(WHEN_LOST, self.times_lost) } else { DAILY };
        let due = self.asked_at.map_or(Time::default(), |last| last + pause);
        (!notices.root().contacts.is_empty()).then_some(due)
    }

    /// Has all of them asked if it is time, as one may withhold a notice. Says how many that are.
    pub fn ask(&mut self, now: Time, notices: &Notices) -> usize {
        if !now.reached(self.poll_timeout(notices)) {
            return 0;
        }
        let is_again = self.asked_at.replace(now).is_some_and(|last| now - last < 2 * WHEN_LOST.1);
        self.times_lost = if is_again { self.times_lost.saturating_add(1) } else { 0 };
        (self.is_lost, self.to_ask) = (false, notices.root().contacts.clone());
        self.to_ask.len()
    }

    /// The next one that the driver must ask.
    pub fn poll(&mut self) -> Option<String> {
        self.to_ask.pop()
    }
}
