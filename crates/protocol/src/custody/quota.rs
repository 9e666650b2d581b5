//! **A grant's quota:** how much it may have on a node that the chunks' other holders do not have yet.
//!
//! Repair brings each such chunk to all of its keepers, into the room that they keep for repair if need
//! be. So each counts as all its copies here. A grant may commit as much room in that way as is left
//! for publishers besides, which is half at most. An honest publisher writes to all holders, which
//! tell each other within seconds, so it feels the quota only on a disk with room for a few chunks.

use std::collections::BTreeMap;
use std::time::Duration;

use super::catalog::Catalog;
use crate::chunk::{Chunk, footprint};
use crate::network::RECEIPTS;
use crate::notice::Item;
use crate::{Address, Time};

/// The chunks that a grant may always have under way, so that the last of a disk's room can be used.
const LEAST: usize = 4;
/// The most that are remembered of one grant, and so the most that it may have: many seconds of the smallest.
const MOST: usize = 1 << 15;
/// The time to repair. An older chunk has spread even if nobody claims it, as claims go with their neighbours.
const COUNTS_FOR: Duration = Duration::from_secs(180);

/// A chunk, the room that it takes, and when it came.
type Written = (Address, u64, Time);

#[derive(Clone, Debug, Default)]
pub struct Quotas {
    /// Each grant's chunks that too few claimed at the last look, and the room that they take.
    unspread: BTreeMap<Item, (Vec<Written>, u64)>,
}

impl Quotas {
    /// Whether a new chunk is within its grant's quota, if each keeper's part of the room for publishers is
    /// `part`. `is_coming` picks the chunks that are on their way to the disk.
    pub fn admit(
        &mut self,
        now: Time,
        (catalog, is_coming): (&Catalog, impl Fn(&Address) -> bool),
        (address, chunk): (&Address, &Chunk),
        part: u64,
    ) -> bool {
        let (grant, bytes) = (chunk.stamp.credential().item, footprint(chunk.bytes.len() as u32));
        if !self.allows(&grant, bytes, part) {
            self.unspread.retain(|_, (chunks, sum)| {
                chunks.retain(|(chunk, _, at)| match catalog.copy(chunk) {
                    Some(copy) => 1 + copy.claims.count() < RECEIPTS && now - *at < COUNTS_FOR,
                    None => is_coming(chunk),
                });
                *sum = chunks.iter().map(|(_, bytes, _)| bytes).sum();
                !chunks.is_empty()
            });
        }
        let is_allowed = self.allows(&grant, bytes, part);
        if is_allowed {
            let (chunks, sum) = self.unspread.entry(grant).or_default();
            chunks.push((*address, bytes, now));
            *sum += bytes;
        }
        is_allowed
    }

    fn allows(&self, grant: &Item, bytes: u64, part: u64) -> bool {
        let left = part.saturating_sub(self.unspread.values().map(|(_, sum)| sum).sum());
        self.unspread.get(grant).is_none_or(|(chunks, sum)| {
            chunks.len() < LEAST || chunks.len() < MOST && sum + bytes <= left
        })
    }
}
