//! Walking a withdrawal's records again, before a purge deletes the pages that lead through them, and after its undo.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use sectionstore_client::cover::Place;
use sectionstore_client::{Client, Link, Root};
use sectionstore_protocol::Address;
use sectionstore_protocol::notice::Takedowns;

use super::search::{Search, give_up_flags};
use super::withdraw::seeking;
use super::withdrawals::{Withdrawal, Withdrawals};
use crate::console::{count, quoted};
use crate::steward::folder::Steward;

/// The records that an undo of the `withdrawal`'s purge must make whole, if that has named these `places`. Each comes
/// with the root by which it can be given up.
pub async fn of(
    client: &Client,
    withdrawal: &Withdrawal,
    places: &[Place],
) -> Result<Vec<(Root, Link)>> {
    if let Some((.., link)) = &withdrawal.place {
        return Ok(Vec::from_iter(withdrawal.root().map(|root| (root, link.clone()))));
    }
    let mut records = Vec::new();
    for place in places {
        match place {
            Place::Record(link, path) if path.is_empty() => {
                records.push((Root::Link(link.clone()), link.clone()));
            }
            Place::Versions(name, numbers, path) if path.is_empty() => {
                let versions = client.readable_versions(name).await?;
                for version in versions.iter().filter(|it| numbers.contains(&it.number())) {
                    let links = version.attributes().into_iter().chain([version.link()]);
                    records.extend(links.map(|link| (version.root(), link.clone())));
                }
            }
            // These are of the paths that were purged together with a grant's work.
            Place::Record(..) | Place::Versions(..) | Place::Unchanged(..) => {}
        }
    }
    Ok(records)
}

/// All chunks of these `records`. Fails if they are too many to note, unless the `search` gives those up.
pub async fn chunks(
    client: &Client,
    records: Vec<(Root, Link)>,
    search: &Search,
) -> Result<BTreeSet<Address>> {
    let (given_up, rest): (Vec<_>, Vec<_>) =
        records.into_iter().partition(|(root, _)| search.gives_up(root));
    let links = |of: &[(Root, Link)]| Vec::from_iter(of.iter().map(|it| it.1.clone()));
    let (mut chunks, is_whole) = client.all_under(&links(&rest)).await?;
    ensure!(
        is_whole,
        "nothing is purged, as this has too many chunks to note all that its undo would need. If it need not come \
         back whole, add --no-copy, or{}",
        give_up_flags(BTreeSet::from_iter(rest.iter().map(|it| it.0.to_string())))
    );
    chunks.extend(client.all_under(&links(&given_up)).await?.0);
    Ok(chunks)
}

/// Fails if one of the `chosen` withdrawals has missed a part of its record, which asking again would cover.
pub async fn ensure_none_missed(
    (client, steward, takedowns): (&Client, &Steward, &Takedowns),
    withdrawals: &Withdrawals,
    chosen: &BTreeSet<usize>,
    search: &Search,
) -> Result<()> {
    let open = Vec::from_iter(chosen.iter().copied().filter(|at| withdrawals.all[*at].is_open()));
    if open.is_empty() {
        return Ok(());
    }
    let sparing = withdrawals.sparing(Some(seeking(steward, withdrawals)));
    let found = client.cover(&withdrawals.lines(&open), &sparing).await?;
    if let Some(cause) = found.refusal {
        bail!("nothing is purged, as it is not known whether the withdrawal covers all: {cause}");
    }
    for (it, outcome) in open.iter().map(|at| (&withdrawals.all[*at], &found.cover.lines[*at])) {
        let Withdrawal { number, what, .. } = it;
        let served = outcome.covered.iter().filter(|chunk| takedowns.of(chunk).is_none());
        let served = BTreeSet::from_iter(served.copied());
        let missed = served.len() - client.sift(served, Duration::MAX).await.needed.len();
        ensure!(
            missed == 0,
            "nothing is purged, as withdrawal {number} has missed {}, to which only these pages lead: run \
             `steward withdraw {}` first",
            count(missed, "chunk"),
            quoted(what.as_ref())
        );
        if let (Some(cause), Some(root)) = (&outcome.unread, it.root())
            && !search.gives_up(&root)
        {
            bail!(
                "nothing is purged, as withdrawal {number} may have missed chunks, and a page of it cannot be read: \
                 {cause}. If that stays so, and what lies below may stay on the nodes, add{}",
                give_up_flags([root])
            );
        }
    }
    Ok(())
}
