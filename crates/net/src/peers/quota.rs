//! Bounds what peers' requests, and our replies to them, may hold, and shares it fairly.
//!
//! Nothing waits for room: bytes that wait still sit in QUIC's buffers, where they also block the
//! streams beside them. While there is room, it goes to whoever asks. When there is none, the
//! greediest holder loses its newest claims, and the greediest itself is refused. Keys cost nothing,
//! so greed is judged by source first, and by key only within one source.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use sectionstore_protocol::PublicKey;
use sectionstore_protocol::io::{Origin, Source};
use sectionstore_protocol::wire::Priority;
use tokio_util::sync::CancellationToken;

use crate::fault::Fault;
use crate::sync::lock;

/// An amount that peers share.
#[derive(Debug)]
pub struct Quota {
    size: usize,
    /// The most for one key.
    each: usize,
    ledger: Mutex<Usage>,
}

#[derive(Debug, Default)]
struct Usage {
    used: usize,
    issued: u64,
    sources: BTreeMap<Source, Keys>,
}

/// One source's claims, by key and number.
type Keys = Holding<PublicKey, Holding<u64, Reservation>>;

/// Parts, and the sum of their amounts.
#[derive(Debug)]
struct Holding<K, V> {
    amount: usize,
    parts: BTreeMap<K, V>,
}

impl<K, V> Default for Holding<K, V> {
    fn default() -> Self {
        Self { amount: 0, parts: BTreeMap::new() }
    }
}

#[derive(Debug)]
struct Reservation {
    amount: usize,
    /// Ends the exchange that holds it. None while the machine has it, which cannot be hurried.
    evict: Option<CancellationToken>,
}

type ClaimId = (Source, PublicKey, u64);

/// A part of a [`Quota`], given back when dropped.
#[derive(Debug)]
pub struct Claim {
    quota: Arc<Quota>,
    id: ClaimId,
}

impl Quota {
    pub fn new(size: usize, each: usize) -> Arc<Self> {
        Arc::new(Self { size, each, ledger: Mutex::default() })
    }

    /// Takes `amount`, until `evict` is cancelled. A lower priority must leave some for the higher.
    pub fn claim(
        self: &Arc<Self>,
        by: Origin,
        priority: Priority,
        amount: usize,
        evict: &CancellationToken,
    ) -> Result<Claim, Fault> {
        let eighths = match priority {
            Priority::Agreement => 8,
            Priority::Reader | Priority::Urgent => 7,
            Priority::Spare | Priority::Scrub => 4,
        };
        let (source, mut ledger) = (by.source(), lock(&self.ledger));
        if ledger.held(source, &by.key).1 + amount > self.each / 8 * eighths {
            return Err(Fault::Busy);
        }
        while ledger.used + amount > self.size / 8 * eighths {
            let victim = ledger.victim(source, &by.key, amount).ok_or(Fault::Busy)?;
            ledger.remove(victim).and_then(|part| part.evict).inspect(|evict| evict.cancel());
        }
        let id = ledger.insert(source, by.key, Reservation { amount, evict: Some(evict.clone()) });
        Ok(Claim { quota: self.clone(), id })
    }

    /// Whether `source` holds any of it.
    pub fn serves(&self, source: Source) -> bool {
        lock(&self.ledger).sources.contains_key(&source)
    }
}

/// Room that some peers have beside their group's [`Quota`], and that the others cannot take.
#[derive(Debug)]
pub struct Reserve(Arc<Quota>);

impl Reserve {
    /// It is the half of a quota that the lowest priority may fill, so one source can settle all of it.
    pub fn new(size: usize) -> Self {
        Self(Quota::new(2 * size, 2 * size))
    }

    /// Takes `amount` from here, or else from the `common` quota. Only if neither has it free does
    /// another lose its place here.
    pub fn claim(
        &self,
        by: Origin,
        amount: usize,
        evict: &CancellationToken,
        common: impl FnOnce() -> Result<Claim, Fault>,
    ) -> Result<Claim, Fault> {
        let own = || self.0.claim(by, Priority::Spare, amount, evict);
        let is_free = lock(&self.0.ledger).used + amount <= self.0.size / 2;
        if is_free { own().or_else(|_| common()) } else { common().or_else(|_| own()) }
    }
}

impl Usage {
    /// What a source holds, and what a key within it does.
    fn held(&self, source: Source, key: &PublicKey) -> (usize, usize) {
        let Some(keys) = self.sources.get(&source) else { return (0, 0) };
        (keys.amount, keys.parts.get(key).map_or(0, |claims| claims.amount))
    }

    /// The claim to cancel in order to make room for `amount`. Its holder must have more than the
    /// claimant would then have, so that two equals do not keep evicting each other. Of its claims
    /// the newest goes, as that has moved the fewest bytes.
    ///
    /// But a source's first claim comes before any other source's second, however small that is.
    /// Otherwise many sources that each hold a little would leave no room for a whole chunk.
    fn victim(&self, source: Source, key: &PublicKey, amount: usize) -> Option<ClaimId> {
        let (of_source, of_key) = self.held(source, key);
        let others = self.sources.iter().filter_map(|(other, keys)| {
            let has_several = keys.parts.values().flat_map(|it| it.parts.keys()).nth(1).is_some();
            let has_more = keys.amount > of_source + amount;
            let gives_way =
                if of_source == 0 { has_several || has_more } else { has_several && has_more };
            gives_way.then_some(((has_several, keys.amount), *other, keys))
        });
        let mut others = Vec::from_iter(others);
        others.sort_by_key(|(greed, ..)| *greed);
        let of_another = others.iter().rev().find_map(|(_, other, keys)| newest(*other, keys, 0));
        of_another.or_else(|| newest(source, self.sources.get(&source)?, of_key + amount))
    }

    fn insert(&mut self, source: Source, key: PublicKey, part: Reservation) -> ClaimId {
        self.issued += 1;
        self.used += part.amount;
        let keys = self.sources.entry(source).or_default();
        keys.amount += part.amount;
        let claims = keys.parts.entry(key).or_default();
        claims.amount += part.amount;
        claims.parts.insert(self.issued, part);
        (source, key, self.issued)
    }

    fn remove(&mut self, (source, key, number): ClaimId) -> Option<Reservation> {
        let keys = self.sources.get_mut(&source)?;
        let claims = keys.parts.get_mut(&key)?;
        let part = claims.parts.remove(&number)?;
        claims.amount -= part.amount;
        keys.amount -= part.amount;
        self.used -= part.amount;
        if claims.parts.is_empty() {
            keys.parts.remove(&key);
        }
        if keys.parts.is_empty() {
            self.sources.remove(&source);
        }
        Some(part)
    }
}

/// The newest claim that can be evicted, of the greediest key of `source` that holds more than `least`.
fn newest(source: Source, keys: &Keys, least: usize) -> Option<ClaimId> {
    let of_key = |(key, claims): (&PublicKey, &Holding<u64, Reservation>)| {
        let (number, _) = claims.parts.iter().rfind(|(_, part)| part.evict.is_some())?;
        (claims.amount > least).then_some((claims.amount, *number, *key))
    };
    keys.parts.iter().filter_map(of_key).max().map(|(_, number, key)| (source, key, number))
}

impl Claim {
    /// Puts it beyond eviction, unless that has come first. A source cannot put over three quarters
    /// of the quota there, or a slow disk would let it hold all.
    pub fn settle(&self) -> Result<(), Fault> {
        let ((source, key, number), mut ledger) = (self.id, lock(&self.quota.ledger));
        let keys = &mut ledger.sources.get_mut(&source).ok_or(Fault::Busy)?.parts;
        let parts = keys.values().flat_map(|claims| claims.parts.values());
        let settled: usize =
            parts.filter(|part| part.evict.is_none()).map(|part| part.amount).sum();
        let part = keys.get_mut(&key).and_then(|claims| claims.parts.get_mut(&number));
        let fits = |part: &&mut Reservation| settled + part.amount <= self.quota.size / 4 * 3;
        part.filter(fits).ok_or(Fault::Busy)?.evict = None;
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        lock(&self.quota.ledger).remove(self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn origin(source: u8, key: u8) -> Origin {
        Origin { key: PublicKey([key; 32]), ip: Some([10, 0, 0, source].into()) }
    }

    /// Claims of 10 until one is refused.
    fn fill(quota: &Arc<Quota>, by: Origin, priority: Priority) -> Vec<(Claim, CancellationToken)> {
        let claim = || {
            let evict = CancellationToken::new();
            Some((quota.claim(by, priority, 10, &evict).ok()?, evict))
        };
        std::iter::from_fn(claim).collect()
    }

    #[test]
    fn lower_priorities_leave_room() {
        let quota = Quota::new(80, 80);
        let fill = |priority| fill(&quota, origin(0, 0), priority);
        let held = [Priority::Spare, Priority::Reader, Priority::Agreement].map(fill);
        assert_eq!(held.each_ref().map(Vec::len), [4, 3, 1]);
        drop(held);
        assert_eq!(fill(Priority::Agreement).len(), 8);
    }

    #[test]
    fn sources_share_equally_however_many_keys_they_make_up() {
        let quota = Quota::new(80, 80);
        let held = [(1, 1), (2, 2), (1, 3), (1, 4), (1, 5)]
            .map(|(source, key)| fill(&quota, origin(source, key), Priority::Agreement));
        let kept = held.each_ref().map(|c| c.iter().filter(|c| !c.1.is_cancelled()).count());
        assert_eq!(kept, [1, 4, 1, 1, 1]);
    }

    #[test]
    fn a_sources_only_claim_displaces_smaller_ones_and_is_not_displaced_by_them() {
        let (quota, evict) = (Quota::new(80, 80), CancellationToken::new());
        let fill = |source| fill(&quota, origin(source, source), Priority::Agreement);
        let _held = [1, 2, 3, 4].map(fill);
        let _large = quota.claim(origin(9, 9), Priority::Agreement, 40, &evict).unwrap();
        let _more = [1, 2, 3, 4].map(fill);
        assert!(!evict.is_cancelled());
    }

    #[test]
    fn a_source_whose_claims_the_machine_has_shields_no_other() {
        let quota = Quota::new(80, 80);
        let claim = |by, amount| quota.claim(by, Priority::Agreement, amount, &Default::default());
        let settled = [20, 30].map(|amount| claim(origin(1, 1), amount).unwrap());
        settled.iter().for_each(|claim| claim.settle().unwrap());
        let _rest = fill(&quota, origin(2, 2), Priority::Agreement);
        claim(origin(3, 3), 10).unwrap();
    }

    #[test]
    fn one_source_cannot_hold_all_through_the_machine() {
        let quota = Quota::new(80, 80);
        let greedy = fill(&quota, origin(1, 1), Priority::Agreement);
        greedy.iter().for_each(|(claim, _)| _ = claim.settle());
        assert!(!fill(&quota, origin(2, 2), Priority::Reader).is_empty());
    }

    #[test]
    fn what_the_machine_has_is_not_evicted_and_what_is_evicted_does_not_reach_it() {
        let quota = Quota::new(80, 80);
        let other =
            quota.claim(origin(3, 3), Priority::Agreement, 10, &Default::default()).unwrap();
        other.settle().unwrap();
        let greedy = fill(&quota, origin(1, 1), Priority::Agreement);
        greedy[1..].iter().for_each(|(claim, _)| claim.settle().unwrap());
        assert_eq!(fill(&quota, origin(2, 2), Priority::Agreement).len(), 1);
        assert_eq!(greedy[0].0.settle(), Err(Fault::Busy));
    }
}
