//! The last step of a withdrawal: seeing that readers are refused what the steward has named.
//!
//! A withdrawal is a set of chunks. It misses its path if other records spare all that is there, or if a publisher
//! has put something else there while the command ran.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use sectionstore_client::{Client, Error, GATEWAY_LAG, Reference, Root};
use sectionstore_protocol::Address;

/// Fails if a reader still gets any of `paths` although the chunks are `taken_down`. The withdrawals were worked out
/// for the `versions`.
pub async fn ensure_refused(
    client: &Client,
    paths: &[Reference],
    versions: &[Root],
    taken_down: BTreeSet<Address>,
) -> Result<()> {
    let unknown = "the withdrawal is in force, but it is not known whether its path has changed meanwhile: run this again";
    let (mut open, has_moved) =
        readable(client, paths, versions, &taken_down).await.context(unknown)?;
    if open.is_empty() && has_moved {
        // Its publishers are at work, and may not have heard of the withdrawal yet.
        tokio::time::sleep(GATEWAY_LAG).await;
        open = readable(client, paths, versions, &taken_down).await.context(unknown)?.0;
    }
    ensure!(open.is_empty(), "the withdrawal is signed, but {}", open.join("; and "));
    Ok(())
}

/// Says of each of the `paths` that can be read why that is, and whether a name has moved past the `versions`.
async fn readable(
    client: &Client,
    paths: &[Reference],
    versions: &[Root],
    taken_down: &BTreeSet<Address>,
) -> Result<(Vec<String>, bool)> {
    let refused = taken_down.clone();
    let reader = client.reader().with_filter(move |chunk| match refused.contains(&chunk) {
        true => Err(Error::TakenDown(chunk)),
        false => Ok(()),
    });
    let (mut open, mut has_moved) = (Vec::new(), false);
    for same_root in paths.chunk_by(|a, b| a.root == b.root) {
        let root = client.resolve(&Reference::new(same_root[0].root.clone(), "")).await?;
        let is_later = root.version.is_some_and(|version| !versions.contains(&version.root()));
        has_moved |= is_later;
        for what in same_root {
            for (_, found) in reader.resolve_twins(&root.link, &what.path).await {
                let link = match found {
                    Err(Error::TakenDown(_)) => continue,
                    found => found?,
                };
                if link.top().iter().any(|top| taken_down.contains(top)) {
                    continue;
                }
                open.push(match is_later {
                    true => format!(
                        "{what} stays readable, and its name has got a new version meanwhile: have its publishers \
                         wait, or revoke their grant, and run this again"
                    ),
                    false => format!(
                        "{what} stays readable, as it is blank, or other paths or records have it too: withdraw \
                         those with it, or its own link {link}"
                    ),
                });
            }
        }
    }
    Ok((open, has_moved))
}
