//! What the folders know together: the newest version of each name, and what is taken down.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use sectionstore_protocol::names::{Head, StampedVersion, Version};
use sectionstore_protocol::notice::{Takedowns, Versions};
use sectionstore_protocol::{Address, Name, Network, codec};
use sectionstore_store::{Recollection, Remains, StoreError};

use super::heap::Heap;

#[derive(Default)]
pub struct Known {
    pub network: Option<Network>,
    /// The latest that any journal has for each name.
    decided: BTreeMap<Name, Head>,
    /// The lists that no other folder has a later and whole one for, and whether each is whole.
    takedowns: Vec<(Versions, bool, Takedowns)>,
    /// The journals that could not be read.
    pub unread: Vec<StoreError>,
}

impl Known {
    pub fn of(folders: &[Remains]) -> Self {
        let mut known = Self::default();
        for folder in folders {
            match folder.recollect() {
                Ok(recollection) => known.add(recollection),
                Err(error) => known.unread.push(error),
            }
        }
        known
    }

    fn add(&mut self, Recollection { network, names, notices }: Recollection) {
        self.network = self.network.take().or(network);
        for (name, head) in names {
            let latest = self.decided.entry(name).or_insert(head);
            *latest = std::cmp::max_by_key(*latest, head, |head| head.number);
        }
        let mut takedowns = Takedowns::default();
        takedowns.follow(&notices);
        let new = (notices.versions(), notices.has_takedown_lists(), takedowns);
        // A withdrawal that was undone is in an old folder's list, and in no later one.
        let replaces = |later: &(Versions, bool, _), old: &(Versions, bool, _)| {
            later.1 && later.0.root >= old.0.root && later.0.steward >= old.0.steward
        };
        if !self.takedowns.iter().any(|other| replaces(other, &new) || *other == new) {
            self.takedowns.retain(|other| !replaces(&new, other));
            self.takedowns.push(new);
        }
    }

    pub fn is_taken_down(&self, chunk: &Address) -> bool {
        self.takedowns.iter().any(|(.., takedowns)| takedowns.of(chunk).is_some())
    }

    /// The newest version of each name that is in `heap`, and the signed versions that no journal bears out.
    ///
    /// A version that has lost a race is signed and stored too. So a journal's word counts where there is one.
    /// A version beyond that word was never announced, or was undone, or else the journal is old.
    pub fn heads(&self, heap: &Heap) -> (BTreeMap<Name, Head>, Vec<Version>) {
        let mut heads = self.decided.clone();
        heads.retain(|_, head| heap.copies(head.record).next().is_some());
        // By name, and by whether they lie beyond a journal's word.
        let mut highest = BTreeMap::<(Name, bool), Version>::new();
        for (address, _) in heap.chunks().filter(|(_, len)| *len as usize <= Version::MAX_BYTES) {
            let Some(version) = self.version(heap, address) else { continue };
            let is_beyond = match self.decided.get(&version.name) {
                Some(decided) if version.number > decided.number => true,
                Some(decided) if version.number == decided.number => continue,
                _ if heads.contains_key(&version.name) => continue,
                _ => false,
            };
            let key = (version.name.clone(), is_beyond);
            let rank = |version: &Version| (version.number, Reverse(version.time));
            if highest.get(&key).is_none_or(|other| rank(&version) > rank(other)) {
                highest.insert(key, version);
            }
        }
        let guessed = highest.iter().filter(|((_, is_beyond), _)| !is_beyond);
        heads.extend(guessed.map(|((name, _), version)| (name.clone(), version.head())));
        (heads, highest.into_values().filter(|version| !version.name.is_register()).collect())
    }

    /// The names whose last decided version is in none of the folders, each with that version's number.
    pub fn lost(&self, heads: &BTreeMap<Name, Head>) -> Vec<(Name, u64)> {
        let is_lost = |(name, head): &(&Name, &Head)| heads.get(name) != Some(head);
        self.decided
            .iter()
            .filter(is_lost)
            .map(|(name, head)| (name.clone(), head.number))
            .collect()
    }

    /// Any publisher can save a file that looks like a version. Only the network's keys tell them apart.
    fn version(&self, heap: &Heap, address: Address) -> Option<Version> {
        let version: Version = codec::decode(&heap.copies(address).next()?.0).ok()?;
        let Some(network) = &self.network else { return Some(version) };
        let mut stamps = heap.copies(address).filter_map(|(_, stamp)| stamp);
        let is_signed = |stamp| StampedVersion { version: version.clone(), stamp }.verify(network);
        stamps.any(is_signed).then_some(version)
    }
}
