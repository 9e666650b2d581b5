//! A node that is asked to leave first makes sure that its chunks are with nodes that stay.
//!
//! It says that it is leaving, so that its neighbours stand in for it, and only then asks them what
//! they have. Of several that leave together, the later therefore know about the earlier. With
//! spares, a node that leaves alone is done after one round of surveys. After a merge it starts
//! again, as a side that has emptied had nobody to wait for.

use std::time::Duration;

use super::catalog::Catalog;
use super::neighbours::Neighbours;
use crate::Time;
use crate::network::RECEIPTS;

/// Its owner wants to go. If the others cannot take its chunks in this time, it goes all the same.
const LONGEST: Duration = Duration::from_secs(600);
/// How often it asks its neighbours how far they have got.
const ASK_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub enum Bequest {
    Waiting { until: Time, ask_at: Time },
    Done,
}

impl Bequest {
    pub fn new(now: Time) -> Self {
        Self::Waiting { until: now + LONGEST, ask_at: now }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        if let Self::Waiting { ask_at, .. } = self { Some(*ask_at) } else { None }
    }

    /// Whether it is time for another round of surveys.
    pub fn take_due(&mut self, now: Time) -> bool {
        let due = now.reached(self.poll_timeout());
        if let (Self::Waiting { ask_at, .. }, true) = (self, due) {
            *ask_at = now + ASK_EVERY;
        }
        due
    }

    /// Ends the wait once every chunk in the share has as many other copies as a saved write.
    pub fn review(&mut self, now: Time, catalog: &Catalog, neighbours: &Neighbours) {
        let Self::Waiting { until, .. } = *self else { return };
        let takers = neighbours.flags(|n| n.close && n.takes_copies()).count_ones();
        let staying = neighbours.flags(|n| n.heard && n.is_sound());
        let share = neighbours.share();
        let mut own =
            catalog.under(share.prefix(), None).filter(|(a, k)| k.held && share.covers(a));
        let needed = takers.min(RECEIPTS as u32);
        if until <= now || own.all(|(_, known)| (known.claims & staying).count_ones() >= needed) {
            *self = Self::Done;
        }
    }
}
