//! Keeps one direction of the link to a limit, and shares it out by priority.
//!
//! A transfer asks before each piece. Within the section, [`Priority::Agreement`] and tiny messages
//! never wait, but their bytes are taken from everyone else. The priorities share the rest by
//! weight, and within each the sources take [`Turns`].
//!
//! A stranger's probes and tiny messages must wait, or a flood of them would leave nothing to share.
//! They have turns of their own, so that they do not wait for anyone's chunk. So do those of a member that
//! has used up its [ration](crate::rations).
//!
//! A download is slowed by reading it slowly, so its sender is one window ahead. If it is given up,
//! that window has arrived and is never read. It then takes its turns afterwards, on the account of
//! whoever began the transfer. A caller is charged no more than its connection has brought.
//!
//! An owner's limit goes by QUIC's own count of packets. What that shows beyond the messages is *owed*:
//! acknowledgments, handshakes, keep-alives and packets sent again. Time that nobody uses pays it off. Otherwise
//! each piece pays, with at most as much again, so a stranger's flood of packets cannot stop a transfer. And as
//! one direction's pieces are acknowledged in the other, they wait for turns there too while much is owed.
//!
//! With or without a limit, repair also keeps to the rate of the uplink's [`UplinkEstimator`]. There readers
//! do not wait either, so a wrong rate never holds them back. But their bytes take their turns
//! afterwards: repair stands still while they go, and they find no queue.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use sectionstore_protocol::wire::Priority;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::frame::SMALL_BYTES;
use crate::meter::Meter;
use crate::quic::estimator::UplinkEstimator;
use crate::stats::BytesByPriority;
use crate::sync::lock;
use crate::turns::{Initiator, TransferPiece, Turns, Waiter};

/// Questions and receipts are shorter than this. Holding them up would idle the other direction.
const TINY_BYTES: usize = 256;
/// Proofs of a copy are shorter than this. An estimator may be wrong, and must not make them late.
const BULK_BYTES: usize = 20 * 1024;
/// A piece takes this long, which bounds the wait of a higher priority.
const PIECE: Duration = Duration::from_millis(10);
/// While nobody waits, the bytes that have gone before their turn take so many turns at once. Each wakes the node.
const IDLE_PIECES: usize = 10;
/// Smaller pieces would waste packets.
const MIN_PIECE_BYTES: usize = 1200;
/// How far those who never wait can push back those who do.
const MAX_DEBT: Duration = Duration::from_secs(2);
/// How much of a priority may wait to be made up for, as it has arrived unread. That is 32 windows:
/// a writer gives its uploads to the slowest holder up in bursts.
const MAX_UNREAD: Duration = Duration::from_secs(4);
/// When readers begin to use the uplink, they may have all of it for this long. They come in
/// bursts, and repair has the time in between.
const HEAD_START: Duration = Duration::from_secs(1);
/// How much may be owed, or be paid before its packets are counted. A flood slows others for twice this long after it.
const MAX_OWED: Duration = Duration::from_secs(10);
/// With more than this owed, the other direction waits too.
const MUCH_OWED: Duration = Duration::from_millis(500);
/// A piece then takes turns there for one byte in so many. They pay off twice that, which is more than its
/// acknowledgments cause. An elder on a slow uplink always owes much, and must still be able to receive.
const ACKNOWLEDGED: usize = 8;
/// Packet headers add about a twentieth, which is paid in advance.
const OVERHEAD: f64 = 1.05;

/// Whether such a message within the section passes a limit without waiting.
pub fn is_prompt(priority: Priority, len: usize) -> bool {
    priority == Priority::Agreement || len <= TINY_BYTES
}

/// Whose lists a class is for, as those have shares of their own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lists {
    Adults,
    Newcomers,
}

type ClassKey = (Priority, Option<Lists>);

fn class_key(priority: Priority, by: Initiator) -> ClassKey {
    let lists = match by {
        Initiator::Lister(_) => Some(Lists::Adults),
        Initiator::Newcomer(_) => Some(Lists::Newcomers),
        Initiator::Member(_) | Initiator::Stranger(..) => None,
    };
    (priority, lists)
}

/// What a byte costs: a busy class gets a share in inverse proportion.
fn cost((priority, lists): ClassKey) -> u64 {
    match priority {
        Priority::Agreement | Priority::Reader => 1,
        Priority::Urgent if lists == Some(Lists::Adults) => 6,
        // Behind repair, and ahead of the spares to which they lead.
        Priority::Urgent if lists == Some(Lists::Newcomers) => 24,
        // A quarter of a link that readers would fill.
        Priority::Urgent => 3,
        // A trickle, so that a challenge still gets an answer.
        Priority::Spare => 100,
        Priority::Scrub => 200,
    }
}

/// What a [`RateLimit`] keeps to.
#[derive(Clone)]
enum Rate {
    /// In bytes a second.
    Set(u64),
    Estimated(Arc<UplinkEstimator>),
}

impl Rate {
    fn per_second(&self) -> f64 {
        match self {
            Self::Set(rate) => (*rate).max(1) as f64,
            Self::Estimated(estimator) => estimator.rate(),
        }
    }

    /// The class in which a transfer waits, if it does.
    fn class(&self, by: Initiator, priority: Priority, len: usize) -> Option<Priority> {
        match self {
            Self::Set(_) if !is_prompt(priority, len) => Some(priority),
            Self::Set(_) => matches!(by, Initiator::Stranger(..)).then_some(Priority::Agreement),
            Self::Estimated(_) => {
                (priority > Priority::Reader && len > BULK_BYTES).then_some(priority)
            }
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
    limits: Vec<RateLimit>,
    /// The owner's limit on the direction in which our transfers are acknowledged.
    opposite: Option<RateLimit>,
    /// The bytes of a transfer that may have come before they are granted.
    window: usize,
    meter: Meter,
    tally: Arc<Mutex<BytesByPriority>>,
}

#[derive(Clone)]
struct RateLimit {
    rate: Rate,
    /// Holds at most one ask of each transfer that waits, and is emptied at once.
    asks: mpsc::UnboundedSender<PacerMessage>,
    /// Only the [`Schedule`] changes it.
    owed_bytes: Arc<AtomicIsize>,
}

impl RateLimit {
    fn new(rate: Rate) -> Self {
        let (asks, asked) = mpsc::unbounded_channel();
        let schedule = Schedule::new(rate.clone());
        let owed_bytes = schedule.owed_bytes.clone();
        tokio::spawn(schedule.run(asked));
        Self { rate, asks, owed_bytes }
    }

    /// Asking and waiting fail only while the runtime shuts down, when nothing moves any more.
    async fn wait(&self, class: Priority, piece: TransferPiece) {
        let (grant, granted) = oneshot::channel();
        self.asks.send(PacerMessage::Wait(class, piece, grant)).ok();
        granted.await.ok();
    }

    /// Takes turns, in which nothing is sent, for as long as much is owed, and for `most` bytes at most.
    async fn pay_off(&self, class: Priority, by: Initiator, most: usize) {
        let (bytes, much) =
            (self.rate.piece_bytes().min(most).max(1), self.rate.bytes_in(MUCH_OWED));
        for _ in 0..most / bytes {
            if self.owed_bytes.load(Relaxed) <= much as isize {
                return;
            }
            self.wait(class, TransferPiece { by, bytes, left: bytes, len: bytes }).await;
        }
    }
}

enum PacerMessage {
    /// The piece waits in this class until it is granted.
    Wait(Priority, TransferPiece, oneshot::Sender<()>),
    /// These bytes have gone already.
    Gone(usize),
    /// These bytes have arrived for a transfer in this class, which has been given up.
    Unread(Priority, Initiator, usize),
    /// Packets of so many bytes have been counted, with or without messages in them.
    Carried(usize),
}

impl Pacer {
    /// Keeps to `rate` bytes a second.
    pub fn new(rate: Option<u64>) -> Self {
        let limits = Vec::from_iter(rate.map(|rate| RateLimit::new(Rate::Set(rate))));
        Self { limits, opposite: None, window: 0, meter: Meter::default(), tally: Arc::default() }
    }

    /// The upload and the download, with these limits.
    pub fn both(upload: Option<u64>, download: Option<u64>) -> (Self, Self) {
        let (mut upload, mut download) = (Self::new(upload), Self::new(download));
        upload.opposite = download.limits.first().cloned();
        download.opposite = upload.limits.first().cloned();
        (upload, download)
    }

    /// Counts packets against the owner's limit.
    pub fn count_packets(&self, bytes: u64) {
        for limit in self.limits.iter().filter(|limit| matches!(limit.rate, Rate::Set(_))) {
            limit.asks.send(PacerMessage::Carried(bytes as usize)).ok();
        }
    }

    /// For transfers whose senders may be a `window` ahead.
    pub fn receiving(self, window: u32) -> Self {
        Self { window: window as usize, ..self }
    }

    /// Also keeps to the credit of `meter`.
    pub fn metered(self, meter: &Meter) -> Self {
        Self { meter: meter.clone(), ..self }
    }

    /// Also keeps repair to what `estimator` shows, less what readers take.
    pub fn yielding(mut self, estimator: Arc<UplinkEstimator>) -> Self {
        self.limits.push(RateLimit::new(Rate::Estimated(estimator)));
        self
    }

    /// What has been let through.
    pub fn tally(&self) -> BytesByPriority {
        *lock(&self.tally)
    }

    /// Starts a transfer of `len` bytes.
    pub fn transfer(&self, by: Initiator, priority: Priority, len: usize) -> Transfer<'_> {
        Transfer { pacer: self, by, priority, len, left: len, backing: &|bytes| bytes }
    }
}

/// One message on its way through a [`Pacer`].
pub struct Transfer<'a> {
    pacer: &'a Pacer,
    by: Initiator,
    priority: Priority,
    len: usize,
    left: usize,
    backing: &'a (dyn Fn(usize) -> usize + Sync),
}

impl<'a> Transfer<'a> {
    /// If it is given up, `backing` says how many of its unread bytes can have arrived. Otherwise a header
    /// alone would cost a whole window.
    pub fn backed_by(mut self, backing: &'a (dyn Fn(usize) -> usize + Sync)) -> Self {
        self.backing = backing;
        self
    }

    /// Waits for its turn, and says how many of `wanted` bytes may move now.
    pub async fn piece(&mut self, wanted: usize) -> usize {
        let Self { pacer, by, priority, len, left, .. } = *self;
        let class = |limit: &RateLimit| limit.rate.class(by, priority, len);
        let limits = pacer.limits.iter().filter(|limit| class(limit).is_some());
        let bytes = limits.map(|limit| limit.rate.piece_bytes()).fold(wanted, usize::min);
        if let Some(opposite) = pacer.opposite.as_ref().filter(|_| !is_prompt(priority, len)) {
            opposite.pay_off(priority, by, bytes / ACKNOWLEDGED).await;
        }
        for limit in &pacer.limits {
            if let Some(class) = class(limit) {
                limit.wait(class, TransferPiece { by, bytes, left, len }).await;
            } else if limit.rate.counts(bytes) {
                limit.asks.send(PacerMessage::Gone(bytes)).ok();
            }
        }
        self.left -= bytes;
        if priority != Priority::Agreement {
            pacer.meter.pass(bytes).await;
        }
        lock(&pacer.tally).add(priority, bytes);
        bytes
    }
}

impl Drop for Transfer<'_> {
    /// QUIC does not say how much of a stream it has thrown away, so this takes the most.
    fn drop(&mut self) {
        let bytes @ 1.. = self.left.min(self.pacer.window) else { return };
        for limit in &self.pacer.limits {
            if let Some(class) = limit.rate.class(self.by, self.priority, self.len) {
                let bytes = (self.backing)(bytes);
                limit.asks.send(PacerMessage::Unread(class, self.by, bytes)).ok();
            }
        }
    }
}

#[derive(Default)]
struct Class {
    waiting: Turns,
    /// Bytes that have gone before their turn.
    gone: usize,
    /// The bytes among the `waiting` that have arrived unread.
    unread: usize,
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
        let Waiter { piece, grant, .. } = self.waiting.pop()?;
        match grant {
            Some(grant) => grant.send(()).ok()?,
            None => self.unread -= piece.bytes,
        }
        Some(piece.bytes)
    }
}

struct Schedule {
    rate: Rate,
    /// When all that has been granted will have gone.
    free_at: Instant,
    classes: BTreeMap<ClassKey, Class>,
    /// The most that a class had spent when it went. An idle class cannot save up beyond it.
    level: u64,
    arrivals: u64,
    /// What packets have carried, less what has been charged.
    owed_bytes: Arc<AtomicIsize>,
}

impl Schedule {
    fn new(rate: Rate) -> Self {
        let (classes, owed_bytes) = Default::default();
        Self { rate, free_at: Instant::now(), classes, level: 0, arrivals: 0, owed_bytes }
    }

    async fn run(mut self, mut asked: mpsc::UnboundedReceiver<PacerMessage>) {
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

    fn take(&mut self, ask: PacerMessage) {
        self.arrivals += 1;
        let (arrival, most) = (self.arrivals, self.rate.bytes_in(MAX_DEBT));
        match (ask, &self.rate) {
            (PacerMessage::Wait(class, piece, grant), _) => {
                let waiter = Waiter { piece, arrival, grant: Some(grant) };
                self.wake(class_key(class, piece.by)).waiting.push(waiter);
            }
            // Charged at once, they would let one stranger stop everybody with nine bytes a time.
            (PacerMessage::Unread(class, by, mut left), rate) => {
                let (piece_bytes, most) = (rate.piece_bytes(), rate.bytes_in(MAX_UNREAD));
                let class = self.wake(class_key(class, by));
                while left > 0 && class.unread < most {
                    let bytes = left.min(piece_bytes);
                    let piece = TransferPiece { by, bytes, left: bytes, len: bytes };
                    class.waiting.push(Waiter { piece, arrival, grant: None });
                    (left, class.unread) = (left - bytes, class.unread + bytes);
                }
            }
            (PacerMessage::Carried(bytes), rate) => {
                let unused = rate.bytes_in(self.free_at.elapsed().saturating_sub(rate.burst()));
                self.owe(bytes as isize);
                self.owe(-(self.owed().min(unused) as isize));
                // That time is used up now.
                self.charge(0);
            }
            (PacerMessage::Gone(bytes), Rate::Estimated(_)) => {
                let readers = self.wake((Priority::Reader, None));
                readers.gone = most.min(readers.gone + bytes);
            }
            (PacerMessage::Gone(bytes), Rate::Set(_)) => {
                let cap = self.free_at.max(Instant::now() + MAX_DEBT);
                self.charge(bytes);
                self.free_at = self.free_at.min(cap);
            }
        }
    }

    /// A class, which may have been idle.
    fn wake(&mut self, key: ClassKey) -> &mut Class {
        let saved = if key.0 <= Priority::Reader { self.rate.bytes_in(HEAD_START) } else { 0 };
        let class = self.classes.entry(key).or_default();
        class.spent = class.spent.max(self.level.saturating_sub(saved as u64));
        class
    }

    fn grant_next(&mut self) {
        let is_awaited = self.classes.values().any(|class| !class.waiting.is_empty());
        let piece_bytes = self.rate.piece_bytes() * if is_awaited { 1 } else { IDLE_PIECES };
        let busy = self.classes.iter_mut().filter(|(_, class)| class.is_busy());
        let Some((key, class)) = busy.min_by_key(|(_, class)| class.spent) else { return };
        if let Some(bytes) = class.take_turn(piece_bytes) {
            self.level = self.level.max(class.spent);
            class.spent += cost(*key) * bytes as u64;
            let most_extra = if key.0 == Priority::Agreement { 0 } else { bytes };
            self.charge(bytes);
            self.charge(self.owed().min(most_extra));
        }
    }

    fn owed(&self) -> usize {
        self.owed_bytes.load(Relaxed).max(0) as usize
    }

    fn owe(&mut self, bytes: isize) {
        let most = self.rate.bytes_in(MAX_OWED).try_into().unwrap_or(isize::MAX);
        let owed = self.owed_bytes.load(Relaxed).saturating_add(bytes);
        self.owed_bytes.store(owed.clamp(-most, most), Relaxed);
    }

    fn charge(&mut self, bytes: usize) {
        let earliest = Instant::now().checked_sub(self.rate.burst()).unwrap_or(self.free_at);
        let time = Duration::from_secs_f64(bytes as f64 * OVERHEAD / self.rate.per_second());
        self.free_at = self.free_at.max(earliest) + time;
        self.owe(-(bytes as f64 * OVERHEAD) as isize);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use sectionstore_protocol::PublicKey;
    use sectionstore_protocol::io::Source;
    use tokio::time::sleep;

    use super::*;

    const MEMBER: Initiator = Initiator::Member(PublicKey([1; 32]));

    /// At source 0, its address is not known.
    fn stranger(source: u8, key: u8) -> Initiator {
        let ip = (source > 0).then(|| [10, 0, 0, source].into());
        Initiator::Stranger(Source::of(ip), PublicKey([key; 32]))
    }

    async fn pass(pacer: &Pacer, priority: Priority, len: usize) {
        pass_for(pacer, MEMBER, priority, len).await;
    }

    async fn pass_for(pacer: &Pacer, by: Initiator, priority: Priority, mut len: usize) {
        let mut transfer = pacer.transfer(by, priority, len);
        while len > 0 {
            len -= transfer.piece(len).await;
        }
    }

    /// What gets through in ten seconds, with endless transfers of these priorities.
    async fn contest(rate: u64, priorities: &[Priority]) -> BytesByPriority {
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
        let BytesByPriority { reader, urgent, spare, scrub, .. } =
            contest(200_000, &priorities).await;
        assert!((2 * urgent..4 * urgent).contains(&reader), "{reader} and {urgent}");
        assert!(urgent > 10 * spare && spare > scrub && scrub > 0, "{urgent}, {spare} and {scrub}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_holders_copy_does_not_wait_for_the_lists_of_each_other_member() {
        let pacer = Pacer::new(Some(10_000));
        for member in 2..30 {
            let (pacer, by) = (pacer.clone(), Initiator::Lister(PublicKey([member; 32])));
            tokio::spawn(async move {
                loop {
                    pass_for(&pacer, by, Priority::Urgent, 2000).await;
                }
            });
        }
        sleep(Duration::from_secs(1)).await;
        let start = Instant::now();
        pass(&pacer, Priority::Urgent, 16_000).await;
        assert!(start.elapsed() < Duration::from_secs(3), "{:?}", start.elapsed());
    }

    /// Each asks for one list after another.
    fn list_to_fifty_newcomers(pacer: &Pacer) {
        for newcomer in 10..60 {
            let (pacer, by) = (pacer.clone(), Initiator::Newcomer(PublicKey([newcomer; 32])));
            tokio::spawn(async move {
                loop {
                    pass_for(&pacer, by, Priority::Urgent, 15_000).await;
                }
            });
        }
    }

    /// The link needs 2.1 s for both.
    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_newcomers_delays_neither_an_adults_list_nor_its_copies() {
        let pacer = Pacer::new(Some(30_000));
        list_to_fifty_newcomers(&pacer);
        sleep(Duration::from_secs(1)).await;
        let start = Instant::now();
        pass_for(&pacer, Initiator::Lister(PublicKey([1; 32])), Priority::Urgent, 20_000).await;
        pass(&pacer, Priority::Urgent, 40_000).await;
        assert!(start.elapsed() < Duration::from_millis(2600), "{:?}", start.elapsed());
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

    /// A limit of 1 MB/s, which 200 keys of `source` have long been filling with transfers of `len`.
    async fn flooded(source: u8, priority: Priority, len: usize) -> Pacer {
        let pacer = Pacer::new(Some(1_000_000));
        for key in 0..200 {
            let pacer = pacer.clone();
            tokio::spawn(async move {
                loop {
                    pass_for(&pacer, stranger(source, key), priority, len).await;
                }
            });
        }
        sleep(Duration::from_secs(3)).await;
        pacer
    }

    async fn millis(work: impl Future<Output = ()>) -> u128 {
        let start = Instant::now();
        tokio::time::timeout(Duration::from_secs(60), work).await.expect("it is not starved");
        start.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn a_source_gets_half_of_the_link_whatever_another_asks_for() {
        for len in [200, 16_384, 1_000_000, 3_000_000] {
            let pacer = flooded(1, Priority::Reader, len).await;
            let reads = async {
                for _ in 0..6 {
                    pass_for(&pacer, stranger(2, 0), Priority::Reader, 1_000_000).await;
                }
            };
            let took = millis(reads).await;
            assert!((9_000..14_000).contains(&took), "{took} ms beside {len}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_does_not_share_its_turn_with_strangers_of_unknown_address() {
        let pacer = flooded(0, Priority::Urgent, 1000).await;
        assert!(millis(pass(&pacer, Priority::Urgent, 1_000_000)).await < 2200);
    }

    #[tokio::test(start_paused = true)]
    async fn a_strangers_probe_waits_neither_for_chunks_nor_for_anothers_probes() {
        for (priority, len) in [(Priority::Reader, 1_000_000), (Priority::Agreement, 1000)] {
            let pacer = flooded(1, priority, len).await;
            assert!(millis(pass_for(&pacer, stranger(2, 0), Priority::Agreement, 100)).await <= 25);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_transfer_whose_stream_stalls_keeps_its_turn() {
        let pacer = flooded(1, Priority::Reader, 16_384).await;
        let read = async {
            let mut transfer = pacer.transfer(stranger(2, 0), Priority::Reader, 1_000_000);
            for _ in 0..100 {
                transfer.piece(10_000).await;
                sleep(Duration::from_millis(15)).await;
            }
        };
        assert!(millis(read).await < 4000);
    }

    /// Once it could receive only as fast as its share of that uplink, and its copies timed out.
    #[tokio::test(start_paused = true)]
    async fn a_node_whose_uplink_is_full_of_small_packets_receives_a_copy_in_seconds() {
        let (upload, download) = Pacer::both(Some(10_000), None);
        let busy = upload.clone();
        tokio::spawn(async move { pass(&busy, Priority::Reader, usize::MAX).await });
        tokio::spawn(async move {
            loop {
                upload.count_packets(1200);
                sleep(Duration::from_millis(100)).await;
            }
        });
        sleep(Duration::from_secs(20)).await;
        let took = millis(pass(&download, Priority::Urgent, 16_000)).await;
        assert!(took < 3000, "{took} ms");
    }

    const RATE: usize = 100_000;
    const WINDOW: usize = RATE / 8;

    fn download() -> Pacer {
        Pacer::new(Some(RATE as u64)).receiving(WINDOW as u32)
    }

    /// Three gateways each begin so many uploads at once, every six seconds for two minutes. They give each
    /// up after a second, as four other holders have it by then. Beside them one upload never ends.
    async fn assert_kept_beside_abandoned(uploads: usize) {
        const LEN: usize = 256 * 1024;
        let (pacer, mut arrived) = (download(), 0);
        let endless = pacer.clone();
        tokio::spawn(async move { pass(&endless, Priority::Urgent, usize::MAX).await });
        let upload = async |source| {
            let mut transfer = pacer.transfer(stranger(source, 0), Priority::Reader, LEN);
            let mut read = 0;
            let reading = async {
                loop {
                    read += transfer.piece(LEN - read).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(1), reading).await.ok();
            read + WINDOW
        };
        for _ in 0..20 {
            arrived += join_all([1, 2, 3].repeat(uploads).into_iter().map(&upload))
                .await
                .iter()
                .sum::<usize>();
            sleep(Duration::from_secs(5)).await;
        }
        let rate = (arrived + pacer.tally().urgent as usize) / 120;
        assert!(rate <= RATE, "the limit is passed: {rate}");
        assert!(rate > RATE / 10 * 9, "the limit is not used: {rate}");
    }

    /// As in the outside check's `limits`.
    #[tokio::test(start_paused = true)]
    async fn uploads_that_are_given_up_count_against_a_download_limit() {
        assert_kept_beside_abandoned(8).await;
    }

    /// Open: journal/bugs/abandoned-uploads-pass-the-limit.md. Their windows alone are over the limit.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the limit is passed")]
    async fn a_download_limit_holds_however_many_uploads_are_given_up() {
        assert_kept_beside_abandoned(24).await;
    }

    /// Open as well. Seven a second would fit the limit, but they come 42 at once, and 32 are made up for.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the limit is passed")]
    async fn a_download_limit_holds_although_uploads_are_given_up_in_large_bursts() {
        assert_kept_beside_abandoned(14).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_source_that_gives_up_all_it_announces_takes_only_its_share_and_not_for_long() {
        let pacer = download();
        let flood = async {
            for key in (0..=u8::MAX).cycle() {
                drop(pacer.transfer(stranger(1, key), Priority::Reader, 1_000_000));
                sleep(Duration::from_millis(1)).await;
            }
        };
        let others = async {
            sleep(Duration::from_secs(10)).await;
            assert!(millis(pass_for(&pacer, stranger(2, 0), Priority::Agreement, 100)).await <= 25);
            millis(pass_for(&pacer, stranger(2, 0), Priority::Reader, 10 * RATE)).await
        };
        tokio::select! {
            biased;
            took = others => assert!(took < 22_000, "{took} ms"),
            () = flood => unreachable!(),
        }
        sleep(MAX_UNREAD + Duration::from_secs(1)).await;
        assert!(millis(pass_for(&pacer, stranger(1, 0), Priority::Reader, RATE)).await < 1100);
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_that_are_only_announced_cost_what_has_arrived() {
        let pacer = download();
        for priority in [Priority::Agreement, Priority::Reader, Priority::Urgent].repeat(32) {
            drop(pacer.transfer(stranger(1, 0), priority, 1_000_000).backed_by(&|_| 50));
        }
        let took = millis(pass(&pacer, Priority::Urgent, RATE)).await;
        assert!(took < 1200, "{took} ms");
    }

    /// Tells `limited` of `packets` in all, ten times a second for a minute, beside an endless transfer through `busy`.
    /// Gives the rates of that transfer and of the packets.
    async fn rates_beside(limited: &Pacer, busy: Pacer, packets: fn(u64, u64) -> u64) -> [u64; 2] {
        let (endless, mut counted) = (busy.clone(), 0);
        tokio::spawn(async move {
            loop {
                pass(&endless, Priority::Urgent, 100_000).await;
                sleep(Duration::from_millis(10)).await;
            }
        });
        for tick in 1..=600 {
            sleep(Duration::from_millis(100)).await;
            let all = packets(tick, busy.tally().urgent);
            limited.count_packets(all - std::mem::replace(&mut counted, all));
        }
        [busy.tally().urgent / 60, counted / 60]
    }

    #[tokio::test(start_paused = true)]
    async fn keep_alives_and_packets_sent_again_count_against_a_limit() {
        let (upload, _) = Pacer::both(Some(100_000), None);
        let packets = |tick, sent| 2_000 * tick + sent / 4 * 5;
        let [_, rate] = rates_beside(&upload, upload.clone(), packets).await;
        assert!((95_000..101_000).contains(&rate), "{rate}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_waits_until_its_acknowledgments_fit_the_upload_limit() {
        let (upload, download) = Pacer::both(Some(100_000), None);
        let [_, rate] = rates_beside(&upload, download, |_, fetched| fetched / 30).await;
        assert!((90_000..102_000).contains(&rate), "{rate}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_packets_leaves_transfers_half_of_a_limit_and_idle_time_makes_up_for_it() {
        let (upload, download) = Pacer::both(None, Some(100_000));
        for (busy, expected) in [(&download, 4000..4300), (&upload, 490..530)] {
            download.count_packets(1 << 40);
            let took = millis(pass(busy, Priority::Urgent, 200_000)).await;
            assert!(expected.contains(&took), "{took} ms");
        }
        sleep(MAX_OWED).await;
        download.count_packets(0);
        assert!(millis(pass(&download, Priority::Urgent, 200_000)).await < 2150);
    }

    #[tokio::test(start_paused = true)]
    async fn chunks_for_ten_sources_end_one_by_one() {
        let pacer = Pacer::new(Some(20_000));
        let read =
            |source| millis(pass_for(&pacer, stranger(source, 0), Priority::Reader, 100_000));
        for (ahead, took) in (0..).zip(join_all((1..=10).map(read)).await) {
            assert!(took < (ahead + 1) * 5300, "{took} ms behind {ahead}");
        }
    }
}
