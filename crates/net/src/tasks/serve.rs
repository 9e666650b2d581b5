//! A connection's life, from its handshake until it is closed.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use iroh::endpoint::Connection;
use sectionstore_protocol::PublicKey;
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;

use super::inbound;
use crate::config::Role;
use crate::hub::Hub;
use crate::peers::line::Line;
use crate::peers::link::Link;
use crate::quic::alpn;
use crate::sync::lock;

/// A node closes an unused connection that it dialled after this long, as each costs keep-alives.
const NODE_LINGER: Duration = Duration::from_secs(30);
/// A reader would notice the handshake, so a client waits longer.
const CLIENT_LINGER: Duration = Duration::from_secs(300);
/// Either does not wait if it has only asked the way, or how the node is. That goes round all of the network, and
/// this ends the connection before its first keep-alive.
const GLANCE_LINGER: Duration = Duration::from_secs(4);
/// During a [scan of the network](crate::Scanning), which makes a thousand connections a second.
const SCAN_LINGER: Duration = Duration::from_secs(1);
/// Closing is left to the side that dialled. This is for one that never does.
const ACCEPTED_LINGER: Duration = Duration::from_secs(600);

/// Makes a new connection a line of its peer's link, and serves it in the background.
pub fn adopt(
    hub: &Arc<Hub>,
    connection: Connection,
    retired: CancellationToken,
    relayed_from: Option<IpAddr>,
) {
    let Some(protocol) = alpn::protocol(&connection).filter(|it| hub.config.release.speaks(*it))
    else {
        lock(&hub.counted).older_peers += 1;
        return connection.close(alpn::TOO_OLD, b"upgrade sectionstore");
    };
    let link = hub.peers.link(PublicKey(*connection.remote_id().as_bytes()));
    let (dialled, is_node) = (connection.side().is_client(), hub.config.role == Role::Node);
    let preferred = dialled == (hub.key < link.key);
    // Nobody asks a client anything, so its lines share no turns. It may have 25,000 to list.
    let others = if is_node { hub.peers.lines() } else { Vec::new() };
    let line = Arc::new(Line::new(connection, protocol, retired, preferred, relayed_from, &others));
    if is_node && (dialled || hub.peers.is_member(&link.key)) {
        line.widen();
    }
    if !dialled {
        lock(&hub.counted).accepted += 1;
        hub.peers.make_way();
    }
    if is_node {
        hub.meter_line(&line);
    }
    link.add(line.clone());
    hub.scope.spawn(serve(hub.clone(), link, line));
}

/// Serves `line` until it closes, and closes it once it is unused.
async fn serve(hub: Arc<Hub>, link: Arc<Link>, line: Arc<Line>) {
    let dialled = line.connection.side().is_client();
    let linger = || match (link.is_worth_keeping.load(Relaxed), hub.config.role) {
        _ if !dialled => ACCEPTED_LINGER,
        (true, Role::Node) => NODE_LINGER,
        (true, Role::Client) => CLIENT_LINGER,
        (false, _) if hub.config.scanning.is_on() => SCAN_LINGER,
        (false, _) => GLANCE_LINGER,
    };
    let unused = async {
        while line.used_at().elapsed() < linger() {
            sleep_until(line.used_at() + linger()).await;
        }
    };
    tokio::select! {
        () = inbound::serve(&hub, &link, &line) => {}
        () = unused => line.close("unused"),
        () = line.retire() => {}
        never = line.tail.follow(&line.connection) => match never {},
    }
    link.remove(&line);
    hub.meter_line(&line);
    let mut counted = lock(&hub.counted);
    counted.add_traffic(&line.connection);
    counted.newer_peers += u64::from(alpn::was_too_old(&line.connection));
}
