//! Staying connected to every home, so that no read waits for a handshake or for a node that was already dead.
//!
//! The driver keeps the connections open, and says from time to time which it has. The other members are
//! *greeted*: a first [ping](super::probes) opens the connection, and a second measures the round trip.
//! A node that does not answer, or that soon closes the connection, is greeted ever more seldom. So a client
//! does not fight for a place at a crowded node, nor spend the allowance of one that has shut it out.
//!
//! A node whose connection has ended is silent until it answers. In a blackout there are thousands of those, and
//! pings would take minutes to show it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::cx::Shared;
use crate::io::back_off;
use crate::{PublicKey, Time};

/// The pauses between the greetings of one node. A connection that outlasts the longest starts them anew.
const PAUSES: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(120));
/// These leave reads a quarter of the dials, and greet a thousand homes in two seconds.
const AT_ONCE: usize = 96;
/// While more than so many wait, greeting goes on in the background ...
const FEW: usize = 1024;
/// ... with this many at once. That is about 150 homes a second, and under half a core.
const AT_ONCE_OF_MANY: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Greetings {
    /// As the driver last said.
    connected: BTreeSet<PublicKey>,
    waiting: Vec<PublicKey>,
    /// When each was last greeted, and how often just before.
    last: BTreeMap<PublicKey, (Time, u32)>,
}

impl Greetings {
    pub fn are_many(&self) -> bool {
        self.waiting.len() > FEW
    }
}

impl Shared {
    /// The members on the map, but for those that only a relay reaches, as reads turn to them last.
    pub fn homes(&self) -> impl Iterator<Item = PublicKey> {
        let anchors = self.resolver.map().anchors().values();
        let members = anchors.flat_map(|it| &it.last_seen).flat_map(|it| it.members.values());
        let contacts = members.filter_map(|member| self.resolver.book().get(&member.key));
        contacts.filter(|it| !it.peer.reach.is_relayed()).map(|it| it.peer.key)
    }

    /// Greets the homes that are not `connected`, and are due.
    pub fn greet(&mut self, connected: &BTreeSet<PublicKey>) {
        let (now, before) = (self.now, std::mem::take(&mut self.greetings));
        for key in Vec::from_iter(self.homes()) {
            let (is_connected, mut last) =
                (connected.contains(&key), before.last.get(&key).copied());
            self.speeds.set_connected(now, key, is_connected);
            if !is_connected && before.connected.contains(&key) && !self.speeds.is_silent(&key) {
                self.speeds.failed(now, key);
            }
            // A lookup opens a connection too, and measures nothing.
            if is_connected && self.speeds.answers(&key) {
                last.take_if(|(at, _)| now - *at >= PAUSES.1);
            } else if last.is_none_or(|(at, times)| now - at >= back_off(PAUSES, times)) {
                self.greetings.waiting.push(key);
            }
            self.greetings.last.extend(last.map(|last| (key, last)));
        }
        self.greetings.connected = connected.clone();
        // Dead homes lie together in a blackout, and must not hold up those that were never tried.
        let Greetings { waiting, last, .. } = &mut self.greetings;
        self.rng.shuffle(waiting);
        waiting.sort_by_cached_key(|key| !last.contains_key(key));
        self.speeds.sweep(now);
        self.greet_more();
    }

    pub fn greet_more(&mut self) {
        let most = if self.greetings.are_many() { AT_ONCE_OF_MANY } else { AT_ONCE };
        while self.probes.count() < most
            && self.has_time_to_ping()
            && let Some(key) = self.greetings.waiting.pop()
        {
            if !self.probes.is_pinging(&key) {
                let times = self.greetings.last.get(&key).map_or(0, |(_, it)| it.saturating_add(1));
                self.greetings.last.insert(key, (self.now, times));
                self.ping(key, true);
            }
        }
    }
}
