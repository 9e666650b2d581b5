//! Deletions that the disk has failed. Their copies have left the catalog, but their files still take up
//! room. So they are tried again, one at a time and in turn.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use super::{Purpose, Storage, Work};
use crate::chunk::footprint;
use crate::io::{Context, back_off};
use crate::{Address, Time};

/// The rest after a try, which doubles until one succeeds.
const REST: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));

#[derive(Clone, Debug, Default)]
pub(super) struct Undeleted {
    lens: BTreeMap<Address, u32>,
    /// The room that they take up.
    pub bytes: u64,
    tried: Option<Address>,
    /// Since the last success.
    tries: u32,
    rests_until: Time,
}

impl Undeleted {
    pub fn insert(&mut self, now: Time, address: Address, len: u32) {
        let before = self.lens.insert(address, len);
        self.bytes = self.bytes + footprint(len) - before.map_or(0, footprint);
        self.rests_until = self.rests_until.max(now + REST.0);
    }

    /// The file has been deleted, or replaced by a copy that counts.
    pub fn remove(&mut self, now: Time, address: &Address) {
        if let Some(len) = self.lens.remove(address) {
            (self.bytes, self.tries, self.rests_until) = (self.bytes - footprint(len), 0, now);
        }
    }

    pub fn due_at(&self) -> Option<Time> {
        (!self.lens.is_empty()).then_some(self.rests_until)
    }

    fn take_due(&mut self, now: Time) -> Option<(Address, u32)> {
        self.due_at().filter(|at| *at <= now)?;
        let after = self.tried.map_or(Bound::Unbounded, Bound::Excluded);
        let (&address, &len) =
            self.lens.range((after, Bound::Unbounded)).chain(&self.lens).next()?;
        (self.tried, self.rests_until) = (Some(address), now + back_off(REST, self.tries));
        self.tries = self.tries.saturating_add(1);
        Some((address, len))
    }
}

impl Storage {
    pub(super) fn delete_again(&mut self, cx: &mut Context) {
        // Behind a store, it would delete a copy that has just got its receipt.
        if let Some((address, len)) = self.undeleted.take_due(cx.now)
            && self.jobs().all(|job| job.address != address)
        {
            self.submit(cx, address, Work::Delete(len), Purpose::Nobody);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Params;
    use crate::chunk::Chunk;
    use crate::disk::{DiskError, DiskResult, Done};
    use crate::history::Section;
    use crate::testing::{Cast, key};

    fn finish(storage: &mut Storage, cx: &mut Context, result: DiskResult) -> Address {
        let id = *storage.running.keys().next().expect("the disk has no work");
        storage.finish(cx, id, result).unwrap().0.address
    }

    #[test]
    fn a_failed_deletion_is_tried_again_unless_the_chunk_is_stored_anew() {
        let cast = Cast::new(Params::default());
        let (network, key, address) = (&cast.network, &key("node", 0), cast.address(0));
        let (section, book, notices) =
            (&Section::genesis(network), &Default::default(), &Default::default());
        let (now, out) = (Time::default(), &mut Default::default());
        let cx = &mut Context { now, network, key, address, section, book, notices, out };
        let [unwanted, wanted] = [b"first", b"other"].map(|bytes| Address::of_chunk(bytes));
        let storage = &mut Storage::new(None, vec![(unwanted, 5), (wanted, 5)]);

        storage.discard(cx, unwanted);
        for _ in 0..3 {
            finish(storage, cx, Err(DiskError::Failed));
            assert_eq!(storage.used(), 2 * footprint(5));
            cx.now = storage.poll_timeout().expect("it is never tried again");
            storage.salvage_due(cx);
        }
        assert_eq!(finish(storage, cx, Ok(Done::Durable)), unwanted);
        assert_eq!((storage.used(), storage.poll_timeout()), (footprint(5), None));

        storage.discard(cx, wanted);
        finish(storage, cx, Err(DiskError::Failed));
        let chunk = Chunk { stamp: cast.grant().stamp(network, wanted), bytes: "other".into() };
        storage.submit(cx, wanted, Work::Store(chunk), Purpose::Nobody);
        cx.now = storage.poll_timeout().unwrap();
        storage.salvage_due(cx);
        finish(storage, cx, Ok(Done::Durable));
        assert_eq!(storage.jobs().count(), 0, "the new copy is deleted");
        assert_eq!((storage.used(), storage.poll_timeout()), (footprint(5), None));
    }
}
