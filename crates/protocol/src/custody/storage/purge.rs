//! Following the lists of [takedowns](crate::notice::Takedowns), and deleting the copies that are purged.

use super::{Job, Purpose, Storage, Work};
use crate::Address;
use crate::chunk::footprint;
use crate::io::Context;
use crate::notice::Takedown;

/// A purge may name half a million copies, and most events look through all jobs. Readers are also
/// refused while many are open. So few of its deletions are jobs at once, and half of the disk's writers stay free.
const PURGED_AT_ONCE: usize = 8;

/// The files of purged copies, which have left the catalog and wait for their turn to be deleted.
#[derive(Clone, Debug, Default)]
pub(super) struct Purged {
    lens: Vec<(Address, u32)>,
    /// The room that they take up.
    pub bytes: u64,
}

impl Storage {
    /// Takes up the lists of what has been taken down, and says whether they have changed.
    pub fn follow_notices(&mut self, cx: &mut Context) -> bool {
        let has_changed = self.catalog.takedowns.follow(cx.notices);
        if has_changed {
            let is_here = |chunk: &Address| self.knows(chunk);
            let purged = self.catalog.takedowns.all(Takedown::Purged).filter(is_here).collect();
            self.purge(purged);
            self.delete_purged(cx);
        }
        has_changed
    }

    /// Forgets purged `chunks` at once, and has their files deleted in turn. That needs no proofs.
    pub(super) fn purge(&mut self, mut chunks: Vec<Address>) {
        for chunk in &chunks {
            if let Some(len) = self.release(*chunk) {
                self.purged.lens.push((*chunk, len));
                self.purged.bytes += footprint(len);
            }
        }
        chunks.sort_unstable();
        self.catalog.forget(|chunk, _| chunks.binary_search(chunk).is_ok());
    }

    pub(super) fn delete_purged(&mut self, cx: &mut Context) {
        let is_deletion = |job: &&Job| matches!(job.work, Work::Delete(_));
        while let Some(&(address, len)) = self.purged.lens.last()
            && self.jobs().filter(is_deletion).count() < PURGED_AT_ONCE
        {
            self.purged.lens.pop();
            self.purged.bytes -= footprint(len);
            // It may have been stored again, under a notice of the root that does not list it.
            if !self.expects(&address) || self.catalog.takedowns.is_purged(&address) {
                self.submit(cx, address, Work::Delete(len), Purpose::Nobody);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::disk::Done;
    use crate::history::Section;
    use crate::notice::List;
    use crate::testing::{Cast, key};
    use crate::{Notices, Params, Time};

    #[test]
    fn a_large_purge_is_forgotten_at_once_and_deleted_a_few_files_at_a_time() {
        let cast = Cast::new(Params::default());
        let chunks = Vec::from_iter((0..5000u32).map(|n| Address::of_chunk(&n.to_be_bytes())));
        let (kept, purged) = chunks.split_first().unwrap();
        let ((list, pieces), mut notices) =
            (List::new(purged.iter().map(|chunk| chunk.0)), Notices::default());
        notices.amend_root(&cast.network, cast.root(), |root| root.purged = list).unwrap();
        notices.add_pieces(&pieces);
        let (network, key, address) = (&cast.network, &key("node", 0), cast.address(0));
        let (section, book, notices) = (&Section::genesis(network), &Default::default(), &notices);
        let (now, out) = (Time::default(), &mut Default::default());
        let cx = &mut Context { now, network, key, address, section, book, notices, out };
        let mut storage = Storage::new(None, chunks.iter().map(|chunk| (*chunk, 10)).collect());

        assert!(storage.follow_notices(cx));
        assert!(storage.catalog.holds(kept) && !purged.iter().any(|chunk| storage.knows(chunk)));
        let mut deleted = BTreeSet::new();
        while let Some(id) = storage.running.keys().next().copied() {
            let left = chunks.len() - deleted.len();
            assert_eq!(storage.jobs().count(), PURGED_AT_ONCE.min(left - 1));
            assert_eq!(storage.room().used, left as u64 * footprint(10));
            deleted.insert(storage.finish(cx, id, Ok(Done::Durable)).unwrap().0.address);
        }
        assert_eq!(deleted, purged.iter().copied().collect());
    }
}
