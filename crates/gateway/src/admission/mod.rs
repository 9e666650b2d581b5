//! Admission: which reads go to the network, in what order, and who is refused while something is short.
//!
//! Only a read that the cache cannot answer comes here. It passes four parts:
//!
//! | | |
//! |---|---|
//! | [`usage`] | counts what each address asks for. That gives a read its class, and its *rank*: how heavy its reader is. |
//! | [`patience`] | says how long a wait is too long. A request that would wait longer is refused at its first read, before any work. |
//! | [`queue`] | holds the reads that were admitted, the lightest readers' first. |
//! | [`window`] | lets as many of them be under way as the measured delay allows. |
//!
//! A request waits only for readers who are about as heavy or lighter, so the heaviest are refused first, and nobody
//! is while there is no queue. A request that has been admitted is never refused a later read.
//! `journal/people-first.md` has the reasons.

mod patience;
mod queue;
mod usage;
mod visit;
mod window;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use sectionstore_client::{ChunkSource, Class, Error};
use sectionstore_protocol::Address;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use self::patience::Patience;
use self::queue::{Load, Queue};
use self::usage::{Flow, Kind, Rank, Usage};
use self::visit::Stage;
pub(crate) use self::visit::Visit;
pub(crate) use self::window::QUIET_BYTES_PER_NODE;
use self::window::{LATE, Lane, Window};
use crate::budget::Budget;
use crate::metrics::Metrics;

/// What any read counts as, since a small one still costs a call and a seek.
const LEAST_BYTES: usize = 64 * 1024;
/// Nobody is refused beside fewer reads than this. A browser or a mirror has no more, and waits for them anyway.
const FEW_READS: usize = 32;
/// Only a newcomer may wait behind more than this part of the memory. Waiting reads have borrowed theirs, and people must
/// still find some. The second holds once much is in use, as when many requests wait for each read.
const MEMORY_PARTS: (usize, usize) = (6, 32);
/// About a round trip.
const LOOK_FOR_QUIET_EVERY: Duration = Duration::from_millis(50);

/// Why a request is not served now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{shortage}{}: try again in {} s", if *.is_heavy { ", so the heaviest readers wait" } else { "" }, self.seconds())]
pub(crate) struct Refusal {
    pub shortage: Shortage,
    /// Whether lighter readers are still served.
    pub is_heavy: bool,
    /// How long the shortage would last if nobody asked for more.
    pub wait: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Shortage {
    #[error("the gateway's processor or link is at its capacity")]
    Gateway,
    #[error("the gateway's memory for responses is at its capacity")]
    Memory,
    #[error("the links of the volunteers' computers are at their capacity")]
    Nodes,
    #[error("the volunteers' allowances of traffic are running short")]
    Allowances,
}

impl Refusal {
    /// For `Retry-After`.
    pub fn seconds(&self) -> u64 {
        (self.wait.as_secs_f64().ceil() as u64).max(1)
    }
}

/// One read's claim to the network.
#[derive(Clone, Copy)]
pub(crate) struct Ticket {
    pub class: Class,
    flow: Flow,
    bytes: usize,
    /// What it counts as against its reader.
    counted_bytes: usize,
}

/// What the metrics and the network's page show.
pub(crate) struct Figures {
    /// The addresses that have been refused as heavy within the last minute.
    pub held_back: usize,
    /// Whether people are refused too.
    pub is_overloaded: bool,
    pub queued_bytes: usize,
}

pub(crate) struct Gate {
    state: Mutex<State>,
    /// Whether any read waits. Cached answers ask this, and must take no lock.
    has_queue: AtomicBool,
    network: Arc<dyn ChunkSource>,
    budget: Arc<Budget>,
    metrics: Arc<Metrics>,
}

struct State {
    usage: Usage,
    patience: Patience,
    queue: Queue,
    window: Window,
}

impl Gate {
    pub fn new(network: Arc<dyn ChunkSource>, budget: Arc<Budget>, metrics: Arc<Metrics>) -> Self {
        let mut window = Window::new(budget.clone());
        window.note_delay(network.delay(), false, false);
        let (usage, patience, queue) = (Usage::new(), Patience::new(), Queue::default());
        let state = Mutex::new(State { usage, patience, queue, window });
        Self { state, has_queue: false.into(), network, budget, metrics }
    }

    /// Counts a read of about `len` bytes for the [`Visit`] that asks. If that is refused, this ends with it.
    pub async fn ask(&self, len: u32) -> Ticket {
        let ticket = self.ticket(Visit::current(), len);
        self.admit(ticket);
        Visit::unless_refused().await;
        ticket
    }

    /// Makes the rest of the current request bulk, and judges it anew.
    pub async fn ask_for_bulk(&self) {
        Visit::change(|visit| *visit = Visit { is_marked: true, stage: Stage::New, ..*visit });
        self.ask(0).await;
    }

    /// For a read that nobody waits for.
    pub fn ask_in_background(&self, len: u32) -> Ticket {
        let ticket = self.ticket(Visit::BACKGROUND, len);
        self.admit(ticket);
        ticket
    }

    /// What such a read would be for `visit`. This counts nothing.
    pub fn ticket(&self, visit: Visit, len: u32) -> Ticket {
        let bytes = LEAST_BYTES.max(len as usize);
        let counted_bytes = bytes.max(visit.stands_for_bytes);
        let kind = match visit.stage {
            _ if visit.is_marked => Kind::Marked,
            Stage::Body => Kind::Rest,
            _ if counted_bytes == LEAST_BYTES => Kind::Small,
            _ => Kind::Record,
        };
        let flow = Flow { source: visit.source, kind };
        Ticket { class: self.state().usage.class(flow), flow, bytes, counted_bytes }
    }

    /// Whether a read with `ticket` would get its turn well before one with `other`.
    pub fn would_overtake(&self, ticket: Ticket, other: Ticket) -> bool {
        let state = self.state();
        state.rank(ticket).is_far_lighter_than(state.rank(other))
    }

    fn admit(&self, ticket: Ticket) {
        let mut state = self.state();
        let is_short = !state.queue.is_empty() || !state.window.is_quiet();
        state.usage.count(ticket.flow, ticket.counted_bytes, is_short);
        let rank = state.rank(ticket);
        state.queue.rerank(ticket.flow, rank);
        if ticket.flow.kind.opens() {
            let is_newcomer = state.usage.is_newcomer(ticket.flow, ticket.counted_bytes);
            let waits = [Rank::ONE_RECORD, Rank::HEAVIEST_LIGHT].map(|rank| state.wait(rank, true));
            let queued_bytes = state.queue.ahead_of(Rank::HEAVIEST_LIGHT).bytes;
            state.patience.note_asked(is_newcomer.then_some(ticket.bytes), waits, queued_bytes);
        }
        if ticket.flow.source.is_some() && Visit::current().stage == Stage::New {
            let refusal = self.judge(&mut state, ticket, rank);
            drop(state);
            match refusal {
                Some(refusal) => self.refuse(refusal),
                None => Visit::change(|visit| visit.stage = Stage::Admitted),
            }
        }
    }

    fn judge(&self, state: &mut State, ticket: Ticket, rank: Rank) -> Option<Refusal> {
        let (is_heavy, is_bulk) = (rank.lane() == Lane::Heavy, ticket.class == Class::Bulk);
        if let Some(wait) = is_bulk.then(|| self.network.traffic_left().bulk_wait).flatten() {
            return Some(Refusal { shortage: Shortage::Allowances, is_heavy, wait });
        }
        let is_shared = state.usage.has_others(ticket.flow.source);
        let (ahead, wait) = (state.queue.ahead_of(rank), state.wait(rank, is_shared));
        let reads = ahead.reads + state.window.opening_reads();
        let is_newcomer = state.usage.is_newcomer(ticket.flow, ticket.counted_bytes);
        let part = if self.budget.is_crowded() { MEMORY_PARTS.1 } else { MEMORY_PARTS.0 };
        let (shortage, is_heavy) =
            if reads < FEW_READS || wait.is_zero() && ahead == Load::default() {
                return None;
            } else if (is_heavy || !is_newcomer) && ahead.bytes > self.budget.bytes() / part {
                (state.window.shortage(self.network.lag()), true)
            } else if wait > state.patience.of(rank.lane(), is_newcomer, is_shared) {
                (state.window.shortage(self.network.lag()), is_heavy)
            } else if reads > self.budget.leases_in_half(0) {
                (Shortage::Memory, is_heavy)
            } else {
                return None;
            };
        if Visit::current().is_popular && (!is_heavy || state.patience.grants_favour()) {
            return None;
        }
        if !is_heavy {
            state.patience.note_refused();
        }
        Some(Refusal { shortage, is_heavy, wait })
    }

    /// The nodes have nothing left for the current request's bulk. Before its headers, it then ends here.
    pub async fn refuse_for_allowances(&self, wait: Duration) {
        if matches!(Visit::current().stage, Stage::New | Stage::Admitted) {
            self.refuse(Refusal { shortage: Shortage::Allowances, is_heavy: true, wait });
        }
        Visit::unless_refused().await;
    }

    fn refuse(&self, refusal: Refusal) {
        Visit::change(|visit| visit.stage = Stage::Refused(refusal));
        self.metrics.observe_refusal(refusal);
        if let Some(source) = Visit::current().source.filter(|_| refusal.is_heavy) {
            self.state().usage.note_held_back(source, refusal.shortage);
        }
    }

    /// Runs `read` in its turn.
    pub async fn fetch<T, E>(
        &self,
        ticket: Ticket,
        read: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut turn = self.join_queue(ticket);
        let lane = (&mut turn.granted).await.expect("the queue keeps a read until its turn");
        turn.began = Some((lane, Instant::now()));
        let mut read = std::pin::pin!(read);
        let result = match timeout(LATE, &mut read).await {
            Ok(result) => result,
            Err(_) => {
                turn.late_in = Some(self.change(|state| {
                    // One browser's downloads may all have begun as light.
                    let late_in =
                        if state.usage.has_drawn_much(ticket.flow) { Lane::Heavy } else { lane };
                    state.window.note_late((lane, late_in), ticket.bytes);
                    late_in
                }));
                read.await
            }
        };
        turn.has_arrived = result.is_ok();
        result
    }

    fn join_queue(&self, ticket: Ticket) -> Turn<'_> {
        let (grant, granted) = oneshot::channel();
        let number = self.change(|state| {
            let rank = state.rank(ticket);
            state.queue.push(ticket.flow, rank, ticket.bytes, grant)
        });
        let (began, late_in, has_arrived) = Default::default();
        Turn { gate: self, ticket, number, granted, began, late_in, has_arrived }
    }

    /// Makes a `change`, and then gives as many reads their turns as there is room for.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state();
        let result = change(&mut state);
        while let Some(lane) = state.next_lane() {
            let (flow, bytes, grant) = state.queue.pop(lane).expect("a read waits there");
            state.window.enter(lane, bytes, flow.kind.opens());
            grant.send(lane).expect("a read leaves the queue before it is dropped");
        }
        self.has_queue.store(!state.queue.is_empty(), Relaxed);
        result
    }

    /// Whether reads have to wait.
    pub fn has_queue(&self) -> bool {
        self.has_queue.load(Relaxed)
    }

    /// Waits until the network has little else to do for us, and has traffic to spare. Reads that nobody waits for
    /// begin only then.
    pub async fn until_quiet(&self) {
        while self.has_queue()
            || !self.state().window.is_quiet()
            || self.network.traffic_left().bulk_wait.is_some()
        {
            sleep(LOOK_FOR_QUIET_EVERY).await;
        }
    }

    pub fn figures(&self) -> Figures {
        let state = self.state();
        Figures {
            held_back: state.usage.held_back(),
            is_overloaded: state.patience.has_refused_people(),
            queued_bytes: state.queue.bytes(),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

impl State {
    fn rank(&self, ticket: Ticket) -> Rank {
        let rank = self.usage.rank(ticket.flow);
        match (ticket.class, ticket.flow.kind) {
            (Class::Bulk, _) => rank.of_bulk(),
            // People then share the gateway in the order in which they came, or some would wait for long.
            _ if self.patience.is_worn_out() && rank.lane() == Lane::Light => Rank::HEAVIEST_LIGHT,
            (Class::Person, kind) => rank.of_person(kind),
        }
    }

    /// How long a read of this `rank` would wait for its turn.
    fn wait(&self, rank: Rank, is_shared: bool) -> Duration {
        self.window.wait(rank.lane(), self.queue.ahead_of(rank).bytes, is_shared)
    }

    /// Whether heavy reads wait, and must leave room for others.
    fn holds_heavy_reads_back(&self) -> bool {
        self.queue.first(Lane::Heavy).is_some_and(|flow| self.usage.has_others(flow.source))
    }

    /// Whose turn it is, if there is room.
    fn next_lane(&self) -> Option<Lane> {
        let is_barred = |lane| {
            lane == Lane::Heavy && self.holds_heavy_reads_back() && self.window.has_heavy_backlog()
        };
        let waits = |lane: &Lane| self.queue.first(*lane).is_some() && !is_barred(*lane);
        let mut waiting = [Lane::Light, Lane::Heavy].into_iter().filter(waits);
        waiting.clone().find(|lane| self.window.is_owed(*lane)).or_else(|| {
            let lane = waiting.next()?;
            self.window.has_room(lane, self.holds_heavy_reads_back()).then_some(lane)
        })
    }
}

/// A read's place in the queue and then in the window, until this is dropped.
struct Turn<'a> {
    gate: &'a Gate,
    ticket: Ticket,
    number: u64,
    granted: oneshot::Receiver<Lane>,
    began: Option<(Lane, Instant)>,
    late_in: Option<Lane>,
    has_arrived: bool,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let (Ticket { flow, bytes, .. }, delay) = (self.ticket, self.gate.network.delay());
        self.gate.change(|state| {
            let unused = || Some((self.granted.try_recv().ok()?, Instant::now()));
            let Some((lane, began)) = self.began.or_else(unused) else {
                return state.queue.remove(flow, self.number);
            };
            state.window.leave(
                self.late_in.unwrap_or(lane),
                bytes,
                flow.kind.opens(),
                self.late_in.is_some(),
            );
            if self.has_arrived {
                state.window.note_arrival(lane, bytes, began.elapsed());
                let is_beside_people = state.holds_heavy_reads_back();
                state.window.note_delay(delay, is_beside_people, state.patience.is_worn_out());
                state.window.note_lag(self.gate.network.lag());
                state.patience.note_served(bytes);
            }
        });
    }
}

/// The network without the cache, for bulk reads of the gateway's own.
pub(crate) struct Background(pub Arc<Gate>);

impl ChunkSource for Background {
    fn chunk_bytes(&self) -> usize {
        self.0.network.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        let Self(gate) = self;
        let read = async move { gate.network.read_as(Class::Bulk, address, range, len).await };
        Box::pin(async move { gate.fetch(gate.ask_in_background(len), read).await })
    }
}

#[cfg(test)]
mod tests;
