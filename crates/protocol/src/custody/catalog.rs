//! The chunks that a node has or has heard of, and which neighbours claim them.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::flags::{Flag, Flags};
use crate::chunk::footprint;
use crate::notice::Takedowns;
use crate::wire::custody::{Digest, PAGE, Response};
use crate::{Address, Hash, Prefix};

/// Bounds what liars can make a node remember, to about 20 MB. It is 128 GiB of full chunks,
/// and a larger share is fetched in instalments.
const MAX_MISSING: usize = 1 << 17;
/// What each neighbour may bring even when those places are taken.
const RESERVE: usize = 1024;
/// A prefix is compared in 2^4 parts, so that one chunk in 30,000 is found in three steps.
const PART_BITS: u8 = 4;

/// A walk of so many chunks takes a few milliseconds. Work that covers more is done in parts, or more
/// seldom, so that reads and probes do not wait for it.
const SHORT_WALK: u64 = 1 << 16;

/// Some chunks, each with what was known of it before it changed.
pub type Changes = BTreeMap<Address, Option<Known>>;

/// The changes since they were last taken. None once they are so many that a walk costs little more.
#[derive(Clone, Debug, Default)]
struct ChangeLog(Option<Changes>);

impl ChangeLog {
    /// `chunk` is about to change in a catalog of `count`.
    fn note(&mut self, count: usize, chunk: Address, before: Option<&Known>) {
        self.0.take_if(|changes| changes.len() > RESERVE + count / 16);
        if let Some(changes) = &mut self.0 {
            changes.entry(chunk).or_insert_with(|| before.cloned());
        }
    }
}

/// What is known of one chunk.
#[derive(Clone, Debug, Default)]
pub struct Known {
    /// The chunk's length. Until the chunk is held, this is only a neighbour's word.
    pub len: u32,
    /// Whether it is on this node's disk, and not known to be damaged.
    pub held: bool,
    /// Whether it has been. Then no neighbour has made it up.
    pub was_held: bool,
    /// How many of its holders may change before the node asks about it again.
    pub confirmed: u8,
    /// The neighbours that are believed to have it.
    pub claims: Flags,
}

/// Every chunk that the node has, or that a neighbour has claimed. A missing chunk stays here for
/// as long as it lies in the node's share, even if nobody is left who claims it. That is how an
/// operator sees that it is lost.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    /// A purged chunk is never in the catalog, and so is never listed, wanted or owed.
    pub takedowns: Takedowns,
    /// See [`Custody::simulate_short_walk`](super::Custody::simulate_short_walk).
    pub simulated_walk: Option<u64>,
    chunks: BTreeMap<Address, Known>,
    /// Each with the neighbour that brought it here, if one has that is still in view.
    missing: BTreeMap<Address, Option<Flag>>,
    /// How many of the missing chunks each has brought.
    brought: BTreeMap<Flag, usize>,
    /// The copies that have gone bad or vanished, and have not been replaced. They stay here when they
    /// leave the share, as the next keepers never hear of a chunk that nobody has.
    lost: BTreeMap<Address, u32>,
    bytes: u64,
    revision: u64,
    changes: ChangeLog,
}

impl Catalog {
    /// Built in one go, the map has no gaps in its nodes, and takes half the memory.
    pub fn new(held: Vec<(Address, u32)>) -> Self {
        let known = |len| Known { len, held: true, was_held: true, ..Known::default() };
        let chunks = BTreeMap::from_iter(held.into_iter().map(|(chunk, len)| (chunk, known(len))));
        let bytes = chunks.values().map(|known| footprint(known.len)).sum();
        Self { chunks, bytes, ..Self::default() }
    }

    pub fn get(&self, address: &Address) -> Option<&Known> {
        self.chunks.get(address)
    }

    /// What is known of a chunk, if it is held.
    pub fn copy(&self, address: &Address) -> Option<&Known> {
        self.get(address).filter(|known| known.held)
    }

    pub fn holds(&self, address: &Address) -> bool {
        self.copy(address).is_some()
    }

    pub fn has_lost(&self, address: &Address) -> bool {
        self.lost.contains_key(address)
    }

    /// The copies that have gone bad or vanished, with their lengths.
    pub fn lost(&self) -> &BTreeMap<Address, u32> {
        &self.lost
    }

    /// Changes whenever the chunks do, or their lengths, or who has them.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// The chunks for which any of that has changed since the last call. None if there were too many.
    pub fn take_changes(&mut self) -> Option<Changes> {
        self.changes.0.replace(Changes::new())
    }

    /// It comes before each change to one chunk.
    fn touch(&mut self, address: Address) {
        self.revision += 1;
        if self.changes.0.is_some() {
            self.changes.note(self.chunks.len(), address, self.chunks.get(&address));
        }
    }

    /// The number of chunks held, and the bytes that they take up on disk.
    pub fn usage(&self) -> (u64, u64) {
        ((self.chunks.len() - self.missing.len()) as u64, self.bytes)
    }

    /// The most chunks that are walked in one go.
    pub fn short_walk(&self) -> u64 {
        self.simulated_walk.unwrap_or(SHORT_WALK)
    }

    /// All that is known, in order.
    pub fn all(&self) -> impl Iterator<Item = (&Address, &Known)> {
        self.chunks.iter()
    }

    /// All that is known under `prefix` beyond `after`, in order.
    pub fn under(
        &self,
        prefix: Prefix,
        after: Option<Address>,
    ) -> impl Iterator<Item = (&Address, &Known)> + Clone {
        let after = after.filter(|after| *after >= prefix.first());
        let start = after.map_or(Bound::Included(prefix.first()), Bound::Excluded);
        let rest = self.chunks.range((start, Bound::Unbounded));
        rest.take_while(move |(address, _)| prefix.covers(address))
    }

    /// The chunks beyond `after` that are held, in order.
    pub fn held(&self, after: Option<Address>) -> impl Iterator<Item = (&Address, &Known)> {
        self.under(Prefix::ROOT, after).filter(|(_, known)| known.held)
    }

    /// Whether a chunk is held that `prefix` does not cover.
    pub fn holds_beyond(&self, prefix: Prefix) -> bool {
        let after = self.chunks.range((Bound::Excluded(prefix.last()), Bound::Unbounded));
        self.chunks.range(..prefix.first()).chain(after).any(|(_, known)| known.held)
    }

    /// The chunks that are known and not held.
    pub fn missing(&self) -> impl Iterator<Item = (&Address, &Known)> {
        self.missing.keys().map(|address| (address, &self.chunks[address]))
    }

    /// How many of those nobody claims.
    pub fn orphans(&self) -> usize {
        self.missing().filter(|(_, known)| known.claims.is_empty()).count()
    }

    /// The chunk is durably on disk.
    pub fn hold(&mut self, address: Address, len: u32) {
        self.touch(address);
        let known = self.chunks.entry(address).or_default();
        self.bytes =
            self.bytes + footprint(len) - if known.held { footprint(known.len) } else { 0 };
        (known.len, known.held, known.was_held, known.confirmed) = (len, true, true, 0);
        self.free_place(&address);
        self.lost.remove(&address);
    }

    /// The copy is damaged or gone. Gives its length, if it was held.
    pub fn lose(&mut self, address: Address) -> Option<u32> {
        self.copy(&address)?;
        self.release(address).inspect(|len| _ = self.lost.insert(address, *len))
    }

    /// The copy is about to be deleted, even if it is a damaged one. Gives its length, if it was held.
    pub fn release(&mut self, address: Address) -> Option<u32> {
        self.touch(address);
        self.lost.remove(&address);
        let known = self.chunks.get_mut(&address).filter(|known| known.held)?;
        known.held = false;
        self.bytes -= footprint(known.len);
        self.missing.insert(address, None);
        Some(known.len)
    }

    /// The node has had this chunk, and has no sound copy of it.
    pub fn miss(&mut self, address: Address, len: u32) {
        if self.get(&address).is_none() {
            self.hold(address, len);
            self.lose(address);
        }
    }

    /// Notes that a neighbour has a chunk. False if there is no room to remember that.
    pub fn claim(&mut self, by: Flag, (address, len): (Address, u32)) -> bool {
        self.touch(address);
        if let Some(known) = self.chunks.get_mut(&address) {
            known.claims.set(by, true);
            if !known.held {
                // Keeps the least length that anyone claims, so that a liar cannot make a chunk
                // seem too large to fetch.
                known.len = known.len.min(len);
            }
        } else if self.takedowns.is_purged(&address) {
            // The neighbour has not heard of the purge yet.
        } else if self.take_place(by, address) {
            let claims = Flags::from_iter([by]);
            self.chunks.insert(address, Known { len, claims, ..Known::default() });
        } else {
            return false;
        }
        true
    }

    /// A neighbour may have as many places as are still free. So one that invents chunks gets half
    /// of them at most, and three leave an eighth. However many lie, the rest have their reserves.
    fn take_place(&mut self, neighbour: Flag, address: Address) -> bool {
        let brought = self.brought.entry(neighbour).or_default();
        let has_room = *brought < MAX_MISSING.saturating_sub(self.missing.len()).max(RESERVE);
        if has_room {
            *brought += 1;
            self.missing.insert(address, Some(neighbour));
        }
        has_room
    }

    fn free_place(&mut self, address: &Address) {
        if let Some(Some(neighbour)) = self.missing.remove(address) {
            *self.brought.get_mut(&neighbour).expect("it has brought this one") -= 1;
        }
    }

    /// The neighbours `gone` are out of view, and their flags are free for others. If it is crowded,
    /// it forgets what they have brought, as that would count against nobody. Says if it has.
    pub fn dismiss(&mut self, gone: &Flags) -> bool {
        (self.revision, self.changes) = (self.revision + 1, ChangeLog(None));
        self.chunks.values_mut().for_each(|known| known.claims = known.claims.without(gone));
        let mut theirs = Vec::new();
        for (address, by) in &mut self.missing {
            theirs.extend(by.take_if(|by| gone.has(*by)).map(|_| *address));
        }
        self.brought.retain(|by, _| !gone.has(*by));
        self.is_crowded() && self.forget(|address, _| theirs.binary_search(address).is_ok())
    }

    /// All neighbours are out of view.
    pub fn dismiss_all(&mut self) {
        let claimants = Flags::union(self.chunks.values().map(|known| &known.claims));
        self.dismiss(&Flags::union([&claimants, &self.brought.keys().copied().collect()]));
    }

    /// Sets whether the neighbour `by` claims a chunk, if that is known.
    pub fn set_claim(&mut self, by: Flag, address: &Address, has: bool) {
        self.touch(*address);
        self.chunks.entry(*address).and_modify(|known| known.claims.set(by, has));
    }

    /// The neighbour `by` claims nothing under `prefix`.
    pub fn disclaim_all(&mut self, by: Flag, prefix: Prefix) {
        self.revision += 1;
        let count = self.chunks.len();
        for (address, known) in self.chunks.range_mut(prefix.range()).filter(|c| c.1.claims.has(by))
        {
            self.changes.note(count, *address, Some(known));
            known.claims.set(by, false);
        }
    }

    pub fn set_confirmed(&mut self, address: &Address, holders: u8) {
        self.chunks.entry(*address).and_modify(|known| known.confirmed = holders);
    }

    /// Takes so many holders off the confirmations of each chunk under `prefix`.
    pub fn unconfirm(&mut self, prefix: Prefix, holders: impl Fn(&Address) -> u8) {
        for (address, known) in self.chunks.range_mut(prefix.range()).filter(|c| c.1.confirmed > 0)
        {
            known.confirmed = known.confirmed.saturating_sub(holders(address));
        }
    }

    /// Whether half the room for missing chunks is used up.
    pub fn is_crowded(&self) -> bool {
        self.missing.len() > MAX_MISSING / 2
    }

    /// If it is crowded, forgets the missing chunks that may be made up, as none of `trusted` claims
    /// them. Says if it has.
    pub fn shed(&mut self, trusted: &Flags) -> bool {
        self.is_crowded()
            && self.forget(|_, known| !known.was_held && known.claims.among(trusted).is_empty())
    }

    /// Forgets the missing chunks that are `unwanted`, and says if there were any.
    pub fn forget(&mut self, unwanted: impl Fn(&Address, &Known) -> bool) -> bool {
        let goes = self.missing().filter(|(address, known)| unwanted(address, known));
        let goes = Vec::from_iter(goes.map(|(address, _)| *address));
        for address in &goes {
            self.touch(*address);
            self.free_place(address);
            self.chunks.remove(address);
        }
        !goes.is_empty()
    }

    /// A page of the held chunks that are `wanted`.
    pub fn list(
        &self,
        prefix: Prefix,
        after: Option<Address>,
        wanted: impl Fn(&Address) -> bool,
    ) -> Response {
        let mut held = self.under(prefix, after).filter(|(a, known)| known.held && wanted(a));
        let chunks = held.by_ref().take(PAGE).map(|(address, known)| (*address, known.len));
        Response::List { chunks: chunks.collect(), more: held.next().is_some() }
    }

    /// A page of the copies that it has lost. What it has only heard of may be made up.
    /// A withdrawn one is left out, or nothing could end an audit's complaints about a chunk that is gone for good.
    pub fn list_lost(&self, after: Option<Address>) -> Response {
        let rest =
            self.lost.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let mut lost = rest.filter(|(address, _)| self.takedowns.of(address).is_none());
        let chunks = lost.by_ref().take(PAGE).map(|(address, len)| (*address, *len));
        Response::List { chunks: chunks.collect(), more: lost.next().is_some() }
    }

    /// The digest of the chunks under `prefix` that are `included`.
    pub fn digest(
        &self,
        salt: &Hash,
        prefix: Prefix,
        mut included: impl FnMut(&Address, &Known) -> bool,
    ) -> Option<Digest> {
        let chunks = self.under(prefix, None).filter(|(address, known)| included(address, known));
        Digest::of(salt, chunks.map(|(address, _)| *address))
    }
}

/// The parts in which `prefix` is compared, in order; none if it is too long to divide.
pub fn parts(prefix: Prefix) -> Vec<Prefix> {
    (0..PART_BITS).fold(vec![prefix], |parts, _| {
        parts.into_iter().filter_map(Prefix::children).flatten().collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has neighbour `number` claim new chunks until one is refused, and gives those that were taken.
    fn flood(catalog: &mut Catalog, number: u8) -> Vec<Address> {
        let made_up = (catalog.revision()..).map(|count| {
            let mut address = [number; 32];
            address[24..].copy_from_slice(&count.to_be_bytes());
            Address(address)
        });
        made_up.take_while(|address| catalog.claim(Flag(number.into()), (*address, 1))).collect()
    }

    /// Or nobody would search for its far copies.
    #[test]
    fn a_flood_of_made_up_chunks_does_not_make_a_node_forget_one_that_it_has_lost() {
        let (mut catalog, lost) = (Catalog::default(), Address([9; 32]));
        catalog.miss(lost, 1);
        flood(&mut catalog, 0);
        assert_eq!(
            catalog.list_lost(None),
            Response::List { chunks: vec![(lost, 1)], more: false }
        );
        assert!(catalog.shed(&Flags::default()));
        assert_eq!(Vec::from_iter(catalog.missing().map(|(address, _)| *address)), [lost]);
    }

    #[test]
    fn no_number_of_neighbours_takes_all_the_places_for_missing_chunks() {
        let mut catalog = Catalog::default();
        let taken = Vec::from_iter((0..20).map(|number| flood(&mut catalog, number)));
        let counts = Vec::from_iter(taken.iter().map(Vec::len));
        assert_eq!(counts[..3], [MAX_MISSING / 2, MAX_MISSING / 4, MAX_MISSING / 8]);
        assert_eq!(counts[19], RESERVE);

        // A place is free again once its chunk has come, and not once its claim is taken back.
        catalog.disclaim_all(Flag(19), Prefix::ROOT);
        assert_eq!(flood(&mut catalog, 19), []);
        catalog.hold(taken[19][0], 1);
        assert_eq!(flood(&mut catalog, 19).len(), 1);
        // The next to have a flag does not pay for the last.
        assert!(
            catalog.dismiss(&Flags::from_iter([Flag(0)]))
                && flood(&mut catalog, 0).len() > MAX_MISSING / 8
        );
    }
}
