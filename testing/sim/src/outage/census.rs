//! Which living member has which chunk, in a form that can be asked quickly what a drop would leave.

use std::collections::BTreeSet;

use sectionstore_protocol::Address;
use sectionstore_protocol::history::{Role, Section};
use sectionstore_protocol::network::HOLDERS;

use crate::Disk;
use crate::check::promised::weighted_distance;

/// A set of members, with one bit for each place in [`Census::nodes`].
pub type Members = u128;

/// A newcomer that lacks no more chunks than this may be promoted before a drop is noticed.
const NEARLY_READY: usize = 16;

pub struct Census {
    /// The bench's number for each living member.
    pub nodes: Vec<usize>,
    adults: Members,
    /// The newcomers that are about to be promoted.
    ready: Members,
    /// For each chunk, who has it, and all members in its order.
    chunks: Vec<(Members, Vec<u8>)>,
}

impl Census {
    /// `chunks` must be sorted. None if the section is so large that it would have split.
    pub fn take(
        section: &Section,
        living: Vec<(usize, Address, &Disk)>,
        chunks: &[Address],
    ) -> Option<Self> {
        (living.len() <= Members::BITS as usize).then_some(())?;
        let members = Vec::from_iter(living.iter().map(|(_, at, _)| (at, section.members[at])));
        let leading = |address: &Address| u64::from_be_bytes(address.0.as_chunks().0[0]);
        let places = Vec::from_iter(members.iter().map(|(a, m)| (leading(a), m.radius.reach())));
        let mut order = Vec::from_iter(0..living.len() as u8);
        let ordered = chunks.iter().map(leading).map(|chunk| {
            // Neighbouring chunks have nearly the same order, which makes this quick.
            order.sort_by_key(|member| {
                let (at, reach) = places[usize::from(*member)];
                (weighted_distance(at ^ chunk, reach), at ^ chunk)
            });
            (0, order.clone())
        });
        let mut census = Self { nodes: Vec::new(), adults: 0, ready: 0, chunks: ordered.collect() };
        for (place, (node, _, disk)) in living.iter().enumerate() {
            census.nodes.push(*node);
            census.adults |= Members::from(members[place].1.role == Role::Adult) << place;
            let mut all = chunks.iter().zip(&mut census.chunks);
            for (file, _) in disk.files() {
                let found = all.find(|(chunk, _)| leading(chunk) == leading(&file));
                found.expect("a disk lists its files in order").1.0 |= 1 << place;
            }
        }
        for newcomer in (0..living.len() as u8).filter(|place| census.adults >> place & 1 == 0) {
            let gaps = census.gaps(census.adults | 1 << newcomer);
            let lacks = gaps.filter(|(_, holder)| *holder == newcomer).count();
            census.ready |= Members::from(lacks <= NEARLY_READY) << newcomer;
        }
        Some(census)
    }

    /// Each copy that a holder among these `adults` lacks, as the chunk's number and that holder.
    fn gaps(&self, adults: Members) -> impl Iterator<Item = (usize, u8)> {
        self.chunks.iter().enumerate().flat_map(move |(chunk, (have, order))| {
            let holders = order.iter().filter(move |at| adults >> **at & 1 == 1).take(HOLDERS);
            holders.filter(move |at| have >> **at & 1 == 0).map(move |at| (chunk, *at))
        })
    }

    /// Whether the first five living adults have each chunk.
    pub fn is_whole(&self) -> bool {
        self.gaps(self.adults).next().is_none()
    }

    /// Whether that is so without the `dead`, and stays so if newcomers are promoted meanwhile.
    pub fn shrugs_off(&self, dead: Members) -> bool {
        let is_whole = |adults: Members| self.gaps(adults & !dead).next().is_none();
        is_whole(self.adults) && (self.ready == 0 || is_whole(self.adults | self.ready))
    }

    /// Whether some chunk is on no living member but the `dead`.
    pub fn loses(&self, dead: Members) -> bool {
        self.chunks.iter().any(|(have, _)| have & !dead == 0)
    }

    /// The copies that holders would lack without the `dead`, each with its sources and its holder.
    /// Who has got a chunk may pass it on.
    pub fn repairs(&self, dead: Members) -> Vec<(Vec<u8>, u8)> {
        let (gaps, mut copies) = (Vec::from_iter(self.gaps(self.adults & !dead)), Vec::new());
        for lacking in gaps.chunk_by(|a, b| a.0 == b.0) {
            let (have, order) = &self.chunks[lacking[0].0];
            let mut sources = order.clone();
            sources.retain(|at| (have & !dead) >> at & 1 == 1);
            for (_, holder) in lacking {
                copies.push((sources.clone(), *holder));
                sources.push(*holder);
            }
        }
        copies
    }

    /// Each set of members that are the first `count` for some chunk.
    pub fn firsts(&self, count: usize) -> Vec<Members> {
        let first = |order: &[u8]| order.iter().take(count).map(|member| 1 << member).sum();
        BTreeSet::<Members>::from_iter(self.chunks.iter().map(|it| first(&it.1)))
            .into_iter()
            .collect()
    }

    /// The copies of all chunks.
    pub fn copies(&self) -> u64 {
        self.chunks.iter().map(|(have, _)| u64::from(have.count_ones())).sum()
    }
}
