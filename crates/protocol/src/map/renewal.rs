//! Which sections a checkpoint can renew while it repeats others.
//!
//! If one half stood as before a merge, and the other as after the next split, no proof would get past that
//! merge. So all that has come out of one split since the last checkpoint is a *family*, which is renewed
//! whole or not at all. A captured section can claim any family, and holds back only itself by that.

use std::collections::BTreeSet;

use crate::Prefix;
use crate::address::tiles;
use crate::history::Section;
use crate::notice::Checkpoint;

impl Checkpoint {
    /// The prefix of the family that `section` has since this checkpoint.
    pub fn family(&self, section: &Section) -> Prefix {
        let mut splits = (0..section.prefix().depth()).zip(&section.splits);
        let widest = splits.find_map(|(depth, (_, generation))| {
            let parent = section.prefix().truncate(depth);
            self.overlapping(parent).any(|(_, it)| it.generation < *generation).then_some(parent)
        });
        self.region(widest.unwrap_or(section.prefix()))
    }

    /// The checkpoint after the `last`, if a quorum has `confirmed` just these sections. None if they leave
    /// a hole, and there is no last one.
    pub fn after(last: Option<&Self>, confirmed: &[Section]) -> Option<Self> {
        let prefixes = || confirmed.iter().map(|section| section.prefix());
        let is_whole = |family: Prefix| tiles(family, prefixes().filter(|it| family.contains(*it)));
        let fresh = confirmed.iter().filter(|it| last.is_none_or(|last| is_whole(last.family(it))));
        Self::renew(last, &fresh.map(|it| (it.prefix(), it.into())).collect())
    }

    /// For each of the `confirmed` sections, what the next checkpoint must repeat of this one if that
    /// section alone is doubted. That goes by the other sections' word.
    pub fn doubtful(&self, confirmed: &[Section]) -> BTreeSet<Prefix> {
        let families = Vec::from_iter(confirmed.iter().map(|it| (it.prefix(), self.family(it))));
        let repeated = |&(own, _): &(Prefix, Prefix)| {
            let kin =
                families.iter().filter(|(other, family)| *other != own && family.contains(own));
            kin.map(|it| it.1).min_by_key(|family| family.depth()).unwrap_or(self.region(own))
        };
        families.iter().map(repeated).collect()
    }
}
