//! Histories made by hand, and what maps and lookups make of them.

mod branches;
mod busy_names;
mod checkpoints;
mod forks;
mod founding;
mod lookups;
mod merges;
mod proofs;
mod refounding;
mod refusals;
mod slow_driver;

use std::collections::BTreeMap;
use std::sync::Arc;

use super::*;
use crate::history::{Certified, Change, Entry, Generation, Observation, Section};
use crate::lookup::{LookupError, ProofChain};
use crate::notice::{Checkpoint, Epoch, RoleKey, RootNotice};
use crate::testing::Cast;
use crate::{Address, Contact, Network, Notices, Params, Prefix};

const SMALL: Params = Params { elders: 4, split_at: 5, merge_at: 5, spares: 0, chunk_kib: 1 };

fn prefix(bits: &str) -> Prefix {
    let value = bits.bytes().fold(0, |value, bit| value * 2 + u64::from(bit == b'1'));
    Prefix::try_from((bits.len() as u8, value)).unwrap()
}

/// One history of a whole network. A clone can go on to make a fork.
#[derive(Clone)]
struct Past {
    cast: Cast,
    sections: BTreeMap<Prefix, Section>,
    steps: Vec<Arc<Certified>>,
    invited: u32,
}

impl Past {
    /// A root with four elders.
    fn new() -> Self {
        let cast = Cast::new(SMALL);
        let sections = [(Prefix::ROOT, Section::genesis(&cast.network))].into();
        let mut past = Self { cast, sections, steps: Vec::new(), invited: 1 };
        past.grow(Prefix::ROOT);
        past.hand_over(Prefix::ROOT);
        past
    }

    fn network(&self) -> &Network {
        &self.cast.network
    }

    fn section(&self, address: &Address) -> &Section {
        self.sections.values().find(|section| section.prefix().covers(address)).unwrap()
    }

    fn decide(&mut self, at: Prefix, change: impl FnOnce(&Cast, &Section) -> Change) -> Entry {
        let section = self.sections.remove(&at).unwrap();
        let (entry, next) = self.cast.decide(&section, change(&self.cast, &section));
        self.sections.extend(next.into_iter().map(|section| (section.prefix(), section)));
        self.steps.extend(entry.header().is_step().then(|| entry.certified.clone()));
        entry
    }

    /// Admits about six adults.
    fn grow(&mut self, at: Prefix) {
        let numbers = self.invited..self.invited + (6 << at.depth());
        self.invited = numbers.end;
        self.sections.insert(at, self.cast.grow(&self.sections[&at], numbers).1);
    }

    fn idle(&mut self, at: Prefix) {
        self.decide(at, |_, _| Change::empty());
    }

    fn hand_over(&mut self, at: Prefix) -> Entry {
        for index in (0..4).cycle() {
            if self.sections[&at].due_handover(&SMALL).is_some() {
                break;
            }
            self.decide(at, |cast, section| {
                cast.find(section, &[Observation::Inactive(section.authority.seats[index].address)])
            });
        }
        self.decide(at, |cast, section| Change::Handover {
            ready: cast.ready(section, &section.due_handover(&SMALL).unwrap()),
        })
    }

    fn split(&mut self, at: Prefix) {
        while self.sections[&at].due_split(&SMALL).is_none() {
            self.grow(at);
        }
        self.decide(at, |cast, section| cast.succession(section).unwrap());
    }

    fn prepare_merge(&mut self, at: Prefix) {
        let depth = at.depth() - 1;
        self.decide(at, |cast, section| Change::PrepareMerge {
            depth,
            reports: cast.reports(section, &[Observation::MergeAsked(depth)]),
        });
    }

    fn seal(&mut self, at: Prefix) {
        self.prepare_merge(at);
        self.decide(at, |cast, section| Change::Seal {
            reports: cast.reports(section, &[Observation::SiblingWaits]),
        });
    }

    fn merge(&mut self, parent: Prefix) {
        let [zero, one] = parent.children().unwrap();
        self.prepare_merge(zero);
        self.seal(one);
        self.absorb_seal(parent);
    }

    fn absorb_seal(&mut self, parent: Prefix) {
        let [zero, one] = parent.children().unwrap();
        let sealed = self.sections.remove(&one).unwrap();
        self.decide(zero, |cast, section| Change::CommitMerge {
            reports: cast.reports(section, &[Observation::SiblingSealed(sealed.head())]),
            sealed,
        });
    }

    /// What a node of the section of `address` would answer.
    fn correction(&self, address: &Address, since: Generation) -> Correction {
        let mut proof_chain = ProofChain::default();
        self.steps.iter().for_each(|step| _ = proof_chain.insert(step));
        proof_chain.correction(self.section(address), since, Vec::new)
    }

    /// A map that has followed all of it.
    fn map(&self) -> Map {
        let mut map = Map::new(self.network());
        self.steps.iter().for_each(|step| map.adopt_step(step).unwrap());
        self.sections.values().for_each(|section| map.adopt(section).unwrap());
        map
    }

    fn checkpoint(&self) -> Checkpoint {
        let points = self.sections.iter().map(|(prefix, section)| (*prefix, section.into()));
        Checkpoint::new(points.collect()).unwrap()
    }

    /// Notices with a checkpoint of this moment, under the service's key of `epoch`.
    fn notices(&self, epoch: Epoch) -> Notices {
        let (mut notices, service) = (Notices::default(), self.cast.service());
        let name =
            |root: &mut RootNotice| root.service = Some(RoleKey { epoch, key: service.public() });
        notices.amend_root(self.network(), self.cast.root(), name).unwrap();
        self.cast.sign_checkpoint(&mut notices, service, self.checkpoint()).unwrap();
        notices
    }

    /// The map of a new client with a checkpoint of this moment.
    fn checkpointed(&self) -> Map {
        from_notices(Map::new(self.network()), &self.notices(0))
    }
}

/// What `map` is once its owner has had `notices`.
fn from_notices(mut map: Map, notices: &Notices) -> Map {
    map.handle_notices(notices);
    map.recheck(None);
    map
}

/// `map` after lookups that have found no proof, for every address.
fn skipped(map: Map, past: &Past) -> Map {
    let mut map = from_notices(map, &past.notices(0));
    past.sections.keys().for_each(|prefix| map.skip(&prefix.first()));
    map
}
