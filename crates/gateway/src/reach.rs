//! Whether the gateway reaches the network, and how others can.
//!
//! Every gateway answers as a stable contact, as it has a lasting name and a fresh map anyway.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use futures_util::future::select_ok;
use sectionstore_client::Client;
use sectionstore_protocol::lookup::Directions;
use sectionstore_protocol::{Address, Hash, codec};
use tokio::time::{sleep, timeout};

use crate::deny::DenyList;

/// Between two checks, and the longest that one may take. So a balancer hears within ten seconds.
const CHECK: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(8));
/// Addresses that one check looks up. One section that is down must not take every gateway with it.
const TRIES: u64 = 4;

pub(crate) fn router(client: &Client, is_ready: Arc<AtomicBool>) -> Router {
    let uncached = [(header::CACHE_CONTROL, "no-store")];
    let (path, client, headers) =
        (Directions::path(client.network()), client.clone(), uncached.clone());
    let directions = async move || {
        let directions = client.directions().await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE);
        (headers, directions.map(|directions| codec::encode(&directions)))
    };
    let readiness = async move || match is_ready.load(Relaxed) {
        true => (StatusCode::OK, uncached, "ok\n"),
        false => (
            StatusCode::SERVICE_UNAVAILABLE,
            uncached,
            "no node of the network answers, or none has the lists of takedowns\n",
        ),
    };
    Router::new().route(&path, get(directions)).route("/readyz", get(readiness))
}

/// Keeps `is_ready` saying whether any section has just proved itself, and records can be served.
pub(crate) async fn keep_checking(
    client: &Client,
    deny: &DenyList,
    is_ready: &AtomicBool,
) -> Infallible {
    let mut turn = 0;
    loop {
        // The first alone nearly always does, so the others begin only if it is slow.
        let tries = (0..TRIES).map(|delay| {
            let address = Address(Hash::of("readiness", &(turn, delay)).0);
            Box::pin(async move {
                sleep(Duration::from_secs(delay)).await;
                client.locate(address).await
            })
        });
        let found = timeout(CHECK.1, select_ok(tries)).await.is_ok_and(|found| found.is_ok());
        is_ready.store(found && deny.can_serve(), Relaxed);
        // Each change of address may cost a connection, so it keeps to one that works.
        turn += u64::from(!found);
        sleep(CHECK.0).await;
    }
}
