//! The bounds of one walk through manifests that anyone may have written.
//!
//! A fixed number of reads would be too few for a large archive, or days of work for a crafted folder.
//! So a walk remembers its manifests, and may open as many as have really been stored. What a few
//! chunks can multiply is bounded apart from that: repeats, failures, and what waits to be opened.

use std::collections::HashSet;

use sectionstore_protocol::Hash;
use serde::Serialize;

use crate::Error;
use crate::tree::Branch;

/// Those that name other manifests, as a folder's pages do. Their table then takes 272 MiB.
const MOST_MANIFESTS: usize = 14_600_000;
/// Those that name only a file's data may be 50 million in 250 TB. To open one again costs one read, and
/// its chunks count again, so they are forgotten whenever they are so many: 68 MiB.
const MOST_LOWEST: usize = 3_600_000;
/// The chunks that the manifests name. Each may take 36 bytes of the temporary file.
const MOST_CHUNKS: usize = 1 << 29;
/// Each has the whole section searched, and the outcome is incomplete after the first.
const MOST_FAILURES: usize = 2_000;
/// Manifests that are flawed or purged, and pages that are opened again under another description.
const MOST_IN_VAIN: usize = if cfg!(test) { 5_000 } else { 100_000 };
/// An honest page is opened again when its folder gains a level, or the page after it another name.
const REPEATS_PER_PAGE: usize = 4;
/// Twice what a walk of the widest honest archive has waiting.
const MOST_WAITING_BYTES: usize = if cfg!(test) { 4 << 20 } else { 96 << 20 };
/// A folder is opened once for all depths up to this, as honest versions move folders about there.
pub(crate) const SHALLOW: u32 = 16;

#[derive(Default)]
pub(crate) struct Budget {
    seen: HashSet<[u8; 16]>,
    lowest: HashSet<[u8; 16]>,
    /// The pages that have been read. A collision only counts as a repeat.
    pages: HashSet<[u8; 8]>,
    chunks: usize,
    failures: usize,
    in_vain: usize,
    waiting_bytes: usize,
    more_failures: usize,
}

impl Budget {
    /// For a walk that is there to find what is missing.
    pub fn allowing(more_failures: usize) -> Self {
        Self { more_failures, ..Self::default() }
    }

    /// Notes that a manifest names `branch`, and says whether that must be opened. It then waits, with
    /// `other_bytes` beside it. It counts as new at another `position`, from which a walk may visit other parts of it.
    /// So it does far down, where the walk may end inside it.
    pub fn meet(
        &mut self,
        branch: &Branch,
        (position, depth): (&impl Serialize, u32),
        other_bytes: usize,
    ) -> bool {
        self.chunks += 1;
        let at = (position, depth.max(SHALLOW));
        if self.lowest.len() >= MOST_LOWEST {
            self.lowest.clear();
        }
        let is_lowest = matches!(branch, Branch::Span(span) if span.height == 1);
        let seen = if is_lowest { &mut self.lowest } else { &mut self.seen };
        let is_new =
            !branch.is_data() && seen.insert(start(&Hash::of("visit", &(branch.identity(), at)).0));
        self.waiting_bytes += if is_new { size(branch) + other_bytes } else { 0 };
        is_new
    }

    /// Notes how it went with a `branch` that has waited. Fails once the walk has to end.
    pub fn opened(
        &mut self,
        branch: &Branch,
        other_bytes: usize,
        failure: Option<&Error>,
    ) -> Result<(), Error> {
        self.waiting_bytes -= size(branch) + other_bytes;
        match (failure, branch) {
            (Some(Error::Flawed(..) | Error::TakenDown(_)), _) => self.in_vain += 1,
            (Some(_), _) => self.failures += 1,
            (None, Branch::Run(_)) => {
                self.in_vain += usize::from(!self.pages.insert(start(&branch.address().0)));
            }
            (None, Branch::Span(_)) => {}
        }
        let is_spent = self.chunks > MOST_CHUNKS
            || self.seen.len() > MOST_MANIFESTS
            || self.failures > MOST_FAILURES.saturating_add(self.more_failures)
            || self.in_vain > MOST_IN_VAIN + REPEATS_PER_PAGE * self.pages.len()
            || self.waiting_bytes > MOST_WAITING_BYTES;
        if is_spent { Err(Error::TooVast) } else { Ok(()) }
    }
}

fn size(branch: &Branch) -> usize {
    size_of::<Branch>() + if let Branch::Run(run) = branch { run.name_bytes() } else { 0 }
}

fn start<const N: usize>(hash: &[u8; 32]) -> [u8; N] {
    *hash.first_chunk().expect("it is shorter than a hash")
}
