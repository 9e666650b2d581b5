//! Locks, and tasks that end together.

use std::sync::{Mutex, MutexGuard};

use tokio_util::sync::CancellationToken;

/// Locks a mutex. A panic while one is held is a broken invariant.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no task has panicked")
}

/// The life of one transport's tasks. Clones share it.
#[derive(Clone, Default)]
pub struct Scope(CancellationToken);

impl Scope {
    /// Runs `task` until it or the scope ends.
    pub fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        tokio::spawn(self.0.clone().run_until_cancelled_owned(task));
    }

    pub fn end(&self) {
        self.0.cancel();
    }
}
