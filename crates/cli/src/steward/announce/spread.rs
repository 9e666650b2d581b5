//! Waiting until every section has adopted a notice.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use sectionstore_client::Client;
use sectionstore_protocol::{Notices, Prefix};
use sectionstore_steward::revocation::is_adopted;
use tokio::time::{sleep, timeout};

use crate::steward::rivals::Patience;

/// A section adopts a notice within about a second of hearing it, and each look asks all that are left.
const PAUSE: Duration = Duration::from_millis(250);

/// A section that does not answer must not hold up the others.
const SECTIONS_AT_ONCE: usize = 64;

/// Fails, naming the sections, unless all adopt the revocations of `own` in time.
pub async fn await_revocations(client: &Client, own: &Notices, patience: Patience) -> Result<()> {
    let has_them = |theirs: &Notices| is_adopted(client.network(), own, theirs);
    let names = await_sections(client, &has_them, patience).await?;
    if names.is_empty() {
        return Ok(());
    }
    bail!(
        "the notice is delivered, but these sections have not adopted it, and may still take what is revoked: \
         {}. It spreads by itself: once they are back, `steward announce` with the folder's file `notice` checks again",
        names.join(", ")
    )
}

/// Waits until the notices of every section pass `is_adopted`. Gives the names of those that are not in time.
pub async fn await_sections(
    client: &Client,
    is_adopted: &dyn Fn(&Notices) -> bool,
    patience: Patience,
) -> Result<Vec<String>> {
    let wait = async {
        while let prefixes @ [_, ..] = &behind(client, is_adopted).await?[..] {
            // Each lookup also hands the notices to the nodes that it asks.
            let look = async |prefix: &Prefix| drop(client.locate(prefix.first()).await);
            stream::iter(prefixes).for_each_concurrent(SECTIONS_AT_ONCE, look).await;
            sleep(PAUSE).await;
        }
        Ok(())
    };
    if let Ok(ended) = timeout(patience.duration(), wait).await {
        return ended.map(|()| Vec::new());
    }
    Ok(Vec::from_iter(behind(client, is_adopted).await?.iter().map(|it| format!("/{it}"))))
}

/// The parts of the network that the `client`'s map does not show to have adopted them.
async fn behind(client: &Client, is_adopted: &dyn Fn(&Notices) -> bool) -> Result<Vec<Prefix>> {
    let map = client.map().await?;
    let behind = map
        .anchors()
        .iter()
        .filter(|(_, anchor)| anchor.section().is_none_or(|it| !is_adopted(&it.notices)));
    Ok(behind.map(|(prefix, _)| *prefix).collect())
}
