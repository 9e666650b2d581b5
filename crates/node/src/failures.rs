//! What the disk has lately failed to do with chunks, for the node's status and its capacity.

use std::time::Duration;

use sectionstore_protocol::disk::DiskError;
use tokio::time::Instant;

/// The node tries again far sooner, if it still wants to.
const TOLD_FOR: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub(crate) struct Failures {
    /// When the last store ended, if it has failed.
    store: Option<Instant>,
    /// The same for deletions.
    deletion: Option<Instant>,
    /// Whether a disk that has the bytes has said that it is full, since this was last taken.
    pub has_met_ceiling: bool,
}

impl Failures {
    /// A disk that `lacks_bytes` is told of from its free space, which also shows when that is over.
    pub fn note_store(&mut self, result: Result<(), DiskError>, lacks_bytes: bool) {
        self.store = (result.is_err() && !lacks_bytes).then(Instant::now);
        self.has_met_ceiling |= result == Err(DiskError::Full) && !lacks_bytes;
    }

    pub fn note_deletion(&mut self, result: Result<(), DiskError>) {
        self.deletion = result.is_err().then(Instant::now);
    }

    /// As a sentence for the owner.
    pub fn trouble(&self) -> Option<String> {
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < TOLD_FOR);
        let all = [(self.store, "store"), (self.deletion, "delete")];
        let (_, work) = all.into_iter().find(|(at, _)| is_recent(*at))?;
        Some(format!("The node cannot {work} files in its folder `chunks`."))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_is_told_until_the_same_work_succeeds() {
        let mut failures = Failures::default();
        failures.note_store(Err(DiskError::Full), true);
        assert!(failures.trouble().is_none() && !failures.has_met_ceiling);
        failures.note_store(Err(DiskError::Full), false);
        failures.note_deletion(Err(DiskError::Failed));
        assert!(failures.trouble().unwrap().contains("store") && failures.has_met_ceiling);
        failures.note_store(Ok(()), false);
        assert!(failures.trouble().unwrap().contains("delete"));
        failures.note_deletion(Ok(()));
        assert_eq!(failures.trouble(), None);
    }
}
