//! Transfers to fifth holders, which go on after their writes have been acknowledged.

use std::collections::BTreeMap;

use crate::io::{CallId, Outbox};

/// The memory that hung holders may pin. Beyond it the oldest transfer is left to repair.
const MAX_BYTES: usize = 32 << 20;
/// What a call is taken to cost besides its chunk, which bounds their number too.
const CALL_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
pub(super) struct Stragglers {
    calls: BTreeMap<CallId, usize>,
    bytes: usize,
}

impl Stragglers {
    pub fn adopt(&mut self, out: &mut Outbox, id: CallId, chunk_bytes: usize) {
        self.calls.insert(id, chunk_bytes + CALL_BYTES);
        self.bytes += chunk_bytes + CALL_BYTES;
        while self.bytes > MAX_BYTES
            && let Some((oldest, bytes)) = self.calls.pop_first()
        {
            self.bytes -= bytes;
            out.cancel(oldest);
        }
    }

    /// Forgets the call, and says whether it was one of these.
    pub fn finish(&mut self, id: CallId) -> bool {
        self.calls.remove(&id).map(|bytes| self.bytes -= bytes).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }
}
