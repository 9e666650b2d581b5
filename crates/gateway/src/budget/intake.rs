//! A congestion window over all that the gateway fetches, for when its own processor or link is full.
//!
//! Asking for more then brings less: packets overflow the socket, and every reply seems late. So while replies
//! are [delayed](sectionstore_client::ChunkSource::delay) the window shrinks, and further fetches wait here, where
//! waiting costs nothing. Otherwise it grows for as long as it is used.
//!
//! The queue that a burst or a stall leaves drains by itself, and a reader would rather wait than be refused. So new
//! requests are refused only if they would wait beyond the gateway's patience. That is long at first. It wears off
//! in an overload that lasts, where a long queue serves nobody more, and comes back while nobody waits.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{Mutex as Line, Notify};
use tokio::time::Instant;

use super::LEAST_FETCH_BYTES;
use crate::backlog::LATE;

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
/// The least and the most patience. The most is as long as a request may wait for its headers.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(20));
/// A longer wait wears the patience off, even before anyone is refused.
const LONG_WAIT: Duration = Duration::from_secs(4);
/// What is then left of it after each step. Below a long wait, it falls no faster than a queue drains.
const WEAR: f64 = 0.975;
/// Patience grows by this many seconds for each in which nobody waits.
const RECOVERY: u32 = 2;
/// A flood ends all patience at once: in so many steps in a row, over twice as many fetches came as left.
const FLOOD_STEPS: u32 = 5;
/// A step in which the queue grew by no more fetches than this is no sign of one.
const CHANCE: usize = 10;
/// The queue is judged this often, and a delay is held against the window for this long. A stall is one step.
const STEP: Duration = Duration::from_millis(100);
/// Congestion is over once it has not been seen for this long.
const CONGESTION_LASTS: Duration = Duration::from_secs(2);

pub(super) struct Intake {
    state: Mutex<State>,
    /// Small fetches, large ones and those that read ahead take turns at the `door`, so that no kind starves.
    lines: [Line<()>; 3],
    door: Line<()>,
    room: Notify,
    cores: usize,
}

struct State {
    window: f64,
    adjusted: Instant,
    /// When the delay was last above the target.
    congested: Option<Instant>,
    under_way: usize,
    /// What waits, but for reading ahead. Refusing others would not shorten that.
    queued: usize,
    /// How long fetches have lately stayed in the window.
    stay: Duration,
    patience: Duration,
    /// When a fetch last joined or left the queue.
    changed: Instant,
    step: Step,
    flooded_steps: u32,
}

/// How many fetches have joined and left the queue since it was last judged.
struct Step {
    began: Instant,
    came: usize,
    left: usize,
}

/// A fetch's bytes, which count as queued until this is dropped.
struct Waiting<'a>(&'a Intake, usize);

/// A fetch's bytes, which count as under way until this is dropped.
pub(super) struct Place<'a> {
    intake: &'a Intake,
    bytes: usize,
    taken: Instant,
}

impl Intake {
    pub fn new() -> Self {
        let now = Instant::now();
        let state = State {
            window: f64::INFINITY,
            adjusted: now,
            congested: None,
            under_way: 0,
            queued: 0,
            stay: Duration::ZERO,
            patience: PATIENCE.1,
            changed: now,
            step: Step { began: now, came: 0, left: 0 },
            flooded_steps: 0,
        };
        Self {
            state: state.into(),
            lines: Default::default(),
            door: Line::default(),
            room: Notify::new(),
            cores: Handle::current().metrics().num_workers(),
        }
    }

    /// Waits until the window has room.
    pub async fn enter(&self, bytes: usize, is_reading_ahead: bool) -> Place<'_> {
        let _waiting = (!is_reading_ahead).then(|| Waiting::new(self, bytes));
        let line = if is_reading_ahead { 2 } else { usize::from(bytes > LEAST_FETCH_BYTES) };
        let _line = self.lines[line].lock().await;
        let _door = self.door.lock().await;
        while self.is_full() {
            self.room.notified().await;
        }
        self.state().under_way += bytes;
        Place { intake: self, bytes, taken: Instant::now() }
    }

    /// Replies are now delayed by so much.
    pub fn note_delay(&self, delay: Duration) {
        let (now, state) = (Instant::now(), &mut *self.state());
        let step = now - std::mem::replace(&mut state.adjusted, now);
        let slack = (1.0 - delay.div_duration_f64(TARGET)).max(LEAST_SLACK);
        if slack < 0.0 {
            state.congested = Some(now);
        }
        let gain = if state.is_congested() { GAINS.0 } else { GAINS.1 };
        let step = if slack < 0.0 { step.min(STEP) } else { step };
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
        state.wait() > state.patience
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

impl State {
    fn is_congested(&self) -> bool {
        self.congested.is_some_and(|then| then.elapsed() < CONGESTION_LASTS)
    }

    /// How long the queue will take, by Little's law.
    fn wait(&self) -> Duration {
        self.stay.mul_f64(self.queued as f64 / self.window)
    }

    /// Adjusts the patience, just before the queue changes.
    fn judge_queue(&mut self) {
        let now = Instant::now();
        let unchanged = now - std::mem::replace(&mut self.changed, now);
        if self.queued == 0 {
            self.patience = PATIENCE.1.min(self.patience + RECOVERY * unchanged);
            self.flooded_steps = 0;
        }
        if now - self.step.began < STEP {
            return;
        }
        let step = std::mem::replace(&mut self.step, Step { began: now, came: 0, left: 0 });
        // If nothing leaves, the network has stalled.
        let is_flooded = step.left > 0 && step.came > step.left + step.left.max(CHANCE);
        self.flooded_steps = if is_flooded { self.flooded_steps + 1 } else { 0 };
        if self.flooded_steps >= FLOOD_STEPS && self.is_congested() {
            self.patience = PATIENCE.0;
        } else if self.wait() > self.patience.min(LONG_WAIT) {
            self.patience = self.patience.mul_f64(WEAR).max(PATIENCE.0);
        }
    }
}

impl<'a> Waiting<'a> {
    fn new(intake: &'a Intake, bytes: usize) -> Self {
        let mut state = intake.state();
        state.judge_queue();
        state.queued += bytes;
        state.step.came += 1;
        Self(intake, bytes)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state();
        state.judge_queue();
        state.queued -= self.1;
        state.step.left += 1;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut state = self.intake.state();
        state.under_way -= self.bytes;
        // The mean is over two windows, as a stall holds up all of one.
        let weight = (self.bytes as f64 / state.window / 2.0).min(1.0);
        let stay = self.taken.elapsed().min(LATE);
        state.stay = state.stay.mul_f64(1.0 - weight) + stay.mul_f64(weight);
        self.intake.room.notify_one();
    }
}

#[cfg(test)]
mod tests;
