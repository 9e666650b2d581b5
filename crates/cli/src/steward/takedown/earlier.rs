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

use crate::console::note;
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
    for line in lines.iter_mut().filter(|_| stolen_since != Some(0)) {
        let Some(Root::Name(name, Some(own))) = line.named.clone() else { continue };
        if stolen_since.is_none() && (line.parts.is_empty() || own == 1) {
            continue;
        }
        let newest =
            client.newest(&name).await?.with_context(|| format!("{name} has no version"))?;
        let (reader, mut earliest) = (client.reader(), newest.number() + 1);
        let mut log = pin!(reader.log(newest, usize::MAX));
        while let Some(version) = log.next().await {
            let doubt = match (version, stolen_since) {
                // Its clock may have been slow, so it does not date the versions before it.
                (Ok(it), Some(since)) if it.time() < since && it.number() > own => {
                    line.exempt.push(it.number());
                    continue;
                }
                (Ok(it), Some(since)) if it.time() < since => break,
                (Ok(it), None) if it.number() <= own && !good.contains(&it.publisher().0) => {
                    format!(
                        "the grant that published {} is revoked, or not in the ledger",
                        it.root()
                    )
                }
                (Ok(it), _) => {
                    earliest = it.number();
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
        line.earliest = stolen_since.map_or(0, |_| earliest);
        line.exempt.retain(|number| *number > earliest);
        if let Some(later) = line.exempt.last().filter(|_| earliest <= own) {
            note(format_args!(
                "warning: {name}@{later} bears a time before that date, although {name}@{own} does not, so a clock \
                 was wrong. It stays whole, unless you give an earlier date."
            ));
        }
    }
    Ok(())
}
