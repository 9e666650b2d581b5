//! Sets of neighbours, one bit each.
//!
//! There is one for every chunk that a node knows. Nearly all nodes have under 128 neighbours, and
//! then no set needs memory of its own. But any adult of a section can be a neighbour.

/// The number of one neighbour, for as long as it is in view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flag(pub u16);

impl Flag {
    /// Its word in a set, and its bit in that.
    fn place(self) -> (usize, u128) {
        (usize::from(self.0 / 128), 1 << (self.0 % 128))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flags {
    first: u128,
    /// It never ends in zero, so that equal sets compare as equal.
    rest: Box<[u128]>,
}

impl Flags {
    fn word(&self, at: usize) -> u128 {
        at.checked_sub(1).map_or(self.first, |at| self.rest.get(at).copied().unwrap_or(0))
    }

    fn from_words(count: usize, word: impl Fn(usize) -> u128) -> Self {
        let last = (1..count).rfind(|at| word(*at) != 0).unwrap_or(0);
        Self { first: word(0), rest: (1..=last).map(word).collect() }
    }

    fn combine(&self, other: &Self, how: fn(u128, u128) -> u128) -> Self {
        let count = 1 + self.rest.len().max(other.rest.len());
        Self::from_words(count, |at| how(self.word(at), other.word(at)))
    }

    pub fn has(&self, flag: Flag) -> bool {
        let (at, bit) = flag.place();
        self.word(at) & bit != 0
    }

    /// Adds `flag`, or removes it.
    pub fn set(&mut self, flag: Flag, is_in: bool) {
        if self.has(flag) != is_in {
            let ((place, bit), words) = (flag.place(), 1 + self.rest.len());
            let word = |at| self.word(at) ^ if at == place { bit } else { 0 };
            *self = Self::from_words(words.max(place + 1), word);
        }
    }

    pub fn count(&self) -> usize {
        self.rest.iter().chain([&self.first]).map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.first == 0 && self.rest.is_empty()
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
