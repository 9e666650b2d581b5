//! Where each section stood on one day, for parties that no proof can bring to the present.
//!
//! It takes about 70 bytes for each section. What a party makes of it is in `map/checkpoint.rs`.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::address::tiles;
use crate::{Address, Hash, Prefix};

/// One section in a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// The id of its authority.
    pub authority: Hash,
    /// Its generation.
    pub generation: u64,
    /// The hash of that entry.
    pub head: Hash,
}

/// Sections that tile the address space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Arc<BTreeMap<Prefix, Point>>")]
pub struct Checkpoint(Arc<BTreeMap<Prefix, Point>>);

impl TryFrom<Arc<BTreeMap<Prefix, Point>>> for Checkpoint {
    type Error = &'static str;

    fn try_from(points: Arc<BTreeMap<Prefix, Point>>) -> Result<Self, Self::Error> {
        Self::new(Arc::unwrap_or_clone(points)).ok_or("this is no checkpoint")
    }
}

impl Checkpoint {
    /// None unless the prefixes tile the address space, and the generations leave room to count on.
    pub fn new(points: BTreeMap<Prefix, Point>) -> Option<Self> {
        let is_sound = tiles(Prefix::ROOT, points.keys().copied())
            && points.values().all(|point| point.generation <= u64::MAX / 2);
        is_sound.then(|| Self(Arc::new(points)))
    }

    /// The checkpoint of these `fresh` sections. Where they leave a hole, it repeats the `last`
    /// checkpoint, with all that overlaps it. None if that takes a last one and there is none.
    pub fn renew(last: Option<&Self>, fresh: &BTreeMap<Prefix, Point>) -> Option<Self> {
        let mut points = last.map_or_else(|| fresh.clone(), |last| BTreeMap::clone(&last.0));
        for prefix in fresh.keys() {
            let region = last.map_or(*prefix, |last| last.region(*prefix));
            let parts = fresh.iter().filter(|(part, _)| region.contains(**part));
            if tiles(region, parts.clone().map(|(part, _)| *part)) {
                points.retain(|old, _| !region.contains(*old));
                points.extend(parts);
            }
        }
        Self::new(points)
    }

    /// The same checkpoint, but as the `last` one has it under `prefix`.
    pub fn repeating(&self, last: &Self, prefix: Prefix) -> Self {
        let mut fresh = self.points().clone();
        fresh.retain(|section, _| !section.overlaps(prefix));
        Self::renew(Some(last), &fresh).expect("the last one fills every hole")
    }

    /// Every section, in the order of addresses.
    pub fn points(&self) -> &BTreeMap<Prefix, Point> {
        &self.0
    }

    /// The section that covers `address`.
    pub fn point(&self, address: &Address) -> (Prefix, &Point) {
        let found = self.0.range(..=Prefix::of(address, Prefix::MAX_DEPTH)).next_back();
        found.map(|(prefix, point)| (*prefix, point)).expect("the points tile the space")
    }

    /// The sections that share an address with `prefix`.
    pub fn overlapping(&self, prefix: Prefix) -> impl Iterator<Item = (&Prefix, &Point)> {
        let first = self.point(&prefix.first()).0;
        self.0.range(first..).take_while(move |(other, _)| other.overlaps(prefix))
    }

    /// The narrowest prefix that contains `prefix`, and is made of whole sections.
    pub fn region(&self, prefix: Prefix) -> Prefix {
        let (own, _) = self.point(&prefix.first());
        if own.contains(prefix) { own } else { prefix }
    }
}
