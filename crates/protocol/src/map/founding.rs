//! The founding: the terms in which one key decided alone, and the root's word on how they ended.
//!
//! Such a term tolerates no liar, so its key can sign another past at any later time. The root
//! [retires](Founding) those terms by naming them, and the entry that ended each.
//!
//! 1. A map that has the word follows a retired term by its named entry, and by no other.
//! 2. Unless the network is a trial, a client without the word saves nothing. So whoever keeps the
//!    word back from a publisher gains nothing, and nothing is at stake before it is signed.
//! 3. So a party that gets the word late, and has followed another past by then, can start again.

use super::trust::{Map, Rejected, TermEnd, TermEndCause};
use crate::history::{Header, Section};
use crate::notice::Founding;
use crate::{Address, Hash, Network, Notices, Prefix};

impl Map {
    /// What the root must name to retire the founding: each term by its id, with the entry that ended it,
    /// oldest first. None unless this map has come from the genesis to elders who tolerate a liar.
    pub fn founding(&self, network: &Network) -> Option<Vec<(Hash, Hash)>> {
        let first = Section::genesis(network).authority.id();
        self.ended.get(&(Prefix::ROOT, first))?;
        let tolerates = |it: &Section| it.authority.tolerated() > 0;
        self.anchors.values().all(|anchor| anchor.section().is_some_and(tolerates)).then_some(())?;
        // A re-founding does not show whether the term that it has ended was a lone one.
        let mut ends = Vec::from_iter(self.ended.iter().filter(|((prefix, term), end)| {
            *prefix == Prefix::ROOT && (end.was_lone || *term == first)
        }));
        ends.sort_by_key(|(_, end)| end.generation);
        Some(ends.into_iter().map(|((_, term), end)| (*term, end.entry)).collect())
    }

    /// Whether no write counts yet, as the root has yet to retire the founding.
    pub fn awaits_root(&self) -> bool {
        self.from_notices.founding.blocks_writes()
    }

    /// Whether the section of `address` rests on more than the word of the founder's key, as far as that is asked.
    pub(crate) fn is_past_founding(&self, address: &Address) -> bool {
        let sitting = &self.anchor(address).1.authority;
        !self.awaits_root() && !self.from_notices.founding.retired.contains(sitting)
    }

    /// Refuses to follow a retired term by any entry but the named one. If the term has ended here, an entry
    /// moves nothing, and is left to be compared.
    pub(super) fn check_retired(&self, header: &Header) -> Result<(), Rejected> {
        let is_false = self.from_notices.founding.retired.contains(&header.authority.id())
            && self.end_of(&header.authority).is_none()
            && !self.from_notices.cleared.contains(&header.hash());
        if is_false { Err(Rejected::Retired) } else { Ok(()) }
    }

    /// Takes a client's `notices`, which follow those that it had `before`. If they bring the root's word,
    /// the map starts again unless it shows the true founding. A false past may have made it forget its own.
    pub(crate) fn follow(&mut self, network: &Network, before: &Notices, notices: &Notices) {
        let Founding { is_required, retired } = &notices.root().founding;
        let is_true = |term: &Hash| {
            let end = self.ended.get(&(Prefix::ROOT, *term));
            end.is_some_and(|end| notices.root().cleared.contains(&end.entry))
        };
        if *is_required && before.root().founding.retired.is_empty() && !retired.iter().all(is_true)
        {
            *self = Self::new(network);
        }
        self.handle_notices(notices);
        self.recheck(None);
    }

    /// Whether it has followed a retired term into another past, where nothing can have been saved. This is
    /// for a node, whose stored map forgets old terms, and which must never give up a true history.
    pub(crate) fn has_strayed(&self) -> bool {
        let Founding { is_required, retired } = &self.from_notices.founding;
        let is_false = |end: &TermEnd| {
            end.cause == TermEndCause::OwnStep && !self.from_notices.cleared.contains(&end.entry)
        };
        let mut ends = retired.iter().filter_map(|term| self.ended.get(&(Prefix::ROOT, *term)));
        *is_required && ends.any(is_false)
    }
}
