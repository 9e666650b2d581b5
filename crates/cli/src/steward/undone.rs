//! What a notice would undo.
//!
//! A notice replaces the one before it in full, and nodes take whichever has the higher number. An old
//! copy of the steward's folder reaches a higher number by signing a few times, so numbers do not show
//! that it is old. What it leaves out does.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::notice::{Credential, Item, List, RoleKey};
use sectionstore_protocol::{Hash, Network, Notices};

use crate::console::count;

/// What would end if a party were handed later notices.
pub struct Undone {
    /// Whether a key would take the place of one that the root had named since.
    key: bool,
    /// Whether purged chunks could be saved again. That is so too if the list of those has not come.
    pub purge: bool,
    /// Whether the founder's key would no longer be retired.
    retirement: bool,
    /// The invites and grants that would be good again.
    pub revoked: BTreeSet<Item>,
    /// The chunks that would be served again.
    pub withdrawn: BTreeSet<Item>,
    /// For each of those two, whether there may be more, as the list that would be replaced has not come.
    is_partial: [bool; 2],
    /// Whether an old record of withdrawals would pass for the newest.
    pub revision: bool,
}

impl Undone {
    /// For a party that has `theirs`, and is handed `own`.
    pub fn by(own: &Notices, theirs: &Notices, network: &Network) -> Self {
        // `theirs` again, for the pieces of the lists that `own` names.
        let after = Notices::newest(network, [theirs, own, theirs]);
        let goes_back = |old: RoleKey, new: RoleKey| new != old && new.epoch <= old.epoch;
        let (purged, epoch) = (&after.root().purged, theirs.steward_key(network).epoch);
        let is_on = |list, item: &Item| after.contains(list, item) == Some(true);
        let is_live = |item| after.is_live(Credential::new(epoch, item), &after) != Some(false);
        let is_served = |chunk| !is_on(after.withdrawn(), &chunk) && !is_on(purged, &chunk);
        let left_out = |old: &List, new: &List, is_left_out: &dyn Fn(Item) -> bool| {
            let items = theirs.items(old).copied().filter(|item| old != new && is_left_out(*item));
            // No client fetches the list that stands in until a new steward's key has signed.
            let is_unknown = |it: &Hash| theirs.piece(it).or(own.piece(it)).is_none();
            let is_partial = old != new
                && (theirs.missing().any(|it| old.pieces().contains(&it))
                    || old.pieces().iter().any(is_unknown));
            (BTreeSet::from_iter(items), is_partial)
        };
        let first = Section::genesis(network).authority.id();
        let is_retired = |it: &Notices| it.root().founding.retired.contains(&first);
        let purge = left_out(&theirs.root().purged, purged, &|chunk| !is_on(purged, &chunk));
        let revoked = left_out(&theirs.steward().revoked, &after.steward().revoked, &is_live);
        let withdrawn = left_out(theirs.withdrawn(), after.withdrawn(), &is_served);
        Self {
            key: goes_back(theirs.steward_key(network), after.steward_key(network))
                || goes_back(theirs.service_key(network), after.service_key(network)),
            purge: !purge.0.is_empty() || purge.1,
            retirement: is_retired(theirs) && !is_retired(&after),
            is_partial: [revoked.1, withdrawn.1],
            revision: after.versions().steward != Default::default()
                && after.steward().revision < theirs.steward().revision,
            revoked: revoked.0,
            withdrawn: withdrawn.0,
        }
    }

    /// The same without what concerns withdrawals.
    pub fn but_for_withdrawals(self) -> Self {
        let is_partial = [self.is_partial[0], false];
        Self { withdrawn: BTreeSet::new(), is_partial, revision: false, ..self }
    }

    /// The same without the chunks that are known to be served again.
    pub fn but_for_chunks(mut self) -> Self {
        self.withdrawn.clear();
        self
    }

    /// The same without doubts about lists that have not come.
    pub fn but_for_missing_lists(self) -> Self {
        Self { is_partial: [false; 2], ..self }
    }

    /// What would be lifted, in words, if anything would.
    pub fn lifted(&self) -> Option<String> {
        let parts = [
            (!self.revoked.is_empty(), format!("{} revoked", count(self.revoked.len(), "key"))),
            (
                !self.withdrawn.is_empty(),
                format!("{} withdrawn", count(self.withdrawn.len(), "chunk")),
            ),
            (self.is_partial.contains(&true), "a list that no node has given".into()),
            (
                self.revision && self.withdrawn.is_empty(),
                "a later withdrawal, undo or --spare".into(),
            ),
        ];
        let parts = Vec::from_iter(parts.into_iter().filter(|it| it.0).map(|it| it.1));
        (!parts.is_empty()).then(|| parts.join(", and "))
    }

    /// Fails if anything would be undone, but for revocations and withdrawals if the steward has asked
    /// to `lift` those.
    pub fn refuse(&self, lift: bool) -> Result<()> {
        ensure!(
            !self.key && !self.purge && !self.retirement,
            "this would undo {}, so the folder is an old copy that has signed offline: use the \
             newest, or restore the copy again and sign with --ticket",
            if self.key {
                "a change of key"
            } else if self.purge {
                "a purge"
            } else {
                "the founder's retirement"
            }
        );
        if let Some(lifted) = self.lifted().filter(|_| !lift) {
            bail!(
                "this notice leaves out {lifted}: use the steward's newest folder, or sign with \
                 --ticket and add --overrule to keep those, or add --lift to end them, as for a thief's"
            );
        }
        Ok(())
    }
}

/// Fails if the root's notice in `own` was made before the one in `theirs`, or beside it, and would win all the
/// same as it purges or changes a key. The root's numbers run on through those, so a true successor has a higher one.
pub fn ensure_not_late(own: &Notices, theirs: &Notices, lift: bool) -> Result<()> {
    let (own, theirs) = (own.versions().root, theirs.versions().root);
    ensure!(
        lift || own.epoch <= theirs.epoch || own.number > theirs.number,
        "this would undo a notice that the root has signed since this one was gathered: gather again in the \
         newest copy of the steward's folder. If a stolen key cannot wait, run `steward announce` with --lift, \
         and then repeat the root's later commands"
    );
    Ok(())
}
