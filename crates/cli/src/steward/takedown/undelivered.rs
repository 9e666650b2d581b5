//! A purge, or the undo of one, that was signed and stored, and has reached no node.
//!
//! Only `steward purge` may deliver a purge, as only that looks at what other records need just then.

use anyhow::{Result, ensure};
use sectionstore_protocol::Notices;
use sectionstore_protocol::notice::Versions;

use super::Withdrawals;
use crate::console::note;
use crate::steward::descent;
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
         command again with --ticket, in a copy of the steward's folder whose key has not been replaced since"
    );
    Ok(())
}

/// Fails if the `steward`'s folder has a purge that it has not seen delivered. A new steward's key that was signed
/// on top of that could be neither delivered nor [forgotten](forget).
pub fn ensure_none_in_doubt(steward: &Steward) -> Result<()> {
    ensure!(
        steward.notices.root().purged == steward.ticket.notices.root().purged,
        "nothing is replaced, as this folder's last purge may have reached no node: run this with --ticket"
    );
    Ok(())
}

/// Takes such a purge out of the `steward`'s notices, with the settings that the root has signed on top of it. No
/// command has delivered those either. Fails if the steward's key has changed, as all its notices would be void.
pub fn forget(steward: &mut Steward, theirs: &Notices) -> Result<()> {
    let (own, network) = (&steward.notices, theirs.root());
    let settings = descent::root_settings(own.root(), network).into_iter();
    let changes = settings.chain([("the service's keys", own.root().service != network.service)]);
    let changes = Vec::from_iter(changes.filter(|it| it.1).map(|it| it.0)).join(", ");
    // Otherwise the nodes that have answered are behind what this folder has delivered.
    let is_new = steward.ticket.notices.versions().root <= theirs.versions().root;
    let is_undo = own.versions().root > theirs.versions().root
        && own.root().purged != network.purged
        && Withdrawals::load(&steward.dir).is_ok_and(|it| !it.returning().is_empty());
    if (is_undo || purges_more(own, theirs))
        && own.root().steward == network.steward
        && (changes.is_empty() || is_new)
    {
        let rest = own.since(Versions { root: own.versions().root, ..Versions::default() });
        let mut kept = Notices::newest(&steward.network, [&theirs.root_alone(), &rest]);
        let pieces = Vec::from_iter(kept.missing().filter_map(|hash| own.piece(&hash).cloned()));
        kept.add_pieces(&pieces);
        steward.notices = kept;
        note(
            "warning: a purge or its undo has ended before any node heard of it: run it again if it is still meant",
        );
        if !changes.is_empty() {
            note(format_args!(
                "warning: the network's settings replace this folder's ({changes}): repeat any command that has \
                 changed those here since that purge"
            ));
        }
    }
    ensure_none(&steward.notices, theirs)
}
