//! Whether the gateway reaches the network, and how others can.
//!
//! Every gateway answers as a stable contact, as it has a lasting name and a fresh map anyway.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, StatusCode, header};
use axum::routing::get;
use futures_util::future::select_ok;
use sectionstore_client::{Client, Error};
use sectionstore_protocol::lookup::Directions;
use sectionstore_protocol::{Address, Hash, codec};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::deny::DenyList;

/// Between two checks, and the longest that one may take. So a balancer hears within ten seconds.
const CHECK: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(8));
/// A new gateway says that it is ready after this long, even if it lacks some sections or connections.
const WARM_WITHIN: Duration = Duration::from_secs(8);
/// How often it looks whether it has all that it needs.
const WARM_LOOKS: Duration = Duration::from_millis(50);
/// A gateway that is killed must measure again what it learnt in this time.
const SAVE_SPEEDS_EVERY: Duration = Duration::from_secs(60);
/// Addresses that one check looks up. One section that is down must not take every gateway with it.
const TRIES: u64 = 4;

pub(crate) fn router(client: &Client, is_ready: Arc<AtomicBool>) -> Router {
    let uncached = [(header::CACHE_CONTROL, "no-store")];
    let (path, client, headers) =
        (Directions::path(client.network()), client.clone(), uncached.clone());
    let directions = async move |request: HeaderMap| {
        let word = request.get(Directions::CALLER_HEADER).and_then(|it| it.to_str().ok());
        if let Some(caller) = word.and_then(|it| codec::from_word(Directions::CALLER_WORD, it).ok())
        {
            client.note_caller(caller).await.ok();
        }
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

/// Keeps `is_ready` saying whether any section has just proved itself, and records can be served. At first
/// it also waits until the members have been `greeted` and have answered, as reads are slow until then.
pub(crate) async fn keep_checking(
    client: &Client,
    deny: &DenyList,
    is_ready: &AtomicBool,
    greeted: &Notify,
) -> Infallible {
    let mut warming = Some(timeout(WARM_WITHIN, async {
        greeted.notified().await;
        while !deny.can_serve() || client.is_greeting().await.unwrap_or(false) {
            sleep(WARM_LOOKS).await;
        }
    }));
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
        if let Some(warming) = warming.take_if(|_| found) {
            warming.await.ok();
        }
        is_ready.store(found && deny.can_serve(), Relaxed);
        // Each change of address may cost a connection, so it keeps to one that works.
        turn += u64::from(!found);
        sleep(CHECK.0).await;
    }
}

/// Ends only when the client does.
pub(crate) async fn keep_saving_speeds(client: &Client) -> Result<Infallible, Error> {
    loop {
        sleep(SAVE_SPEEDS_EVERY).await;
        client.save_speeds().await?;
    }
}
