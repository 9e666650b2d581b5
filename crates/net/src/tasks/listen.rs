//! Others' dials: who is calling, and whether their handshake may begin.

use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use iroh::endpoint::{Incoming, IncomingAddr};
use sectionstore_protocol::PublicKey;
use sectionstore_protocol::io::Source;
use tokio::time::{sleep, timeout};
use tracing::debug;

use super::serve;
use crate::config::PartyRole;
use crate::meter::HANDSHAKE_BYTES;
use crate::peers::handshake_limiter::{Decision, HandshakeLimiter};
use crate::places::Places;
use crate::quic::punch;
use crate::quic::socket::Bound;
use crate::relays;
use crate::shared::Shared;

/// Handshakes that others may have under way. Beyond half, they must prove their address first. Each
/// lasts for seconds if its peer falls silent, so they are shared by source.
const MAX_HANDSHAKES: usize = 128;
/// Handshakes under way get this long to finish before the endpoint is replaced.
const LAST_HANDSHAKES: Duration = Duration::from_millis(500);
/// Who pays for the handshakes of unproved addresses, or anyone could have another shut out.
const UNPROVED: Option<IpAddr> = Some(IpAddr::V4(Ipv4Addr::UNSPECIFIED));
/// Who holds the places of relayed members' handshakes. No packet comes from there.
const MEMBERS: Option<IpAddr> = Some(IpAddr::V4(Ipv4Addr::BROADCAST));

/// Takes others' dials until the transport is closed.
pub async fn listen(shared: Arc<Shared>) {
    let mut handshake_limiter = HandshakeLimiter::new();
    loop {
        let bound = shared.socket.bound().await;
        tokio::select! {
            worn = accept(&shared, bound, &mut handshake_limiter) => match worn {
                Some(()) => sleep(LAST_HANDSHAKES).await,
                None => return,
            },
            () = shared.socket.spoiled.notified() => {}
        }
        shared.socket.replace().await;
    }
}

/// Begins as many handshakes as one endpoint may. None if it is closed first.
async fn accept(
    shared: &Arc<Shared>,
    bound: Bound,
    handshake_limiter: &mut HandshakeLimiter,
) -> Option<()> {
    let mut handshakes = Places::new(MAX_HANDSHAKES);
    let mut begun = 0;
    while begun < shared.config.handshakes {
        let incoming = bound.endpoint.accept().await?;
        // A client gets only the packets with which nodes open their routers.
        if shared.config.role == PartyRole::Client || crate::is_before_1970() {
            incoming.ignore();
            continue;
        }
        let caller = FirstPacketSender::of(&incoming, shared);
        let verdict =
            caller.knock(shared, handshake_limiter, handshakes.free() < MAX_HANDSHAKES / 2);
        if verdict == Decision::Retry {
            caller.challenge(shared, incoming);
        } else if verdict == Decision::Refuse {
            incoming.refuse();
        } else if verdict == Decision::Admit
            && let Some(place) =
                handshakes.take(caller.payer(shared).unwrap_or(Source::of(MEMBERS)))
        {
            begun += 1;
            let (host, retired) = (shared.clone(), bound.retired.clone());
            if let IncomingAddr::Relay { endpoint_id, .. } = incoming.remote_addr()
                && let Some(socket) = punch::requested(&incoming)
            {
                incoming.refuse();
                caller.charge(shared);
                // From loopback, only loopback is dialled.
                if socket.ip().is_loopback() == shared.config.listen.ip().is_loopback() {
                    let punched = punch::punch(bound.endpoint.clone(), endpoint_id, socket);
                    shared.scope.spawn(retired.run_until_cancelled_owned(place.run(punched)));
                }
                continue;
            }
            shared.scope.spawn(retired.clone().run_until_cancelled_owned(async move {
                let handshake = timeout(host.dialler.patience(), incoming);
                let both = async { tokio::join!(handshake, caller.relayed_from(&host)) };
                match place.run(both).await {
                    Some((Ok(Ok(connection)), from)) => {
                        serve::adopt(&host, connection, retired, from)
                    }
                    outcome => {
                        debug!("a peer's handshake failed, stalled or lost its place: {outcome:?}");
                        caller.charge(&host);
                    }
                }
            }));
        } else {
            incoming.ignore();
        }
    }
    Some(())
}

/// Who has sent a first packet. A relay vouches for the key of those who come through it.
#[derive(Clone, Copy)]
enum FirstPacketSender {
    Direct { ip: Option<IpAddr>, is_proved: bool },
    RelayedMember,
    RelayedStranger { relay: SocketAddrV4, key: PublicKey },
}

impl FirstPacketSender {
    fn of(incoming: &Incoming, shared: &Shared) -> Self {
        let unknown = Self::Direct { ip: None, is_proved: incoming.remote_addr_validated() };
        match incoming.remote_addr() {
            IncomingAddr::Ip(socket) => {
                Self::Direct { ip: Some(socket.ip()), is_proved: incoming.remote_addr_validated() }
            }
            IncomingAddr::Relay { url, endpoint_id } => match PublicKey(*endpoint_id.as_bytes()) {
                key if shared.peers.is_member(&key) => Self::RelayedMember,
                key => relays::socket(&url)
                    .map_or(unknown, |relay| Self::RelayedStranger { relay, key }),
            },
            _ => unknown,
        }
    }

    /// Its address, and whether that is proved. None for one that is known to be a member.
    fn address(self, shared: &Shared) -> Option<(Option<IpAddr>, bool)> {
        match self {
            Self::Direct { ip, is_proved } => Some((ip, is_proved)),
            Self::RelayedMember => None,
            Self::RelayedStranger { key, .. } => {
                let ip = shared.sources.known(&key);
                Some((ip, ip.is_some()))
            }
        }
    }

    /// The source that its handshake counts against. None for a member.
    fn payer(self, shared: &Shared) -> Option<Source> {
        self.address(shared)
            .map(|(ip, is_proved)| Source::of(if is_proved { ip } else { UNPROVED }))
    }

    /// Counts a handshake that has come to no connection.
    fn charge(self, shared: &Shared) {
        shared.count_packets(self.payer(shared), HANDSHAKE_BYTES);
    }

    fn knock(
        self,
        shared: &Shared,
        handshake_limiter: &mut HandshakeLimiter,
        is_crowded: bool,
    ) -> Decision {
        let Some((ip, is_proved)) = self.address(shared) else { return Decision::Admit };
        let is_shut_out = |ip| shared.config.meter.ignores(Source::of(ip));
        if !is_proved && (is_crowded || is_shut_out(UNPROVED)) {
            Decision::Retry
        } else if ip == Some(shared.config.listen.ip()) {
            // A local network's nodes all have this one address.
            Decision::Admit
        } else if is_shut_out(ip) {
            handshake_limiter.turn_away()
        } else {
            handshake_limiter.knock(Source::of(ip), is_proved)
        }
    }

    /// Gets proof of its address, in time for its next packet.
    fn challenge(self, shared: &Arc<Shared>, incoming: Incoming) {
        let Self::RelayedStranger { key, .. } = self else {
            return incoming.retry().unwrap_or_else(|error| error.into_incoming().ignore());
        };
        incoming.ignore();
        if !shared.sources.was_asked(&key) {
            let asker = shared.clone();
            shared.scope.spawn(async move { self.relayed_from(&asker).await });
        }
    }

    /// Members are not counted by source, so no relay is asked about them.
    async fn relayed_from(self, shared: &Shared) -> Option<IpAddr> {
        let Self::RelayedStranger { relay, key } = self else { return None };
        shared.sources.ask(relay, key).await
    }
}
