//! Tells a far reader how its replies are arriving.
//!
//! How far apart a reply's bytes come shows its sender's rate, and a reply that does not begin shows a
//! sender that has gone. A reader who saw only whole replies would learn either much later.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use sectionstore_protocol::io::{CallId, Progress};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::sync::lock;

/// A third of a home's round trip. A stripe is then reported about three times.
const EVERY: Duration = Duration::from_millis(20);
/// A reply that has taken long is reported less often: after this part of its time so far.
const BACK_OFF: u32 = 8;
/// A call that leaves this late has waited for a dial, and not only for the end of a batch. It is reported at
/// once, as the callee has just shown that it is alive.
const DIALLED: Duration = Duration::from_millis(10);

/// Where reports go. Those that do not fit are dropped, as each has all that the earlier ones had.
pub type Reports = mpsc::Sender<(CallId, Progress)>;

/// Follows one call.
pub struct CallWatch {
    id: CallId,
    reports: Reports,
    began: Instant,
    state: Mutex<WatchState>,
}

struct WatchState {
    sent: Instant,
    bytes: usize,
    /// When the first bytes came, and the latest.
    times: Option<(Instant, Instant)>,
}

impl CallWatch {
    pub fn new(id: CallId, reports: Reports) -> Self {
        let began = Instant::now();
        Self {
            id,
            reports,
            began,
            state: Mutex::new(WatchState { sent: began, bytes: 0, times: None }),
        }
    }

    /// The call is leaving now, perhaps anew on another connection.
    pub fn start(&self) {
        *lock(&self.state) = WatchState { sent: Instant::now(), bytes: 0, times: None };
        if self.began.elapsed() >= DIALLED {
            self.report();
        }
    }

    pub fn count(&self, bytes: usize) {
        let (now, state) = (Instant::now(), &mut *lock(&self.state));
        state.bytes += bytes;
        state.times = Some((state.times.map_or(now, |(first, _)| first), now));
    }

    /// Reports again and again, once the reply should have begun on a path with this round trip.
    pub async fn follow(&self, rtt: Duration) -> Infallible {
        sleep(rtt).await;
        loop {
            sleep(EVERY.max(self.began.elapsed() / BACK_OFF)).await;
            self.report();
        }
    }

    pub fn report(&self) {
        let (now, WatchState { sent, bytes, times }) = (Instant::now(), &*lock(&self.state));
        let (first, latest) = times.unwrap_or((now, now));
        let progress = Progress {
            dialling: *sent - self.began,
            age: now - *sent,
            bytes: *bytes as u32,
            spread: latest - first,
            idle: now - latest,
        };
        self.reports.try_send((self.id, progress)).ok();
    }
}
