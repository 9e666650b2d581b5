//! What a re-founded section's members have missed of the notices, as all nodes that had those may be gone.

use anyhow::{Result, ensure};
use sectionstore_protocol::Notices;
use sectionstore_protocol::notice::Versions;

use crate::console::{program, quoted};
use crate::steward::folder::{NOTICE_FILE, Steward};
use crate::steward::undone::Undone;

/// What to hand to members that have `theirs`. It is blank if they lack no takedown and no revocation.
///
/// What the folder's ticket carries has been delivered once. Anything else may be an old copy's, or a purge
/// that was cut short. So of that they get only the steward's own notice, and only if it lifts nothing.
pub fn notices(steward: &Steward, theirs: &Notices) -> Notices {
    let Steward { notices: own, network, ticket, .. } = steward;
    let advance = |known: &Notices, later: &Notices| {
        let next = with_lists(Notices::newest(network, [known, later, known]), own);
        (!next.differs_slightly(known)).then_some(next)
    };
    let whole = with_lists(theirs.clone(), own);
    let delivered = advance(&whole, &ticket.notices).unwrap_or_else(|| whole.clone());
    let stewards = own.since(Versions { steward: Default::default(), ..own.versions() });
    // The folder keeps only its newest lists.
    let known = if delivered.client_lacks().is_empty() { &delivered } else { &whole };
    let lifts_nothing = |next: &Notices| Undone::by(next, known, network).refuse(false).is_ok();
    let due = advance(&delivered, &stewards).filter(lifts_nothing).unwrap_or(delivered);
    let is_news =
        (due.versions(), due.client_lacks()) != (theirs.versions(), theirs.client_lacks());
    if is_news { due } else { Notices::default() }
}

/// Adds to `notices` the pieces of their lists that `source` has.
pub fn with_lists(mut notices: Notices, source: &Notices) -> Notices {
    let pieces = Vec::from_iter(notices.missing().filter_map(|it| source.piece(&it).cloned()));
    notices.add_pieces(&pieces);
    notices
}

/// Refuses to seat nodes that would go by a replaced key. Only `steward announce` can tell whether a
/// replacement that the folder has never delivered is safe.
pub fn ensure_same_key(steward: &Steward, theirs: &Notices) -> Result<()> {
    let network = &steward.network;
    let key = |own| Notices::newest(network, [theirs, own]).steward_key(network);
    ensure!(
        key(&steward.ticket.notices) == key(&steward.notices),
        "its nodes lack this folder's key: run `{} steward announce {} --ticket TICKET --map-dir \
         NEW_FOLDER`, which reaches them although no quorum confirms it, and begin again. If only \
         fresh nodes are left, add --force",
        program(),
        quoted(&steward.dir.join(NOTICE_FILE))
    );
    Ok(())
}
