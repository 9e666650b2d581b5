//! Telling the network of the links that `--spare` has named.
//!
//! Each gets a [bookmark](sectionstore_client::Publisher::bookmark), which the search of every later takedown comes
//! across. So a copy of the steward's folder that has never heard of a link spares it too.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use sectionstore_client::Client;
use tokio::time::timeout;

use super::withdrawals::Withdrawals;
use crate::console::note;
use crate::steward::adopt;
use crate::steward::folder::Steward;

/// For each link. A takedown must not wait for a section that takes no writes.
const PATIENCE: Duration = Duration::from_secs(20);

/// Saves the bookmarks that are missing, and notes them in the steward's `dir`. The next command repeats what fails.
pub async fn bookmark(client: &Client, dir: &Path, withdrawals: &mut Withdrawals) -> Result<()> {
    let mut missing = withdrawals.spare.clone();
    missing.retain(|link| !withdrawals.bookmarked.contains(link));
    if missing.is_empty() {
        return Ok(());
    }
    let grant = adopt::recorded_grant(&Steward::open(dir)?)?;
    for link in missing {
        let save = async { client.record_publisher(grant.clone())?.bookmark(&link).await };
        if !matches!(timeout(PATIENCE, save).await, Ok(Ok(()))) {
            note(format_args!(
                "warning: the network takes no note of {link} just now, so only this folder spares it, \
                 until you run `steward withdraw --again`"
            ));
            break;
        }
        withdrawals.bookmarked.push(link);
    }
    withdrawals.save(dir)
}
