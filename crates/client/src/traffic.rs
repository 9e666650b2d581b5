//! What the nodes' allowances have left, for those who cannot wait for the driver.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use sectionstore_protocol::client::{BULK_HOLD, TrafficLeft};
use tokio::time::Instant;

use crate::sync::lock;

/// Summing up takes time for each node.
const SUM_UP_EVERY: Duration = Duration::from_millis(200);

/// The last figures, and when they were made. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Traffic(Arc<Mutex<Option<(TrafficLeft, Instant)>>>);

impl Traffic {
    /// Replaces the figures, unless they are fresh.
    pub fn follow(&self, sum_up: impl FnOnce() -> TrafficLeft) {
        if lock(&self.0).is_none_or(|(_, at)| at.elapsed() >= SUM_UP_EVERY) {
            let left = sum_up();
            *lock(&self.0) = Some((left, Instant::now()));
        }
    }

    /// A wait ends by itself, as no read may come to renew the figures while bulk is held back.
    pub fn left(&self) -> TrafficLeft {
        let Some((left, at)) = *lock(&self.0) else { return TrafficLeft::default() };
        let age = at.elapsed();
        let wait = left.bulk_wait.filter(|wait| age < BULK_HOLD.min(*wait));
        TrafficLeft { bulk_wait: wait.map(|wait| wait - age), ..left }
    }
}
