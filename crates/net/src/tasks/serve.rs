//! A connection's life, from its handshake until it is closed.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use iroh::endpoint::Connection;
use sectionstore_protocol::PublicKey;
use tokio::time::{sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::inbound;
use crate::config::PartyRole;
use crate::meter::HANDSHAKE_BYTES;
use crate::peers::conn::Conn;
use crate::peers::session::Session;
use crate::quic::alpn;
use crate::shared::Shared;
use crate::sync::lock;

/// A node closes an unused connection that it dialled after this long, as each costs keep-alives.
const NODE_LINGER: Duration = Duration::from_secs(30);
/// How long a client keeps an unused connection. It is longer, as a reader would notice a new
/// handshake.
const CLIENT_LINGER: Duration = Duration::from_secs(300);
/// How long either keeps a connection that has carried only a lookup or a question about the node's
/// health. Those go to nodes all over the network, and this closes the connection before its first
/// keep-alive.
const GLANCE_LINGER: Duration = Duration::from_secs(4);
/// During a [scan of the network](crate::Scanning), which makes a thousand connections a second.
const SCAN_LINGER: Duration = Duration::from_secs(1);

/// Adds a new connection to its peer's session, and serves it in the background.
pub fn adopt(
    shared: &Arc<Shared>,
    connection: Connection,
    retired: CancellationToken,
    relayed_from: Option<IpAddr>,
) {
    let Some(protocol) = alpn::protocol(&connection).filter(|it| shared.config.release.speaks(*it))
    else {
        lock(&shared.counted).older_peers += 1;
        return connection.close(alpn::TOO_OLD, b"upgrade sectionstore");
    };
    let session = shared.peers.session(PublicKey(*connection.remote_id().as_bytes()));
    lock(&shared.repeats).reconnected(&session.key);
    let (dialled, is_node) = (connection.side().is_client(), shared.config.role == PartyRole::Node);
    let preferred = dialled == (shared.key < session.key);
    // Nobody asks a client anything, so its connections share no turns. It may have 25,000 to list.
    let others = if is_node { shared.peers.conns() } else { Vec::new() };
    let conn = Arc::new(Conn::new(connection, protocol, retired, preferred, relayed_from, &others));
    if is_node && (dialled || shared.peers.is_member(&session.key)) {
        conn.widen();
    }
    if !dialled {
        let is_stranger = !shared.peers.is_member(&session.key);
        lock(&shared.counted).accepted += 1;
        lock(&shared.counted).strangers += u64::from(is_stranger);
        shared.peers.make_way();
        if is_stranger {
            // No client can ask without a handshake, so that is no rubbish while its address has a share.
            let source = conn.origin.source();
            shared.config.meter.served(source, HANDSHAKE_BYTES.iter().sum(), None, false);
        }
    }
    if is_node {
        shared.meter_conn(&conn);
    }
    session.add(conn.clone());
    shared.scope.spawn(serve(shared.clone(), session, conn));
}

/// Serves `conn` until it closes, and closes it once it is unused. That is the dialler's job: a node
/// closes what others have dialled only to [make way](crate::peers::Peers::make_way).
async fn serve(shared: Arc<Shared>, session: Arc<Session>, conn: Arc<Conn>) {
    let dialled = conn.connection.side().is_client();
    let linger = || match (session.is_worth_keeping.load(Relaxed), shared.config.role) {
        (true, PartyRole::Node) => NODE_LINGER,
        (true, PartyRole::Client) => CLIENT_LINGER,
        (false, _) if shared.config.scanning.is_on() => SCAN_LINGER,
        (false, _) => GLANCE_LINGER,
    };
    let unused = async {
        loop {
            if conn.used_at().elapsed() < linger() {
                sleep_until(conn.used_at() + linger()).await;
            } else if shared.peers.is_kept(&session, &conn) {
                sleep(CLIENT_LINGER).await;
            } else {
                break;
            }
        }
    };
    tokio::select! {
        () = inbound::serve(&shared, &session, &conn) => {}
        () = unused, if dialled => conn.close("unused"),
        () = conn.retire() => {}
        never = conn.tail.follow(&conn.connection) => match never {},
    }
    session.remove(&conn);
    shared.meter_conn(&conn);
    conn.connection.close_reason().inspect(|reason| shared.hear_end(reason));
    let mut counted = lock(&shared.counted);
    counted.add_traffic(&conn.connection);
    counted.newer_peers += u64::from(alpn::was_too_old(&conn.connection));
}
