//! Sharing the processor among addresses.
//!
//! The runtime gives each connection a turn, so an address with 1,000 connections would get 1,000 turns for
//! another reader's one. Here each address has a few places in the runtime's queue, and its other
//! connections wait for those. Nothing is refused, and an address that is alone still gets every core.
//!
//! All addresses that the gate has just refused as heavy count as one. Refusing them takes time too, and a person's
//! record would otherwise wait for each of them once for each of its pieces.

use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures_util::{pending, poll};
use sectionstore_protocol::io::Source;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

/// Addresses are hashed to so many queues, as in stochastic fair queueing. So the table never grows, and one
/// reader in so many shares a crawler's queue.
const QUEUES: usize = 1 << 14;
/// After so much work for an address, one of its places goes to the back of the runtime's queue. Doing so
/// for every small answer would cost a call to the kernel each time.
const QUANTUM_NANOS: u64 = 200_000;
/// With one, a thread would idle while a place is handed on.
const PLACES_PER_THREAD: usize = 2;
/// An address has its own places again this long after its last refusal.
const HELD_BACK_FOR: Duration = Duration::from_secs(2);
/// If those who are held back wait longer for a place, the processor has no time to serve them all.
const LONGEST_WAIT: Duration = Duration::from_millis(25);

/// In the extensions of a request that is held back, and has waited too long for the processor.
#[derive(Clone, Copy)]
pub(crate) struct Behind;

pub(crate) struct Processor {
    queues: Vec<Queue>,
    held_back: Queue,
    hasher: RandomState,
    began: Instant,
}

struct Queue {
    places: Semaphore,
    worked_nanos: AtomicU64,
    /// From the processor's beginning, or 0.
    held_back_until_millis: AtomicU64,
}

/// Whom one connection's work is charged to.
pub(crate) struct Account<'a> {
    processor: &'a Processor,
    queue: AtomicUsize,
    is_behind: AtomicBool,
}

impl Processor {
    pub fn new() -> Self {
        let places = PLACES_PER_THREAD * Handle::current().metrics().num_workers();
        let queue = |_| Queue {
            places: Semaphore::new(places),
            worked_nanos: 0.into(),
            held_back_until_millis: 0.into(),
        };
        Self {
            queues: (0..QUEUES).map(queue).collect(),
            held_back: queue(0),
            hasher: RandomState::new(),
            began: Instant::now(),
        }
    }

    pub fn account(&self, source: Source) -> Account<'_> {
        Account { processor: self, queue: self.queue_of(source).into(), is_behind: false.into() }
    }

    fn queue_of(&self, source: Source) -> usize {
        self.hasher.hash_one(source) as usize % QUEUES
    }
}

impl Account<'_> {
    /// A proxy's connection carries one reader after another.
    pub fn charge_to(&self, source: Source) {
        self.queue.store(self.processor.queue_of(source), Relaxed);
    }

    /// Its reader has been refused as heavy.
    pub fn hold_back(&self) {
        let until = self.processor.began.elapsed() + HELD_BACK_FOR;
        self.own_queue().held_back_until_millis.store(until.as_millis() as u64, Relaxed);
    }

    pub fn behind(&self) -> Option<Behind> {
        self.is_behind.load(Relaxed).then_some(Behind)
    }

    fn own_queue(&self) -> &Queue {
        &self.processor.queues[self.queue.load(Relaxed)]
    }

    /// The time, if it is held back. Others do not pay for a look at the clock.
    fn now_if_held_back(&self) -> Option<Instant> {
        let until = Duration::from_millis(self.own_queue().held_back_until_millis.load(Relaxed));
        (!until.is_zero()).then(Instant::now).filter(|now| *now < self.processor.began + until)
    }

    /// Does `work`, which has a place only while it runs, and none while it waits.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let held_since = self.now_if_held_back();
            let Queue { places, worked_nanos, .. } =
                if held_since.is_some() { &self.processor.held_back } else { self.own_queue() };
            let place = places.acquire().await;
            if worked_nanos.load(Relaxed) >= QUANTUM_NANOS {
                worked_nanos.store(0, Relaxed);
                tokio::task::yield_now().await;
            }
            let began = Instant::now();
            self.is_behind
                .store(held_since.is_some_and(|since| began - since > LONGEST_WAIT), Relaxed);
            let polled = poll!(&mut work);
            worked_nanos.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
            drop(place);
            match polled {
                Poll::Ready(done) => return done,
                Poll::Pending => pending!(),
            }
        }
    }
}

#[tokio::test]
async fn a_thousand_connections_of_one_address_get_few_more_turns_than_one_of_another() {
    use std::sync::Arc;

    let (processor, turns) = (Arc::new(Processor::new()), Arc::new(AtomicUsize::new(0)));
    let mut sources = (1..).map(|last| Source::of(Some([10, 0, last, 1].into())));
    let crawler = sources.next().unwrap();
    let reader = sources.find(|it| processor.queue_of(*it) != processor.queue_of(crawler)).unwrap();
    let connect = |source| {
        let (processor, turns) = (processor.clone(), turns.clone());
        let work = async move {
            for _ in 0..10 {
                std::thread::sleep(std::time::Duration::from_nanos(QUANTUM_NANOS));
                turns.fetch_add(1, Relaxed);
                tokio::task::yield_now().await;
            }
        };
        tokio::spawn(async move { processor.account(source).run(work).await })
    };
    let _crawl = Vec::from_iter((0..1000).map(|_| connect(crawler)));
    connect(reader).await.unwrap();
    assert!(turns.load(Relaxed) < 200, "the reader's ten turns took {turns:?}");
}

#[tokio::test]
async fn a_thousand_addresses_that_are_held_back_get_few_more_turns_than_one_that_is_not() {
    use std::sync::Arc;

    let (processor, turns) = (Arc::new(Processor::new()), Arc::new(AtomicUsize::new(0)));
    let mut sources = (1..).map(|n| Source::of(Some(std::net::Ipv4Addr::from_bits(n << 8).into())));
    let reader = sources.next().unwrap();
    let crawlers = sources.filter(|it| processor.queue_of(*it) != processor.queue_of(reader));
    let connect = |source| {
        let (processor, turns) = (processor.clone(), turns.clone());
        tokio::spawn(async move {
            let account = processor.account(source);
            let take_turns = async {
                let mut was_behind = false;
                for _ in 0..10 {
                    std::thread::sleep(Duration::from_nanos(QUANTUM_NANOS));
                    turns.fetch_add(1, Relaxed);
                    was_behind |= account.behind().is_some();
                    if source != reader {
                        account.hold_back();
                    }
                    tokio::task::yield_now().await;
                }
                was_behind
            };
            account.run(take_turns).await
        })
    };
    let mut crawl = Vec::from_iter(crawlers.take(1000).map(connect));
    // Each has its first turn before it is refused.
    assert!(!connect(reader).await.unwrap());
    assert!(turns.load(Relaxed) < 2000, "the reader's ten turns took {turns:?}");
    assert!(crawl.pop().unwrap().await.unwrap());
}
