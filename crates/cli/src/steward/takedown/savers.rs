//! A purge's guard for what another grant has saved first.
//!
//! A small file of 0.3.0, or such a record that lies wholly inside a withdrawal, leaves no other trace.

use std::collections::BTreeSet;

use anyhow::Result;
use sectionstore_client::Client;
use sectionstore_client::cover::LineOutcome;
use sectionstore_protocol::{Address, PublicKey};

use super::withdrawals::Withdrawals;
use crate::console::count;

/// Leaves in what `goes` only the chunks whose stamps are by the grants of a `chosen` withdrawal that covers them.
/// An undone purge has saved its chunks under one of the `stewards` grants, which count too. Gives a warning if there were others.
pub async fn leave_what_others_saved(
    client: &Client,
    withdrawals: &mut Withdrawals,
    chosen: impl Iterator<Item = (usize, &LineOutcome)>,
    (goes, stewards): (&mut BTreeSet<Address>, &[PublicKey]),
) -> Result<Option<String>> {
    let (mut left, mut is_unsure) = (std::mem::take(goes), false);
    for (at, LineOutcome { covered, .. }) in chosen {
        let withdrawal = &mut withdrawals.all[at];
        let savers = client.savers(&withdrawal.line(true)).await?;
        withdrawal.savers.extend(savers.into_iter().chain(withdrawal.written_by));
        if !withdrawal.savers.is_empty() {
            withdrawal.savers.extend(stewards);
        }
        let asked = covered.iter().filter(|chunk| left.contains(chunk)).copied().collect();
        let own = client.saved_by(&withdrawal.savers, asked).await?;
        is_unsure |= own.undecided > 0;
        goes.extend(left.extract_if(.., |chunk| own.chunks.contains(chunk)));
    }
    let why = match is_unsure {
        true => "that another grant may have saved first, as the nodes that answer do not tell",
        false => "that another grant had saved first, perhaps in a record that is not listed",
    };
    Ok((!left.is_empty()).then(|| {
        format!(
            "this does not delete {} {why}. If that too should go, run this again with --whoever-saved.",
            count(left.len(), "chunk")
        )
    }))
}

/// Notes the grants of each withdrawal whose top chunk `goes`, as that chunk alone shows them.
pub async fn note_savers(
    client: &Client,
    withdrawals: &mut Withdrawals,
    goes: &BTreeSet<Address>,
) -> Result<()> {
    for withdrawal in withdrawals.all.iter_mut().filter(|it| it.savers.is_empty()) {
        let line = withdrawal.line(true);
        if line.root.top().iter().any(|top| goes.contains(top)) {
            withdrawal.savers = client.savers(&line).await?;
        }
    }
    Ok(())
}
