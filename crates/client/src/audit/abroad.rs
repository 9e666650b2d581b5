//! Counting the chunks that a blackout of the home region would leave with few copies.

use sectionstore_protocol::abroad::COPIES_ABROAD;

/// The chunks that lack their copies abroad. That breaks no promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LackingAbroad {
    /// Those that fewer than four members abroad have.
    pub short: usize,
    /// Those of them that no member abroad has.
    pub none: usize,
}

impl LackingAbroad {
    /// Of chunks that each have so many `copies` abroad.
    pub(super) fn among(copies: impl Iterator<Item = usize> + Clone) -> Self {
        let below = |least| copies.clone().filter(|copies| *copies < least).count();
        Self { short: below(COPIES_ABROAD), none: below(1) }
    }

    pub(super) fn plus(self, other: Self) -> Self {
        Self { short: self.short + other.short, none: self.none + other.none }
    }
}
