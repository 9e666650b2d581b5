//! Pings that no operation waits for.
//!
//! A *probe* finds out whether a silent node is back. It is sent when a read passes that node by, and ever more
//! seldom while the node stays silent. A *greeting* opens a connection before any read needs it, and measures
//! the round trip.

use std::collections::BTreeMap;
use std::time::Duration;

use super::cx::Shared;
use super::speeds::CONNECTED;
use crate::io::{CallId, Part};
use crate::wire::Request;
use crate::{PublicKey, Time};

/// A handshake that loses two packets, and an answer.
const TIMEOUT: Duration = Duration::from_secs(2);
/// A quarter of the dials that a transport has under way. In a blackout, reads need the rest.
const PROBES_AT_ONCE: usize = 32;
/// These leave reads a quarter of the dials, and greet a thousand homes in two seconds.
const GREETINGS_AT_ONCE: usize = 96;
/// A connection takes 130 KiB. In a larger network nobody is greeted, as a read is as slow as the one
/// source that it must dial.
const MOST_GREETED: usize = 1024;

#[derive(Debug)]
struct Ping {
    to: PublicKey,
    /// When it left, if that was on an open connection to a node that was answering.
    timed_from: Option<Time>,
    is_greeting: bool,
}

#[derive(Debug, Default)]
pub(super) struct Probes {
    pings: BTreeMap<CallId, Ping>,
    to_greet: Vec<PublicKey>,
}

impl Probes {
    pub fn awaits(&self, id: CallId) -> bool {
        self.pings.contains_key(&id)
    }

    pub fn is_greeting(&self) -> bool {
        self.pings.values().any(|ping| ping.is_greeting)
    }
}

impl Shared {
    /// Probes `key` if it is silent, and due for that.
    pub fn probe(&mut self, key: PublicKey) {
        let pings = &self.probes.pings;
        if self.speeds.is_due_a_probe(self.now, &key)
            && pings.values().filter(|ping| !ping.is_greeting).count() < PROBES_AT_ONCE
            && pings.values().all(|ping| ping.to != key)
        {
            self.ping(key, false);
        }
    }

    /// Greets the members that have no connection, or one that will soon be closed as unused.
    pub fn greet(&mut self) {
        let anchors = self.resolver.map().anchors().values();
        let members = anchors.flat_map(|it| &it.last_seen).flat_map(|it| it.members.values());
        if self.probes.is_greeting() || members.clone().nth(MOST_GREETED).is_some() {
            return;
        }
        let contacts = members.filter_map(|member| self.resolver.book().get(&member.key));
        let direct = contacts.filter(|it| !it.peer.reach.is_relayed()).map(|it| it.peer.key);
        let soon = self.now + CONNECTED / 3;
        self.probes.to_greet = direct.filter(|key| !self.speeds.is_connected(soon, key)).collect();
        self.speeds.sweep(self.now);
        self.greet_more();
    }

    pub fn end_probe(&mut self, id: CallId, is_answered: bool) {
        let Ping { to, timed_from, is_greeting } =
            self.probes.pings.remove(&id).expect("it is awaited");
        if is_answered {
            self.speeds.answered(self.now, to);
            match timed_from {
                Some(sent) => self.speeds.learn_trip(self.now, to, self.now - sent),
                None if is_greeting => self.ping(to, true),
                None => {}
            }
        } else {
            self.speeds.failed(self.now, to);
        }
        self.greet_more();
    }

    fn greet_more(&mut self) {
        while self.probes.pings.len() < GREETINGS_AT_ONCE
            && let Some(key) = self.probes.to_greet.pop()
        {
            self.ping(key, true);
        }
    }

    fn ping(&mut self, to: PublicKey, is_greeting: bool) {
        let is_timed = self.speeds.is_connected(self.now, &to) && !self.speeds.is_silent(&to);
        let id = self.out.call(
            Part::Client,
            self.resolver.book().peer(to),
            Default::default(),
            Request::Ping,
            TIMEOUT,
        );
        self.probes
            .pings
            .insert(id, Ping { to, timed_from: is_timed.then_some(self.now), is_greeting });
    }
}
