//! Repair windows, seen from the disks.
//!
//! A chunk's window opens when one of its holders is killed, and closes when a census finds it on
//! five running holders. Promise 1 lets it be lost only if more than three die within one window.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::map::HOLDERS;
use crate::{Address, Census, Map};

#[derive(Default)]
pub struct Windows {
    /// When each open window opened, and the holders that have died in it.
    open: BTreeMap<Address, (Instant, usize)>,
    /// The length of each closed one, and the same count.
    pub closed: Vec<(Duration, usize)>,
}

impl Windows {
    /// Notes the death of `node`, just after `census` and `map` were taken.
    pub fn killed(&mut self, node: &Address, map: &Map, census: &Census) {
        for chunk in census.chunks().into_iter().filter(|c| map.holders(c).contains(node)) {
            self.open.entry(chunk).or_insert((Instant::now(), 0)).1 += 1;
        }
    }

    /// Closes the windows of the chunks that are back in place.
    pub fn observe(&mut self, map: &Map, census: &Census) {
        let repaired = self.open.extract_if(.., |chunk, _| census.is_placed(map, chunk, HOLDERS));
        self.closed.extend(repaired.map(|(_, (opened, deaths))| (opened.elapsed(), deaths)));
    }

    /// The holders of `chunk` that have died in its open window.
    pub fn deaths(&self, chunk: &Address) -> usize {
        self.open.get(chunk).map_or(0, |(_, deaths)| *deaths)
    }

    /// How many are open.
    pub fn open(&self) -> usize {
        self.open.len()
    }
}
