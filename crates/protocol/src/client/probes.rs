//! Pings that no operation waits for.
//!
//! A *probe* finds out whether a silent node is back. It is sent when a read passes that node by, and ever more
//! seldom while the node stays silent. A [greeting](super::greetings) opens a connection before any read needs it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::BEHIND;
use super::cx::Shared;
use crate::io::{CallId, Part};
use crate::wire::Request;
use crate::{PublicKey, Time};

/// A handshake that loses two packets, and an answer.
const TIMEOUT: Duration = Duration::from_secs(2);
/// A quarter of the dials that a transport has under way. In a blackout, reads need the rest.
const PROBES_AT_ONCE: usize = 32;
/// Probes and greetings together, while the client is behind. A handshake costs it as much as several reads.
const AT_ONCE_WHILE_BEHIND: usize = 2;
/// The round trips of such a handshake and answer, each of which the lag makes longer.
const ROUND_TRIPS: u32 = 4;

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
}

impl Probes {
    pub fn awaits(&self, id: CallId) -> bool {
        self.pings.contains_key(&id)
    }

    pub fn count(&self) -> usize {
        self.pings.len()
    }

    pub fn is_pinging(&self, key: &PublicKey) -> bool {
        self.pings.values().any(|ping| ping.to == *key)
    }

    pub fn is_greeting(&self) -> bool {
        self.pings.values().any(|ping| ping.is_greeting)
    }
}

impl Shared {
    pub fn has_time_to_ping(&self) -> bool {
        self.lag < BEHIND || self.probes.count() < AT_ONCE_WHILE_BEHIND
    }

    /// Probes `key` if it is silent, and due for that.
    pub fn probe(&mut self, key: PublicKey) {
        let pings = &self.probes.pings;
        if self.speeds.is_due_a_probe(self.now, &key)
            && pings.values().filter(|ping| !ping.is_greeting).count() < PROBES_AT_ONCE
            && self.has_time_to_ping()
            && !self.probes.is_pinging(&key)
        {
            self.ping(key, false);
        }
    }

    pub fn end_probe(&mut self, id: CallId, is_answered: bool) {
        let Ping { to, timed_from, is_greeting } =
            self.probes.pings.remove(&id).expect("it is awaited");
        if is_answered {
            self.speeds.answered(self.now, to);
            match timed_from {
                // That time is our own.
                Some(_) if self.lag >= BEHIND => {}
                Some(sent) => self.speeds.learn_trip(self.now, to, self.now - sent),
                None if is_greeting => self.ping(to, true),
                None => {}
            }
        } else {
            self.speeds.failed(self.now, to);
        }
        self.greet_more();
    }

    pub fn ping(&mut self, to: PublicKey, is_greeting: bool) {
        let is_timed = self.speeds.is_connected(self.now, &to) && !self.speeds.is_silent(&to);
        let id = self.out.call(
            Part::Client,
            self.resolver.book().peer(to),
            Default::default(),
            Request::Ping,
            TIMEOUT + ROUND_TRIPS * self.lag,
        );
        self.probes
            .pings
            .insert(id, Ping { to, timed_from: is_timed.then_some(self.now), is_greeting });
    }
}
