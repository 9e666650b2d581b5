//! One section's custody, on home links, with the history decided by fiat.
//!
//! A chunk here is a few bytes, which *weigh* many MiB on a link and on a disk. Only chunks take
//! time on a link. A node with nothing to do *dozes*: its clock runs slowly, so that it makes few
//! anti-entropy rounds. It answers requests and hears of entries as promptly as ever. Chunks too heavy
//! for custody's timeouts *stretch* all of its time, which suits only figures that span hours.

mod figures;
mod region;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use sectionstore_protocol::abroad::{self, COPIES_ABROAD};
use sectionstore_protocol::chunk::{Chunk, footprint};
use sectionstore_protocol::contact::Book;
use sectionstore_protocol::crypto::Nonces;
use sectionstore_protocol::custody::{Custody, Limits};
use sectionstore_protocol::disk::{DiskOp, Identity};
use sectionstore_protocol::history::{
    Generation, Intent, Member, MemberRequest, Role, Section, State,
};
use sectionstore_protocol::io::{
    CallError, CallId, CallResult, Context, NetOp, Origin, Outbox, RequestId,
};
use sectionstore_protocol::network::{HOLDERS, RECEIPTS};
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::wire::{Priority, Refusal, Request, Response, custody};
use sectionstore_protocol::{Address, Grant, Hash, Notices, Params, PublicKey, Time, Zone};

use super::census::Census;
use crate::link::{Link, TransferId};
use crate::queue::Queue;
use crate::scheme::Transparent;
use crate::{Bandwidth, Disk, millis, secs};

/// The heaviest chunk, in MiB, that a shared link carries well within a fetch's timeout.
const UNSTRETCHED_MIB: u64 = 64;
const CHUNK_BYTES: usize = 16;
/// What is left of a home link for chunks, after headers, acknowledgments and lost packets.
pub const LINK: Bandwidth =
    Bandwidth { up: Bandwidth::HOME.up * 92 / 100, down: Bandwidth::HOME.down * 92 / 100 };
const DELAY: Duration = millis(30);
/// From a node's request to the entry that grants it.
const AGREEMENT: Duration = secs(2);
/// A node does not doze if it has something due this soon.
const SOON: Duration = secs(5);
/// Nor for this long after its start or a change of its role, when it has slower timers running.
const WAKEFUL: Duration = secs(30);
/// A chunk that is not saved in this time counts as refused.
const PATIENCE: Duration = secs(600);

/// What all runs on the bench can choose.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Settings {
    /// Spares for each chunk.
    #[arg(long, default_value_t = Params::default().spares)]
    pub spares: u8,
    /// What one chunk weighs, in MiB. Lighter ones are truer, and slower to run. Above 64, every node's
    /// clock runs slower in proportion.
    #[arg(long, default_value_t = 64)]
    pub chunk_mib: u64,
    /// Seconds from a node's death to its removal. Whole nodes take about 12.
    #[arg(long, default_value_t = 15)]
    pub detection: u64,
    /// How many times slower an idle node's clock runs. With 1, no node dozes.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    pub doze: u32,
}

impl Settings {
    pub(super) fn weight(&self) -> u64 {
        self.chunk_mib << 20
    }

    /// How many times slower every node's clock runs.
    fn stretch(&self) -> u32 {
        self.chunk_mib.div_ceil(UNSTRETCHED_MIB) as u32
    }
}

/// As options on the command line.
impl std::fmt::Display for Settings {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { spares, chunk_mib, detection, doze } = self;
        write!(f, "--spares {spares} --chunk-mib {chunk_mib} --detection {detection} --doze {doze}")
    }
}

/// The caller and its number for the call.
type Call = (usize, CallId);

#[derive(Clone)]
enum Event {
    Request(usize, Call, Box<Request>),
    End(Call, Box<CallResult>),
    Wake(usize),
    Carried(usize),
    Remove(usize),
    /// With the generation of the member's last change, as in a request.
    Grant(usize, Generation, Intent),
}

#[derive(Clone)]
struct Node {
    address: Address,
    zone: Zone,
    /// In chunks.
    capacity: u64,
    disk: Disk,
    /// It outlasts a restart, so that no two calls have the same number.
    out: Outbox,
    /// Up, then down.
    links: [Link; 2],
    /// The chunks that each has carried to the end.
    transfers: [u64; 2],
    started: Time,
    process: Option<Process>,
}

#[derive(Clone)]
struct Process {
    custody: Custody,
    /// The node's own time, as of the second, which is the bench's.
    clock: (Time, Time),
    /// How many times slower it has run since.
    slowness: u32,
    wakeful_until: Time,
    wake: Option<Time>,
    is_requesting: bool,
}

/// A message that carries a chunk.
#[derive(Clone)]
struct Transfer {
    from: usize,
    to: usize,
    arrival: Event,
    links_left: u8,
}

/// A clone goes on from the same moment, with all that is under way.
#[derive(Clone)]
pub struct Bench {
    pub settings: Settings,
    now: Time,
    dice: Rng,
    cast: Cast,
    grant: Arc<Grant>,
    section: Section,
    notices: Notices,
    chunks: Vec<Address>,
    nodes: Vec<Node>,
    by_key: BTreeMap<PublicKey, usize>,
    queue: Queue<Event>,
    /// The calls that have not ended, with their transfers.
    calls: BTreeMap<Call, Option<TransferId>>,
    asked: BTreeMap<RequestId, (Call, Priority)>,
    transfers: BTreeMap<TransferId, Transfer>,
    /// The last answer to the publisher.
    answer: Option<Response>,
    issued: u64,
    /// The chunks that nodes have begun to send.
    pub sent: u64,
}

impl Bench {
    pub fn new(dice: Rng, settings: Settings) -> Self {
        let params = Params { spares: settings.spares, ..Params::default() };
        let cast = Cast::with_scheme(params, 0, &Transparent);
        let mut section = Section::genesis(&cast.network);
        Arc::make_mut(&mut section.state).members.clear();
        Self {
            settings,
            now: Time::default(),
            dice,
            grant: cast.grant().into(),
            cast,
            section,
            notices: Notices::default(),
            chunks: Vec::new(),
            nodes: Vec::new(),
            by_key: BTreeMap::new(),
            queue: Queue::new(),
            calls: BTreeMap::new(),
            asked: BTreeMap::new(),
            transfers: BTreeMap::new(),
            answer: None,
            issued: 0,
            sent: 0,
        }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// A machine that is switched off, with an empty disk of so many bytes.
    pub fn add(&mut self, bytes: f64) -> usize {
        let at = self.nodes.len();
        let key = key("node", at as u32 + 1);
        self.by_key.insert(key.public(), at);
        self.nodes.push(Node {
            address: Address(std::array::from_fn(|_| self.dice.u8(..))),
            zone: Zone::Unknown,
            capacity: bytes as u64 / self.settings.weight(),
            disk: Disk::new(Identity { key, invite: self.cast.invite(0, None) }),
            out: Outbox::default(),
            links: [LINK.up, LINK.down].map(Link::new),
            transfers: [0; 2],
            started: self.now,
            process: None,
        });
        at
    }

    /// Starts the section with these adults, and so many chunks on their keepers. A
    /// machine that is off has those for which it would be a keeper.
    pub fn found(&mut self, adults: &[usize], chunks: usize) {
        let copies = self.cast.network.params().copies();
        let has_region = self.section.has_home_region() && abroad::goes_with(copies);
        for _ in 0..chunks {
            let (address, chunk) = self.new_chunk();
            let mut order = Vec::from_iter(0..self.nodes.len());
            order.sort_by_cached_key(|at| self.nodes[*at].address.distance(&address));
            let (mut ahead, mut ahead_abroad) = (0, 0);
            for at in order {
                let is_abroad = has_region && self.nodes[at].zone != Zone::Unknown;
                if ahead < copies || is_abroad && ahead_abroad < COPIES_ABROAD {
                    let put = DiskOp::Put { address, chunk: chunk.clone() };
                    self.nodes[at].disk.execute(put).expect("the disk itself has no limit");
                    ahead += usize::from(adults.contains(&at));
                    ahead_abroad += usize::from(is_abroad && adults.contains(&at));
                }
            }
            self.chunks.push(address);
        }
        self.chunks.sort_unstable();
        adults.iter().for_each(|at| self.launch(*at, Role::Adult));
        self.decide(|_| {});
    }

    pub fn new_chunk(&mut self) -> (Address, Chunk) {
        let bytes = Vec::from_iter(std::iter::repeat_with(|| self.dice.u8(..)).take(CHUNK_BYTES));
        let address = Address::of_chunk(&bytes);
        let stamp = self.grant.stamp(&self.cast.network, address);
        (address, Chunk { stamp, bytes: bytes.into() })
    }

    /// Starts a machine that is no member, which joins with what is on its disk.
    pub fn start(&mut self, at: usize) {
        self.launch(at, Role::Newcomer);
        self.decide(|_| {});
    }

    fn launch(&mut self, at: usize, role: Role) {
        let node = &mut self.nodes[at];
        // Like most owners, this one sets no limit on uploads. The other limit only gives the
        // node its first guess of how long a chunk takes.
        let stretch = self.settings.stretch();
        let real_chunk = self.cast.network.params().chunk_bytes() as u64;
        let limits = Limits {
            capacity: Some(node.capacity * footprint(CHUNK_BYTES as u32)),
            upload: None,
            download: Some(LINK.up * real_chunk * u64::from(stretch) / self.settings.weight()),
        };
        let nonces = Nonces::new(std::array::from_fn(|_| self.dice.u8(..)));
        let mut custody = Custody::new(limits, node.disk.files().collect(), nonces);
        custody.simulate_large_chunks();
        node.started = self.now;
        node.process = Some(Process {
            custody,
            clock: (self.now, self.now),
            slowness: stretch,
            wakeful_until: self.now + WAKEFUL * stretch,
            wake: None,
            is_requesting: false,
        });
        let (key, since) = (node.disk.identity.key.public(), self.section.generation);
        let members = &mut Arc::make_mut(&mut self.section.state).members;
        let before = members.insert(node.address, Member::new(key, role, since, node.zone));
        assert!(before.is_none(), "a node returns only after its removal");
    }

    /// Ends a node without warning.
    pub fn kill(&mut self, at: usize) {
        self.queue.push(self.now + secs(self.settings.detection), Event::Remove(at));
        self.stop(at);
    }

    fn stop(&mut self, at: usize) {
        self.nodes[at].process = None;
        let cut = Vec::from_iter(self.nodes[at].links.iter().flat_map(Link::transfers));
        cut.into_iter().for_each(|transfer| self.abort(transfer));
        self.calls.retain(|(caller, _), _| *caller != at);
    }

    /// Frees the memory of a machine that will never return.
    pub fn scrap(&mut self, at: usize) {
        self.nodes[at].disk = Disk::new(self.nodes[at].disk.identity.clone());
    }

    /// Writes a chunk as a publisher would, and says how long it had to wait for room.
    pub fn save(&mut self) -> Result<Duration, Refusal> {
        let ((address, chunk), start) = (self.new_chunk(), self.now());
        let doze = self.settings.doze;
        let outcome = loop {
            let answers = self.write(address, &chunk);
            let receipts = answers.iter().filter(|answer| matches!(answer, Response::Receipt(_)));
            let full = answers.iter().filter(|a| matches!(a, Response::Refused(Refusal::Full)));
            if receipts.count() >= RECEIPTS {
                break Ok(self.now() - start);
            } else if full.count() > HOLDERS - RECEIPTS {
                break Err(Refusal::Full);
            } else if self.now() - start > PATIENCE * self.settings.stretch() {
                break Err(Refusal::Busy);
            }
            self.set_doze(1);
            self.run_for(secs(1));
        };
        self.set_doze(doze);
        if outcome.is_ok() {
            self.chunks.insert(self.chunks.partition_point(|it| *it < address), address);
        }
        outcome
    }

    /// Sends a publisher's chunk to each of its holders, and gives their answers.
    fn write(&mut self, address: Address, chunk: &Chunk) -> Vec<Response> {
        let from = Origin { key: self.cast.network.genesis().steward, ip: None };
        let holders = self.section.holders(&address);
        let ask = |(_, holder): (Address, PublicKey)| {
            let (nonce, chunk) = (Hash(address.0), Some(chunk.clone()));
            let write = Request::Write { address, nonce, chunk };
            self.act(self.by_key[&holder], |custody, cx| {
                custody.handle_request(cx, RequestId(0), from, write);
            });
            // A holder that has just died says nothing.
            self.answer.take().unwrap_or(Response::Refused(Refusal::Busy))
        };
        holders.into_iter().map(ask).collect()
    }

    /// Changes how slowly idle nodes' clocks run.
    pub fn set_doze(&mut self, doze: u32) {
        if std::mem::replace(&mut self.settings.doze, doze) != doze {
            (0..self.nodes.len()).for_each(|node| self.act(node, |_, _| {}));
        }
    }

    /// What is on the disks of the living members.
    pub fn census(&self) -> Option<Census> {
        let living = self.nodes.iter().enumerate().filter(|(_, node)| node.process.is_some());
        let living = living.map(|(at, node)| (at, node.address, &node.disk));
        Census::take(&self.section, living.collect(), &self.chunks)
    }

    pub fn run_for(&mut self, duration: Duration) {
        let until = self.now + duration;
        while let Some((at, event)) = self.queue.pop(until) {
            self.now = at;
            match event {
                Event::Request(to, call, request) => self.deliver(to, call, *request),
                Event::End(call, result) if self.forget(call) => {
                    self.act(call.0, |custody, cx| custody.handle_reply(cx, call.1, *result));
                }
                Event::End(..) => {}
                Event::Wake(node) => {
                    let process = self.nodes[node].process.as_mut();
                    if process.and_then(|p| p.wake.take_if(|wake| *wake == at)).is_some() {
                        self.act(node, Custody::handle_timeout);
                    }
                }
                Event::Carried(node) => self.finish_transfers(node),
                Event::Remove(node) => {
                    let address = self.nodes[node].address;
                    self.decide(|state| _ = state.members.remove(&address));
                }
                Event::Grant(node, since, intent) => self.grant(node, since, intent),
            }
        }
        self.now = until;
    }

    fn grant(&mut self, at: usize, since: Generation, intent: Intent) {
        let Node { address, process: Some(process), disk, .. } = &mut self.nodes[at] else {
            return;
        };
        let (Intent::Serve(radius) | Intent::Trim(radius)) = intent else { return };
        let (address, member, network) =
            (*address, self.section.members[address], &self.cast.network);
        let member_request =
            MemberRequest::new(network, &disk.identity.key, address, since, intent);
        process.is_requesting &= member.since != since;
        if member.since == since
            && State::clone(&self.section).trim(network.params(), &member_request).is_ok()
        {
            process.wakeful_until = self.now + WAKEFUL * self.settings.stretch();
            self.decide(|state| {
                let (role, since) = (Role::Adult, state.generation);
                state.members.insert(address, Member { role, radius, since, ..member });
            });
        }
    }

    /// Makes an entry, of which every node hears at once.
    fn decide(&mut self, change: impl FnOnce(&mut State)) {
        let state = Arc::make_mut(&mut self.section.state);
        state.generation += 1;
        change(state);
        (0..self.nodes.len()).for_each(|node| self.act(node, Custody::handle_section));
    }

    fn deliver(&mut self, to: usize, call: Call, request: Request) {
        if self.nodes[to].process.is_none() {
            return;
        }
        self.issued += 1;
        let (id, from) = (RequestId(self.issued), self.nodes[call.0].disk.identity.key.public());
        self.asked.insert(id, (call, request.priority()));
        self.act(to, |custody, cx| match request {
            Request::Ping => cx.out.reply(id, Response::Pong { contacts: 0, filling: false }),
            request => custody.handle_request(cx, id, Origin { key: from, ip: None }, request),
        });
    }

    /// Lets a living node handle something, and carries out what it wants done.
    fn act(&mut self, at: usize, handle: impl FnOnce(&mut Custody, &mut Context)) {
        let Self { now, cast, section, notices, nodes, .. } = self;
        let Node { address, process: Some(process), disk, out, .. } = &mut nodes[at] else {
            return;
        };
        let Process { custody, clock, slowness, .. } = process;
        *clock = (clock.0 + (*now - clock.1) / *slowness, *now);
        out.tip = section.tip();
        let (key, book) = (&disk.identity.key.clone(), &Book::default());
        let (network, address) = (&cast.network, *address);
        let cx = &mut Context { now: clock.0, network, key, address, section, book, notices, out };
        handle(custody, cx);
        while let Some((id, op)) = cx.out.poll_disk() {
            custody.handle_disk(cx, id, disk.execute(op));
        }
        if let Some(intent) = custody.intent().filter(|_| !process.is_requesting) {
            process.is_requesting = true;
            let grant = Event::Grant(at, section.members[&address].since, intent);
            self.queue.push(*now + AGREEMENT, grant);
        }
        while let Some(op) = self.nodes[at].out.poll_net() {
            self.execute(at, op);
        }
        self.set_timer(at);
    }

    fn set_timer(&mut self, at: usize) {
        let Some(process) = &mut self.nodes[at].process else { return };
        let Some(wait) = process.custody.poll_timeout().map(|due| due - process.clock.0) else {
            return;
        };
        let is_idle = wait > SOON
            && process.wakeful_until <= self.now
            && self.calls.range((at, CallId(0))..(at + 1, CallId(0))).next().is_none()
            && process.custody.stats().wanted == 0;
        process.slowness = self.settings.stretch() * if is_idle { self.settings.doze } else { 1 };
        let due = self.now + wait * process.slowness;
        if process.wake.is_none_or(|queued| due < queued) {
            process.wake = Some(due);
            self.queue.push(due, Event::Wake(at));
        }
    }

    fn execute(&mut self, from: usize, op: NetOp) {
        match op {
            NetOp::Call { id, to, call, timeout } => {
                let (request, call, to) = (call.request, (from, id), self.by_key.get(&to.key));
                self.calls.insert(call, None);
                let timed_out = Event::End(call, Err(CallError::TimedOut).into());
                self.queue.push(self.now + timeout * self.settings.stretch(), timed_out);
                // The elders are no nodes of the bench.
                let Some(&to) = to else { return };
                let is_copy = matches!(request, Request::Custody(custody::Request::Store { .. }));
                let priority = is_copy.then(|| request.priority());
                self.send((from, to), call, priority, Event::Request(to, call, request.into()));
            }
            NetOp::Cancel(id) => _ = self.forget((from, id)),
            NetOp::Reply { id: RequestId(0), reply } => self.answer = Some(reply.response),
            NetOp::Reply { id, reply } => {
                let (call, priority) = self.asked.remove(&id).expect("a request is answered once");
                let is_copy =
                    matches!(reply.response, Response::Custody(custody::Response::Chunk(_)));
                let arrival = Event::End(call, Ok(reply).into());
                self.send((from, call.0), call, is_copy.then_some(priority), arrival);
            }
            NetOp::Notify { .. } => {}
        }
    }

    /// A message has a `priority` if it carries a chunk.
    fn send(
        &mut self,
        ends: (usize, usize),
        call: Call,
        priority: Option<Priority>,
        arrival: Event,
    ) {
        let Some(priority) = priority else { return self.queue.push(self.now + DELAY, arrival) };
        let Some(transfer) = self.calls.get_mut(&call) else { return };
        (self.issued, self.sent) = (self.issued + 1, self.sent + 1);
        let ((from, to), id, now, weight) = (ends, self.issued, self.now, self.settings.weight());
        *transfer = Some(id);
        self.transfers.insert(id, Transfer { from, to, arrival, links_left: 2 });
        self.on_links(from, to, |link| link.start(now, id, priority, weight));
    }

    /// Ends a call, and says whether it had not ended before.
    fn forget(&mut self, call: Call) -> bool {
        self.calls.remove(&call).inspect(|id| id.iter().for_each(|id| self.abort(*id))).is_some()
    }

    fn abort(&mut self, id: TransferId) {
        if let Some(Transfer { from, to, .. }) = self.transfers.remove(&id) {
            let now = self.now;
            self.on_links(from, to, |link| link.cancel(now, id));
        }
    }

    fn on_links(&mut self, from: usize, to: usize, change: impl Fn(&mut Link)) {
        for (direction, node) in [from, to].into_iter().enumerate() {
            change(&mut self.nodes[node].links[direction]);
            self.expect_finish(node);
        }
    }

    fn expect_finish(&mut self, node: usize) {
        let next = self.nodes[node].links.iter().filter_map(Link::next_finish).min();
        next.into_iter().for_each(|at| self.queue.push(at.max(self.now), Event::Carried(node)));
    }

    fn finish_transfers(&mut self, node: usize) {
        let finished =
            self.nodes[node].links.each_mut().map(|link| link.take_finished(self.now)).concat();
        if !finished.is_empty() {
            self.expect_finish(node);
        }
        for id in finished {
            let transfer = self.transfers.get_mut(&id).expect("a flow has its transfer");
            transfer.links_left -= 1;
            if transfer.links_left == 0
                && let Some(Transfer { from, to, arrival, .. }) = self.transfers.remove(&id)
            {
                self.nodes[from].transfers[0] += 1;
                self.nodes[to].transfers[1] += 1;
                self.queue.push(self.now + DELAY, arrival);
            }
        }
    }
}
