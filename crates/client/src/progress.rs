//! How far a transfer has come.

use std::sync::Mutex;

/// What a progress callback is told: once at the start, and then after each step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferProgress {
    /// Bytes that are saved, or verified on disk. Those of an earlier run count again.
    pub done_bytes: u64,
    /// The length of all files together.
    pub total_bytes: u64,
}

/// Counts for a callback.
pub(crate) struct ProgressCounter<'a> {
    progress: Mutex<TransferProgress>,
    report: &'a (dyn Fn(TransferProgress) + Sync),
}

impl<'a> ProgressCounter<'a> {
    pub fn new(total_bytes: u64, report: &'a (dyn Fn(TransferProgress) + Sync)) -> Self {
        let progress = TransferProgress { done_bytes: 0, total_bytes };
        report(progress);
        Self { progress: Mutex::new(progress), report }
    }

    pub fn advance(&self, bytes: u64) {
        let mut progress = self.progress.lock().expect("a panic ends the transfer");
        progress.done_bytes = progress.total_bytes.min(progress.done_bytes + bytes);
        (self.report)(*progress);
    }
}
