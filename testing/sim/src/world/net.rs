//! Being the transport, and the network under it.
//!
//! A call that reaches nobody times out, as over UDP. Only one that cannot even be dialled, for
//! want of a socket or an open connection, fails at once. A message that the real transport would
//! refuse for its size is dropped, and an honest host that sends one breaks a promise. A note that the links
//! have not carried when the real transport would give it up is dropped too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sectionstore_protocol::io::{CallError, CallId, NetOp, Origin, RequestId};
use sectionstore_protocol::wire::{
    Call, Note, NoteBody, Priority, Reply, Request, custody, note_timeout,
};
use sectionstore_protocol::{Peer, PublicKey, Time, codec, consensus};

use super::{Event, World, require};
use crate::check::{Violation, ensure};
use crate::host::{Asked, HostId, Input, Pending};
use crate::liar::{Liar, Lies};
use crate::link::TransferId;
use crate::{Count, Detail, Envelope, Kind, Message, secs};

/// A message that fits in a packet slips between the packets of transfers, and waits for none.
const PACKET_BYTES: u64 = 1400;
/// How late the second copy of a duplicated message can be.
const DUPLICATE_DELAY: Duration = secs(3);

#[derive(Default)]
pub struct Net {
    pub cuts: Vec<Cut>,
    pub filters: BTreeMap<FilterId, Filter>,
    transfers: BTreeMap<TransferId, Transfer>,
}

pub type Filter = Box<dyn FnMut(&Envelope) -> Fate>;

/// Names a filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FilterId(pub(super) u64);

/// What a filter does with a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Fate {
    Deliver,
    Delay(Duration),
    Drop,
}

/// Which messages of a side are lost in a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Those to and from the rest.
    Both,
    /// Those from the rest: the side is deaf.
    Inbound,
    /// Those to the rest: the side is mute.
    Outbound,
}

/// A partition between some hosts and all the others.
pub struct Cut {
    pub side: BTreeSet<HostId>,
    pub direction: Direction,
    pub healed: Option<Time>,
}

impl Cut {
    pub fn blocks(&self, from: HostId, to: HostId) -> bool {
        match (self.side.contains(&from), self.side.contains(&to)) {
            (true, false) => self.direction != Direction::Inbound,
            (false, true) => self.direction != Direction::Outbound,
            _ => false,
        }
    }
}

struct Transfer {
    envelope: Box<Envelope>,
    /// How many of its two links are still carrying it.
    links_left: u8,
}

impl World {
    pub(super) fn execute(&mut self, from: HostId, mut op: NetOp) {
        let short = match &mut op {
            NetOp::Notify { note, .. } => self.lengthen(note),
            _ => None,
        };
        self.watch_signatures(from, &op);
        match op {
            NetOp::Call { id, to, call, timeout } => self.place_call(from, id, &to, call, timeout),
            NetOp::Cancel(id) => {
                if let Some(pending) = self.process(from).calls.get_mut(&id) {
                    pending.cancelled = true;
                    let transfer = pending.transfer.take();
                    self.abort_transfer(transfer);
                }
            }
            NetOp::Reply { id, reply } => self.answer(from, id, reply),
            NetOp::Notify { to, note } => self.notify(from, &to, note, short),
        }
    }

    /// Writes `note` out in full if it has a short form, and then gives that.
    fn lengthen(&self, note: &mut Note) -> Option<Box<Note>> {
        let NoteBody::Consensus(consensus::Message::Short(_)) = note.body else { return None };
        let long = self.history.section_at(note.tip).and_then(|it| note.lengthened(&it.authority));
        Some(Box::new(std::mem::replace(note, long.expect("it is of its sender's term"))))
    }

    /// A liar repeats itself as often as it likes.
    fn notify(&mut self, from: HostId, to: &Peer, note: Note, short: Option<Box<Note>>) {
        let (now, life) = (self.now, self.host(from).life);
        let is_liar = self.host(from).liar.is_some();
        let note = match is_liar {
            true => self.lie(from, |liar, cx| liar.note(cx, to.key, note)).0,
            false => Some(note),
        };
        let (Some(note), Ok(Some(host))) = (note, self.dial(from, to)) else { return };
        let sending = self.process(from).repeats.admit(now, to, &note);
        if sending.is_some() || is_liar {
            let mut envelope = self.envelope(from, (host, to.key), Message::Note(note));
            envelope.sending = sending.map(|sending| (life, sending));
            envelope.short = short.filter(|_| !is_liar);
            self.send(envelope);
        }
    }

    /// Tells the sender of a note whether it `has_arrived`.
    fn end_note(&mut self, envelope: &Envelope, has_arrived: bool) {
        let host = self.host_mut(envelope.from);
        let sending = envelope.sending.filter(|(life, _)| *life == host.life);
        match (sending, &mut host.process) {
            (Some((_, sending)), Some(process)) if has_arrived => process.repeats.arrived(sending),
            (Some((_, sending)), Some(process)) => process.repeats.lost(sending),
            _ => {}
        }
    }

    /// The host that `peer` leads to; none if nobody is at that socket any more.
    fn dial(&mut self, from: HostId, peer: &Peer) -> Result<Option<HostId>, CallError> {
        let socket = peer.reach.sockets.first();
        let dialled = socket.and_then(HostId::at).filter(|id| {
            self.hosts.get(id.index()).is_some_and(|host| Some(&host.socket()) == socket)
        });
        if dialled.is_some() {
            return Ok(dialled);
        }
        let (now, known) = (self.now, self.by_key.get(&peer.key).copied());
        let connected = known.filter(|host| self.process(from).is_connected(now, *host));
        (connected.is_some() || socket.is_some()).then_some(connected).ok_or(CallError::Unreachable)
    }

    fn place_call(&mut self, from: HostId, id: CallId, to: &Peer, call: Call, timeout: Duration) {
        let (now, life) = (self.now, self.host(from).life);
        let dialled = self.dial(from, to);
        let process = self.process(from);
        let deadline = now + process.clock_offset + timeout;
        process.calls.insert(id, Pending { deadline, transfer: None, cancelled: false });
        process.deadlines.insert((deadline, id));
        match dialled {
            Ok(Some(host)) => {
                let mut envelope = self.envelope(from, (host, to.key), Message::Call(call));
                envelope.call = Some((life, id));
                self.send(envelope);
            }
            Ok(None) => {}
            Err(_) => self.queue.push(now + crate::millis(1), Event::Undialled(from, life, id)),
        }
    }

    fn answer(&mut self, from: HostId, id: RequestId, mut reply: Reply) {
        let asked = self.process(from).asked.remove(&id).expect("a request is answered only once");
        self.ration(from, &asked, &mut reply);
        let (reply, delay) = match self.host(from).liar {
            Some(_) => self.lie(from, |liar, cx| liar.reply(cx, &asked.request, reply)),
            None => (Some(reply), Duration::ZERO),
        };
        if let Some(reply) = reply {
            self.send_reply(from, &asked, reply, delay);
        }
    }

    fn send_reply(&mut self, from: HostId, asked: &Asked, reply: Reply, delay: Duration) {
        self.watch_reply(from, asked, &reply);
        let envelope = Box::new(Envelope {
            from,
            to: asked.by,
            kind: asked.kind,
            priority: asked.priority,
            message: Message::Reply(reply),
            sender: self.host(from).key,
            receiver: asked.key,
            call: asked.call,
            sending: None,
            short: None,
        });
        if delay.is_zero() {
            self.send(envelope);
        } else {
            self.queue.push(self.now + delay, Event::Send(envelope));
        }
    }

    /// Lets the host's liar act, and sends what it adds. Also gives the delay that it asks for.
    fn lie<T>(
        &mut self,
        id: HostId,
        act: impl FnOnce(&mut dyn Liar, &mut Lies) -> T,
    ) -> (T, Duration) {
        let host = &mut self.hosts[id.index()];
        let mut liar = host.liar.take().expect("the host is a liar's");
        let mut cx = Lies {
            network: &self.cast.network,
            key: &host.volunteer().disk.identity.key,
            section: host.node().and_then(|node| node.section()),
            rng: &mut self.rng,
            delay: Duration::ZERO,
            extra: Vec::new(),
        };
        let result = act(&mut *liar, &mut cx);
        let Lies { delay, extra, .. } = cx;
        host.liar = Some(liar);
        for (key, message) in extra {
            self.send(self.envelope(id, (self.by_key[&key], key), message));
        }
        (result, delay)
    }

    /// Sends a call or a note in the name of `from`, which knows nothing of it.
    pub fn inject(&mut self, from: HostId, to: HostId, message: Message) {
        if message.fits(message.encoded_len(), &self.setup.params) {
            self.send(self.envelope(from, (to, self.host(to).key), message));
        }
    }

    /// The same for a call from one who knows no section.
    pub fn inject_call(&mut self, from: HostId, to: HostId, request: Request) {
        self.inject(from, to, Message::Call(Call { known: Default::default(), request }));
    }

    fn envelope(&self, from: HostId, to: (HostId, PublicKey), message: Message) -> Box<Envelope> {
        let (kind, priority) = match &message {
            Message::Call(call) => (Kind::from(&call.request), call.request.priority()),
            Message::Note(Note { body, .. }) => (Kind::from(body), Priority::Agreement),
            Message::Reply(_) => panic!("a reply needs a call"),
        };
        let (sender, (to, receiver)) = (self.host(from).key, to);
        let (call, sending, short) = (None, None, None);
        Box::new(Envelope {
            from,
            to,
            kind,
            priority,
            message,
            sender,
            receiver,
            call,
            sending,
            short,
        })
    }

    /// The call that `envelope` is the request or the reply of, if it has not ended.
    fn pending(&mut self, envelope: &Envelope) -> Option<&mut Pending> {
        let is_reply = matches!(envelope.message, Message::Reply(_));
        let caller = self.host_mut(if is_reply { envelope.to } else { envelope.from });
        let (_, id) = envelope.call.filter(|(life, _)| *life == caller.life)?;
        caller.process.as_mut()?.calls.get_mut(&id)
    }

    pub(super) fn send(&mut self, envelope: Box<Envelope>) {
        let Envelope { from, to, kind, ref message, .. } = *envelope;
        let len = envelope.short.as_ref().map_or_else(|| message.encoded_len(), codec::encoded_len);
        let (bytes, chunk_bytes) = (len as u64, message.chunk_bytes() as u64);
        if !message.fits(bytes as usize, &self.setup.params) {
            let is_lie = self.host(from).liar.is_some();
            return require(ensure(is_lie, Violation::TooLarge(from, kind, bytes)));
        }
        let weight = bytes + chunk_bytes * (self.setup.chunk_weight - 1);
        let is_large = weight > PACKET_BYTES;
        if is_large
            && matches!(message, Message::Reply(_))
            && self.pending(&envelope).is_none_or(|pending| pending.cancelled)
        {
            return;
        }
        if !self.count_traffic(&envelope, weight) {
            return self.end_note(&envelope, false);
        }
        self.trace.mix([from.0.into(), to.0.into(), kind as u64, bytes]);
        self.trace.tell(Detail::Messages, self.now, format_args!("{from:?}>{to:?} {message:?}"));
        *self.host_mut(from).sent.0.entry(kind).or_default() +=
            Count { messages: 1, bytes, chunk_bytes };
        if let Message::Note(note) = message {
            self.watch_note(from, note);
        }
        if is_large { self.start_transfer(envelope, weight) } else { self.travel(envelope) }
    }

    fn start_transfer(&mut self, envelope: Box<Envelope>, bytes: u64) {
        let (now, id) = (self.now, self.issue());
        if let Some(pending) = self.pending(&envelope) {
            pending.transfer = Some(id);
        }
        if let Message::Note(_) = envelope.message {
            self.queue.push(now + note_timeout(bytes as usize), Event::GiveUp(id));
        }
        for (direction, host) in [envelope.from, envelope.to].into_iter().enumerate() {
            self.host_mut(host).links[direction].start(now, id, envelope.priority, bytes);
            self.expect_finish(host);
        }
        self.net.transfers.insert(id, Transfer { envelope, links_left: 2 });
    }

    pub(super) fn abort_transfer(&mut self, id: Option<TransferId>) {
        let Some((id, transfer)) = id.and_then(|id| self.net.transfers.remove_entry(&id)) else {
            return;
        };
        let (now, Envelope { from, to, .. }) = (self.now, *transfer.envelope);
        for (direction, host) in [from, to].into_iter().enumerate() {
            self.host_mut(host).links[direction].cancel(now, id);
            self.expect_finish(host);
        }
    }

    /// Queues an event for the next transfer to finish, unless an earlier one is there already.
    pub(super) fn expect_finish(&mut self, id: HostId) {
        let host = self.host_mut(id);
        let next = host.links.iter().filter_map(|link| link.next_finish()).min();
        if let Some(at) = next.filter(|at| host.next_finish.is_none_or(|queued| *at < queued)) {
            host.next_finish = Some(at);
            self.queue.push(at, Event::Carried(id));
        }
    }

    pub(super) fn finish_transfers(&mut self, id: HostId) {
        let (now, host) = (self.now, self.host_mut(id));
        if host.next_finish.take_if(|at| *at == now).is_none() {
            return;
        }
        for finished in host.links.each_mut().map(|link| link.take_finished(now)).concat() {
            let transfer = self.net.transfers.get_mut(&finished).expect("a flow has its transfer");
            transfer.links_left -= 1;
            if transfer.links_left == 0
                && let Some(transfer) = self.net.transfers.remove(&finished)
            {
                self.travel(transfer.envelope);
            }
        }
        self.expect_finish(id);
    }

    /// The message has left its sender's link, and is at the network's mercy.
    fn travel(&mut self, envelope: Box<Envelope>) {
        let conditions = self.setup.conditions;
        let mut at = self.now + conditions.delay + self.up_to(conditions.jitter);
        let mut lost = self.rng.f64() < conditions.loss;
        for filter in self.net.filters.values_mut() {
            match filter(&envelope) {
                Fate::Deliver => {}
                Fate::Delay(delay) => at = at + delay,
                Fate::Drop => lost = true,
            }
        }
        let mut open_cuts = self.net.cuts.iter().filter(|cut| cut.healed.is_none());
        if lost || open_cuts.any(|cut| cut.blocks(envelope.from, envelope.to)) {
            self.end_note(&envelope, false);
            return self.trace.tell(Detail::Messages, self.now, format_args!("lost"));
        }
        if self.rng.f64() < conditions.duplication {
            let again = at + self.up_to(DUPLICATE_DELAY);
            self.queue.push(again, Event::Arrive(envelope.clone()));
        }
        self.queue.push(at, Event::Arrive(envelope));
    }

    pub(super) fn arrive(&mut self, envelope: Envelope) {
        let host = self.host(envelope.to);
        self.end_note(&envelope, host.process.is_some() && host.key == envelope.receiver);
        let Envelope {
            from, to, kind, priority, mut message, sender, receiver, call, short, ..
        } = envelope;
        let (now, life, host) = (self.now, self.host(from).life, self.host_mut(to));
        let Some(process) = host.process.as_mut().filter(|_| host.key == receiver) else { return };
        process.note_connection(now, from, life, &sender);
        if host.liar.as_ref().is_some_and(|liar| !liar.sends_bundles())
            && let Message::Call(Call { request: Request::Custody(request), .. }) = &mut message
            && let Some((address, need)) = request.fetch()
        {
            *request = custody::Request::Fetch { address, need };
        }
        let (lie, delay) = match host.liar {
            Some(_) => self.lie(to, |liar, cx| liar.hear(cx, sender, &message)),
            None => (None, Duration::ZERO),
        };
        match message {
            Message::Note(note) => {
                self.input(to, Input::Note(sender, short.map_or(note, |it| *it)))
            }
            Message::Reply(reply) => {
                if let Some((_, id)) = call.filter(|(life, _)| *life == self.host(to).life) {
                    self.watch_answer(to, id, reply.tip);
                    self.end_call(to, id, Ok(reply));
                }
            }
            Message::Call(asking) => {
                let request = asking.request.clone();
                let asked = Asked { by: from, key: sender, call, request, kind, priority, at: now };
                if let Some(reply) = lie {
                    return self.send_reply(to, &asked, reply, delay);
                }
                let id = RequestId(self.issue());
                let origin = Origin { key: sender, ip: Some(self.host(from).socket().ip()) };
                self.process(to).asked.insert(id, asked);
                self.input(to, Input::Request(id, origin, asking));
            }
        }
    }

    /// Hands over a call's result, unless it has had one.
    pub(super) fn end_call(&mut self, host: HostId, id: CallId, result: Result<Reply, CallError>) {
        if let Some(pending) = self.process(host).end_call(id) {
            self.abort_transfer(pending.transfer);
            self.input(host, Input::Result(id, result));
        }
    }
}
