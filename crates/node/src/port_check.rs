//! Whether new callers still reach a node that has no relay.
//!
//! A router that forgets a forwarded port goes on passing the flows that exist, and those that the node begins.
//! The section's probes use those, and notice nothing. So the node sends a packet from a new port to the
//! sockets that it names. Some routers never pass a packet from inside back in, and some firewalls pass only those.
//! So it has [members knock](crate::knocks) too.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::knocks::MembersKnocks;

/// How long each check waits for an answer, and the pause before the next.
const PERIOD: Duration = Duration::from_secs(10);
/// Failed checks in a row after which a socket that used to answer counts as closed: a minute.
const FAILURES: u32 = 3;
/// The same if none has ever answered: an hour without a stranger's call.
const FAILURES_IN_DOUBT: u32 = 180;

/// The checks of one process. What they have shown outlasts a rest.
#[derive(Debug, Default)]
pub struct PortCheck {
    running: JoinSet<BTreeSet<SocketAddr>>,
    has_begun: bool,
    /// The node's sockets that have ever answered.
    proved: BTreeSet<SocketAddr>,
    /// In a row, and since the last call from a stranger.
    failures: u32,
    strangers: u64,
    pub members: MembersKnocks,
}

impl PortCheck {
    /// Goes on with a new transport, whose count of strangers starts anew. The next check comes at once.
    pub fn resume(self) -> Self {
        Self {
            proved: self.proved,
            failures: self.failures,
            members: self.members,
            ..Self::default()
        }
    }

    /// Keeps the checks of `sockets` going. So many `strangers` have connected in all.
    pub fn follow(&mut self, sockets: Vec<SocketAddr>, strangers: u64) {
        self.proved.retain(|socket| sockets.contains(socket));
        if let Some(answered) = self.running.try_join_next() {
            self.count(answered.expect("a check does not panic"));
        }
        if std::mem::replace(&mut self.strangers, strangers) != strangers || sockets.is_empty() {
            self.failures = 0;
            self.members.clear();
        }
        if self.running.is_empty() && !sockets.is_empty() {
            let pause = PERIOD * u32::from(std::mem::replace(&mut self.has_begun, true));
            self.running.spawn(async move {
                sleep(pause).await;
                let check =
                    |socket| async move { knock(socket, PERIOD).await.ok()?.then_some(socket) };
                let checks = JoinSet::from_iter(sockets.into_iter().map(check));
                checks.join_all().await.into_iter().flatten().collect()
            });
        }
    }

    /// Whether new callers seem not to get through.
    pub fn is_closed(&self) -> bool {
        self.failures >= if self.proved.is_empty() { FAILURES_IN_DOUBT } else { FAILURES }
    }

    fn count(&mut self, answered: BTreeSet<SocketAddr>) {
        let has_passed = !answered.is_empty() && answered.is_superset(&self.proved);
        self.failures = if has_passed { 0 } else { self.failures.saturating_add(1) };
        for socket in answered.into_iter().filter(|socket| self.proved.insert(*socket)) {
            info!(%socket, "a new caller gets through");
        }
    }
}

/// Sends the first packet of a version of QUIC that is reserved for this use (RFC 9000, section 15).
/// A server answers with the versions that it has, and makes no handshake. Says whether one has within `wait`.
pub async fn knock(socket: SocketAddr, wait: Duration) -> io::Result<bool> {
    let from: IpAddr = match socket.ip() {
        ip if ip.is_loopback() => ip,
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let mut packet = [0; 1200];
    packet[..6].copy_from_slice(&[0xc0, 0x1a, 0x1a, 0x1a, 0x1a, 8]);
    let own = UdpSocket::bind((from, 0)).await?;
    own.send_to(&packet, socket).await?;
    // Some routers let the answer come straight from the node's inner address.
    Ok(matches!(timeout(wait, own.recv_from(&mut packet)).await, Ok(Ok(_))))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sockets(ports: &[u16]) -> BTreeSet<SocketAddr> {
        ports.iter().map(|port| (Ipv4Addr::LOCALHOST, *port).into()).collect()
    }

    #[test]
    fn one_socket_that_stops_answering_is_noticed_until_it_answers_again() {
        let mut check = PortCheck::default();
        let verdicts = [&[1, 2][..], &[1], &[1], &[1], &[1, 2]].map(|answering| {
            check.count(sockets(answering));
            check.is_closed()
        });
        assert_eq!(verdicts, [false, false, false, true, false]);
    }

    #[tokio::test]
    async fn behind_a_router_that_passes_nothing_back_in_the_strangers_calls_tell() {
        let mut check = PortCheck::default();
        (1..FAILURES_IN_DOUBT).for_each(|_| check.count(sockets(&[])));
        assert!(!check.is_closed());
        check.count(sockets(&[]));
        assert!(check.is_closed());
        check.follow(Vec::from_iter(sockets(&[9])), 1);
        assert!(!check.is_closed());
    }

    #[tokio::test]
    async fn a_rest_changes_no_verdict_and_an_answer_still_does() {
        let mut check = PortCheck::default();
        check.follow(Vec::from_iter(sockets(&[9])), 7);
        [&[9][..], &[], &[], &[]].into_iter().for_each(|it| check.count(sockets(it)));
        let mut check = check.resume();
        check.follow(Vec::from_iter(sockets(&[9])), 0);
        assert!(check.is_closed());
        check.count(sockets(&[9]));
        assert!(!check.is_closed());
    }
}
