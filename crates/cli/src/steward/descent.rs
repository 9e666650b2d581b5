//! The notices that a steward's folder has had, or has knowingly replaced.
//!
//! An old copy of the folder reaches a higher number than the network's by signing offline. Unlike a revocation,
//! a setting does not show by itself whether it is [undone](super::undone) or meant. So a file beside the
//! notices says which others they descend from.
//!
//! Nodes make no such check of a ticket's notices. So a change that no ticket carries before it is delivered
//! takes a longer [`stride`] than any run of those that one does.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sectionstore_protocol::notice::{RootNotice, Serial, Versions};
use sectionstore_protocol::{Notices, codec};

use crate::console::note;
use crate::{secret, words};

/// The kind of word in the file, and the extension of its name.
const PAST: &str = "past";

/// More notices than a copy of the folder signs in a row without a network.
const RUN: u64 = 1000;

/// Whether a ticket may spread `next` unchecked, if the network has had `last`.
pub fn is_for_tickets(last: &Notices, next: &Notices) -> bool {
    let run = |it: &Notices| it.versions().root.number / RUN;
    let contacts = last.root().contacts.clone();
    next.differs_slightly(last)
        && run(next) == run(last)
        && *last.root() == RootNotice { contacts, ..next.root().clone() }
}

/// What the number of the root's `next` notice is a multiple of. Keys and purges have their rank instead.
pub fn stride(last: &RootNotice, next: &RootNotice) -> u64 {
    if (&last.release, &last.seating, &last.cleared)
        != (&next.release, &next.seating, &next.cleared)
    {
        RUN * RUN
    } else if last.least_protocol != next.least_protocol {
        RUN
    } else {
        1
    }
}

/// Notes that the notices in `file` descend from, or are, each of these.
pub fn record(file: &Path, versions: impl IntoIterator<Item = Versions>) -> Result<()> {
    let mut past = read(file)?;
    for new in versions {
        if !past.contains(&new) {
            past.push(new);
        }
    }
    secret::replace(&beside(file), &codec::to_word(PAST, &past))
}

/// Fails if `own`, which are from `file`, would change a setting in a notice of `theirs` that they do not descend
/// from. If the steward has asked to `overrule` that, it only names the settings.
pub fn ensure_follows(file: &Path, own: &Notices, theirs: &Notices, overrule: bool) -> Result<()> {
    let (past, ours, seen) = (read(file)?, own.versions(), theirs.versions());
    // Nothing is known of the time before the file.
    let is_foreign = |series: fn(&Versions) -> Serial| {
        past.first().is_some_and(|first| series(first) < series(&seen))
            && series(&seen) < series(&ours)
            && past.iter().all(|it| series(it) != series(&seen))
    };
    let mut undone = Vec::new();
    if is_foreign(|it| it.root) {
        undone.extend(root_settings(own.root(), theirs.root()));
    }
    // A new key is meant to end all that the old one's thief has signed.
    if is_foreign(|it| it.steward) && seen.steward.epoch == ours.steward.epoch
        || overrule && seen.steward > ours.steward
    {
        let (own, theirs) = (own.steward(), theirs.steward());
        undone.extend([
            ("the relays", own.relays != theirs.relays),
            ("the zones", own.zones != theirs.zones),
            ("the home region", own.abroad != theirs.abroad),
            ("the gateway for `put`", own.put_via != theirs.put_via),
        ]);
    }
    let undone = Vec::from_iter(undone.into_iter().filter(|it| it.1).map(|it| it.0)).join(", ");
    if !undone.is_empty() {
        ensure!(
            overrule,
            "this would undo what another copy of the steward's folder has set ({undone}): use the newest \
             copy, or sign with --ticket and --overrule, and set those again"
        );
        note(format_args!("warning: this folder's settings replace the network's: {undone}"));
    }
    Ok(())
}

/// The root's settings in words, each with whether the two differ in it.
pub fn root_settings(own: &RootNotice, theirs: &RootNotice) -> [(&'static str, bool); 5] {
    [
        ("the stable contacts", own.contacts != theirs.contacts),
        ("the cleared alarms", own.cleared != theirs.cleared),
        ("the least protocol", own.least_protocol != theirs.least_protocol),
        ("the sizes of sections", own.seating != theirs.seating),
        ("the release", own.release != theirs.release),
    ]
}

fn read(file: &Path) -> Result<Vec<Versions>> {
    let path = beside(file);
    let read = || anyhow::Ok(codec::from_word(PAST, &words::read(&path)?)?);
    let past = if path.exists() { read() } else { Ok(Vec::new()) };
    past.with_context(|| format!("cannot read {}: mend or delete it", path.display()))
}

fn beside(file: &Path) -> PathBuf {
    file.with_added_extension(PAST)
}
