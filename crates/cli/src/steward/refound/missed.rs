//! What a re-founded section's members have missed of the notices, as all nodes that had those may be gone.

use anyhow::{Result, ensure};
use sectionstore_protocol::Notices;
use sectionstore_protocol::notice::{List, Serial, Versions};

use crate::console::{note, program, quoted};
use crate::steward::descent;
use crate::steward::folder::{NOTICE_FILE, Steward};
use crate::steward::undone::{Undone, ensure_not_late};

/// What to hand to members that have `theirs`. It is blank if they lack nothing.
///
/// They get each of the folder's two notices, whatever it says, unless that [undoes anything](compare). The
/// ticket's then takes its place.
pub fn notices(steward: &Steward, theirs: &Notices) -> Notices {
    let Steward { notices: own, network, ticket, .. } = steward;
    let with = |known: &Notices, later: &Notices| {
        with_lists(Notices::newest(network, [known, &later.brief(), known]), own)
    };
    let with_ticket = with(theirs, &ticket.notices);
    // Only slight changes get into a ticket before they have been compared and delivered.
    let delivered = match with_ticket.differs_slightly(theirs) {
        true => with_lists(theirs.clone(), own),
        false => with_ticket.clone(),
    };
    let all = with(&with_ticket, own);
    let due = compare(steward, &all, &delivered).map(|()| all).unwrap_or_else(|why| {
        note(format_args!("warning: the nodes do not get all of this folder's notices: {why:#}"));
        let stewards = own.since(Versions { steward: Serial::default(), ..own.versions() });
        let mut parts = [stewards, own.root_alone(), Notices::default()].into_iter();
        let safe = |part| {
            Some(with(&with_ticket, &part)).filter(|it| compare(steward, it, &delivered).is_ok())
        };
        parts.find_map(safe).unwrap_or(delivered)
    });
    let is_news =
        (due.versions(), due.client_lacks()) != (theirs.versions(), theirs.client_lacks());
    if is_news { due } else { Notices::default() }
}

/// Fails if `next` would undo anything of the notices that were `delivered`, or needs a look at the network.
fn compare(steward: &Steward, next: &Notices, delivered: &Notices) -> Result<()> {
    let (new, old) = (next.root(), delivered.root());
    ensure!(
        new.purged == old.purged,
        "a purge was cut short, and only `steward purge` delivers one"
    );
    ensure!(
        new.kept == old.kept || new.kept.pieces().len() < List::MAX_PIECES,
        "a new key's list is full, and may leave members out: run `steward announce` afterwards"
    );
    ensure_not_late(next, delivered, false)?;
    descent::ensure_follows(&steward.dir.join(NOTICE_FILE), next, delivered, false)?;
    // The folder keeps only its newest lists, but it has made those from the ones that its ticket names.
    let is_own = delivered.versions().steward == steward.ticket.notices.versions().steward;
    let undone = Undone::by(next, delivered, &steward.network);
    if is_own { undone.but_for_missing_lists() } else { undone }.refuse(false)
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
