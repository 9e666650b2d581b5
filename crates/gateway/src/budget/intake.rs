//! A congestion window over all that the gateway fetches, for when its own processor or link is full.
//!
//! Asking for more then brings less: packets overflow the socket, and every reply seems late. So while replies
//! are [delayed](sectionstore_client::ChunkSource::delay) the window shrinks, and further fetches wait here, where
//! waiting costs nothing. Otherwise it grows for as long as it is used.
//!
//! A queue that a stall has left drains by itself. Only one that keeps growing is an overload, and from then on
//! new requests are refused whenever the queue is more than short.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{Mutex as Line, Notify};
use tokio::time::Instant;

/// The delay at which the window neither grows nor shrinks. A socket holds about 60 ms of what one core takes in.
const TARGET: Duration = Duration::from_millis(50);
/// A window that has not been used is no wider than this: what a core takes in during one and a half reads.
const BYTES_PER_CORE: usize = 16 << 20;
/// Four typical records.
const LEAST_BYTES: usize = 8 << 20;
/// Without any delay, the window's logarithm grows by so much a second: just after congestion, and otherwise.
/// The first is low enough not to swing, although a change shows only 300 ms later.
const GAINS: (f64, f64) = (0.6, 3.0);
/// It shrinks at most twice as fast as it grows, so one stall costs little.
const LEAST_SLACK: f64 = -2.0;
/// A queue of this part of the window adds half to a read's time.
const SHORT_QUEUE: f64 = 0.5;
/// A burst has begun to drain after this long, which is two reads' time.
const PATIENCE: Duration = Duration::from_millis(350);
/// A delay is held against the window for at most this long after it was seen.
const LONGEST_STEP: Duration = Duration::from_millis(100);
/// Congestion or an overload is over once it has not been seen for this long.
const OVERLOAD_LASTS: Duration = Duration::from_secs(2);

pub(super) struct Intake {
    state: Mutex<State>,
    /// New requests and downloads that read ahead take turns at the `door`, so that neither starves.
    lines: [Line<()>; 2],
    door: Line<()>,
    room: Notify,
    cores: usize,
}

struct State {
    window: f64,
    adjusted: Instant,
    under_way: usize,
    /// What waits, but for reading ahead. Refusing others would not shorten that.
    queued: usize,
    /// How long the fetch that last left the queue had waited.
    waited: Duration,
    /// Since when the queue has been long, and the longest that it has been.
    long: Option<(Instant, usize)>,
    /// When it was last long in an overload.
    overloaded: Option<Instant>,
    /// When the delay was last above the target.
    congested: Option<Instant>,
}

/// A fetch's bytes, which count until this is dropped.
pub(super) struct Place<'a> {
    intake: &'a Intake,
    queued: usize,
    under_way: usize,
}

impl Intake {
    pub fn new() -> Self {
        let (under_way, queued, waited, long, overloaded, congested) = Default::default();
        let (window, adjusted) = (f64::INFINITY, Instant::now());
        let state =
            State { window, adjusted, under_way, queued, waited, long, overloaded, congested }
                .into();
        Self {
            state,
            lines: Default::default(),
            door: Line::default(),
            room: Notify::new(),
            cores: Handle::current().metrics().num_workers(),
        }
    }

    /// Waits until the window has room.
    pub async fn enter(&self, bytes: usize, is_reading_ahead: bool) -> Place<'_> {
        let queued = if is_reading_ahead { 0 } else { bytes };
        let (_waiting, came) = (self.place(queued, 0), Instant::now());
        let _line = self.lines[usize::from(is_reading_ahead)].lock().await;
        let _door = self.door.lock().await;
        while self.is_full() {
            self.room.notified().await;
        }
        self.state().waited = came.elapsed();
        self.place(0, bytes)
    }

    /// Replies are now delayed by so much.
    pub fn note_delay(&self, delay: Duration) {
        let (now, state) = (Instant::now(), &mut *self.state());
        let step = now - std::mem::replace(&mut state.adjusted, now);
        let slack = (1.0 - delay.div_duration_f64(TARGET)).max(LEAST_SLACK);
        if slack < 0.0 {
            state.congested = Some(now);
        }
        let gain = if is_recent(state.congested) { GAINS.0 } else { GAINS.1 };
        let step = if slack < 0.0 { step.min(LONGEST_STEP) } else { step };
        let factor = (gain * slack * step.as_secs_f64()).exp();
        let most = (BYTES_PER_CORE * self.cores).max(2 * state.under_way);
        state.window = (state.window * factor).clamp(LEAST_BYTES as f64, most as f64);
    }

    pub fn is_full(&self) -> bool {
        let state = self.state();
        state.under_way as f64 >= state.window
    }

    /// Whether new requests should be refused.
    pub fn is_overloaded(&self) -> bool {
        let state = self.state();
        state.long.is_some() && state.overloaded.is_some() && state.waited >= TARGET
    }

    fn place(&self, queued: usize, under_way: usize) -> Place<'_> {
        let mut state = self.state();
        state.queued += queued;
        state.under_way += under_way;
        state.judge_queue();
        Place { intake: self, queued, under_way }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

impl State {
    fn judge_queue(&mut self) {
        if self.queued as f64 <= SHORT_QUEUE * self.window {
            self.long = None;
            return;
        }
        let now = Instant::now();
        let (since, most) = self.long.get_or_insert((now, 0));
        // Among near nodes, even a long queue is soon served.
        let keeps_growing = self.queued > *most && self.waited.min(now - *since) >= PATIENCE;
        *most = self.queued.max(*most);
        let goes_on = is_recent(self.overloaded);
        self.overloaded = (keeps_growing && is_recent(self.congested) || goes_on).then_some(now);
    }
}

fn is_recent(time: Option<Instant>) -> bool {
    time.is_some_and(|then| then.elapsed() < OVERLOAD_LASTS)
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut state = self.intake.state();
        state.queued -= self.queued;
        state.under_way -= self.under_way;
        state.judge_queue();
        self.intake.room.notify_one();
    }
}
