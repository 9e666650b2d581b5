//! Sets of neighbours, one bit each.
//!
//! There is one for every chunk that a node knows. Nearly all nodes have under 64 neighbours, and
//! then no set needs memory of its own. But any adult of a section can be a neighbour.

/// The number of one neighbour, for as long as it is in view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flag(pub u16);

/// It takes 16 bytes, as a node with a million chunks has a million.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flags {
    first: u64,
    /// The flags from 64 on. It is never empty, so that equal sets compare as equal.
    rest: Option<Box<Flags>>,
}

static NONE: Flags = Flags { first: 0, rest: None };

impl Flags {
    fn only(Flag(flag): Flag) -> Self {
        let rest = flag.checked_sub(64).map(|flag| Self::only(Flag(flag)).into());
        Self { first: 1u64.unbounded_shl(flag.into()), rest }
    }

    fn rest(&self) -> &Self {
        self.rest.as_deref().unwrap_or(&NONE)
    }

    fn combine(&self, other: &Self, how: fn(u64, u64) -> u64) -> Self {
        let is_long = self.rest.is_some() || other.rest.is_some();
        let rest = is_long.then(|| self.rest().combine(other.rest(), how));
        let rest = rest.filter(|rest| !rest.is_empty()).map(Box::new);
        Self { first: how(self.first, other.first), rest }
    }

    pub fn has(&self, Flag(flag): Flag) -> bool {
        match flag.checked_sub(64) {
            None => self.first >> flag & 1 == 1,
            Some(flag) => self.rest.as_ref().is_some_and(|rest| rest.has(Flag(flag))),
        }
    }

    /// Adds `flag`, or removes it.
    pub fn set(&mut self, flag: Flag, is_in: bool) {
        if self.has(flag) != is_in {
            *self = self.combine(&Self::only(flag), |own, other| own ^ other);
        }
    }

    pub fn count(&self) -> usize {
        self.first.count_ones() as usize + self.rest.as_ref().map_or(0, |rest| rest.count())
    }

    pub fn is_empty(&self) -> bool {
        self.first == 0 && self.rest.is_none()
    }

    pub fn among(&self, other: &Self) -> Self {
        self.combine(other, |own, other| own & other)
    }

    pub fn without(&self, other: &Self) -> Self {
        self.combine(other, |own, other| own & !other)
    }

    pub fn union<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        sets.into_iter().fold(Self::default(), |all, set| all.combine(set, |a, b| a | b))
    }
}

impl FromIterator<Flag> for Flags {
    fn from_iter<T: IntoIterator<Item = Flag>>(flags: T) -> Self {
        let mut set = Self::default();
        flags.into_iter().for_each(|flag| set.set(flag, true));
        set
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::btree_set;
    use proptest::prelude::*;

    use super::*;

    fn flags<'a>(numbers: impl IntoIterator<Item = &'a u16>) -> Flags {
        numbers.into_iter().copied().map(Flag).collect()
    }

    proptest! {
        #[test]
        fn flags_behave_as_sets(a in btree_set(0..400u16, 0..40), b in btree_set(0..400u16, 0..40)) {
            let (mut one, other) = (flags(&a), flags(&b));
            prop_assert_eq!((one.count(), one.is_empty()), (a.len(), a.is_empty()));
            prop_assert!((0..600).all(|n| one.has(Flag(n)) == a.contains(&n)));
            prop_assert_eq!(one.among(&other), flags(a.intersection(&b)));
            prop_assert_eq!(one.without(&other), flags(a.difference(&b)));
            prop_assert_eq!(Flags::union([&one, &other]), flags(a.union(&b)));
            a.iter().for_each(|n| one.set(Flag(*n), false));
            prop_assert_eq!(one, Flags::default());
        }
    }
}
