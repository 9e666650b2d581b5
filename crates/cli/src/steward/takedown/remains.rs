//! What a purge notes for the next. It may delete a folder's pages and leave some of the files, and only those
//! pages say where the files lay.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;
use sectionstore_client::Client;
use sectionstore_protocol::Address;

use super::withdrawals::Withdrawals;

/// Adds to each of the `chosen` folders the paths in it that can still be read.
pub async fn note_parts(
    client: &Client,
    withdrawals: &mut Withdrawals,
    chosen: &BTreeSet<usize>,
) -> Result<()> {
    for at in chosen {
        let withdrawal = &mut withdrawals.all[*at];
        let mut found = client.parts_of(&withdrawal.line(true)).await?;
        let noted = HashSet::<_>::from_iter(&withdrawal.parts);
        found.retain(|part| !noted.contains(part));
        withdrawal.parts.extend(found);
    }
    Ok(())
}

/// Keeps only what concerns chunks that are still withdrawn. All of a grant's that are not `needed` have been
/// found under records that were `stolen_since` then, or under another withdrawal.
pub fn note_rest(
    withdrawals: &mut Withdrawals,
    chosen: &BTreeSet<usize>,
    stolen_since: Option<u64>,
    needed: &BTreeSet<Address>,
) {
    let named = chosen.iter().map(|at| &withdrawals.all[*at]).filter(|it| it.place.is_some());
    let undated = BTreeSet::from_iter(named.flat_map(|it| &it.withdrawn).chain(needed).copied());
    for at in chosen {
        let it = &mut withdrawals.all[*at];
        it.parts.retain(|(_, link)| link.top().iter().any(|top| it.withdrawn.contains(top)));
        if let (Some(since @ 1..), Some(_)) = (stolen_since, it.written_by) {
            it.stolen = (since, &it.withdrawn - &undated);
        }
    }
}
