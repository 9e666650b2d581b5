//! Asking which of the withdrawals that the network has undone are taken down again.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use sectionstore_protocol::notice::Item;
use sectionstore_protocol::{Address, Notices};
use sectionstore_steward::undos::{self, Answer, Numbers};

use super::takedown::Withdrawals;
use crate::console::{count, note};

/// For the commands that sign all of a folder's withdrawals again.
#[derive(clap::Args)]
pub struct TakeDown {
    /// Of the withdrawals that a thief or another copy of the folder has undone, take these down again: all,
    /// none, or numbers such as 1,3
    #[arg(long, value_name = "WHICH")]
    take_down: Option<Answer>,
}

impl TakeDown {
    /// Without an answer, [`Self::settle`] changes no record.
    pub fn is_given(&self) -> bool {
        self.take_down.is_some()
    }

    /// Lists what is undone in the network, whose notices are `theirs`, and fails without an answer. Those that
    /// stay undone leave the `record`. Gives what the folder, which has signed `own`, now withdraws.
    pub fn settle(
        &self,
        record: &mut Withdrawals,
        own: &Notices,
        theirs: &Notices,
    ) -> Result<BTreeSet<Item>> {
        let undone = undone_chunks(own, theirs);
        if record.is_behind(theirs) || is_anothers(own, theirs) {
            record.set_aside_served(theirs);
        }
        // An earlier command may have taken an undo over into the folder's notice.
        if record.is_behind(own) && *theirs == Notices::default() {
            record.set_aside_served(own);
        }
        let aside = record.set_aside.iter().flat_map(|it| it.withdrawn.iter().chain(&it.register));
        let unrecorded = &undone - &aside.map(|chunk| chunk.0).collect();
        let mut numbers = Numbers::from_iter((!unrecorded.is_empty()).then_some(None));
        for it in &record.set_aside {
            if numbers.insert(Some(it.number)) {
                let is_part = record.all.iter().any(|rest| rest.number == it.number);
                let part = if is_part { "Partly undone" } else { "Undone" };
                note(format_args!("{part} in the network: withdrawal {} ({})", it.number, it.what));
            }
        }
        if !unrecorded.is_empty() {
            note(format_args!(
                "Undone in the network: {} that this folder has no record of, which only `all` takes down",
                count(unrecorded.len(), "chunk")
            ));
        }
        let chosen = undos::choose(&numbers, self.take_down.as_ref())?;
        record.set_aside.retain(|it| chosen.contains(&Some(it.number)));
        let again = record.set_aside.iter().flat_map(|it| it.withdrawn.iter().chain(&it.register));
        let mut withdrawn = BTreeSet::from_iter(again.map(|Address(chunk)| *chunk));
        withdrawn.extend(own.items(own.withdrawn()).filter(|chunk| !undone.contains(*chunk)));
        if chosen.contains(&None) {
            record.add_unrecorded(unrecorded.iter().copied().map(Address).collect());
            withdrawn.extend(unrecorded);
        }
        record.take_back(None);
        Ok(withdrawn)
    }

    /// The same for notices that are signed already, and so take all down or nothing.
    pub fn ensure_all(&self, own: &Notices, theirs: &Notices) -> Result<()> {
        let undone = undone_chunks(own, theirs).len();
        ensure!(
            undone == 0 || self.take_down == Some(Answer::All),
            "this notice withdraws {} that the network serves: add --take-down all if a thief has undone \
             that, or sign in the folder, with --ticket",
            count(undone, "chunk")
        );
        Ok(())
    }
}

/// Fails if to sign `own` over `theirs` would take anything down again, in a command that does not ask.
pub fn ensure_none(own: &Notices, theirs: &Notices) -> Result<()> {
    ensure!(
        undone_chunks(own, theirs).is_empty(),
        "the network has undone some of this folder's withdrawals: see `steward withdraw --again --overrule`, \
         or after a theft `steward replace-key steward`"
    );
    Ok(())
}

/// Whether `theirs` have a steward's notice that `own` do not follow. Otherwise nodes are only behind.
fn is_anothers(own: &Notices, theirs: &Notices) -> bool {
    theirs.versions().steward > own.versions().steward
        || theirs.steward().revision > own.steward().revision
}

/// The chunks that `own` withdraw, and that another's notice in `theirs` has given back.
fn undone_chunks(own: &Notices, theirs: &Notices) -> BTreeSet<Item> {
    let is_off = |list, chunk| theirs.contains(list, chunk) == Some(false);
    let all = own.items(own.withdrawn()).filter(|_| is_anothers(own, theirs));
    all.filter(|it| is_off(theirs.withdrawn(), it) && is_off(&theirs.root().purged, it))
        .copied()
        .collect()
}
