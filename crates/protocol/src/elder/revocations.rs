//! An elder's part in revocation: which notices to adopt, and whom to report as revoked.
//!
//! The pace is each elder's own policy, not a rule of validity, so it may read the clock. A removal
//! needs a quorum's reports, so no few elders can hurry it.

use std::time::Duration;

use crate::history::{Change, Draft, Observation, Section};
use crate::io::Context;
use crate::notice::{Credential, Notices};
use crate::{Address, Time};

/// Between the removals of two revoked adults. Repair needs three minutes for each. A thief who
/// revokes everyone then takes five hours to bring a section of 50 down to its floor of 20.
pub const REVOKE_EVERY: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub struct Revocations {
    next_adult: Time,
}

impl Revocations {
    /// Starts the wait if a revoked adult has gone since `before`.
    pub fn handle_section(&mut self, cx: &Context, before: &Section) {
        let has_gone = |address: &&Address| {
            cx.section.prefix().covers(address) && !cx.section.members.contains_key(address)
        };
        let mut gone = before.adults().map(|(address, _)| address).filter(has_gone);
        if gone.any(|address| is_revoked(cx, before, address)) {
            self.next_adult = cx.now + REVOKE_EVERY;
        }
    }

    /// Every revoked newcomer, and one revoked adult if it is time. Elders go first.
    pub fn observations(&self, cx: &Context) -> Vec<Observation> {
        let section = cx.section;
        let revoked = section.members.keys().filter(|address| is_revoked(cx, section, address));
        let (adults, newcomers): (Vec<Address>, Vec<_>) =
            revoked.partition(|a| section.is_adult(a));
        let has_seat = |a: &Address| section.authority.seats.iter().any(|seat| seat.address == *a);
        let adult = adults.into_iter().min_by_key(|address| !has_seat(address)).filter(|_| {
            self.next_adult <= cx.now
                && section.adults().count() > section.revocation_floor(cx.network.params())
        });
        adult.into_iter().chain(newcomers).map(Observation::Revoked).collect()
    }
}

/// The notices that the section should adopt, if any. Even those that revoke and take down nothing new
/// get an entry, as only there can one copy of the steward's folder see that it has undone another's.
///
/// They are not adopted before this node has their whole lists: every admission needs
/// a proof from the revocations, and no member serves readers without the takedowns. But a list of
/// takedowns that nobody has must not hold up a revocation.
pub fn due_notices(cx: &Context) -> Option<Notices> {
    let (newest, adopted) = (cx.notices, &cx.section.notices);
    let differs = newest.amends(adopted)
        || newest.takes_down_otherwise(adopted)
        || newest.root().seating != adopted.root().seating;
    let is_due = (newest.revokes_otherwise(adopted) || differs && newest.has_takedown_lists())
        && newest.versions().is_ahead_of(adopted.versions())
        && newest.has_revocations();
    is_due.then(|| newest.brief())
}

/// Whether `credential` is live in the node's section. None while the node lacks a piece of a list.
pub fn is_live(cx: &Context, credential: Credential) -> Option<bool> {
    cx.section.notices.is_live(credential, cx.notices)
}

/// The same for a new join or version, which the newest notices can refuse too. An entry is judged by
/// its parent, so one that waited for a quorum would otherwise get in with the entry that adopts those.
pub fn is_welcome(cx: &Context, credential: Credential) -> Option<bool> {
    if cx.notices.has_revoked(credential) { Some(false) } else { is_live(cx, credential) }
}

/// Whether `draft` has a join or a version that the newest notices revoke. It may be valid all the same.
pub fn is_unwelcome(cx: &Context, draft: &Draft) -> bool {
    let Change::Batch(batch) = &*draft.change else { return false };
    let mut credentials = cx.section.credentials(cx.network, batch).into_iter();
    credentials.any(|(credential, must_be_live)| must_be_live && cx.notices.has_revoked(credential))
}

/// `draft` without its joins and versions, so that it is [unwelcome](is_unwelcome) to no elder. They stay
/// pending for the next entry. None if this node cannot prove the rest.
pub fn without_the_revocable(cx: &Context, draft: Draft) -> Option<Draft> {
    let mut rest = match &*draft.change {
        Change::Batch(batch) if batch.joins.len() + batch.versions.len() > 0 => batch.clone(),
        _ => return Some(draft),
    };
    (rest.joins, rest.versions) = Default::default();
    let credentials = cx.section.credentials(cx.network, &rest).into_iter();
    rest.proofs = credentials.flat_map(|(c, _)| cx.section.notices.proofs(c, cx.notices)).collect();
    cx.section.draft(cx.network, Change::Batch(rest).into()).ok()
}

fn is_revoked(cx: &Context, section: &Section, address: &Address) -> bool {
    section.invite_of(address).is_some_and(|invite| is_live(cx, invite) == Some(false))
}
