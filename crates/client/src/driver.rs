//! The one task that owns the protocol's client, and gives it sockets, time and a disk.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::FutureExt;
use sectionstore_net::{Incoming, Reports};
use sectionstore_protocol::client::{BEHIND, Client as Machine, OpId, OpOutcome, Saved};
use sectionstore_protocol::io::{CallId, CallResult, NetOp, Progress};
use sectionstore_protocol::lookup::{Directions, LookupError};
use sectionstore_protocol::map::{Correction, Fork, Map};
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::wire::{Call, Refusal, Reply, Response, verify_ahead};
use sectionstore_protocol::{Address, Notices, Peer, Time};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{JoinSet, unconstrained};
use tokio::time::{Instant, sleep_until, timeout_at};
use tracing::{info, warn};

use crate::Error;
use crate::client::entropy;
use crate::endpoints::Endpoints;
use crate::lag::Gauge;
use crate::map_file::MapFile;
use crate::proofs::ProofLog;
use crate::traffic::Traffic;

/// A client that is killed must verify again what it learnt in this time, and no more.
const SAVE_EVERY: Duration = Duration::from_secs(10);

/// A write is saved at four holders. Waiting this long for the fifth spares the network a repair.
const LINGER: Duration = Duration::from_secs(2);

/// Reports of progress that may wait: a quarter of a second's, at 250 reads a second.
const REPORTS: usize = 4096;

/// Something to do on the driver's task. Each waiting future queues at most two of them.
pub(crate) type Command = Box<dyn FnOnce(&mut Driver) + Send>;

/// Work that can be cancelled.
#[derive(Clone, Copy)]
pub(crate) enum CancellableWork {
    Op(OpId),
    Call(CallId),
}

pub(crate) struct Driver {
    pub machine: Machine,
    pub endpoints: Endpoints,
    /// The latest [`ChunkSource::delay`](crate::ChunkSource::delay), for those who cannot wait for this task.
    pub delay_micros: Arc<AtomicU64>,
    pub gauge: Gauge,
    pub traffic: Traffic,
    notices: watch::Receiver<Notices>,
    takedowns: Takedowns,
    /// The questions to stable contacts that are under way.
    asking: JoinSet<Directions>,
    proofs: ProofLog,
    epoch: Instant,
    ops: HashMap<OpId, oneshot::Sender<OpOutcome>>,
    calls: HashMap<CallId, oneshot::Sender<CallResult>>,
    reports: (Reports, mpsc::Receiver<(CallId, Progress)>),
    /// Counts down from the top, as the machine's own calls count up.
    last_call: u64,
    map_file: Option<MapFile>,
    /// Whether its notices have one of the root's or the steward's that no node has taken. Any client of a
    /// saved map would deliver that unasked, and without its lists.
    pub has_undelivered_notice: bool,
    saved_proof_bytes: u64,
    saved_alarms: usize,
    /// Notices or an alarm, which come without proofs.
    has_unsaved_news: bool,
    /// Gives the map with what other processes have saved, and whether that is on the disk.
    saving: JoinSet<(Saved, Result<(), Error>)>,
    has_failed_to_save: bool,
    /// The records of the newest versions in the map on disk.
    saved_heads: HashSet<Address>,
    /// Those who wait for the save under way, and for one that has yet to begin.
    awaiting_save: [Vec<oneshot::Sender<bool>>; 2],
    /// Those who wait for the receipts of some chunks, each with the chunks that are left.
    pub awaiting_receipts: Vec<(HashSet<Address>, oneshot::Sender<()>)>,
    closing: bool,
}

impl Driver {
    /// `machine` must have been made at time zero.
    pub fn new(
        machine: Machine,
        endpoints: Endpoints,
        proofs: ProofLog,
        map_file: Option<MapFile>,
    ) -> Self {
        Self {
            saved_heads: heads(machine.map()),
            machine,
            notices: endpoints.any().notices(),
            takedowns: Takedowns::default(),
            asking: JoinSet::new(),
            endpoints,
            delay_micros: Arc::default(),
            gauge: Gauge::default(),
            traffic: Traffic::default(),
            proofs,
            epoch: Instant::now(),
            ops: HashMap::new(),
            calls: HashMap::new(),
            reports: mpsc::channel(REPORTS),
            last_call: u64::MAX,
            map_file,
            has_undelivered_notice: false,
            saved_proof_bytes: 0,
            saved_alarms: 0,
            has_unsaved_news: false,
            saving: JoinSet::new(),
            has_failed_to_save: false,
            awaiting_save: Default::default(),
            awaiting_receipts: Vec::new(),
            closing: false,
        }
    }

    /// Runs until it is closed or every sender is gone. `commands` closes only at the very end.
    pub async fn run(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let mut next_save = self.epoch + SAVE_EVERY;
        let mut timer = pin!(sleep_until(next_save));
        while !self.closing {
            // Another thread is no help without a core for it, and would dial its nodes anew.
            let has_cores = self.gauge.lag.get() < BEHIND;
            self.endpoints
                .grow(Instant::now(), || Some(entropy().ok().filter(|_| has_cores)?.into()));
            self.machine.set_time_asleep(sectionstore_os::time_asleep());
            self.flush();
            // An alarm cannot be learnt again.
            let alarms = self.machine.map().forks().count();
            if self.saving.is_empty() && std::mem::replace(&mut self.saved_alarms, alarms) < alarms
            {
                self.has_unsaved_news = true;
                self.save();
            }
            if !self.awaiting_save[1].is_empty() {
                self.save();
            }
            let timeout = self.machine.poll_timeout().map(|time| self.epoch + time.0);
            // Setting a timer may wake the thread that watches them all.
            let look = self.gauge.due(Instant::now(), !self.ops.is_empty());
            let deadline = timeout.into_iter().chain(look).fold(next_save, Instant::min);
            if deadline != timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                command = commands.recv() => match command {
                    Some(command) => command(&mut self),
                    None => self.close(),
                },
                incoming = self.endpoints.next() => self.receive(incoming),
                Ok(()) = self.notices.changed() => self.follow_notices(),
                Some(answer) = self.asking.join_next() => {
                    self.follow_directions(answer.expect("asking does not panic"));
                }
                // It fails only as the runtime ends.
                Some(Ok(ended)) = self.saving.join_next() => self.end_save(ended),
                Some((id, progress)) = self.reports.1.recv() => {
                    self.machine.handle_progress(self.now(), id, progress);
                    self.take_reports();
                }
                () = &mut timer => {
                    self.take_results();
                    let waited = || self.endpoints.lag().max(self.machine.delay());
                    self.gauge.look(Instant::now(), waited);
                    self.machine.set_lag(self.gauge.lag.get());
                    self.machine.handle_timeout(self.now());
                    if next_save <= Instant::now() {
                        next_save = Instant::now() + SAVE_EVERY;
                        self.save();
                    }
                }
            }
        }
        self.finish().await;
    }

    async fn finish(mut self) {
        for (id, _) in self.ops.drain() {
            self.machine.cancel(id);
        }
        self.flush();
        let deadline = Instant::now() + LINGER;
        while self.machine.has_stragglers()
            && let Ok(incoming) = timeout_at(deadline, self.endpoints.next()).await
        {
            self.receive(incoming);
            self.flush();
        }
        if let Some(Ok(ended)) = self.saving.join_next().await {
            self.end_save(ended);
        }
        self.save();
        if let (Some(Ok((_, Err(cause)))), ()) =
            tokio::join!(self.saving.join_next(), self.endpoints.close())
        {
            warn!("cannot save the map as {cause}");
        }
    }

    pub fn close(&mut self) {
        self.closing = true;
    }

    /// Starts an operation of the machine.
    pub fn start(
        &mut self,
        op: impl FnOnce(&mut Machine, Time) -> OpId,
        done: oneshot::Sender<OpOutcome>,
    ) -> CancellableWork {
        let now = self.now();
        let id = op(&mut self.machine, now);
        self.ops.insert(id, done);
        CancellableWork::Op(id)
    }

    /// Makes a call that the machine knows nothing of.
    pub fn call(
        &mut self,
        to: Peer,
        call: Call,
        timeout: Duration,
        done: oneshot::Sender<CallResult>,
    ) -> CancellableWork {
        self.last_call -= 1;
        let id = CallId(self.last_call);
        self.endpoints.execute(NetOp::Call { id, to, call, timeout });
        self.calls.insert(id, done);
        CancellableWork::Call(id)
    }

    pub fn cancel(&mut self, work: CancellableWork) {
        match work {
            CancellableWork::Op(id) if self.ops.remove(&id).is_some() => self.machine.cancel(id),
            CancellableWork::Call(id) if self.calls.remove(&id).is_some() => {
                self.endpoints.execute(NetOp::Cancel(id));
            }
            _ => {}
        }
    }

    /// The newest that any transport has learnt.
    pub fn notices(&mut self) -> &Notices {
        self.follow_notices();
        self.machine.notices()
    }

    /// The last whole lists of those.
    pub fn takedowns(&mut self) -> &Takedowns {
        self.follow_notices();
        &self.takedowns
    }

    /// Takes a stable contact's answer.
    pub fn follow_directions(&mut self, answer: Directions) {
        self.endpoints.any().learn(&answer.notices);
        self.follow_notices();
        self.machine.handle_directions(self.now(), answer);
    }

    fn follow_notices(&mut self) {
        let notices = self.notices.borrow_and_update().clone();
        self.has_unsaved_news |= notices != *self.machine.notices();
        self.machine.handle_notices(self.now(), &notices);
        self.takedowns.follow(self.machine.notices());
    }

    /// Takes those that wait now. More may come as fast as they are taken.
    fn take_reports(&mut self) {
        let now = self.now();
        for _ in 0..self.reports.1.len() {
            if let Ok((id, progress)) = self.reports.1.try_recv() {
                self.machine.handle_progress(now, id, progress);
            }
        }
    }

    /// Takes all that wait, or calls that have been answered would pass for late, and be hedged faster than the
    /// answers are taken. No call leaves meanwhile, so this ends.
    fn take_results(&mut self) {
        while let Some(incoming) = unconstrained(self.endpoints.next()).now_or_never() {
            let is_result = matches!(incoming, Incoming::Result(..));
            self.receive(incoming);
            // Nodes can send the others without end.
            if !is_result {
                break;
            }
        }
    }

    fn receive(&mut self, incoming: Incoming) {
        // A call's last report must not come after its result.
        self.take_reports();
        match incoming {
            Incoming::Result(id, result) => match self.calls.remove(&id) {
                Some(done) => answer(done, result),
                None => self.machine.handle_reply(self.now(), id, result),
            },
            Incoming::Request(id, ..) => {
                let response = Response::Refused(Refusal::NotResponsible);
                let reply = Reply { tip: Default::default(), response };
                self.endpoints.execute(NetOp::Reply { id, reply });
            }
            // Notes are for members.
            Incoming::Note(..) => {}
        }
    }

    fn flush(&mut self) {
        while let Some(contact) = self.machine.poll_contact() {
            self.asking.spawn(self.endpoints.any().ask_contact(contact, None));
        }
        while let Some(op) = self.machine.poll_net() {
            if let NetOp::Call { id, to, call, timeout } = op {
                let (verify, proofs) = (verify_ahead(&call.request), self.proofs.clone());
                let check_receipt = proofs.receipt_check(to.key, &call.request);
                let then = async move |response| {
                    check_receipt(&response);
                    verify(proofs.verify_ahead(response).await)
                };
                let is_read = call.request.read().is_some();
                let reports = is_read.then(|| self.reports.0.clone());
                self.endpoints.towards(&to.key).call(id, to, call, timeout, reports, then);
            } else {
                self.endpoints.execute(op);
            }
        }
        while let Some(chunk) = self.machine.poll_held() {
            self.awaiting_receipts.iter_mut().for_each(|(left, _)| _ = left.remove(&chunk));
        }
        let is_over = |(left, done): &mut (HashSet<_>, oneshot::Sender<_>)| {
            left.is_empty() || done.is_closed()
        };
        self.awaiting_receipts.extract_if(.., is_over).for_each(|(_, done)| answer(done, ()));
        while let Some((id, outcome)) = self.machine.poll_done() {
            // What the machine sees may be the nodes' delay too, and so counts half.
            let delay = self.endpoints.lag().max(self.machine.delay() / 2);
            self.delay_micros.store(delay.as_micros() as u64, Relaxed);
            let now = self.now();
            self.traffic.follow(|| self.machine.traffic_left(now));
            if let Some(done) = self.ops.remove(&id) {
                answer(done, outcome);
            }
        }
    }

    pub fn raise_alarm(&mut self, fork: Fork) {
        self.machine.raise_alarm(fork);
        self.has_unsaved_news = true;
    }

    pub fn begin_with(&mut self, proofs: Vec<Correction>) {
        self.machine.begin_with(proofs);
        self.has_unsaved_news = true;
    }

    /// Says whether the map on disk has the version with this `record`, or a later one. This client's map must have it.
    pub fn save_head(&mut self, record: Address, done: oneshot::Sender<bool>) {
        if self.map_file.is_none() || self.saved_heads.contains(&record) {
            return answer(done, true);
        }
        // A disk may hang for ever.
        self.awaiting_save[1].retain(|done| !done.is_closed());
        self.awaiting_save[1].push(done);
        self.has_unsaved_news = true;
    }

    /// Starts to save the map if it may have changed, unless the last save is still under way.
    fn save(&mut self) {
        if !self.saving.is_empty() {
            return;
        }
        let waiting = std::mem::take(&mut self.awaiting_save[1]);
        let proof_bytes = self.machine.stats().proof_bytes;
        if let Some(file) = self.map_file.clone()
            && !self.has_undelivered_notice
            && (proof_bytes != self.saved_proof_bytes || self.has_unsaved_news)
        {
            (self.saved_proof_bytes, self.has_unsaved_news) = (proof_bytes, false);
            self.awaiting_save[0] = waiting;
            let mut saved = self.machine.saved();
            self.saving.spawn_blocking(move || {
                let result = file.save(&mut saved);
                (saved, result)
            });
        } else {
            waiting.into_iter().for_each(|done| answer(done, false));
        }
    }

    fn end_save(&mut self, (saved, result): (Saved, Result<(), Error>)) {
        self.machine.take_alarms(&saved);
        self.awaiting_save[0].drain(..).for_each(|done| answer(done, result.is_ok()));
        match (std::mem::replace(&mut self.has_failed_to_save, result.is_err()), &result) {
            (false, Err(cause)) => warn!("cannot save the map as {cause}"),
            (true, Ok(())) => info!("the map is saved again"),
            (false, Ok(())) | (true, Err(_)) => {}
        }
        match result {
            Ok(()) => self.saved_heads = heads(saved.map()),
            Err(_) => self.has_unsaved_news = true,
        }
    }

    pub fn now(&self) -> Time {
        Time(self.epoch.elapsed())
    }

    /// Why no node has answered for `address`. A party that knows its section has other nodes to ask than the ticket's.
    pub fn silence(&self, address: &Address) -> LookupError {
        let section = self.machine.map().section(address);
        match section.is_none_or(|it| it.generation == 0) && self.endpoints.are_shut_out() {
            true => LookupError::ShutOut,
            false => LookupError::NoAnswer,
        }
    }
}

fn heads(map: &Map) -> HashSet<Address> {
    let sections = map.anchors().values().filter_map(|anchor| anchor.last_seen.as_ref());
    sections.flat_map(|section| section.collections().map(|(_, head)| head.record)).collect()
}

/// Hands over a result. If its future has been dropped meanwhile, nobody wants it.
pub(crate) fn answer<T>(done: oneshot::Sender<T>, result: T) {
    done.send(result).ok();
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::notice::List;
    use sectionstore_protocol::testing::Cast;
    use sectionstore_protocol::wire::Request;
    use sectionstore_protocol::{Address, Notices, Params, Peer, Ticket};

    use super::{Call, Duration, oneshot};
    use crate::Client;

    #[tokio::test(start_paused = true)]
    async fn a_call_whose_result_waits_behind_a_thousand_others_is_not_taken_for_late() {
        let cast = Cast::new(Params::default());
        // Calls to it fail at once, as there is nowhere to dial.
        let peer = Peer { key: cast.root().public(), reach: Default::default() };
        let ticket = Ticket { peers: vec![peer.clone()], ..cast.ticket() };
        let client = Client::connect(&ticket, None).await.unwrap();
        let (done, located) = oneshot::channel();
        let begin = client.look(move |driver| {
            let results = Vec::from_iter((0..1000).map(|_| {
                let (done, result) = oneshot::channel();
                let call = Call { known: Default::default(), request: Request::Ping };
                driver.call(peer.clone(), call, Duration::from_secs(1), done);
                result
            }));
            driver.start(|machine, now| machine.locate(now, Address([0; 32])), done);
            results
        });
        begin.await.unwrap().remove(0).await.unwrap().unwrap_err();
        tokio::time::advance(Duration::from_millis(400)).await;
        located.await.unwrap();
        assert_eq!(client.stats().await.unwrap().messages, 1, "its node was pinged");
    }

    /// Whether the next client of a saved map has `notices`, if the last has `announced` them in vain.
    async fn is_saved(cast: &Cast, notices: &Notices, announced: bool) -> bool {
        let (dir, heard) = (tempfile::tempdir().unwrap(), notices.clone());
        let client = Client::connect(&cast.ticket(), Some(dir.path())).await.unwrap();
        match announced {
            true => drop(client.announce(heard).await.unwrap_err()),
            false => client.look(move |driver| driver.endpoints.any().learn(&heard)).await.unwrap(),
        }
        assert_eq!(client.notices().await.unwrap().versions(), notices.versions());
        client.close().await;
        let next = Client::connect(&cast.ticket(), Some(dir.path())).await.unwrap();
        next.notices().await.unwrap().versions() == notices.versions()
    }

    #[tokio::test]
    async fn a_purge_that_no_node_has_taken_is_not_saved_with_the_map() {
        let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
        let list = List::new([[1; 32]]).0;
        notices.amend_root(&cast.network, cast.root(), |it| it.purged = list).unwrap();
        assert!(!is_saved(&cast, &notices, true).await && is_saved(&cast, &notices, false).await);
    }

    #[tokio::test]
    async fn a_withdrawal_or_undo_that_no_node_has_taken_is_not_saved_with_the_map() {
        let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
        for list in [List::new([[1; 32]]).0, List::default()] {
            let key = &cast.steward().secret;
            notices.amend_steward(&cast.network, key, |it| it.withdrawn = list).unwrap();
            assert!(
                !is_saved(&cast, &notices, true).await && is_saved(&cast, &notices, false).await
            );
        }
    }
}
