//! One section's custody, on home links, with the history decided by fiat.
//!
//! Only chunks take time on a link. A node that wants nothing is woken late for its routine,
//! which saves most of the work and only delays its deletions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::contact::Book;
use sectionstore_protocol::crypto::Nonces;
use sectionstore_protocol::custody::{Custody, Limits};
use sectionstore_protocol::disk::{DiskOp, Identity};
use sectionstore_protocol::history::{Member, Role, Section, State};
use sectionstore_protocol::io::{
    CallError, CallId, CallResult, Context, NetOp, Origin, Outbox, RequestId,
};
use sectionstore_protocol::network::HOLDERS;
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::wire::{Priority, Reply, Request, Response};
use sectionstore_protocol::{Address, Params, PublicKey, Time, Zone};

use crate::link::{Link, TransferId};
use crate::queue::Queue;
use crate::scheme::Transparent;
use crate::{Bandwidth, Disk, Message, millis, secs};

const CHUNK_BYTES: usize = 1024;
const DELAY: Duration = millis(30);
/// From a node's death to its removal, as measured on whole nodes.
const DETECTION: Duration = secs(12);
/// A wake-up further off than the first is routine, and is put off until the second.
const DOZE: (Duration, Duration) = (secs(5), secs(300));

/// The caller and its number for the call.
type Call = (usize, CallId);

enum Event {
    Request(usize, Call, Box<Request>),
    End(Call, Box<CallResult>),
    Wake(usize),
    Carried(usize),
    Remove(Address),
}

struct Node {
    address: Address,
    alive: bool,
    custody: Custody,
    disk: Disk,
    out: Outbox,
    /// Up, then down.
    links: [Link; 2],
    wake: Option<Time>,
}

/// A reply that carries a chunk.
struct Transfer {
    from: usize,
    call: Call,
    reply: Reply,
    links_left: u8,
}

pub struct Bench {
    now: Time,
    dice: Rng,
    cast: Cast,
    section: Section,
    weight: u64,
    chunks: Vec<Address>,
    nodes: Vec<Node>,
    by_key: BTreeMap<PublicKey, usize>,
    queue: Queue<Event>,
    /// The calls that have not ended, with their transfers.
    calls: BTreeMap<Call, Option<TransferId>>,
    asked: BTreeMap<RequestId, (Call, Priority)>,
    transfers: BTreeMap<TransferId, Transfer>,
    issued: u64,
}

impl Bench {
    /// So many adults, with so many chunks in place that each weigh `weight` bytes.
    pub fn new(dice: Rng, spares: u8, adults: usize, chunks: usize, weight: u64) -> Self {
        let params = Params { spares, chunk_kib: 1, ..Params::default() };
        let cast = Cast::with_scheme(params, 0, &Transparent);
        let (section, grant) = (Section::genesis(&cast.network), cast.grant());
        let (now, nodes, by_key, calls, asked, transfers, issued) = Default::default();
        let (chunk_count, chunks, queue) = (chunks, Vec::new(), Queue::new());
        let mut bench = Self {
            now,
            dice,
            cast,
            section,
            weight,
            chunks,
            nodes,
            by_key,
            queue,
            calls,
            asked,
            transfers,
            issued,
        };
        Arc::make_mut(&mut bench.section.state).members.clear();
        let mut disks: BTreeMap<_, _> = (0..adults).map(|_| bench.admit(Role::Adult)).collect();
        for _ in 0..chunk_count {
            let mut bytes = vec![0; CHUNK_BYTES];
            bench.dice.fill(&mut bytes);
            let address = Address::of_chunk(&bytes);
            let chunk =
                Chunk { stamp: grant.stamp(&bench.cast.network, address), bytes: bytes.into() };
            for (keeper, _) in bench.section.closest(&address, params.copies()) {
                let disk = disks.get_mut(&keeper).expect("every adult has one");
                disk.execute(DiskOp::Put { address, chunk: chunk.clone() }).expect("there is room");
            }
            bench.chunks.push(address);
        }
        disks.into_iter().for_each(|(address, disk)| bench.start(address, disk));
        bench.decide(|_| {});
        bench
    }

    fn admit(&mut self, role: Role) -> (Address, Disk) {
        let address = Address(std::array::from_fn(|_| self.dice.u8(..)));
        let identity =
            Identity { key: key("node", self.dice.u32(..)), invite: self.cast.invite(0, None) };
        let (key, since) = (identity.key.public(), self.section.generation);
        let members = &mut Arc::make_mut(&mut self.section.state).members;
        members.insert(address, Member::new(key, role, since, Zone::Unknown));
        (address, Disk::new(identity))
    }

    fn start(&mut self, address: Address, disk: Disk) {
        let Bandwidth { up, down } = Bandwidth::HOME;
        let scaled = |rate| Some(rate * CHUNK_BYTES as u64 / self.weight);
        let limits = Limits { capacity: None, upload: scaled(up), download: scaled(down) };
        let custody = Custody::new(limits, disk.files().collect(), Nonces::new(address.0));
        self.by_key.insert(disk.identity.key.public(), self.nodes.len());
        let (out, links) = (Outbox::default(), [up, down].map(Link::new));
        self.nodes.push(Node { address, alive: true, custody, disk, out, links, wake: None });
    }

    pub fn join(&mut self) {
        let (address, disk) = self.admit(Role::Newcomer);
        self.start(address, disk);
        self.decide(|_| {});
    }

    /// Kills so many nodes at random, for good.
    pub fn kill(&mut self, count: usize) {
        let living = (0..self.nodes.len()).filter(|at| self.nodes[*at].alive);
        for at in self.dice.choose_multiple(living, count) {
            self.nodes[at].alive = false;
            self.queue.push(self.now + DETECTION, Event::Remove(self.nodes[at].address));
            let cut: Vec<_> = self.nodes[at].links.iter().flat_map(Link::transfers).collect();
            cut.into_iter().for_each(|transfer| self.abort(transfer));
        }
    }

    /// Runs until the five closest living adults have each chunk that is not lost.
    pub fn await_five_copies(&mut self) -> Duration {
        let start = self.now;
        // Promotions change the holders, so what is missing is worked out again at the end.
        while let mut missing @ [_, ..] = &self.missing()[..] {
            while let [(chunk, holder), rest @ ..] = missing {
                if self.nodes[*holder].disk.has(chunk) || !self.holders(chunk).contains(holder) {
                    missing = rest;
                } else {
                    assert!(self.now - start < secs(36_000), "{chunk:?} is never repaired");
                    self.run_for(secs(1));
                }
            }
        }
        self.now - start
    }

    /// How long the links alone would need for that. Who has got a chunk may pass it on.
    pub fn links_allow(&self) -> Duration {
        let mut copies = Vec::new();
        for lacking in self.missing().chunk_by(|a, b| a.0 == b.0) {
            let mut sources: Vec<_> = self.keepers(&lacking[0].0).collect();
            for (_, holder) in lacking {
                copies.push((sources.clone(), *holder));
                sources.push(*holder);
            }
        }
        Bandwidth::HOME.least_time(&copies, self.weight)
    }

    fn missing(&self) -> Vec<(Address, usize)> {
        let kept = self.chunks.iter().filter(|chunk| self.is_kept(chunk));
        let copies = kept.flat_map(|chunk| self.holders(chunk).into_iter().map(|at| (*chunk, at)));
        copies.filter(|(chunk, holder)| !self.nodes[*holder].disk.has(chunk)).collect()
    }

    fn holders(&self, chunk: &Address) -> Vec<usize> {
        let adults = self.section.closest(chunk, usize::MAX).into_iter();
        adults
            .map(|(_, key)| self.by_key[&key])
            .filter(|at| self.nodes[*at].alive)
            .take(HOLDERS)
            .collect()
    }

    fn is_kept(&self, chunk: &Address) -> bool {
        self.keepers(chunk).next().is_some()
    }

    fn keepers(&self, chunk: &Address) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|at| self.nodes[*at].alive && self.nodes[*at].disk.has(chunk))
    }

    pub fn lost(&self) -> usize {
        self.chunks.iter().filter(|chunk| !self.is_kept(chunk)).count()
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
                Event::Wake(node)
                    if self.nodes[node].wake.take_if(|wake| *wake == at).is_some() =>
                {
                    self.act(node, Custody::handle_timeout);
                }
                Event::Carried(node) => self.finish_transfers(node),
                Event::Remove(address) => self.decide(|state| _ = state.members.remove(&address)),
                Event::End(..) | Event::Wake(_) => {}
            }
        }
        self.now = until;
    }

    /// Makes an entry, of which every node hears at once.
    fn decide(&mut self, change: impl FnOnce(&mut State)) {
        let state = Arc::make_mut(&mut self.section.state);
        state.generation += 1;
        change(state);
        (0..self.nodes.len()).for_each(|node| self.act(node, Custody::handle_section));
    }

    fn deliver(&mut self, to: usize, call: Call, request: Request) {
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
        let Self { now, cast, section, nodes, .. } = self;
        let Node { address, alive: true, custody, disk, out, wake, .. } = &mut nodes[at] else {
            return;
        };
        out.mark = section.mark();
        let (key, book) = (&disk.identity.key.clone(), &Book::default());
        let (network, address) = (&cast.network, *address);
        let cx = &mut Context { now: *now, network, key, address, section, book, out };
        handle(custody, cx);
        while let Some((id, op)) = cx.out.poll_disk() {
            custody.handle_disk(cx, id, disk.execute(op));
        }
        let wish = custody.wished_radius();
        let dozes = |due: &Time| custody.stats().wanted == 0 && *due - *now > DOZE.0;
        let due = custody
            .poll_timeout()
            .map(|due| if dozes(&due) { *now + DOZE.1 } else { due.max(*now) });
        if let Some(due) = due.filter(|due| wake.is_none_or(|queued| *due < queued)) {
            *wake = Some(due);
            self.queue.push(due, Event::Wake(at));
        }
        while let Some(op) = self.nodes[at].out.poll_net() {
            self.execute(at, op);
        }
        if let Some(radius) = wish {
            self.decide(|state| {
                let (role, since) = (Role::Adult, state.generation);
                state
                    .members
                    .entry(address)
                    .and_modify(|m| *m = Member { role, radius, since, ..*m });
            });
        }
    }

    fn execute(&mut self, from: usize, op: NetOp) {
        match op {
            NetOp::Call { id, to, call, timeout } => {
                self.calls.insert((from, id), None);
                let timed_out = Event::End((from, id), Err(CallError::TimedOut).into());
                self.queue.push(self.now + timeout, timed_out);
                let request = Event::Request(self.by_key[&to.key], (from, id), call.request.into());
                self.queue.push(self.now + DELAY, request);
            }
            NetOp::Cancel(id) => _ = self.forget((from, id)),
            NetOp::Reply { id, reply } => {
                let (call, priority) = self.asked.remove(&id).expect("a request is answered once");
                let is_copy = matches!(reply.response, Response::Custody(_))
                    && Message::Reply(reply.clone()).chunk_bytes() > 0;
                if !is_copy {
                    self.queue.push(self.now + DELAY, Event::End(call, Ok(reply).into()));
                } else if let Some(transfer) = self.calls.get_mut(&call) {
                    *transfer = Some(id.0);
                    self.transfers.insert(id.0, Transfer { from, call, reply, links_left: 2 });
                    let (now, weight) = (self.now, self.weight);
                    self.on_links(from, call.0, |link| link.start(now, id.0, priority, weight));
                }
            }
            NetOp::Notify { .. } => unreachable!("custody only makes calls"),
        }
    }

    /// Ends a call, and says whether it had not ended before.
    fn forget(&mut self, call: Call) -> bool {
        self.calls.remove(&call).inspect(|id| id.iter().for_each(|id| self.abort(*id))).is_some()
    }

    fn abort(&mut self, id: TransferId) {
        if let Some(Transfer { from, call, .. }) = self.transfers.remove(&id) {
            let now = self.now;
            self.on_links(from, call.0, |link| link.cancel(now, id));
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
                && let Some(Transfer { call, reply, .. }) = self.transfers.remove(&id)
            {
                self.queue.push(self.now + DELAY, Event::End(call, Ok(reply).into()));
            }
        }
    }
}
