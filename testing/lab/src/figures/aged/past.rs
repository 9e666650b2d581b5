//! Histories made by the real rules, in which 2% of the nodes leave each hour and as many join.
//!
//! Making them takes longer than anything that is measured. So nothing is verified here, and entries
//! that nobody will check get blank signatures of the same size.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;

use sectionstore_protocol::crypto::{Ed25519, Scheme};
use sectionstore_protocol::history::{Batch, Change, Entry, Intent, Observation, Section};
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::{
    Address, Hash, Network, Params, Prefix, PublicKey, Radius, SecretKey, Signature, Zone,
};

use crate::lock;

/// Times are in seconds.
pub const DAY: f64 = 86_400.0;
/// That makes 25,000 nodes in 512 sections.
const MEMBERS: usize = 49;
/// The share of the nodes that leave each second.
const CHURN: f64 = 0.02 / 3600.0;
/// How long a newcomer takes to fetch its share.
const FETCHING: f64 = 1500.0;
/// The first and the longest time before an idle section's empty entry, as elders choose it.
const IDLE: (f64, f64) = (600.0, 4800.0);

#[derive(Debug)]
struct Credulous {
    signs: bool,
}

impl Scheme for Credulous {
    fn sign(&self, key: &SecretKey, digest: &Hash) -> Signature {
        if self.signs { Ed25519.sign(key, digest) } else { Signature([0; 32], [0; 32]) }
    }

    fn verify(&self, _: &PublicKey, _: &Hash, _: &Signature) -> bool {
        true
    }
}

/// Unused invites, sorted by the section that their addresses will end up in.
pub struct Invites {
    network: Network,
    depth: u8,
    /// The last number that was tried, and those that are left.
    unused: Mutex<(u32, BTreeMap<Prefix, Vec<u32>>)>,
}

impl Invites {
    pub fn new(network: &Network, depth: u8) -> Self {
        Self { network: network.clone(), depth, unused: Mutex::default() }
    }

    /// The number of one with an address in `prefix`.
    fn take(&self, prefix: Prefix, rng: &mut fastrand::Rng) -> u32 {
        let mut part = prefix;
        while part.depth() < self.depth {
            part = part.children().expect("it is not the deepest")[rng.usize(..2)];
        }
        let (last, unused) = &mut *lock(&self.unused);
        loop {
            if let Some(number) = unused.get_mut(&part).and_then(Vec::pop) {
                return number;
            }
            *last += 1;
            let address = self.network.address_of(&key("invite", *last).public());
            unused.entry(Prefix::of(&address, self.depth)).or_default().push(*last);
        }
    }
}

/// Holds every key, and makes entries with them.
#[derive(Clone)]
pub struct Author {
    pub cast: Cast,
    /// The network with blank signatures, and with true ones.
    networks: [Network; 2],
    /// Whether all that it signs is true. A step's certificate always is.
    signs: bool,
}

impl Author {
    pub fn new(params: Params) -> Self {
        let casts = [&Credulous { signs: false }, &Credulous { signs: true }]
            .map(|scheme| Cast::with_scheme(params, 0, scheme));
        let networks = casts.clone().map(|cast| cast.network);
        let [_, cast] = casts;
        Self { cast, networks, signs: true }
    }

    pub fn set_signs(&mut self, signs: bool) {
        (self.signs, self.cast.network) = (signs, self.networks[usize::from(signs)].clone());
    }

    fn decide(&mut self, section: &Section, change: Change) -> (Entry, Vec<Section>) {
        let draft = section.draft(&self.cast.network, change.into()).expect("the change is valid");
        let signs = self.signs;
        self.set_signs(signs || draft.header.is_step());
        let entry = self.cast.certify(draft);
        self.set_signs(signs);
        let next = section.advance(&self.cast.network, &entry).expect("the entry is certified");
        (entry, next)
    }

    /// Admits and promotes nodes until `part` of the section is as large as a section should be.
    pub fn fill(&mut self, invites: &Invites, section: &mut Section, part: Prefix) -> Vec<Entry> {
        let (members, mut rng) = (section.members.range(part.range()), fastrand::Rng::new());
        let numbers = (members.count()..MEMBERS).map(|_| invites.take(part, &mut rng));
        let entries;
        (entries, *section) = self.cast.grow(section, numbers);
        entries
    }

    /// Grows `section` and splits it, again and again, into the sections that the invites are for.
    pub fn split(&mut self, invites: &Invites, mut section: Section) -> Vec<Section> {
        let prefix = section.prefix();
        let Some(halves) = prefix.children().filter(|_| prefix.depth() < invites.depth) else {
            return vec![section];
        };
        let mut next = vec![];
        while next.len() != 2 {
            halves.into_iter().for_each(|half| drop(self.fill(invites, &mut section, half)));
            let newcomers = section.members.keys().filter(|at| !section.is_adult(at));
            let member_requests = newcomers.map(|at| self.serve(&section, *at)).collect();
            let promote = || Change::Batch(Batch { member_requests, ..Batch::default() });
            next = self.decide(&section, self.cast.succession(&section).unwrap_or_else(promote)).1;
            section = next[0].clone();
        }
        next.into_iter().flat_map(|half| self.split(invites, half)).collect()
    }

    fn serve(
        &self,
        section: &Section,
        at: Address,
    ) -> sectionstore_protocol::history::MemberRequest {
        self.cast.member_request(section, at, Intent::Serve(Radius::UNLIMITED))
    }
}

/// One section, as time passes.
pub struct Life {
    pub section: Section,
    /// A member that never leaves.
    stays: Option<Address>,
    /// The time of the last entry.
    now: f64,
    idle_gap: f64,
    /// When each newcomer will be ready, in order.
    newcomers: VecDeque<(f64, Address)>,
    rng: fastrand::Rng,
}

impl Life {
    pub fn new(section: Section, stays: Option<Address>) -> Self {
        let seed = u64::from_be_bytes(section.prefix().last().0.as_chunks().0[0]);
        let newcomers = section.members.keys().filter(|at| !section.is_adult(at));
        let newcomers = newcomers.map(|at| (0.0, *at)).collect();
        let rng = fastrand::Rng::with_seed(seed);
        Self { section, stays, now: 0.0, idle_gap: IDLE.0, newcomers, rng }
    }

    /// The entries until the end of this day. The first is day 1.
    pub fn live(&mut self, author: &mut Author, invites: &Invites, day: u32) -> Vec<Entry> {
        let mut entries = Vec::new();
        while self.now < f64::from(day) * DAY {
            let change = self.next_change(author, invites);
            let (entry, mut next) = author.decide(&self.section, change);
            self.section = next.remove(0);
            entries.push(entry);
        }
        entries
    }

    fn next_change(&mut self, author: &mut Author, invites: &Invites) -> Change {
        let Self { section, rng, .. } = self;
        if let Some(seats) = section.due_handover(author.cast.network.params()) {
            self.idle_gap = IDLE.0;
            return Change::Handover { ready: author.cast.ready(section, &seats) };
        }
        let adults = section.adults().map(|(address, _)| *address);
        let mortals = Vec::from_iter(adults.filter(|address| Some(*address) != self.stays));
        let causes = MEMBERS + mortals.len();
        let churn_at = self.now - (1.0 - rng.f64()).ln() / (CHURN * causes as f64);
        let ready_at = self.newcomers.front().map_or(f64::MAX, |(at, _)| *at);
        if self.now + self.idle_gap < churn_at.min(ready_at) {
            self.now += self.idle_gap;
            self.idle_gap = (2.0 * self.idle_gap).min(IDLE.1);
            return Change::empty();
        }
        self.now = churn_at.min(ready_at);
        if let Some((_, address)) = self.newcomers.pop_front_if(|_| ready_at < churn_at) {
            let member_requests = vec![author.serve(section, address)];
            Change::Batch(Batch { member_requests, ..Batch::default() })
        } else if let Some(leaver) = mortals.get(rng.usize(..causes)) {
            author.cast.find(section, &[Observation::Unreachable(*leaver)])
        } else {
            let number = invites.take(section.prefix(), rng);
            let zone = Zone::labelled(&format!("z{}", number % 20)).ok();
            let join = author.cast.join(section, number, zone);
            let address = join.invitation.address(&author.cast.network);
            self.newcomers.push_back((self.now + FETCHING, address));
            Change::Batch(Batch { joins: vec![join], ..Batch::default() })
        }
    }
}
