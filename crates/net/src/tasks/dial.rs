//! Our own dials: for a peer that has no connection, and for one that has fallen silent.
//!
//! iroh forgets its stateless reset key when it stops, so a restarted peer cannot tell us that our
//! connection is dead. So whoever sends and hears nothing dials again, and closes the old connection
//! if the new one works while the old stays silent. A peer that is only slow loses nothing by that.
//!
//! In a network with relays, a silent connection is also closed if the new dial is silent too.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use iroh::endpoint::{ConnectError, ConnectingError, Connection};
use iroh::{EndpointAddr, EndpointId, RelayUrl, TransportAddr};
use sectionstore_protocol::{PublicKey, Reach};
use tokio::time::{sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tracing::{debug, warn};

use super::{gossip, serve};
use crate::config::PartyRole;
use crate::meter::HANDSHAKE_BYTES;
use crate::peers::conn::{Conn, Silence};
use crate::peers::session::Session;
use crate::quic::endpoint::{EAGER_RTT, for_dial};
use crate::quic::socket::Bound;
use crate::quic::{alpn, punch};
use crate::shared::Shared;
use crate::sync::lock;

/// A live peer acknowledges a packet within a few round trips and this much.
const SILENCE: Duration = Duration::from_millis(500);
/// A dial that takes this much longer than usual tries every relay. That is not done at once, as
/// each relay that a connection knows of costs it keep-alives.
const AT_HOME_ONLY: Duration = Duration::from_millis(400);

/// Starts a dial, which outlives its caller.
pub fn start(shared: &Arc<Shared>, session: &Arc<Session>, reach: &Arc<Reach>) {
    let (dialler, session, reach) = (shared.clone(), session.clone(), reach.clone());
    shared.scope.spawn(async move {
        dial(&dialler, &session, &reach).await;
        session.dial_ended(&reach);
    });
}

/// Closes `conn` if it proves dead.
pub async fn watch(
    shared: &Arc<Shared>,
    session: &Arc<Session>,
    reach: &Arc<Reach>,
    conn: &Arc<Conn>,
    Silence { mut since, sent, heard }: Silence,
) {
    let rtt = conn.rtt();
    'anew: loop {
        let silence = SILENCE + 3 * rtt.max(2 * shared.dialler.usual());
        // Checking the relays costs no handshake with the peer, so that need not wait as long.
        let quiet = SILENCE + 3 * rtt;
        for lasted in [quiet, silence] {
            sleep_until(since + lasted).await;
            if conn.heard() != heard {
                return;
            } else if conn.sent() == sent {
                // The message waits for our own limit. A handshake would only make the next wait longer.
                while conn.sent() == sent {
                    sleep(SILENCE).await;
                }
                since = conn.restart_silence();
                continue 'anew;
            }
            shared.relays.request_check();
        }
        // While a connection is open, iroh sends a new dial only along its path.
        let moved = !reach.sockets.is_empty()
            && conn.remote.is_some_and(|remote| !reach.sockets.contains(&remote));
        let redialled = session.conn(Some(conn), reach, || start(shared, session, reach));
        let gives_up = match (moved, shared.relays.list().is_empty()) {
            (true, _) => true,
            (false, true) => redialled.await.is_ok(),
            // It may be the path that has died, while a relay has another.
            (false, false) => !matches!(timeout(silence, redialled).await, Ok(Err(_))),
        };
        if gives_up {
            if conn.heard() == heard {
                conn.close("silent");
            }
            return;
        }
        since = conn.restart_silence();
    }
}

/// Tries to give `session` a new connection.
async fn dial(shared: &Arc<Shared>, session: &Session, reach: &Reach) {
    if crate::is_before_1970() {
        return warn!("not dialling while this machine's date is before 1970");
    }
    let key = session.key;
    let local = shared.config.listen.ip().is_loopback();
    let sockets = reach.sockets.iter().filter(|socket| !local || socket.ip().is_loopback());
    let Ok(id) = EndpointId::from_bytes(&key.0) else {
        return debug!(peer = ?key, "not dialling a key that nobody can have");
    };
    let named = shared.relays.list();
    if reach.relay.is_some_and(|home| named.iter().all(|relay| relay.socket != home))
        && let Some(peer) = shared.peers.connected().first()
    {
        gossip::begin(shared, *peer);
    }
    let at = |relays: Vec<RelayUrl>| {
        let relays = relays.into_iter().map(TransportAddr::Relay);
        EndpointAddr::from_parts(id, sockets.clone().copied().map(TransportAddr::Ip).chain(relays))
    };
    // A reader waits for a client's dial. Through a relay, punching holes is what makes it direct.
    let is_eager = shared.config.role == PartyRole::Client || reach.is_behind_nat();
    let rtt = if is_eager { EAGER_RTT } else { shared.dialler.patient_rtt().max(EAGER_RTT) };
    let settings = for_dial(&shared.config, &shared.estimator, rtt);
    lock(&shared.counted).dials += 1;
    loop {
        let Bound { endpoint, retired } = shared.socket.bound().await;
        let everywhere = async {
            if named.is_empty() {
                return pending().await;
            }
            sleep(AT_HOME_ONLY + shared.dialler.usual()).await;
            shared.relays.request_check();
            alpn::connect(
                &shared.config,
                &endpoint,
                at(shared.relay_monitor.everywhere()),
                settings.clone(),
            )
            .await
        };
        let handshake = shared.dialler.run(|| session.is_awaited(), async {
            let home = shared.relay_monitor.at_home(reach.relay);
            if shared.config.role == PartyRole::Client
                && reach.is_behind_nat()
                && let (Some(home), Some(ours)) = (home.clone(), punch::public_socket(&endpoint))
            {
                let request = punch::request(endpoint.clone(), id, home, ours);
                shared.scope.spawn(retired.clone().run_until_cancelled_owned(request));
                sleep(punch::HEAD_START).await;
            }
            let at_home = at(Vec::from_iter(home));
            tokio::select! {
                connected = alpn::connect(&shared.config, &endpoint, at_home, settings.clone()) => connected,
                connected = everywhere => connected,
            }
        });
        let Some(outcome) = retired.run_until_cancelled(handshake).await else { continue };
        match outcome {
            Some(Ok(connection)) => return adopt(shared, key, connection, retired),
            Some(Err(error)) => {
                debug!(peer = ?key, "a dial failed: {error:#}");
                if let ConnectError::Connecting {
                    source: ConnectingError::ConnectionError { source, .. },
                    ..
                }
                | ConnectError::Connection { source, .. } = &error
                {
                    shared.hear_end(source);
                }
            }
            None => debug!(peer = ?key, "a dial got no answer"),
        }
        return shared.count_packets(None, HANDSHAKE_BYTES);
    }
}

fn adopt(shared: &Arc<Shared>, key: PublicKey, connection: Connection, retired: CancellationToken) {
    // Nobody dials a client, so it must ask even if it has no notices.
    let is_client = shared.config.role == PartyRole::Client;
    if is_client {
        // For the one call that a client takes: a later notice, while it can still hear it.
        connection.set_max_concurrent_bi_streams(1u32.into());
    }
    serve::adopt(shared, connection, retired, None);
    if is_client || shared.relays.latest().versions() != Default::default() {
        gossip::begin(shared, key);
    }
}
