//! Whether nodes that are away may have all that shows an unlisted record.
//!
//! Nodes keep neighbouring addresses. So in a well-filled network, those that have taken a chunk away have also taken
//! one of a version or a listed record, and a purge stops for that. With few such chunks, only the history tells.

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use sectionstore_client::Client;
use sectionstore_protocol::network::RECEIPTS;

use crate::steward::census;

/// Even a sixteenth of one member's share then has no such chunk only once in millions.
const WITNESSES_PER_MEMBER: usize = 256;
const SECTIONS_AT_ONCE: usize = 16;

/// Fails if an outage could have gone unseen among so many [`witnesses`](sectionstore_client::NetworkCover).
pub async fn ensure_none(client: &Client, witnesses: usize, nothing: &str) -> Result<()> {
    let sections = client.scan_network().await?.complete()?.sections;
    let members: usize = sections.iter().map(|section| section.members.len()).sum();
    if witnesses >= WITNESSES_PER_MEMBER * members {
        return Ok(());
    }
    let count = async |section| (section, census::absent(client, section).await.len());
    let mut counts = stream::iter(&sections).map(count).buffer_unordered(SECTIONS_AT_ONCE);
    while let Some((section, absent)) = counts.next().await {
        // A saved chunk has had so many holders.
        if absent >= RECEIPTS {
            bail!(
                "{nothing}, as {absent} nodes of section /{} have lately gone silent, and may have all that \
                 shows a record without a name: wait until they are back. If they will not be, give --spare for \
                 any link of 0.3.0 or the library that may share a file with this, and add --without-absent-nodes",
                section.prefix()
            );
        }
    }
    Ok(())
}
