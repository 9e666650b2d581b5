//! How a node divides its capacity.
//!
//! The disk is a cache that is ordered by rank. A holder's copies may take all of it. Spares and
//! publishers stop short of that, and extra copies get what is left, and give it up ahead of need.
//! So a section that refuses publishers still has the room of its spares for repair.

use crate::wire::Refusal;

/// Levels of the disk, in percent of its capacity.
#[derive(Clone, Copy, Debug)]
pub enum Watermark {
    /// A radius is not forced further once a holder's copies within it take less, unless few
    /// neighbours are full. Nearly all of what the node holds then falls to it from outside.
    ForcedTo = 3,
    /// The radius grows if the needed copies take less. A night on which a third of the adults are
    /// off adds half to them, and must not make it shrink again.
    GrowBelow = 50,
    /// The same in a section that has no adult to spare. There, publishers are refused for lack of
    /// the room that this node leaves unused.
    TightGrowBelow = 72,
    /// The radius shrinks until the needed copies take no more.
    ShrinkTo = 80,
    /// The radius begins to shrink if they take more. The gap to `ShrinkTo` makes each change worth
    /// an entry.
    ShrinkAbove = 85,
    /// Publishers are refused once the needed copies take this much, and spares are not fetched once
    /// the wanted ones do. The gap below is for what is written while the radius shrinks.
    Refuse = 90,
    /// Deleting stops here. Spares are fetched only up to `Refuse`, so this never deletes copies
    /// that would be fetched again.
    EvictTo = 92,
    /// Deleting begins above this. The rest of the disk takes a burst of repair while the proofs
    /// for deleting are on their way.
    EvictAbove = 95,
    /// Spares leave the last of the disk to a holder's copies. If those alone take more, the radius
    /// shrinks even if too few other adults cover what it gives up.
    HoldersOnly = 98,
    /// Copies abroad are deleted only down to this, or for a holder's copy that has not fitted.
    All = 100,
}

/// What a node's share takes on disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The copies that the section plans for it to have, whether it has them yet or not.
    pub needed: u64,
    /// The copies that it has, without the extra ones.
    pub wanted: u64,
    /// The largest of those copies, when they were last measured.
    pub largest: u64,
    /// Whether the needed copies take too much, and no smaller radius is to be had.
    pub cannot_shrink: bool,
}

impl Load {
    /// Takes a new copy to be needed, until the next measurement says.
    pub fn add(&mut self, bytes: u64) {
        (self.needed, self.wanted) = (self.needed + bytes, self.wanted + bytes);
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskBudget {
    /// None is no limit.
    pub capacity: Option<u64>,
    /// As it was last measured, with all that has been stored since.
    pub load: Load,
    /// The bytes of all files, with those that are being written or deleted.
    pub used: u64,
}

impl DiskBudget {
    pub fn at(&self, watermark: Watermark) -> u64 {
        self.capacity.map_or(u64::MAX, |all| (u128::from(all) * watermark as u128 / 100) as u64)
    }

    /// For a holder's copy.
    pub fn free(&self) -> u64 {
        self.capacity.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.used))
    }

    pub fn for_spares(&self) -> u64 {
        let beside_wanted = self.at(Watermark::Refuse).saturating_sub(self.load.wanted);
        beside_wanted.min(self.at(Watermark::HoldersOnly).saturating_sub(self.used))
    }

    /// What publishers may still bring, if the node is given time to make room. While a smaller
    /// radius is on its way that is at least one more chunk, which takes `chunk` bytes.
    pub fn for_publishers(&self, chunk: u64) -> u64 {
        self.below_refusal().max(if self.is_shrinking() { chunk } else { 0 })
    }

    /// What they may bring at this moment.
    pub fn for_publishers_now(&self) -> u64 {
        self.below_refusal().min(self.free())
    }

    /// Whether the needed copies take too much, and a smaller radius is to be expected.
    pub fn is_shrinking(&self) -> bool {
        self.load.needed > self.at(Watermark::ShrinkAbove) && !self.load.cannot_shrink
    }

    /// What publishers may bring within the present radius, once extra copies have given way.
    pub fn below_refusal(&self) -> u64 {
        self.at(Watermark::Refuse).saturating_sub(self.load.needed)
    }

    /// Whether a publisher's chunk that takes `bytes` can be stored now.
    pub fn admit(&self, bytes: u64) -> Result<(), Refusal> {
        if bytes > self.for_publishers(bytes) {
            Err(Refusal::Full)
        } else if bytes > self.for_publishers_now() {
            Err(Refusal::Busy)
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room(needed: u64, used: u64, cannot_shrink: bool) -> DiskBudget {
        DiskBudget {
            capacity: Some(1000),
            load: Load { needed, wanted: needed, largest: 0, cannot_shrink },
            used,
        }
    }

    #[test]
    fn a_publisher_waits_while_room_is_made_and_is_refused_only_if_none_can_be() {
        assert_eq!(room(500, 950, false).admit(10), Ok(()));
        assert_eq!(room(500, 995, false).admit(10), Err(Refusal::Busy));
        assert_eq!(room(895, 895, false).admit(10), Err(Refusal::Busy));
        assert_eq!(room(895, 895, true).admit(10), Err(Refusal::Full));
        assert_eq!(room(890, 890, true).admit(10), Ok(()));
    }

    #[test]
    fn repair_has_room_that_neither_publishers_nor_spares_can_take() {
        let full = room(900, 900, true);
        assert_eq!((full.for_publishers(10), full.for_spares(), full.free()), (0, 0, 100));
        let cached = room(500, 970, false);
        assert_eq!((cached.for_spares(), cached.free()), (10, 30));
    }
}
