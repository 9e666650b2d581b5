//! Random histories of splits, merges and re-foundings, and what the orders stop in each.
//!
//! Every section is shown every order. So these test the map's rules, and not whether an order gets there.

use fastrand::Rng;

use super::*;
use crate::Hash;
use crate::history::RefoundingProposal;

const SEEDS: u64 = 60;
const STEPS: usize = 14;
const MOST_ORDERS: usize = 4;
const MOST_DEPTH: u8 = 2;

/// Sections on any number of branches. Each is named by its place in `all`.
struct Branches {
    /// Makes the entries, for one section at a time.
    past: Past,
    rng: Rng,
    /// Whether deposed elders stop at once, and no order is made from splits that are out of date.
    is_orderly: bool,
    all: Vec<Section>,
    /// Those that have made no further entry. A seal stays here for whoever else can absorb it.
    last: Vec<usize>,
    orders: Vec<usize>,
    /// What to print after a failure.
    story: String,
}

impl Branches {
    fn new(seed: u64, is_orderly: bool) -> Self {
        let (past, rng, story) = (Past::new(), Rng::with_seed(seed), format!("seed {seed}"));
        let (all, last) = (vec![past.sections[&Prefix::ROOT].clone()], vec![0]);
        Self { past, rng, is_orderly, all, last, orders: Vec::new(), story }
    }

    fn add(&mut self, section: Section) {
        let (id, prefix, generation) = (self.all.len(), section.prefix(), section.generation);
        self.story += &format!(" #{id} is /{prefix} at {generation}.");
        self.last.push(id);
        self.all.push(section);
    }

    fn pick(&mut self, fits: impl Fn(&Section) -> bool) -> Option<usize> {
        self.rng.choice(Vec::from_iter(self.last.iter().copied().filter(|id| fits(&self.all[*id]))))
    }

    fn act(&mut self, id: usize, what: &str, act: impl FnOnce(&mut Past, Prefix)) {
        let at = self.all[id].prefix();
        self.story += &format!("\n#{id} {what}:");
        self.last.retain(|other| *other != id);
        self.past.sections = [(at, self.all[id].clone())].into();
        act(&mut self.past, at);
        std::mem::take(&mut self.past.sections).into_values().for_each(|next| self.add(next));
    }

    /// Takes one step, of whichever kind turns out to be possible.
    fn step(&mut self) {
        let mut attempts = (0..100).map(|_| {
            let id = self.pick(|section| !section.sealed)?;
            match self.rng.u8(..10) {
                0..3 => self.split(id),
                3..8 => self.merge(id),
                _ => self.refound(id),
            }
        });
        attempts.any(|attempt| attempt.is_some());
    }

    fn split(&mut self, id: usize) -> Option<()> {
        // So that either of two branches may be the one with more entries.
        let idle = 6 * self.rng.usize(..2);
        (self.all[id].prefix().depth() < MOST_DEPTH).then(|| {
            self.act(id, "splits", |past, at| {
                (0..idle).for_each(|_| past.idle(at));
                past.split(at);
            });
        })
    }

    fn merge(&mut self, id: usize) -> Option<()> {
        let own = self.all[id].clone();
        let parent = own.prefix().parent().filter(|_| !own.prefix().is_one_child())?;
        let mut seal = self.pick(|other| own.is_sibling(other))?;
        if !self.all[seal].sealed {
            self.act(seal, "seals", Past::seal);
            seal = self.all.len() - 1;
        }
        self.last.retain(|other| *other != seal || !self.is_orderly);
        let sealed = self.all[seal].clone();
        assert!(own.believes_refoundings_of(&sealed), "#{id} doubts #{seal}: {}", self.story);
        self.act(id, &format!("absorbs #{seal}"), |past, at| {
            past.prepare_merge(at);
            past.sections.insert(sealed.prefix(), sealed);
            past.absorb_seal(parent);
        });
        Some(())
    }

    fn refound(&mut self, id: usize) -> Option<()> {
        (self.orders.len() < MOST_ORDERS).then_some(())?;
        let own = self.all[id].prefix();
        let at = own.parent().filter(|_| self.rng.u8(..5) == 0).unwrap_or(own);
        let is_beside = |it: &Section| at.sibling().is_some_and(|side| side.contains(it.prefix()));
        let beside = self.pick(|it| is_beside(it) && !it.sealed).filter(|_| self.rng.bool());
        let fits = |id: &usize| at.contains(self.all[*id].prefix()) && !self.all[*id].sealed;
        let any = self.rng.choice(Vec::from_iter((0..self.all.len()).filter(fits)));
        let may_be_old = !self.is_orderly || beside.is_some() || at == Prefix::ROOT;
        let from = any.filter(|_| may_be_old && self.rng.u8(..3) == 0).unwrap_or(id);
        let known = Some(from).filter(|_| beside.is_none() || self.rng.u8(..4) > 0);

        self.past.sections = [(at, self.all[0].clone())].into();
        let proposal = RefoundingProposal {
            stopped: Vec::from_iter(known.map(|id| self.all[id].clone())),
            neighbour: beside.map(|id| self.all[id].clone()),
            ..self.past.proposal(at)
        };
        let number = self.orders.len() as u32 + 1;
        let entry = proposal.approve(self.past.network(), self.past.cast.root(), number).unwrap();
        self.story += &format!("\nAn order from {known:?}, beside {beside:?}:");
        self.last.retain(|id| !(self.is_orderly && at.contains(self.all[*id].prefix())));
        self.orders.push(self.all.len());
        self.add(entry.refounded().unwrap());
        self.past.steps.push(entry.certified);
        Some(())
    }

    /// The least that a member knows: the section, and that each split had another side.
    fn map_of(&self, id: usize) -> Map {
        let (section, own) = (&self.all[id], self.all[id].prefix());
        let (authority, generation) = (section.authority.id(), section.generation);
        let (head, last_seen) = (section.head(), Some(section.clone()));
        let anchor = Anchor { authority, generation, head, last_seen, epoch: None };
        let others = (1..).zip(&section.splits).map(|(depth, &(head, generation))| {
            let (side, authority) = (own.truncate(depth).sibling().unwrap(), Hash([0; 32]));
            (side, Anchor { authority, generation, head, last_seen: None, epoch: None })
        });
        Map::from_anchors(others.chain([(own, anchor)]).collect()).unwrap()
    }

    /// `map` after it has twice been shown every order, in any sequence, and with or without its state.
    fn shown(&mut self, mut map: Map) -> Map {
        let mut orders = self.orders.clone();
        self.rng.shuffle(&mut orders);
        for section in orders.iter().chain(&orders).map(|id| &self.all[*id]) {
            let order = section.certified.as_ref().unwrap();
            if self.rng.bool() { map.adopt(section) } else { map.adopt_step(order) }.ok();
        }
        map
    }

    fn goes_on(&mut self, id: usize) -> bool {
        let (map, section) = (self.shown(self.map_of(id)), &self.all[id]);
        let at = section.prefix().first();
        !section.sealed
            && map.section(&at) == Some(section)
            && map.bypassed_refounding(&at).is_none()
    }
}

#[test]
fn no_address_has_two_owners_once_every_section_has_seen_every_order() {
    for seed in 0..SEEDS {
        let mut branches = Branches::new(seed, false);
        for _ in 0..STEPS {
            branches.step();
            let mut owners = branches.last.clone();
            owners.retain(|id| branches.goes_on(*id));
            for (one, other) in owners.iter().flat_map(|a| owners.iter().map(move |b| (*a, *b))) {
                let overlap = branches.all[one].prefix().overlaps(branches.all[other].prefix());
                assert!(one == other || !overlap, "#{one} and #{other} go on: {}", branches.story);
            }
        }
    }
}

#[test]
fn orderly_re_foundings_stop_no_section_and_alarm_no_map_however_far_it_lags() {
    for seed in 0..SEEDS {
        let (mut branches, mut maps) = (Branches::new(seed, true), Vec::new());
        for _ in 0..STEPS {
            branches.step();
            for id in branches.last.clone() {
                assert!(branches.goes_on(id), "#{id} stops: {}", branches.story);
            }
            let last = branches.last.iter().map(|id| branches.all[*id].clone());
            branches.past.sections = last.map(|section| (section.prefix(), section)).collect();
            maps.extend([branches.past.map(), branches.past.checkpointed()]);
        }
        maps.extend((0..branches.all.len()).map(|id| branches.map_of(id)));
        for map in maps {
            assert_eq!(branches.shown(map).forks().next(), None, "{}", branches.story);
        }
    }
}
