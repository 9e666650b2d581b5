//! The fork alarm, and how to tell conflicting entries that lie some generations apart.
//!
//! Of two such entries, the later one's [ancestry](crate::history::Ancestry) names another entry in
//! the earlier one's place. An ancestry is only the word of the elders who certified it. So the
//! alarm covers no more than the addresses that both sets of elders decide for, or one captured
//! section could stop all writes by a lie about the root's past.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::anchor::Anchor;
use super::{Correction, Map};
use crate::history::{Certified, Section, Tip};
use crate::{Hash, Network, Prefix};

/// Two certified entries that cannot both be in one history. More than f of some term's elders have
/// lied. Nobody can tell which entry is the true one, so this raises an alarm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// The addresses whose history has forked.
    pub prefix: Prefix,
    /// The entry that was accepted first.
    pub accepted: Hash,
    /// The one that contradicts it.
    pub conflicting: Arc<Certified>,
}

impl Fork {
    /// What `offered` contradicts, with its `state` or without, among the `anchors` that overlap its
    /// scope. Checks no signature.
    pub(super) fn by_ancestry<'a>(
        anchors: impl Iterator<Item = (&'a Prefix, &'a Anchor)>,
        offered: &Arc<Certified>,
        state: Option<&Section>,
    ) -> Vec<Self> {
        let (header, hash) = (&offered.header, offered.header.hash());
        let place = Tip { prefix: header.scope(), generation: header.generation };
        let disowned = |tip, entry| state?.ancestry.conflict_with(tip, entry).map(|_| entry);
        let contradiction = |(&prefix, anchor): (&Prefix, &Anchor)| {
            let seen = anchor.last_seen.as_ref();
            let accepted = (seen.and_then(|seen| seen.ancestry.conflict_with(place, hash)))
                .or_else(|| disowned(Tip { prefix, generation: anchor.generation }, anchor.head))
                .or_else(|| seen.and_then(|seen| disowned(seen.tip(), seen.head())))?;
            let prefix = if prefix.contains(place.prefix) { place.prefix } else { prefix };
            Some(Self { prefix, accepted, conflicting: offered.clone() })
        };
        anchors.filter_map(contradiction).collect()
    }
}

impl Map {
    /// Takes an entry that a node says conflicts with its own history, which the map has just followed.
    /// This raises the alarm if the entry is certified and does conflict, and never moves the map.
    pub fn take_conflict(&mut self, network: &Network, entry: &Arc<Certified>) {
        let header = &entry.header;
        let anchor = self.anchor(&header.authority.prefix.first()).1;
        let could_follow = anchor.authority == header.authority.id()
            && self.contradicted_by(header, anchor).is_none();
        if entry.approval.is_none() && !could_follow {
            let proof = Correction { steps: vec![entry.clone()], section: None, contacts: vec![] };
            // The map keeps the alarm, and any other fault is of no concern.
            self.correct(network, &proof).ok();
        }
    }
}
