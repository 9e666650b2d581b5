//! Keeps one direction of the link to a limit, and shares it out by priority.
//!
//! A transfer asks before each piece. [`Priority::Agreement`] and tiny messages never wait, but
//! their bytes are taken from everyone else. The other priorities share the rest by weight.
//! Within a priority the transfer with the least left goes first, so that transfers end one by
//! one and do not all run into their timeouts together.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use sectionstore_protocol::wire::Priority;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::Tally;
use crate::hub::lock;

/// Questions and receipts are shorter than this. Holding them up would idle the other direction.
const TINY_BYTES: usize = 256;
/// A piece is this fraction of a second's bytes, which bounds the wait of a higher priority.
const PIECES_PER_SECOND: u64 = 100;
/// Smaller pieces would waste packets.
const MIN_PIECE_BYTES: u64 = 1200;
/// How much unused time is saved up, to make up for late timers.
const BURST: Duration = Duration::from_millis(50);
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

/// One direction's limit, or none.
pub struct Pacer {
    limit: Option<Limit>,
    tally: Mutex<Tally>,
}

struct Limit {
    piece_bytes: usize,
    /// Holds at most one ask of each transfer that waits, and is emptied at once.
    asks: mpsc::UnboundedSender<Ask>,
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
        let limit = rate.map(|rate| {
            let (asks, asked) = mpsc::unbounded_channel();
            tokio::spawn(Schedule::new(rate).run(asked));
            let piece_bytes = (rate / PIECES_PER_SECOND).max(MIN_PIECE_BYTES);
            Limit { piece_bytes: piece_bytes.try_into().unwrap_or(usize::MAX), asks }
        });
        Self { limit, tally: Mutex::default() }
    }

    /// What has been let through.
    pub fn tally(&self) -> Tally {
        *lock(&self.tally)
    }

    /// Starts a transfer of `len` bytes.
    pub fn transfer(&self, priority: Priority, len: usize) -> Transfer<'_> {
        let waits = priority != Priority::Agreement && len > TINY_BYTES;
        Transfer { pacer: self, priority, left: len, waits }
    }
}

/// One message on its way through a [`Pacer`].
pub struct Transfer<'a> {
    pacer: &'a Pacer,
    priority: Priority,
    left: usize,
    waits: bool,
}

impl Transfer<'_> {
    /// Waits for its turn, and says how many of `wanted` bytes may move now.
    pub async fn piece(&mut self, wanted: usize) -> usize {
        let bytes = match &self.pacer.limit {
            Some(limit) => self.turn(limit, wanted).await,
            None => wanted,
        };
        lock(&self.pacer.tally).add(self.priority, bytes);
        bytes
    }

    async fn turn(&mut self, limit: &Limit, wanted: usize) -> usize {
        let bytes = if self.waits { wanted.min(limit.piece_bytes) } else { wanted };
        let (grant, granted) = self.waits.then(oneshot::channel).unzip();
        let ask = Ask { priority: self.priority, bytes, left: self.left, grant };
        self.left -= bytes;
        // Either fails only while the runtime shuts down, when nothing moves any more.
        limit.asks.send(ask).ok();
        if let Some(granted) = granted {
            granted.await.ok();
        }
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
    rate: f64,
    /// When all that has been granted will have gone.
    free_at: Instant,
    classes: BTreeMap<Priority, Class>,
    /// What the last class to go had spent. An idle class cannot save up beyond it.
    level: u64,
    arrivals: u64,
}

impl Schedule {
    fn new(rate: u64) -> Self {
        let (rate, classes) = (rate.max(1) as f64, BTreeMap::new());
        Self { rate, free_at: Instant::now(), classes, level: 0, arrivals: 0 }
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
        let earliest = Instant::now().checked_sub(BURST).unwrap_or(self.free_at);
        let time = Duration::from_secs_f64(bytes as f64 * OVERHEAD / self.rate);
        self.free_at = self.free_at.max(earliest) + time;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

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
    async fn a_short_transfer_overtakes_a_long_one() {
        let pacer = Pacer::new(Some(20_000));
        tokio::select! {
            biased;
            () = pass(&pacer, Priority::Reader, 100_000) => panic!("the long one ended first"),
            () = pass(&pacer, Priority::Reader, 50_000) => assert!(pacer.tally().reader < 55_000),
        }
    }
}
