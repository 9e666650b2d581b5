//! When a lookup may give up on proofs, and take the service's checkpoint.
//!
//! Nobody can prove that no proof exists, and a thief of the service's key may run nodes that say
//! so. So no single answer counts. If a node's proof does not connect to the map, the node is asked
//! for one that starts at the checkpoint. If it has one, the lookup also asks every member that the
//! section was last seen to have, and waits for them all. A proof that connects to the map, from
//! anyone, still wins. Failing that, the checkpoint is taken if most of the paths that reached the
//! section have ended in a proof from it.
//!
//! To mislead a party, a thief must therefore cut it off from nearly all of the section's honest
//! nodes. As a further defence, a map that has been up to date within the last day never jumps to
//! the checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::map::Map;
use crate::{Address, Peer, Prefix, Time};

/// Once so many more paths are for the checkpoint than against it, no further ones are begun.
const MARGIN: usize = 3;
/// Longer than nearly any outage, and far shorter than the month for which nodes keep proofs. This
/// only ever holds a party back, so no promise rests on its clock.
const CURRENT_FOR: Duration = Duration::from_secs(24 * 3600);

/// What the paths of one lookup have said of the checkpoint.
#[derive(Debug, Default)]
pub struct PathVotes {
    /// The map that answers are tried against.
    pub map: Option<Box<Map>>,
    /// By path, the node whose proof starts from the checkpoint.
    agreed: BTreeMap<usize, Peer>,
    /// The paths that have ended in any other proof.
    against: BTreeSet<usize>,
}

impl PathVotes {
    /// Says whether this is the first path in favour.
    pub fn agree(&mut self, path: usize, peer: Peer) -> bool {
        self.agreed.insert(path, peer).is_none() && self.agreed.len() == 1
    }

    pub fn disagree(&mut self, path: usize) {
        self.against.insert(path);
    }

    /// Whether enough paths have been tried.
    pub fn is_clear(&self) -> bool {
        self.agreed.len() >= self.against.len() + MARGIN
    }

    /// If most paths agree with the checkpoint, the nodes at their ends.
    pub fn majority(&self) -> Option<Vec<Peer>> {
        (self.agreed.len() > self.against.len()).then(|| self.agreed.values().cloned().collect())
    }
}

/// When, in this run, each part of the map was last no older than the checkpoint.
#[derive(Debug, Default)]
pub struct Recency {
    /// By a clock that runs on while the machine is suspended.
    noted: BTreeMap<Address, Time>,
    /// How far that is ahead of the clock that all else goes by.
    pub asleep: Duration,
}

impl Recency {
    /// The section of `address` has just been proved.
    pub fn note(&mut self, now: Time, map: &Map, address: &Address) {
        let (prefix, anchor) = map.anchor(address);
        if map.checkpoint().is_none_or(|c| c.point(address).1.generation <= anchor.generation) {
            self.noted.insert(prefix.first(), now + self.asleep);
        }
    }

    /// Whether the checkpoint is ahead of the anchor of `address`, and may take its place.
    pub fn allows_skip(&self, now: Time, map: &Map, address: &Address) -> bool {
        let now = now + self.asleep;
        let is_stale = |region: Prefix| {
            self.noted.range(region.range()).all(|(_, at)| now - *at >= CURRENT_FOR)
        };
        map.skippable(address).is_some_and(is_stale)
    }
}
