//! Reads the node's own chunks back, in a circle, so that rot is found before a reader finds it.

use crate::custody::storage::{Purpose, Storage, Work};
use crate::io::Context;
use crate::{Address, Prefix};

/// Bytes read in each anti-entropy round: 17 GB in a day, for 0.02% of a core.
const BATCH: u64 = 4 << 20;
/// What a chunk is charged at least, for opening its file and checking its stamp.
const LEAST_CHARGE: u64 = 128 << 10;
/// Damage seldom comes alone. Each damaged copy buys this many batches at once, so a disk on which
/// one chunk in ten is bad is read to the end without a pause.
const BATCHES_FOR_DAMAGE: u64 = 16;

#[derive(Clone, Debug, Default)]
pub struct Scrubber {
    last: Option<Address>,
    bytes_left: u64,
    /// No chunk is read twice on one allowance.
    chunks_left: u64,
    reading: bool,
}

impl Scrubber {
    /// Starts at `anywhere`, so that a node that is often restarted still reads everything.
    pub fn new(anywhere: Address) -> Self {
        Self { last: Some(anywhere), ..Self::default() }
    }

    pub fn allow(&mut self, storage: &Storage, after_damage: bool) {
        let batches = if after_damage { BATCHES_FOR_DAMAGE } else { 1 };
        self.bytes_left = self.bytes_left.max(BATCH * batches);
        self.chunks_left = storage.catalog.usage().0;
    }

    pub fn finished(&mut self) {
        self.reading = false;
    }

    pub fn pump(&mut self, cx: &mut Context, storage: &mut Storage) {
        if self.chunks_left == 0 {
            self.bytes_left = 0;
        }
        if self.reading || self.bytes_left == 0 {
            return;
        }
        let after = |last| storage.catalog.under(Prefix::ROOT, last).find(|(_, known)| known.held);
        let Some((&address, known)) = after(self.last).or_else(|| after(None)) else {
            self.bytes_left = 0;
            return;
        };
        self.bytes_left = self.bytes_left.saturating_sub(LEAST_CHARGE.max(known.len.into()));
        (self.last, self.chunks_left, self.reading) = (Some(address), self.chunks_left - 1, true);
        storage.submit(cx, address, Work::Check, Purpose::Scrub);
    }
}
