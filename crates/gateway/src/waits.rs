//! How long the latest reads took.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// Enough for the slowest 1% to be ten reads.
const KEPT: usize = 1000;

/// None stands for a read that failed.
#[derive(Default)]
pub(crate) struct RecentWaits(Mutex<VecDeque<Option<Duration>>>);

impl RecentWaits {
    pub fn push(&self, wait: Option<Duration>) {
        let mut waits = self.lock();
        waits.truncate(KEPT - 1);
        waits.push_front(wait);
    }

    /// The fastest first, and the failures last.
    pub fn sorted(&self) -> Vec<Option<Duration>> {
        let mut waits = Vec::from(self.lock().clone());
        waits.sort_unstable_by_key(|wait| (wait.is_none(), *wait));
        waits
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<Option<Duration>>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
