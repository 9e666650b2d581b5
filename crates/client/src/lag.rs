//! How far a client is behind for want of processor time.
//!
//! Late replies alone do not tell, as the nodes may be slow. Late timers do, as they wait for nothing but a core. So the
//! *lag* is what replies have lately waited, if timers are late too, and otherwise zero. Work that nobody waits for
//! shrinks as it grows: see `journal/gateway-shortages.md`.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use sectionstore_protocol::client::BEHIND;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// How often a client that is at work looks.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// With a core to spare, a timer is a millisecond late on average.
const LATE: Duration = Duration::from_millis(20);
/// One look's part in that average.
const WEIGHT: f64 = 0.125;
/// A starved client sees few replies, so the worst wait is remembered, and halves in this time.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// A pause of the whole process counts as no more.
const MOST: Duration = Duration::from_secs(2);
/// A client that is behind has this divided by its lag of a scan's lookups under way: four at first, and then one.
const TURNS_BY_LAG: Duration = Duration::from_secs(1);
/// Work that takes longer waits for silent nodes, and gives its turn up.
const TURN: Duration = Duration::from_secs(4);

/// The latest lag, for those who cannot wait for the driver. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Lag(Arc<AtomicU64>);

impl Lag {
    pub fn get(&self) -> Duration {
        Duration::from_millis(self.0.load(Relaxed))
    }
}

/// Lets less work be under way at once the greater the lag is, and any amount while the client keeps up.
pub(crate) struct Turns {
    lag: Lag,
    taken: AtomicUsize,
    line: Mutex<()>,
}

impl Turns {
    pub fn new(lag: Lag) -> Self {
        Self { lag, taken: AtomicUsize::new(0), line: Mutex::new(()) }
    }

    /// Dropping this future loses a turn, so drop the others with it.
    pub async fn take<T>(&self, work: impl Future<Output = T>) -> T {
        let first = self.line.lock().await;
        while self.taken.load(Relaxed) >= self.most() {
            sleep(LOOK_EVERY).await;
        }
        self.taken.fetch_add(1, Relaxed);
        drop(first);
        let mut work = pin!(work);
        let early = timeout(TURN, &mut work).await;
        self.taken.fetch_sub(1, Relaxed);
        if let Ok(done) = early { done } else { work.await }
    }

    fn most(&self) -> usize {
        match self.lag.get() {
            lag if lag < BEHIND => usize::MAX,
            lag => (TURNS_BY_LAG.div_duration_f64(lag) as usize).max(1),
        }
    }
}

#[derive(Default)]
pub(crate) struct Gauge {
    pub lag: Lag,
    /// How late the looks are on average.
    lateness: Duration,
    due: Option<Instant>,
}

impl Gauge {
    /// When to [look](Self::look) next. An idle client that has caught up sleeps.
    pub fn due(&mut self, now: Instant, is_at_work: bool) -> Option<Instant> {
        if is_at_work || !self.lag.get().is_zero() {
            self.due.get_or_insert(now + LOOK_EVERY);
        }
        self.due
    }

    /// Takes how long replies have `waited`, if a look is due.
    pub fn look(&mut self, now: Instant, waited: impl FnOnce() -> Duration) {
        let Some(due) = self.due.take_if(|due| *due <= now) else { return };
        let late = (now - due).min(MOST);
        self.lateness = self.lateness.mul_f64(1.0 - WEIGHT) + late.mul_f64(WEIGHT);
        let seen =
            if self.lateness >= LATE { waited().max(late).min(MOST) } else { Duration::ZERO };
        let halvings = (LOOK_EVERY + late).div_duration_f64(HALF_LIFE);
        let lag = seen.max(self.lag.get().mul_f64(0.5_f64.powf(halvings)));
        tracing::debug!(?late, ?seen, ?lag, "the client has looked how far it is behind");
        self.lag.0.store(lag.as_millis() as u64, Relaxed);
    }
}

#[test]
fn slow_nodes_are_no_lag_and_a_shortage_is_one_until_it_is_over() {
    let (mut gauge, mut now) = (Gauge::default(), Instant::now());
    let mut lag_after = |looks, late_ms, waited_ms| {
        for _ in 0..looks {
            now = gauge.due(now, true).unwrap() + Duration::from_millis(late_ms);
            gauge.look(now, || Duration::from_millis(waited_ms));
        }
        gauge.lag.get().as_millis()
    };
    assert_eq!(lag_after(100, 2, 1500), 0);
    assert_eq!(lag_after(20, 60, 900), 900);
    assert!(lag_after(3, 60, 0) > 500, "few replies come in a shortage");
    assert!(lag_after(50, 2, 0) < 50);
    assert_eq!(lag_after(1, 600_000, 0), MOST.as_millis());
    assert_eq!(lag_after(150, 2, 0), 0);
}

#[tokio::test(start_paused = true)]
async fn a_scan_narrows_with_the_lag_and_a_silent_lookup_gives_its_turn_up() {
    for (lag_ms, each_s, expected_s) in [(0, 1, 1), (250, 1, 3), (2000, 1, 12), (2000, 60, 104)] {
        let (turns, began) = (Turns::new(Lag(Arc::new(lag_ms.into()))), Instant::now());
        let lookup = |_| turns.take(async move { sleep(Duration::from_secs(each_s)).await });
        futures_util::future::join_all((0..12).map(lookup)).await;
        let took = began.elapsed().as_secs();
        assert!((expected_s..expected_s + 2).contains(&took), "{took} s at {lag_ms} ms");
    }
}
