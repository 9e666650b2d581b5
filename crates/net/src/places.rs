//! A fixed number of places that no source can hold all of.

use std::collections::{BTreeMap, VecDeque};

use sectionstore_protocol::io::Source;
use tokio_util::sync::{CancellationToken, DropGuard};

/// When none is free, a newcomer gets the oldest place of the source that has the most.
pub struct Places {
    most: usize,
    /// Oldest first. Those that are cancelled are free.
    held: VecDeque<(Source, CancellationToken)>,
}

/// One of them, until it is dropped or taken away.
pub struct Place(DropGuard);

impl Places {
    /// So many places.
    pub fn new(most: usize) -> Self {
        Self { most, held: VecDeque::new() }
    }

    /// How many are not taken.
    pub fn free(&mut self) -> usize {
        self.held.retain(|(_, token)| !token.is_cancelled());
        self.most - self.held.len()
    }

    /// None if all are taken, and `source` would then have more than the source that it displaces.
    /// So equals never displace each other, and under an honest overload what has begun is finished.
    pub fn take(&mut self, source: Source) -> Option<Place> {
        if self.free() == 0 {
            let mut counts = BTreeMap::new();
            self.held.iter().for_each(|(holder, _)| *counts.entry(*holder).or_insert(0) += 1);
            let own = counts.get(&source).copied().unwrap_or(0);
            let most = counts.values().copied().max().filter(|most| *most > own + 1)?;
            let oldest = self.held.iter().position(|(holder, _)| counts[holder] == most)?;
            self.held.remove(oldest)?.1.cancel();
        }
        let token = CancellationToken::new();
        self.held.push_back((source, token.clone()));
        Some(Place(token.drop_guard()))
    }
}

impl Place {
    /// Runs `work` in this place. None if the place is taken away first.
    pub async fn run<T>(self, work: impl Future<Output = T>) -> Option<T> {
        self.0.token().run_until_cancelled(work).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_source_that_has_most_loses_its_oldest_place_until_it_has_no_more_than_others() {
        let [flood, honest] = [1, 2].map(|last| Source::of(Some([10, 0, 0, last].into())));
        let mut places = Places::new(4);
        let mut take = |source| Vec::from_iter(std::iter::from_fn(|| places.take(source)));
        let (flooded, taken) = (take(flood), take(honest));
        let lost = Vec::from_iter(flooded.iter().map(|place| place.0.token().is_cancelled()));
        assert_eq!((lost, taken.len()), (vec![true, true, false, false], 2));
        drop(taken);
        assert_eq!(places.free(), 2);
    }
}
