//! Members knock at each other's ports, as a node's own knock may not get to the router or firewall that stops strangers.
//!
//! An answered knock says as much as a member's call, and no more. A router may let a member through because the node
//! has just sent packets to its address, and still stop everyone else.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use sectionstore_protocol::contact;
use sectionstore_protocol::io::{Origin, RequestId};
use sectionstore_protocol::wire::{Refusal, Request, Response};
use sectionstore_protocol::{Peer, PublicKey};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::errands::Errands;
use crate::port_check::knock;

/// How long a member waits for the answer to its knock.
const WAIT: Duration = Duration::from_secs(5);
/// A node knocks for one member at most once in this time, and for [`MOST_KNOCKS`] in all.
const GAP: Duration = Duration::from_secs(8);
const MOST_KNOCKS: usize = 16;
/// The pause before a node asks again, and the shorter one while it is finding out whether its port is closed.
const REST: Duration = Duration::from_secs(60);
const HURRIED_REST: Duration = Duration::from_secs(5);
/// For a new connection, and the member's wait.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// Unanswered knocks in a row after which a socket counts as closed. Each is another member's, as far as the section
/// has so many, so it takes a run of liars to raise a false alarm.
const FAILURES: u32 = 6;
/// A member whose knocks get through is asked so often before the next, which may take a handshake.
const ASKS_OF_ONE: usize = 10;
/// After a start, so many are asked with the shorter pause until a knock gets through.
const FIRST_MEMBERS: usize = 3;

fn is_public(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(ip) => contact::is_public(&ip),
        IpAddr::V6(ip) => !(ip.is_loopback() || ip.is_unique_local() || ip.is_unicast_link_local()),
    }
}

/// The first socket of an `asker` among the `adults` who calls from a public address and names only private ones.
/// It is behind a router, and no stranger can know where to dial it. That takes no knock.
pub fn hidden_socket(asker: &Origin, adults: &[Peer]) -> Option<SocketAddr> {
    let named = &adults.iter().find(|adult| adult.key == asker.key)?.reach.sockets;
    let is_hidden = is_public(asker.ip?) && !named.iter().any(|socket| is_public(socket.ip()));
    named.first().copied().filter(|_| is_hidden)
}

/// The knocks that a node makes for others.
#[derive(Debug, Default)]
pub struct Knocker {
    pub running: JoinSet<(RequestId, Response)>,
    latest: HashMap<PublicKey, Instant>,
}

impl Knocker {
    /// Knocks at the `socket` of `member`, unless that is too much.
    pub fn start(
        &mut self,
        id: RequestId,
        member: PublicKey,
        socket: SocketAddr,
    ) -> Result<(), Refusal> {
        self.admit(Instant::now(), member)?;
        self.running.spawn(async move {
            match knock(socket, WAIT).await {
                Ok(is_answered) => (id, Response::Knocked { socket, is_answered }),
                Err(_) => (id, Response::Refused(Refusal::Busy)),
            }
        });
        Ok(())
    }

    fn admit(&mut self, now: Instant, member: PublicKey) -> Result<(), Refusal> {
        self.latest.retain(|_, at| now < *at + GAP);
        if self.latest.len() >= MOST_KNOCKS || self.latest.contains_key(&member) {
            return Err(Refusal::Busy);
        }
        self.latest.insert(member, now);
        Ok(())
    }
}

/// What the members have found at this node's sockets.
#[derive(Debug, Default)]
pub struct MembersKnocks {
    asking: JoinSet<Option<Response>>,
    /// Counts [`ASKS_OF_ONE`] for each member.
    turn: usize,
    /// In a row, and since the last call from a stranger.
    failures: BTreeMap<SocketAddr, u32>,
    /// The last at which a knock was answered.
    answered: Option<SocketAddr>,
}

impl MembersKnocks {
    /// A stranger has got through, so there is nothing to ask for a while.
    pub fn clear(&mut self) {
        *self = Self { turn: self.turn, answered: self.answered, ..Self::default() };
    }

    /// Keeps asking the `knockers` about the node's `sockets`.
    pub fn follow(
        &mut self,
        sockets: &[SocketAddr],
        knockers: impl FnOnce() -> Vec<Peer>,
        errands: &Errands,
    ) {
        if let Some(response) = self.asking.try_join_next() {
            self.count(response.expect("asking does not panic"));
        }
        self.failures.retain(|socket, _| sockets.contains(socket));
        if !self.asking.is_empty() || sockets.is_empty() {
            return;
        }
        let (knockers, errands) = (knockers(), errands.clone());
        let Some(next) = (self.turn / ASKS_OF_ONE).checked_rem(knockers.len()) else { return };
        let is_new = self.answered.is_none() && self.turn < FIRST_MEMBERS * ASKS_OF_ONE;
        let is_in_doubt = is_new || self.failures.values().any(|failures| *failures < FAILURES);
        let (member, rest) =
            (knockers[next].clone(), if is_in_doubt { HURRIED_REST } else { REST });
        self.asking.spawn(async move {
            sleep(rest).await;
            errands.call(member, Request::Knock, CALL_TIMEOUT).await
        });
    }

    /// Whether one of the node's `sockets` is closed, and all its public ones are. Many homes forward a port for IPv4,
    /// and leave IPv6 closed.
    pub fn is_closed(&self, sockets: &[SocketAddr]) -> bool {
        let is_closed = |socket: &SocketAddr| self.failures.get(socket) >= Some(&FAILURES);
        sockets.iter().any(is_closed)
            && sockets.iter().filter(|socket| is_public(socket.ip())).all(is_closed)
    }

    /// Whether a member's knock has ever got through to one of the node's `sockets`.
    pub fn has_got_through(&self, sockets: &[SocketAddr]) -> bool {
        self.answered.is_some_and(|socket| sockets.contains(&socket))
    }

    fn count(&mut self, response: Option<Response>) {
        self.turn += 1;
        match response {
            Some(Response::Knocked { socket, is_answered: true }) => {
                self.failures.remove(&socket);
                self.answered = Some(socket);
                return;
            }
            Some(Response::Knocked { socket, .. }) => {
                let failures = self.failures.entry(socket).or_default();
                *failures = FAILURES.min(*failures + 1);
            }
            _ => {}
        }
        self.turn = self.turn.next_multiple_of(ASKS_OF_ONE);
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Reach;

    use super::*;

    fn count(knocks: &mut MembersKnocks, socket: SocketAddr, answers: &[bool]) {
        for &is_answered in answers {
            knocks.count(Some(Response::Knocked { socket, is_answered }));
        }
    }

    #[test]
    fn a_port_counts_as_closed_after_six_members_in_a_row_have_knocked_in_vain() {
        let (mut knocks, socket) = (MembersKnocks::default(), "192.0.2.1:7000".parse().unwrap());
        count(&mut knocks, socket, &[false; 5]);
        count(&mut knocks, socket, &[true]);
        count(&mut knocks, socket, &[false; 5]);
        knocks.count(None);
        knocks.count(Some(Response::Refused(Refusal::Busy)));
        assert!(!knocks.is_closed(&[socket]));
        count(&mut knocks, socket, &[false]);
        assert!(knocks.is_closed(&[socket]));
        assert_eq!(knocks.turn / ASKS_OF_ONE, 13, "each failure passes the turn on");
        knocks.clear();
        assert!(!knocks.is_closed(&[socket]));
    }

    #[test]
    fn an_answered_knock_counts_for_as_long_as_the_node_names_that_socket() {
        let (mut knocks, socket) = (MembersKnocks::default(), "192.0.2.1:7000".parse().unwrap());
        count(&mut knocks, socket, &[false]);
        assert!(!knocks.has_got_through(&[socket]));
        count(&mut knocks, socket, &[true]);
        knocks.clear();
        assert!(knocks.has_got_through(&[socket]));
        assert!(!knocks.has_got_through(&["192.0.2.2:7000".parse().unwrap()]));
    }

    #[test]
    fn a_closed_port_raises_no_alarm_while_another_public_one_may_be_open() {
        let sockets = ["[2001:db8::1]:7000", "10.0.0.1:7000", "192.0.2.1:7000"];
        let (mut knocks, sockets) =
            (MembersKnocks::default(), sockets.map(|it| it.parse().unwrap()));
        count(&mut knocks, sockets[0], &[false; 6]);
        assert_eq!([2, 3].map(|named| knocks.is_closed(&sockets[..named])), [true, false]);
    }

    #[test]
    fn only_a_member_that_calls_from_outside_and_names_no_public_socket_is_hidden() {
        let is_hidden = |from: &str, named: &[&str]| {
            let sockets = named.iter().map(|socket| socket.parse().unwrap()).collect();
            let (key, reach) = (PublicKey([1; 32]), Reach { sockets, relay: None }.into());
            hidden_socket(&Origin { key, ip: from.parse().ok() }, &[Peer { key, reach }]).is_some()
        };
        assert!(is_hidden("192.0.2.1", &["192.168.1.2:7000", "[fd00::2]:7000"]));
        assert!(!is_hidden("192.0.2.1", &["192.168.1.2:7000", "[2001:db8::1]:7000"]));
        assert!(!is_hidden("::ffff:10.1.0.2", &["10.0.0.2:7000"]));
        assert!(!is_hidden("127.0.0.1", &["127.0.0.2:7000"]));
    }

    #[test]
    fn a_node_knocks_once_for_each_member_and_sixteen_times_in_all_within_eight_seconds() {
        let (mut knocker, now) = (Knocker::default(), Instant::now());
        let mut granted = |at| {
            let asks = (0..200).map(|ask| PublicKey([ask / 2; 32]));
            Vec::from_iter(
                asks.filter(|member| knocker.admit(at, *member).is_ok()).map(|it| it.0[0]),
            )
        };
        let first = Vec::from_iter(0..16);
        assert_eq!(
            [now, now + GAP / 2, now + GAP].map(&mut granted),
            [first.clone(), vec![], first]
        );
    }
}
