//! How far back `purge --with-earlier-states` reaches.
//!
//! A folder to which a thief has added has the same history as one that has filled over time. But the first step after
//! a theft is to revoke the grant. So the steward must give its date if any grant in that history is no longer good.

use std::collections::BTreeSet;
use std::pin::pin;

use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use sectionstore_client::cover::TakedownLine;
use sectionstore_client::{Client, Root};

use crate::steward::folder::Steward;
use crate::steward::ledger;

/// Sets the [earliest](TakedownLine::earliest) version of each of the `lines`. Those before `stolen_since` stay whole.
pub async fn limit(
    client: &Client,
    steward: &Steward,
    lines: &mut [TakedownLine],
    stolen_since: Option<u64>,
) -> Result<()> {
    let Steward { dir, notices, .. } = steward;
    let grants = ledger::grants(dir)?.into_iter().filter(|grant| grant.revoked.is_none());
    let mut good = BTreeSet::from_iter(grants.map(|grant| grant.item()));
    notices.items(&notices.steward().revoked).for_each(|item| _ = good.remove(item));
    for line in lines.iter_mut().filter(|it| !it.parts.is_empty() && stolen_since != Some(0)) {
        let Some(Root::Name(name, Some(own @ 2..))) = line.named.clone() else { continue };
        let newest =
            client.newest(&name).await?.with_context(|| format!("{name} has no version"))?;
        let reader = client.reader();
        let mut log = pin!(reader.log(newest, usize::MAX));
        line.earliest = own;
        while let Some(version) = log.next().await {
            let doubt = match (version, stolen_since) {
                (Ok(it), _) if it.number() > own => continue,
                (Ok(it), Some(since)) if it.time() < since => break,
                (Ok(it), None) if !good.contains(&it.publisher().0) => {
                    format!(
                        "the grant that published {} is revoked, or not in the ledger",
                        it.root()
                    )
                }
                (Ok(it), _) => {
                    line.earliest = it.number();
                    continue;
                }
                (Err(_), Some(_)) => break,
                (Err(cause), None) => {
                    format!("it is not known who published all of {name} ({cause})")
                }
            };
            bail!(
                "nothing is purged, as {doubt}, so a thief may have added to an honest folder: add --stolen-since \
                 DATE to leave the versions before the theft whole, or --stolen-since always if their files should go too"
            );
        }
    }
    Ok(())
}
