//! Sharing the processor among addresses.
//!
//! The runtime gives each connection a turn, so an address with 1,000 connections would get 1,000 turns for
//! another reader's one. Here each address has a few places in the runtime's queue, and its other
//! connections wait for those. Nothing is refused, and an address that is alone still gets every core.
//!
//! A connection wakes itself after each piece of a response. It then goes on within its turn. Otherwise a record
//! would pass through the runtime's queue 64 times, and wake another thread each time.

use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Instant;

use sectionstore_protocol::io::Source;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};

/// Addresses are hashed to so many queues, as in stochastic fair queueing. So the table never grows, and one
/// reader in so many shares a crawler's queue.
const QUEUES: usize = 1 << 14;
/// After so much work for an address, one of its places goes to the back of the runtime's queue. Doing so
/// for every small answer would cost a call to the kernel each time.
const QUANTUM_NANOS: u64 = 200_000;
/// With one, a thread would idle while a place is handed on.
const PLACES_PER_THREAD: usize = 2;

pub(crate) struct Processor {
    queues: Vec<Queue>,
    hasher: RandomState,
}

struct Queue {
    places: Semaphore,
    worked_nanos: AtomicU64,
}

/// Whom one connection's work is charged to.
pub(crate) struct Account<'a> {
    processor: &'a Processor,
    queue: AtomicUsize,
}

/// What wakes a connection's work. It troubles the runtime only if that work is waiting.
#[derive(Default)]
struct Bell(Notify);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Processor {
    pub fn new() -> Self {
        let places = PLACES_PER_THREAD * Handle::current().metrics().num_workers();
        let queue = |_| Queue { places: Semaphore::new(places), worked_nanos: 0.into() };
        Self { queues: (0..QUEUES).map(queue).collect(), hasher: RandomState::new() }
    }

    pub fn account(&self, source: Source) -> Account<'_> {
        Account { processor: self, queue: self.queue_of(source).into() }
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

    /// Does `work`, which has a place only while it runs, and none while it waits.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let (mut work, bell) = (pin!(work), Arc::new(Bell::default()));
        let waker = Waker::from(bell.clone());
        loop {
            let Queue { places, worked_nanos } = &self.processor.queues[self.queue.load(Relaxed)];
            let place = places.acquire().await;
            if worked_nanos.load(Relaxed) >= QUANTUM_NANOS {
                worked_nanos.store(0, Relaxed);
                tokio::task::yield_now().await;
            }
            let began = Instant::now();
            let polled = work.as_mut().poll(&mut Context::from_waker(&waker));
            worked_nanos.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
            drop(place);
            match polled {
                Poll::Ready(done) => return done,
                Poll::Pending => bell.0.notified().await,
            }
        }
    }
}

#[tokio::test]
async fn a_thousand_connections_of_one_address_get_few_more_turns_than_one_of_another() {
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
async fn work_that_wakes_itself_goes_on_without_the_runtime_until_its_turn_is_over() {
    let processor = Processor::new();
    let account = processor.account(Source::of(None));
    let (mut polls, mut turns) = (0, 0);
    let mut run = pin!(account.run(std::future::poll_fn(|cx| {
        polls += 1;
        // So a slow machine ends a turn early only if it stalls within one poll.
        let worked = &processor.queues[account.queue.load(Relaxed)].worked_nanos;
        let before = if polls % 20 == 0 { QUANTUM_NANOS } else { 0 };
        worked.store(before, Relaxed);
        cx.waker().wake_by_ref();
        if polls == 100 { Poll::Ready(()) } else { Poll::Pending }
    })));
    std::future::poll_fn(|cx| {
        turns += 1;
        run.as_mut().poll(cx)
    })
    .await;
    assert!((5..50).contains(&turns), "100 polls took {turns} turns");
}
