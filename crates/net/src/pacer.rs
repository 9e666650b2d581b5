//! Keeps one direction of the link to a limit, and shares it out by priority.
//!
//! A transfer asks before each piece. [`Priority::Agreement`] and tiny messages never wait, but
//! their bytes are taken from everyone else. The other priorities share the rest by weight.
//! Within a priority the transfer with the least left goes first, so that transfers end one by
//! one and do not all run into their timeouts together.
//!
//! With or without a limit, repair also keeps to the rate of the uplink's [`Gauge`]. There readers
//! do not wait either: repair stands still while their bytes go, and they find no queue.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use sectionstore_protocol::wire::Priority;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::Tally;
use crate::frame::SMALL_BYTES;
use crate::gauge::Gauge;
use crate::hub::lock;

/// Questions and receipts are shorter than this. Holding them up would idle the other direction.
const TINY_BYTES: usize = 256;
/// Proofs of a copy are shorter than this. A gauge may be wrong, and must not make them late.
const BULK_BYTES: usize = 20 * 1024;
/// A piece is this fraction of a second's bytes, which bounds the wait of a higher priority.
const PIECES_PER_SECOND: f64 = 100.0;
/// Smaller pieces would waste packets.
const MIN_PIECE_BYTES: usize = 1200;
/// How far those who never wait can push back those who do.
const MAX_DEBT: Duration = Duration::from_secs(2);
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

    /// How many of the `bytes` that did not wait are taken from those who do.
    fn debt(&self, bytes: usize) -> usize {
        match self {
            Self::Set(_) => bytes,
            Self::Gauged(_) if bytes <= SMALL_BYTES => 0,
            // The gauge's rate is nearly all that readers take or more, so repair is never starved.
            Self::Gauged(_) => bytes / 4 * 3,
        }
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

    fn piece_bytes(&self) -> usize {
        ((self.rate.per_second() / PIECES_PER_SECOND) as usize).max(MIN_PIECE_BYTES)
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
        let pieces = pacer.limits.iter().filter(|limit| waits(limit)).map(Limit::piece_bytes);
        let bytes = pieces.fold(wanted, usize::min);
        self.left -= bytes;
        // Asking and waiting fail only while the runtime shuts down, when nothing moves any more.
        for limit in &pacer.limits {
            if waits(limit) {
                let (grant, granted) = oneshot::channel();
                limit.asks.send(Ask { priority, bytes, left, grant: Some(grant) }).ok();
                granted.await.ok();
            } else if let bytes @ 1.. = limit.rate.debt(bytes) {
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
    /// The cost of what it has had. The class that has had least goes next.
    spent: u64,
}

struct Schedule {
    rate: Rate,
    /// When all that has been granted will have gone.
    free_at: Instant,
    classes: BTreeMap<Priority, Class>,
    /// What the last class to go had spent. An idle class cannot save up beyond it.
    level: u64,
    arrivals: u64,
}

impl Schedule {
    fn new(rate: Rate) -> Self {
        Self { rate, free_at: Instant::now(), classes: BTreeMap::new(), level: 0, arrivals: 0 }
    }

    async fn run(mut self, mut asked: mpsc::UnboundedReceiver<Ask>) {
        loop {
            let waiting = self.classes.values().any(|class| !class.waiting.is_empty());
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

    fn take(&mut self, ask: Ask) {
        let Some(grant) = ask.grant else {
            let cap = self.free_at.max(Instant::now() + MAX_DEBT);
            self.charge(ask.bytes);
            self.free_at = self.free_at.min(cap);
            return;
        };
        let class = self.classes.entry(ask.priority).or_default();
        class.spent = class.spent.max(self.level);
        class.waiting.retain(|_, (_, grant)| !grant.is_closed());
        self.arrivals += 1;
        class.waiting.insert((ask.left, self.arrivals), (ask.bytes, grant));
    }

    fn grant_next(&mut self) {
        let busy = self.classes.iter_mut().filter(|(_, class)| !class.waiting.is_empty());
        let Some((priority, class)) = busy.min_by_key(|(_, class)| class.spent) else { return };
        if let Some((_, (bytes, grant))) = class.waiting.pop_first()
            && grant.send(()).is_ok()
        {
            self.level = class.spent;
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
        pass(&pacer, Priority::Urgent, 2_500_000).await;
        assert!((1700..1900).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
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
