//! Listing uploads in the grant's [register](sectionstore_client::register).

use std::convert::Infallible;
use std::time::Duration;

use sectionstore_client::register::Notes;
use sectionstore_client::{Client, Link};
use tokio::time::{MissedTickBehavior, interval};
use tracing::warn;

use crate::config::Uploads;

/// The pace at which elders take a register's versions for good. A purge waits a little longer than this.
const SEND_EVERY: Duration = Duration::from_secs(30);

/// Notes an upload that is about to be acknowledged. It is saved, so a disk that fails is no reason to refuse it.
pub(crate) async fn add(notes: &Notes, link: &Link) {
    if let Err(cause) = notes.add(link).await {
        warn!("cannot note {link} on disk, so a crash now would leave it unlisted: {cause}");
    }
}

/// Begins with the notes that the last run has left.
pub(crate) async fn keep_sending(client: &Client, uploads: Option<&Uploads>) -> Infallible {
    let Some(Uploads { grant, notes, .. }) = uploads else { return std::future::pending().await };
    let mut turns = interval(SEND_EVERY);
    turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        turns.tick().await;
        if let Err(cause) = notes.send(client, grant, SEND_EVERY).await {
            warn!("some uploads are saved, but not listed yet: {cause}");
        }
    }
}
