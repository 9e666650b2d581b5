//! A purge's guard for what another grant has saved first.
//!
//! A small file of 0.3.0, or such a record that lies wholly inside a withdrawal, leaves no other trace.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use sectionstore_client::Client;
use sectionstore_client::cover::LineOutcome;
use sectionstore_protocol::{Address, PublicKey};
use sectionstore_steward::savers::FirstSavers;

use super::withdrawals::Withdrawals;
use crate::console::count;

/// Who has saved each of the chunks that a purge would delete.
pub struct Savers {
    of: BTreeMap<Address, BTreeSet<PublicKey>>,
    /// The grants under which undone purges have saved chunks again.
    stewards: Vec<PublicKey>,
}

impl Savers {
    pub async fn ask(
        client: &Client,
        withdrawals: &Withdrawals,
        chunks: &BTreeSet<Address>,
        stewards: Vec<PublicKey>,
    ) -> Result<Self> {
        let shown = client.stamps(chunks).await?.into_iter();
        let first = &withdrawals.first_savers;
        let of = shown.map(|(chunk, shown)| (chunk, first.behind(&chunk, shown, &stewards)));
        Ok(Self { of: of.collect(), stewards })
    }

    /// What a copy of these `chunks` is to keep.
    pub fn to_keep(&self, chunks: &BTreeSet<Address>) -> FirstSavers {
        let mut kept = FirstSavers::default();
        for (chunk, grants) in self.of.iter().filter(|it| chunks.contains(it.0)) {
            grants.iter().for_each(|grant| kept.add(*grant, [*chunk]));
        }
        kept
    }

    /// Leaves in what `goes` only the chunks that the grants of a `chosen` withdrawal have saved, which covers them.
    /// Gives a warning if there were others.
    pub async fn leave_what_others_saved(
        &self,
        client: &Client,
        withdrawals: &mut Withdrawals,
        chosen: impl Iterator<Item = (usize, &LineOutcome)>,
        goes: &mut BTreeSet<Address>,
    ) -> Result<Option<String>> {
        let (mut left, mut is_unsure) = (std::mem::take(goes), false);
        for (at, LineOutcome { covered, .. }) in chosen {
            self.note_own(client, withdrawals, at).await?;
            let own = &withdrawals.all[at].savers;
            for (chunk, savers) in covered.iter().filter_map(|it| self.of.get_key_value(it)) {
                if savers.is_empty() || own.is_empty() {
                    is_unsure |= left.contains(chunk);
                } else if savers.is_subset(own) {
                    goes.extend(left.take(chunk));
                }
            }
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
    pub async fn note_tops(
        &self,
        client: &Client,
        withdrawals: &mut Withdrawals,
        goes: &BTreeSet<Address>,
    ) -> Result<()> {
        for at in 0..withdrawals.all.len() {
            let it = &withdrawals.all[at];
            let mut tops = it.place.iter().flat_map(|(root, ..)| root.top());
            if it.savers.is_empty() && tops.any(|top| goes.contains(top)) {
                self.note_own(client, withdrawals, at).await?;
            }
        }
        Ok(())
    }

    /// Notes the grants that have saved the withdrawal `at` this index.
    async fn note_own(&self, client: &Client, all: &mut Withdrawals, at: usize) -> Result<()> {
        let (it, first) = (&mut all.all[at], &all.first_savers);
        let line = it.line(true);
        let shown = client.savers(&line).await?;
        let own = line.root.top().last().map(|top| first.behind(top, shown, &self.stewards));
        it.savers.extend(own.into_iter().flatten().chain(it.written_by));
        Ok(())
    }
}
