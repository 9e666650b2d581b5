//! Keeps each endpoint in turn at a live relay of the latest list, and away from dead ones.

use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use iroh::Endpoint;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::{info, warn};

use crate::relays;
use crate::relays::monitor::Home;
use crate::shared::Shared;

/// Bounds what silent peers cost the relays.
const CHECK_AT_MOST_EVERY: Duration = Duration::from_secs(1);
/// A home gets this long to take us. Where UDP is blocked, iroh waits 3 s before it tries TCP.
const REHOME_AFTER: Duration = Duration::from_secs(6);
/// Bounds what a relay that comes and goes can cost us.
const REPLACE_AT_MOST_EVERY: Duration = Duration::from_secs(10);

/// Runs until the transport ends.
pub async fn keep(shared: Arc<Shared>) {
    let mut not_before = Instant::now();
    loop {
        let bound = shared.socket.bound().await;
        let watched = bound.retired.run_until_cancelled(async {
            let dead = until_one_dies(&shared, &bound.endpoint, not_before).await;
            let handshake = shared.dialler.usual();
            warn!(relay = %dead, ?handshake, "a relay does not answer, so the others take its place");
            not_before = Instant::now() + REPLACE_AT_MOST_EVERY;
            shared.socket.spoiled.notify_one();
            std::future::pending::<()>().await;
        });
        watched.await;
        shared.relay_monitor.forget_used();
    }
}

async fn until_one_dies(
    shared: &Arc<Shared>,
    endpoint: &Endpoint,
    not_before: Instant,
) -> SocketAddrV4 {
    let (relay_monitor, mut changes) = (&shared.relay_monitor, shared.relays.changes());
    let (mut check_requests, mut named) = (shared.relays.check_requests(), shared.relays.list());
    let mut home = Home { socket: None, since: Instant::now() };
    relay_monitor.settle(endpoint, &mut home, None).await;
    loop {
        if let Some(dead) = relay_monitor.check(&shared.sources, shared.dialler.usual()).await {
            sleep_until(not_before).await;
            return dead;
        }
        // Nothing is checked while all is well.
        loop {
            let idle = if home.socket.is_some() { REHOME_AFTER } else { Duration::MAX };
            let requested = async {
                sleep(CHECK_AT_MOST_EVERY).await;
                timeout(idle, check_requests.changed()).await.is_ok()
            };
            let is_requested = tokio::select! {
                is_requested = requested => is_requested,
                _ = changes.changed() => {
                    if named == shared.relays.list() {
                        continue;
                    }
                    named = shared.relays.list();
                    info!(relays = ?shared.relays.ranked(), "the network has named other relays");
                    relay_monitor.settle(endpoint, &mut home, None).await;
                    break;
                }
            };
            if relays::home(endpoint) == home.socket {
                home.since = Instant::now();
            } else if home.since.elapsed() >= REHOME_AFTER {
                let last = home.socket;
                relay_monitor.settle(endpoint, &mut home, last).await;
                break;
            }
            if is_requested {
                break;
            }
        }
    }
}
