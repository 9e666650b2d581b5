//! HTTP for the readers of a Sectionstore network. `docs/http.md` describes the routes.
//!
//! The gateway keeps only a cache, an index and its latest uploads' links, and is trusted by no node. It sends only bytes that it has verified,
//! and acknowledges an upload only once every chunk is saved.
//!
//! Its memory is the cache, the buffers of [`Config::buffer_mib`] and a little for each
//! connection. A request reserves the little that it needs to finish before it fetches anything, and
//! borrows what it reads ahead. It is refused with 503 if there is not even that little. While the
//! network's queue is too long, the heaviest readers get 429, and people get 503 only if they alone are too many.

mod admission;
mod budget;
mod cache;
mod conditions;
mod config;
mod connections;
mod content;
mod deny;
mod gzip;
mod health;
mod html;
mod metrics;
mod monitor;
mod names;
mod natural;
mod notes;
mod pages;
mod panics;
mod place;
mod problem;
mod processor;
mod proxy;
mod reach;
mod read_ahead;
mod routes;
mod s3;
mod search;
mod shared;
mod socket;
#[cfg(test)]
mod tests;
mod token;
mod troubles;
mod upload;
mod waits;
mod warm;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sectionstore_client::{Client, Error};
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tracing::warn;

pub use crate::config::{Config, Uploads};
pub use crate::deny::DenyList;
pub use crate::deny::file::{BadList, Contents, Denial, Denials};
pub use crate::deny::resolve::{Finding, Resolver, Sparing};
pub use crate::panics::abort_on_panics;
pub use crate::proxy::{TrustedProxy, reader};
pub use crate::s3::{HiddenChanges, S3Key, S3Settings};
use crate::shared::Shared;
use crate::upload::Uploader;

/// Keeps the page current, and spares readers most corrections. At 400 sections it costs about
/// 25 lookups a second.
const REFRESH_EVERY: Duration = Duration::from_secs(15);
/// While a page is open, a network of a few sections is fetched more often, at the same cost.
const EACH_SECTION_TAKES: Duration = Duration::from_millis(40);
/// An open page asks for itself this often.
const LEAST_PAUSE: Duration = Duration::from_secs(2);

/// Serves HTTP on `listener` until `stop` ends, and then gives the requests under way 75 s to finish.
/// Dropping this future ends every connection at once.
pub async fn serve(
    listener: TcpListener,
    client: Client,
    config: Config,
    stop: impl Future<Output = ()>,
) -> Result<(), Error> {
    let uploader = match &config.uploads {
        Some(Uploads { token, grant, notes }) => {
            let publisher = client.record_publisher(grant.clone())?.draft();
            Some(Uploader::new(publisher, token, config.buffer_mib).noting(notes.clone()))
        }
        None => None,
    };
    let shared = Shared::new(Arc::new(client.clone()), client.clone(), &config);
    shared.names.start_from(&client.map().await?);
    let router = routes::router(&shared, uploader, config.collection.clone());
    let router = s3::add(router, &shared, &client, &config)?;
    // Before the first request, as the cache on disk may have what has been withdrawn since the last run.
    let notices = shared.deny.follow_notices(&client);
    let proxies = config.trusted_proxies.into();
    let greeted = Notify::new();
    let closed = tokio::select! {
        () = connections::accept(listener, router, shared.budget.clone(), proxies, stop) => return Ok(()),
        never = shared.deny.keep_current(&shared.metrics) => Ok(never),
        never = reach::keep_checking(&client, &shared.deny, &shared.is_ready, &greeted) => Ok(never),
        never = shared.tend_cache() => Ok(never),
        never = shared.search.keep_current(shared.read_ahead.is_some()) => Ok(never),
        never = notes::keep_sending(&client, config.uploads.as_ref()) => Ok(never),
        closed = keep_map_warm(&client, &shared, &greeted) => closed,
        closed = warm::keep_connected(&client, &shared.metrics) => closed,
        closed = reach::keep_saving_speeds(&client) => closed,
        closed = notices => closed,
        closed = shared.names.follow() => closed,
        closed = shared.monitor.run() => closed,
    };
    closed.map(|never| match never {})
}

/// Fetches every section, at once and then from time to time, so that readers need not wait for it. The members
/// of the first map are greeted at once, as readiness waits for that.
async fn keep_map_warm(
    client: &Client,
    shared: &Shared,
    greeted: &Notify,
) -> Result<Infallible, Error> {
    let mut is_first = true;
    loop {
        match client.sections().await {
            Ok(_) => {}
            Err(Error::Closed) => return Err(Error::Closed),
            Err(problem) => warn!("cannot refresh the whole map: {problem}"),
        }
        if std::mem::take(&mut is_first) {
            client.greet().await?;
            greeted.notify_one();
        }
        let map = client.map().await?;
        let sections = map.anchors().values().filter_map(|anchor| anchor.last_seen.as_ref());
        shared.budget.set_nodes(sections.map(|section| section.members.len()).sum());
        let (fetched, soonest) = (Instant::now(), EACH_SECTION_TAKES * map.anchors().len() as u32);
        let pause = || if shared.monitor.is_watched() { soonest } else { REFRESH_EVERY };
        sleep(LEAST_PAUSE).await;
        while fetched.elapsed() < pause().min(REFRESH_EVERY) {
            sleep(LEAST_PAUSE / 2).await;
        }
    }
}
