//! Keeps the gateway connected to every home, so that no read is cold.

use std::convert::Infallible;
use std::time::Duration;

use sectionstore_client::{Client, Error};
use tokio::time::sleep;

use crate::metrics::Metrics;

/// A home whose connection has ended is dialled again within this time, unless that keeps happening.
const GREET_EVERY: Duration = Duration::from_secs(5);
/// Reads wait while the client goes through the homes. So with over 5,000, each adds this to the pause.
const EACH_HOME: Duration = Duration::from_millis(1);

/// Ends only when the client does.
pub(crate) async fn keep_connected(
    client: &Client,
    metrics: &Metrics,
) -> Result<Infallible, Error> {
    let mut pause = GREET_EVERY;
    loop {
        sleep(pause).await;
        let (connected, homes) = client.greet().await?;
        metrics.homes_connected.set(connected as i64);
        metrics.homes_unconnected.set((homes - connected) as i64);
        pause = GREET_EVERY.max(EACH_HOME * homes as u32);
    }
}
