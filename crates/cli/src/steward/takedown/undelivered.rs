//! A purge that was signed and stored, and has reached no node.
//!
//! Only `steward purge` may deliver a purge, as only that looks at what other records need just then.

use anyhow::{Result, ensure};
use sectionstore_protocol::Notices;
use sectionstore_protocol::notice::{RootNotice, Versions};

use crate::console::note;
use crate::steward::folder::Steward;

/// Whether `own` would have a network delete more, whose notices are `theirs`.
fn purges_more(own: &Notices, theirs: &Notices) -> bool {
    let is_new = |chunk| theirs.contains(&theirs.root().purged, chunk) == Some(false);
    own.versions().root > theirs.versions().root && own.items(&own.root().purged).any(is_new)
}

/// Fails if `own` have a purge that `theirs` lack.
pub fn ensure_none(own: &Notices, theirs: &Notices) -> Result<()> {
    ensure!(
        !purges_more(own, theirs),
        "this notice has a purge that was never delivered, and only `steward purge` delivers one: run your \
         command with --ticket, in a copy of the steward's folder in which the root has signed nothing since"
    );
    Ok(())
}

/// Takes such a purge out of the `steward`'s notices. Fails if the root has signed more on top of it.
pub fn forget(steward: &mut Steward, theirs: &Notices) -> Result<()> {
    let (own, RootNotice { purged, purges, .. }) = (&steward.notices, theirs.root().clone());
    if purges_more(own, theirs)
        && *theirs.root() == (RootNotice { purged, purges, ..own.root().clone() })
    {
        let rest = own.since(Versions { root: own.versions().root, ..Versions::default() });
        let mut kept = Notices::newest(&steward.network, [&theirs.root_alone(), &rest]);
        let pieces = Vec::from_iter(kept.missing().filter_map(|hash| own.piece(&hash).cloned()));
        kept.add_pieces(&pieces);
        steward.notices = kept;
        note(
            "warning: a purge has ended before any node heard of it: run it again if it is still meant",
        );
    }
    ensure_none(&steward.notices, theirs)
}
