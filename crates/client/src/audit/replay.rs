//! Judging a history, as a pure function of its entries.
//!
//! The replay starts from the genesis and keeps the sections that own the address space. Each
//! entry must continue one of them, as an honest elder would have judged it, and replaces it.
//! So the sections tile the space at every step, and each address has one chain.
//!
//! A side that dwindles before its merge can take its last entries with it. Such a [`Gap`] is no
//! fault if that side has been absorbed, as the absorb brings the state that the replay goes on with.
//! What lies between has no state to be judged by, but must be certified and have no rival.

use std::collections::BTreeMap;
use std::sync::Arc;

use sectionstore_protocol::history::{
    Certified, Change, Draft, Entry, Generation, Header, Invalid, Mark, Section,
};
use sectionstore_protocol::{Hash, Network, Prefix};

/// What the histories hold, as far as they are sound.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Histories {
    /// The sections that there are now.
    pub sections: usize,
    /// Entries of every kind. One that several sections descend from counts once.
    pub entries: usize,
    /// Entries that installed new elders and did nothing else.
    pub handovers: usize,
    /// Entries that split a section.
    pub splits: usize,
    /// Entries that absorbed a sealed section.
    pub merges: usize,
    /// Entries that the steward ordered after a quorum was lost.
    pub refoundings: Vec<Refounding>,
    /// Entries of an absorbed side that no member gives.
    pub gaps: Vec<Gap>,
    /// Entries that follow a gap, and so could not be replayed. They are not among `entries`.
    pub unreplayed: usize,
    /// The first thing found wrong.
    pub fault: Option<Fault>,
}

/// A break in promises 3 and 4 that was made openly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refounding {
    /// The section, and the generation that it jumped to.
    pub mark: Mark,
    /// The entry's hash.
    pub entry: Hash,
    /// How many adults consented.
    pub consents: usize,
    /// How many there were.
    pub adults: usize,
}

/// An entry that a later one names, and that no member gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The section that it led to.
    pub prefix: Prefix,
    /// Its hash.
    pub entry: Hash,
}

/// Why the histories cannot be called sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Fault {
    #[error("no member gives entry {entry} of section /{prefix}: audit again when more are up")]
    Withheld { prefix: Prefix, entry: Hash },
    #[error("entry {entry} of section /{prefix} breaks the rules ({why}): tell the steward")]
    Invalid { prefix: Prefix, entry: Hash, why: Invalid },
    #[error("FORK in section /{prefix}, at entry {entry}: stop writing, and tell the steward")]
    Fork { prefix: Prefix, entry: Hash },
    #[error("the sections do not cover every address exactly once: tell the steward")]
    Untiled,
}

fn fork(header: &Header) -> Fault {
    Fault::Fork { prefix: header.authority.prefix, entry: header.hash() }
}

/// Checks that `entries` lead from the genesis to `heads`, and that nothing `witnessed` is a rival.
pub(super) fn replay(
    network: &Network,
    heads: &[Section],
    entries: &BTreeMap<Hash, Entry>,
    witnessed: &[Arc<Certified>],
) -> Histories {
    let mut replay = Replay {
        network,
        owners: [(Prefix::ROOT, Section::genesis(network))].into(),
        terms: BTreeMap::new(),
        deposed: BTreeMap::new(),
        unjudged: BTreeMap::new(),
        places: BTreeMap::new(),
        found: Histories { sections: heads.len(), ..Histories::default() },
    };
    // An entry's generation is above that of all that it continues.
    let mut ordered = Vec::from_iter(entries.values());
    ordered.sort_by_key(|entry| entry.header().generation);
    let mut unknown = witnessed.iter().filter(|seen| !entries.contains_key(&seen.header.hash()));
    replay.find_gaps(heads, entries);
    let verdict = (ordered.into_iter().try_for_each(|entry| replay.apply(entry)))
        .and_then(|()| replay.ends_in(heads))
        .and_then(|()| unknown.try_for_each(|seen| replay.leaves_room_for(seen)));
    Histories { fault: verdict.err(), ..replay.found }
}

struct Replay<'a> {
    network: &'a Network,
    owners: BTreeMap<Prefix, Section>,
    /// For each authority that has signed, the generation up to which all its entries are known.
    terms: BTreeMap<Hash, Generation>,
    /// For each authority that a re-founding has ended, the last generation that it left standing.
    deposed: BTreeMap<Hash, Generation>,
    /// The gaps and the entries that follow from them, each with its gap.
    unjudged: BTreeMap<Hash, Gap>,
    /// What has been seen for each authority and generation that could not be replayed.
    places: BTreeMap<(Hash, Generation), Hash>,
    found: Histories,
}

impl Replay<'_> {
    fn find_gaps(&mut self, heads: &[Section], entries: &BTreeMap<Hash, Entry>) {
        let last_of = |section: &Section| Gap { prefix: section.prefix(), entry: section.head() };
        let mut named = Vec::from_iter(heads.iter().map(last_of));
        for entry in entries.values() {
            let header = entry.header();
            named.push(Gap { prefix: header.authority.prefix, entry: header.parent });
            if let Change::Absorb { sealed, .. } = &*entry.change {
                named.push(last_of(sealed));
            }
        }
        named.retain(|gap| !entries.contains_key(&gap.entry) && gap.entry != self.network.id());
        self.unjudged.extend(named.into_iter().map(|gap| (gap.entry, gap)));
        self.found.gaps.extend(self.unjudged.values());
    }

    /// Takes a certified header that has no state to be judged by.
    fn place(&mut self, header: &Header) -> Result<(), Fault> {
        let (place, hash) = ((header.authority.id(), header.generation), header.hash());
        if *self.places.entry(place).or_insert(hash) == hash { Ok(()) } else { Err(fork(header)) }
    }

    fn apply(&mut self, entry: &Entry) -> Result<(), Fault> {
        let header = entry.header();
        let prefix = header.authority.prefix;
        let mandate = entry.certified.mandate.as_ref();
        self.found.refoundings.extend(mandate.map(|mandate| Refounding {
            mark: Mark { prefix, generation: header.generation },
            entry: header.hash(),
            consents: mandate.motion.consents.len(),
            adults: mandate.motion.parent().adults().count(),
        }));
        if let Some(&gap) = self.unjudged.get(&header.parent) {
            self.unjudged.insert(header.hash(), gap);
            self.found.unreplayed += 1;
            return self.place(header);
        }
        let parent = self.take(prefix, header.parent).ok_or_else(|| fork(header))?;
        let draft = Draft { header: header.clone(), change: entry.change.clone() };
        let next = (mandate.map_or_else(|| parent.check(self.network, &draft), |_| Ok(())))
            .and_then(|()| parent.advance(self.network, entry))
            .map_err(|why| Fault::Invalid { prefix, entry: header.hash(), why })?;
        match &*entry.change {
            Change::Handover { .. } => self.found.handovers += 1,
            Change::Split { .. } => self.found.splits += 1,
            Change::Absorb { sealed, .. } => {
                if self.unjudged.contains_key(&sealed.head()) {
                    sealed.certified.iter().try_for_each(|seal| self.place(&seal.header))?;
                    self.owners.retain(|owned, _| !sealed.prefix().contains(*owned));
                } else {
                    self.take(sealed.prefix(), sealed.head()).ok_or_else(|| fork(header))?;
                }
                self.found.merges += 1;
            }
            Change::Batch(_) | Change::Pledge { .. } | Change::Seal { .. } => {}
            Change::Refound { .. } => {
                self.deposed.insert(header.authority.id(), parent.generation);
            }
        }
        self.found.entries += 1;
        let ends_term = header.is_step() || next[0].sealed;
        let known = if ends_term { Generation::MAX } else { header.generation };
        self.terms.insert(header.authority.id(), known);
        self.owners.extend(next.into_iter().map(|section| (section.prefix(), section)));
        Ok(())
    }

    /// The owner of `prefix`, if its chain still ends in `head`.
    fn take(&mut self, prefix: Prefix, head: Hash) -> Option<Section> {
        self.owners.remove(&prefix).filter(|section| section.head() == head)
    }

    fn ends_in(&mut self, heads: &[Section]) -> Result<(), Fault> {
        heads.iter().try_for_each(|head| {
            let (prefix, entry) = (head.prefix(), head.head());
            if let Some(&Gap { prefix, entry }) = self.unjudged.get(&entry) {
                return Err(Fault::Withheld { prefix, entry });
            }
            let replayed = self.take(prefix, entry).filter(|section| section.state == head.state);
            replayed.map(drop).ok_or(Fault::Fork { prefix, entry })
        })
    }

    /// An entry outside the history is harmless if it is forged, newer than the heads, or abandoned.
    fn leaves_room_for(&self, seen: &Certified) -> Result<(), Fault> {
        let header = &seen.header;
        let known = self.terms.get(&header.authority.id());
        let deposed = self.deposed.get(&header.authority.id()).filter(|_| seen.mandate.is_none());
        let placed = self.places.get(&(header.authority.id(), header.generation));
        if (deposed.or(known).is_some_and(|known| header.generation <= *known)
            || placed.is_some_and(|hash| *hash != header.hash()))
            && seen.verify(self.network).is_ok()
        {
            return Err(fork(header));
        }
        Ok(())
    }
}
