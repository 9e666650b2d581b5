//! Keeps one direction of the link to a limit, and shares it out by priority.
//!
//! A transfer asks before each piece. [`Priority::Agreement`] and tiny messages never wait, but
//! their bytes are taken from everyone else. The other priorities share the rest by weight.
//! Within a priority the transfer with the least left goes first, so that transfers end one by
//! one and do not all run into their timeouts together.
//!
//! With or without a limit, repair also keeps to the rate of the uplink's [`Gauge`]. There readers
//! do not wait either, so a wrong rate never holds them back. But their bytes take their turns
//! afterwards: repair stands still while they go, and they find no queue.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use sectionstore_protocol::wire::Priority;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::frame::SMALL_BYTES;
use crate::quic::gauge::Gauge;
use crate::stats::Tally;
use crate::sync::lock;

/// Questions and receipts are shorter than this. Holding them up would idle the other direction.
const TINY_BYTES: usize = 256;
/// Proofs of a copy are shorter than this. A gauge may be wrong, and must not make them late.
const BULK_BYTES: usize = 20 * 1024;
/// A piece takes this long, which bounds the wait of a higher priority.
const PIECE: Duration = Duration::from_millis(10);
/// Smaller pieces would waste packets.
const MIN_PIECE_BYTES: usize = 1200;
/// How far those who never wait can push back those who do.
const MAX_DEBT: Duration = Duration::from_secs(2);
/// For this long readers who come to a link may have all of it. They come in bursts, and repair
/// has the time between those.
const HEAD_START: Duration = Duration::from_secs(1);
/// Packet headers add about a twentieth, and the limit is meant for the wire.
const OVERHEAD: f64 = 1.05;

/// What a byte costs: a busy priority gets a share in inverse proportion.
fn cost(priority: Priority) -> u64 {
    match priority {
        Priority::Agreement => 0,
        Priority::Reader => 1,
        // A quarter of a link that readers would fill.
        Priority::Urgent => 3,
        // A trickle, so that a challenge still gets an answer.
        Priority::Spare => 100,
        Priority::Scrub => 200,
    }
}

/// What a [`Limit`] keeps to.
#[derive(Clone)]
enum Rate {
    /// In bytes a second.
    Set(u64),
    Gauged(Arc<Gauge>),
}

impl Rate {
    fn per_second(&self) -> f64 {
        match self {
            Self::Set(rate) => (*rate).max(1) as f64,
            Self::Gauged(gauge) => gauge.rate(),
        }
    }

    fn holds_up(&self, priority: Priority, len: usize) -> bool {
        match self {
            Self::Set(_) => priority != Priority::Agreement && len > TINY_BYTES,
            Self::Gauged(_) => priority > Priority::Reader && len > BULK_BYTES,
        }
    }

    /// How much unused time is saved up, to make up for late timers. It may then fill a queue.
    fn burst(&self) -> Duration {
        Duration::from_millis(if matches!(self, Self::Set(_)) { 50 } else { 10 })
    }

    fn bytes_in(&self, time: Duration) -> usize {
        (self.per_second() * time.as_secs_f64()) as usize
    }

    fn piece_bytes(&self) -> usize {
        self.bytes_in(PIECE).max(MIN_PIECE_BYTES)
    }

    /// Whether `bytes` that did not wait are taken from those who do.
    fn counts(&self, bytes: usize) -> bool {
        matches!(self, Self::Set(_)) || bytes > SMALL_BYTES
    }
}

/// One direction's limits. Clones share them.
#[derive(Clone)]
pub struct Pacer {
    limits: Vec<Limit>,
    tally: Arc<Mutex<Tally>>,
}

#[derive(Clone)]
struct Limit {
    rate: Rate,
    /// Holds at most one ask of each transfer that waits, and is emptied at once.
    asks: mpsc::UnboundedSender<Ask>,
}

impl Limit {
    fn new(rate: Rate) -> Self {
        let (asks, asked) = mpsc::unbounded_channel();
        tokio::spawn(Schedule::new(rate.clone()).run(asked));
        Self { rate, asks }
    }
}

struct Ask {
    priority: Priority,
    bytes: usize,
    left: usize,
    /// None if the bytes have gone already.
    grant: Option<oneshot::Sender<()>>,
}

impl Pacer {
    /// Keeps to `rate` bytes a second.
    pub fn new(rate: Option<u64>) -> Self {
        let limits = Vec::from_iter(rate.map(|rate| Limit::new(Rate::Set(rate))));
        Self { limits, tally: Arc::default() }
    }

    /// Also keeps repair to what `gauge` shows, less what readers take.
    pub fn yielding(mut self, gauge: Arc<Gauge>) -> Self {
        self.limits.push(Limit::new(Rate::Gauged(gauge)));
        self
    }

    /// What has been let through.
    pub fn tally(&self) -> Tally {
        *lock(&self.tally)
    }

    /// Starts a transfer of `len` bytes.
    pub fn transfer(&self, priority: Priority, len: usize) -> Transfer<'_> {
        Transfer { pacer: self, priority, len, left: len }
    }
}

/// One message on its way through a [`Pacer`].
pub struct Transfer<'a> {
    pacer: &'a Pacer,
    priority: Priority,
    len: usize,
    left: usize,
}

impl Transfer<'_> {
    /// Waits for its turn, and says how many of `wanted` bytes may move now.
    pub async fn piece(&mut self, wanted: usize) -> usize {
        let Self { pacer, priority, len, left } = *self;
        let waits = |limit: &Limit| limit.rate.holds_up(priority, len);
        let limits = pacer.limits.iter().filter(|limit| waits(limit));
        let bytes = limits.map(|limit| limit.rate.piece_bytes()).fold(wanted, usize::min);
        self.left -= bytes;
        // Asking and waiting fail only while the runtime shuts down, when nothing moves any more.
        for limit in &pacer.limits {
            if waits(limit) {
                let (grant, granted) = oneshot::channel();
                limit.asks.send(Ask { priority, bytes, left, grant: Some(grant) }).ok();
                granted.await.ok();
            } else if limit.rate.counts(bytes) {
                limit.asks.send(Ask { priority, bytes, left, grant: None }).ok();
            }
        }
        lock(&pacer.tally).add(priority, bytes);
        bytes
    }
}

#[derive(Default)]
struct Class {
    /// By bytes left, and then by arrival.
    waiting: BTreeMap<(usize, u64), (usize, oneshot::Sender<()>)>,
    /// Bytes that have gone before their turn.
    gone: usize,
    /// The cost of what it has had. The class that has had least goes next.
    spent: u64,
}

impl Class {
    fn is_busy(&self) -> bool {
        self.gone > 0 || !self.waiting.is_empty()
    }

    /// Lets the next piece go, and says how long it is.
    fn take_turn(&mut self, piece_bytes: usize) -> Option<usize> {
        if let bytes @ 1.. = self.gone.min(piece_bytes) {
            self.gone -= bytes;
            return Some(bytes);
        }
        let (_, (bytes, grant)) = self.waiting.pop_first()?;
        grant.send(()).is_ok().then_some(bytes)
    }
}

struct Schedule {
    rate: Rate,
    /// When all that has been granted will have gone.
    free_at: Instant,
    classes: BTreeMap<Priority, Class>,
    /// The most that a class had spent when it went. An idle class cannot save up beyond it.
    level: u64,
    arrivals: u64,
}

impl Schedule {
    fn new(rate: Rate) -> Self {
        Self { rate, free_at: Instant::now(), classes: BTreeMap::new(), level: 0, arrivals: 0 }
    }

    async fn run(mut self, mut asked: mpsc::UnboundedReceiver<Ask>) {
        loop {
            let waiting = self.classes.values().any(Class::is_busy);
            tokio::select! {
                biased;
                ask = asked.recv() => match ask {
                    Some(ask) => self.take(ask),
                    None => return,
                },
                () = Self::reach(self.free_at), if waiting => {
                    self.grant_next();
                    // Lets the transfer ask again before a lesser one is given its turn.
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// A timer takes a millisecond even if its time has passed.
    async fn reach(time: Instant) {
        if time > Instant::now() {
            sleep_until(time).await;
        }
    }

    fn take(&mut self, Ask { priority, bytes, left, grant }: Ask) {
        self.arrivals += 1;
        let (arrival, most) = (self.arrivals, self.rate.bytes_in(MAX_DEBT));
        match (grant, &self.rate) {
            (Some(grant), _) => {
                let waiting = &mut self.wake(priority).waiting;
                waiting.retain(|_, (_, grant)| !grant.is_closed());
                waiting.insert((left, arrival), (bytes, grant));
            }
            (None, Rate::Gauged(_)) => {
                let readers = self.wake(Priority::Reader);
                readers.gone = most.min(readers.gone + bytes);
            }
            (None, Rate::Set(_)) => {
                let cap = self.free_at.max(Instant::now() + MAX_DEBT);
                self.charge(bytes);
                self.free_at = self.free_at.min(cap);
            }
        }
    }

    /// The class of `priority`, which may have been idle.
    fn wake(&mut self, priority: Priority) -> &mut Class {
        let saved = if priority == Priority::Reader { self.rate.bytes_in(HEAD_START) } else { 0 };
        let class = self.classes.entry(priority).or_default();
        class.spent = class.spent.max(self.level.saturating_sub(saved as u64));
        class
    }

    fn grant_next(&mut self) {
        let busy = self.classes.iter_mut().filter(|(_, class)| class.is_busy());
        let Some((priority, class)) = busy.min_by_key(|(_, class)| class.spent) else { return };
        if let Some(bytes) = class.take_turn(self.rate.piece_bytes()) {
            self.level = self.level.max(class.spent);
            class.spent += cost(*priority) * bytes as u64;
            self.charge(bytes);
        }
    }

    fn charge(&mut self, bytes: usize) {
        let earliest = Instant::now().checked_sub(self.rate.burst()).unwrap_or(self.free_at);
        let time = Duration::from_secs_f64(bytes as f64 * OVERHEAD / self.rate.per_second());
        self.free_at = self.free_at.max(earliest) + time;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    async fn pass(pacer: &Pacer, priority: Priority, mut len: usize) {
        let mut transfer = pacer.transfer(priority, len);
        while len > 0 {
            len -= transfer.piece(len).await;
        }
    }

    /// What gets through in ten seconds, with endless transfers of these priorities.
    async fn contest(rate: u64, priorities: &[Priority]) -> Tally {
        let pacer = Arc::new(Pacer::new(Some(rate)));
        for &priority in priorities {
            let pacer = pacer.clone();
            tokio::spawn(async move { pass(&pacer, priority, usize::MAX).await });
        }
        sleep(Duration::from_secs(10)).await;
        pacer.tally()
    }

    #[tokio::test(start_paused = true)]
    async fn the_limit_is_kept_and_used_at_any_rate() {
        for rate in [20_000, 2_500_000, 100_000_000] {
            let passed = contest(rate, &[Priority::Spare; 3]).await.spare;
            assert!((9 * rate..10 * rate).contains(&passed), "{passed} at {rate}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn readers_slow_urgent_repair_but_do_not_starve_it() {
        let mut priorities = vec![Priority::Reader; 20];
        priorities.extend([Priority::Urgent, Priority::Spare, Priority::Scrub]);
        let Tally { reader, urgent, spare, scrub, .. } = contest(200_000, &priorities).await;
        assert!((2 * urgent..4 * urgent).contains(&reader), "{reader} and {urgent}");
        assert!(urgent > 10 * spare && spare > scrub && scrub > 0, "{urgent}, {spare} and {scrub}");
    }

    #[tokio::test(start_paused = true)]
    async fn agreement_never_waits_and_the_others_pay_for_it() {
        let (pacer, start) = (Pacer::new(Some(20_000)), Instant::now());
        pass(&pacer, Priority::Agreement, 20_000).await;
        pass(&pacer, Priority::Agreement, 10_000).await;
        assert_eq!(start.elapsed(), Duration::ZERO);
        pass(&pacer, Priority::Reader, 1000).await;
        assert!(start.elapsed() >= Duration::from_millis(1500));
    }

    #[tokio::test(start_paused = true)]
    async fn without_a_limit_readers_never_wait_and_repair_stands_still_for_them() {
        let (pacer, start) = (Pacer::new(None).yielding(Arc::default()), Instant::now());
        pass(&pacer, Priority::Reader, 2_500_000).await;
        pass(&pacer, Priority::Scrub, 17_000).await;
        assert_eq!(start.elapsed(), Duration::ZERO);
        pass(&pacer, Priority::Spare, 100_000).await;
        assert!(start.elapsed() > Duration::from_secs(1), "{:?}", start.elapsed());
        pass(&pacer, Priority::Urgent, 2_400_000).await;
        assert!((2000..2200).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn urgent_repair_pauses_for_a_burst_of_readers_and_gets_its_share_of_a_flood() {
        let pacer = Arc::new(Pacer::new(None).yielding(Arc::default()));
        let repair = pacer.clone();
        tokio::spawn(async move { pass(&repair, Priority::Urgent, usize::MAX).await });
        sleep(Duration::from_secs(2)).await;
        let urgent_beside = async |readers: usize, time| {
            let before = pacer.tally().urgent;
            pass(&pacer, Priority::Reader, readers).await;
            sleep(time).await;
            pacer.tally().urgent - before
        };
        assert!(urgent_beside(1_250_000, Duration::from_millis(500)).await <= 25_000);
        let mut passed = 0;
        for _ in 0..20 {
            passed += urgent_beside(5_000_000, Duration::from_secs(1)).await;
        }
        assert!(passed > 10_000_000, "{passed}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_transfer_overtakes_a_long_one() {
        let pacer = Pacer::new(Some(20_000));
        tokio::select! {
            biased;
            () = pass(&pacer, Priority::Reader, 100_000) => panic!("the long one ended first"),
            () = pass(&pacer, Priority::Reader, 50_000) => assert!(pacer.tally().reader < 55_000),
        }
    }
}
