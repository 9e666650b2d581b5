//! Takes a connection's requests and notes to the machine, and the machine's replies back.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use iroh::endpoint::RecvStream;
use sectionstore_protocol::allowance::{
    Allowance, Reader, is_check, is_read, is_stored, limit_room, upload_bytes,
};
use sectionstore_protocol::io::Source;
use sectionstore_protocol::notice::Credential;
use sectionstore_protocol::wire::{Call, ClassedRead, Priority, Reply, Request, Response};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tracing::debug;

use super::gossip;
use crate::bulk::BULK;
use crate::fault::{BUSY, CROWDED, Fault};
use crate::frame::{self, Frame, FrameHeader, SMALL_BYTES};
use crate::meter::TrustedUpload;
use crate::parity::Encoder;
use crate::pass;
use crate::peers::conn::{Conn, InUse};
use crate::peers::group::{Delivery, PeerGroup};
use crate::peers::quota::Claim;
use crate::peers::session::Session;
use crate::pieces::{self, PIECE_BYTES};
use crate::quic::copies::RequestCopies;
use crate::quic::endpoint::{CALL_STREAMS, NARROW_WINDOW, NOTE_STREAMS};
use crate::quic::estimator::NEAR;
use crate::rations::Purpose;
use crate::shared::Shared;
use crate::stream::{Receiver, Sender};
use crate::sync::lock;

/// How long a peer that does not read can make us hold a reply. A chunk takes under a minute at
/// 20 KB/s, and an honest caller gives up sooner.
const REPLY_TIMEOUT: Duration = Duration::from_secs(180);

/// Serves `conn` until it closes.
pub async fn serve(shared: &Arc<Shared>, session: &Arc<Session>, conn: &Arc<Conn>) {
    let caller = || Caller {
        shared: shared.clone(),
        session: session.clone(),
        conn: conn.enter(),
        evict: CancellationToken::new(),
    };
    // QUIC frees a note's stream once it is read, so those that wait for the machine count here.
    let (mut calls, mut notes) = (JoinSet::new(), JoinSet::new());
    let mut copies = RequestCopies::default();
    let error = loop {
        tokio::select! {
            biased;
            Some(_) = calls.join_next() => {}
            Some(_) = notes.join_next() => {}
            // Before the streams, so that a copy is found by the stream that came with it.
            Ok(datagram) = conn.connection.read_datagram() => copies.keep(&datagram),
            next = conn.connection.accept_uni(), if notes.len() < NOTE_STREAMS as usize => {
                match next {
                    Ok(stream) => caller().begin_note(stream, &mut notes),
                    Err(error) => break error,
                }
            }
            next = conn.connection.accept_bi(), if calls.len() < CALL_STREAMS as usize => {
                match next {
                    Ok((to, from)) => {
                        let from = Receiver::new(from, copies.take(to.id()));
                        caller().begin_call(Sender::new(to), from, &mut calls);
                    }
                    Err(error) => break error,
                }
            }
        }
        // Refusing never waits, and a flood must not keep the other connections from their turn.
        tokio::task::coop::consume_budget().await;
    };
    debug!(peer = ?session.key, "a connection has ended: {error}");
    // A peer that stops cleanly may have had a last thing to say.
    notes.join_all().await;
}

/// The peer in one exchange.
struct Caller {
    shared: Arc<Shared>,
    session: Arc<Session>,
    conn: InUse,
    /// Cancelled if another peer has a better right to the exchange's room.
    evict: CancellationToken,
}

impl Caller {
    fn begin_note(self, from: RecvStream, tasks: &mut JoinSet<()>) {
        match self.claim_task() {
            Ok(claim) => _ = tasks.spawn(self.note(Receiver::new(from, None), claim)),
            Err(fault) => self.count(fault),
        }
    }

    fn begin_call(self, to: Sender, from: Receiver, tasks: &mut JoinSet<()>) {
        match self.claim_task() {
            Ok(claim) => _ = tasks.spawn(self.call(to, from, claim)),
            Err(fault) => self.fail(to, from, fault),
        }
    }

    async fn note(self, mut from: Receiver, _task: Claim) {
        let delivered = async {
            let header = from.header(self.shared.max_message_bytes).await?;
            if header.priority != Priority::Agreement {
                return Err(Fault::Malformed);
            }
            BULK.make_haste(Instant::now());
            let (note, room) =
                self.receive(&mut from, header, Purpose::Voting, frame::assemble).await?;
            self.deliver(room, |room| (Delivery::Note(self.session.key, note, room), ())).await
        };
        if let Err(fault) =
            self.evict.run_until_cancelled(delivered).await.unwrap_or(Err(Fault::Busy))
        {
            self.count(fault);
        }
    }

    async fn call(self, mut to: Sender, mut from: Receiver, _task: Claim) {
        let ended = to.ended();
        let (mut is_piece, mut can_be_cut) = (false, false);
        let answered = async {
            let header = from.header(self.shared.max_message_bytes).await?;
            // Before its body, which would count as rubbish.
            if self.is_publishers(header)
                && self.allowed(Allowance::room_for_work) < header.payload_len as u64
            {
                return Err(Fault::Busy);
            }
            let (purpose, trusted) = (Purpose::of_call(header.priority), self.trust(header));
            // No call of agreement has chunk bytes.
            let ((call, piece), room) =
                if header.priority == Priority::Agreement && header.payload_len > 0 {
                    let ((ping, pass), room) =
                        self.receive(&mut from, header, purpose, pass::assemble).await?;
                    let (network, key) = (&self.shared.config.network, self.session.key);
                    self.conn.grant.get_or_init(|| pass::check(network, &pass, key));
                    ((ping, None), room)
                } else {
                    self.receive(&mut from, header, purpose, pieces::assemble).await?
                };
            if call.request.priority() != header.priority {
                return Err(Fault::Malformed);
            }
            let purpose = if call.request == Request::Ping { Purpose::Voting } else { purpose };
            (is_piece, can_be_cut) = (piece.is_some(), pieces::can_be_cut(&call.request));
            let (frame, _room) = self.answer(call, piece, room, trusted).await?;
            let sent = async {
                let is_near = self.conn.rtt() < NEAR;
                let pacer = if is_near { &self.shared.upload } else { &self.shared.uplink };
                let is_far_reader = self.conn.is_far_reader(header.priority)
                    && !self.shared.peers.is_member(&self.session.key);
                let loss =
                    if is_far_reader { self.conn.loss(self.shared.estimator.loss()) } else { 0.0 };
                let reply = Encoder::new(&frame, loss);
                let by =
                    self.shared.initiator(&self.conn, &self.shared.answers, purpose, frame.header);
                to.send_reply(frame.header, &reply, pacer, by).await?;
                if is_far_reader && reply.parity_bytes == 0 {
                    self.conn.tail.expect();
                }
                // QUIC holds the bytes until the caller has them.
                to.ended().await
            };
            timeout(REPLY_TIMEOUT, sent).await.map_err(|_| Fault::Slow)?
        };
        let outcome = tokio::select! {
            outcome = answered => outcome,
            outcome = ended => outcome,
            () = self.evict.cancelled() => Err(Fault::Busy),
        };
        if let Err(fault) = outcome {
            self.conn.count_failed_call();
            // A reader that has lost its room can go on in pieces, or where it was among them.
            let goes_on =
                self.evict.is_cancelled() && (is_piece || can_be_cut && !self.has_other_room());
            let fault = if goes_on { Fault::Crowded } else { fault };
            self.fail(to, from, fault);
        }
    }

    /// The reply to `call`, or a `piece` of it, with the room that it takes.
    async fn answer(
        &self,
        call: Call,
        piece: Option<u32>,
        room: Option<Claim>,
        mut trusted: Option<TrustedUpload>,
    ) -> Result<(Frame, Option<Claim>), Fault> {
        let (priority, upload) = (call.request.priority(), upload_bytes(&call.request));
        let reader = self.reader(&call.request);
        if reader.is_some() {
            BULK.make_haste(Instant::now());
        }
        if let Some(offset) = piece {
            // This comes first, so that asking again costs the disk nothing.
            let header =
                FrameHeader { priority, message_len: SMALL_BYTES, payload_len: PIECE_BYTES };
            let held = self.claim_bytes(header).map_err(|_| Fault::Crowded)?;
            let mut reply = self.request(call, room).await?;
            pieces::cut(&mut reply, offset);
            return Ok((self.ration(priority, reply, reader, upload), held));
        }
        let can_be_cut = pieces::can_be_cut(&call.request);
        if is_check(&call.request) && self.allowed(Allowance::room_for_work) == 0 {
            let refusal = self.shared.config.meter.look(|books| books.allowance.refusal());
            let reply = Reply { tip: call.known, response: Response::Refused(refusal) };
            return Ok((Frame::new(self.conn.protocol, priority, reply), None));
        }
        let mut reply = self.request(call, room).await?;
        if !self.shared.peers.is_member(&self.session.key) {
            let (config, source) = (&self.shared.config, self.conn.origin.source());
            let bytes = config.network.params().chunk_bytes();
            limit_room(&mut reply.response, bytes, || config.meter.offer(source, bytes as u64));
        }
        trusted.iter_mut().for_each(|upload| upload.is_stored = is_stored(&reply.response));
        let frame = self.ration(priority, reply, reader, upload);
        match self.claim_bytes(frame.header) {
            Err(_) if can_be_cut && !self.has_other_room() => Err(Fault::Crowded),
            held => Ok((frame, held?)),
        }
    }

    /// The `room` that the allowance has for this peer. A member is never held back.
    fn allowed(&self, room: fn(&Allowance, Source) -> u64) -> u64 {
        match self.shared.peers.is_member(&self.session.key) {
            true => u64::MAX,
            false => {
                self.shared.config.meter.look(|it| room(&it.allowance, self.conn.origin.source()))
            }
        }
    }

    /// A source that has is offered no pieces, and should rather try another copy.
    fn has_other_room(&self) -> bool {
        self.group().bytes.serves(self.conn.origin.source())
    }

    /// The machine's reply to a `call` that takes this `room`.
    async fn request(&self, call: Call, room: Option<Claim>) -> Result<Reply, Fault> {
        let mut origin = self.conn.origin;
        match (&call.request, self.conn.relay) {
            (Request::Notices(theirs), _) => {
                let response =
                    Response::Notices(gossip::answer(&self.shared, origin.key, theirs).into());
                return Ok(Reply { tip: call.known, response });
            }
            // A zone is recorded for good, and the connection may be from before the node was removed.
            (Request::Join(_), Some(relay)) => {
                origin.ip = self.shared.sources.ask(relay, origin.key).await.or(origin.ip);
                // The applicant asks again, by when the relay may answer.
                origin.ip.ok_or(Fault::Busy)?;
            }
            _ => {}
        }
        let answer = self.deliver(room, |room| Delivery::request(origin, call, room));
        answer.await?.await.map_err(|_| Fault::Abandoned)
    }

    /// Who asks, if `request` is for a chunk's bytes.
    fn reader(&self, request: &Request) -> Option<Reader> {
        if let Request::ReadAs(ClassedRead { pass: Some(pass), .. }) = request {
            let (network, key) = (&self.shared.config.network, self.session.key);
            self.conn.read_grant.get_or_init(|| pass::check_readers(network, pass, key));
        }
        is_read(request).then(|| Reader {
            source: self.conn.origin.source(),
            class: request.class(),
            has_grant: self.is_live(&self.conn.read_grant),
        })
    }

    /// Frames what the allowance makes of the `reply` to a `reader`, or to a request that may have brought an `upload`.
    fn ration(
        &self,
        priority: Priority,
        mut reply: Reply,
        reader: Option<Reader>,
        upload: Option<u64>,
    ) -> Frame {
        let (meter, protocol) = (&self.shared.config.meter, self.conn.protocol);
        if self.shared.peers.is_member(&self.session.key) {
            return Frame::new(protocol, priority, reply);
        }
        if let Some(reader) = reader {
            // Only now is its length known.
            reply.response = meter.ration(reader, reply.response);
            return Frame::new(protocol, priority, reply);
        }
        let stored = upload.filter(|_| is_stored(&reply.response));
        let frame = Frame::new(protocol, priority, reply);
        let is_gateway = self.is_live(&self.conn.read_grant);
        meter.served(self.conn.origin.source(), frame.header.len() as u64, stored, is_gateway);
        frame
    }

    /// Has the allowance wait for the end of a stranger's upload before it judges it.
    fn trust(&self, header: FrameHeader) -> Option<TrustedUpload> {
        if header.payload_len <= SMALL_BYTES || self.shared.peers.is_member(&self.session.key) {
            return None;
        }
        let (source, bytes) = (self.conn.origin.source(), header.payload_len as u64);
        self.shared.config.meter.trust_upload(source, bytes, self.is_publishers(header))
    }

    /// Whether `header` announces the upload of one who has shown a live grant.
    fn is_publishers(&self, header: FrameHeader) -> bool {
        header.payload_len > 0 && self.is_live(&self.conn.grant)
    }

    fn is_live(&self, grant: &OnceLock<Option<Credential>>) -> bool {
        grant.get().copied().flatten().is_some_and(|grant| !self.shared.relays.has_revoked(grant))
    }

    /// Makes room for the message that `header` announces, and reads it.
    async fn receive<M>(
        &self,
        from: &mut Receiver,
        header: FrameHeader,
        purpose: Purpose,
        assemble: fn(u32, &[u8], Bytes) -> Result<M, Fault>,
    ) -> Result<(M, Option<Claim>), Fault> {
        // This comes first, as a message that finds no room has had its window too.
        let by = self.shared.initiator(&self.conn, &self.shared.messages, purpose, header);
        let transfer = self.shared.download.transfer(by, header.priority, header.len());
        let backing = |bytes| self.conn.take_unread(bytes);
        let transfer = transfer.backed_by(&backing);
        let (peers, is_publishers) = (&self.shared.peers, self.is_publishers(header));
        let room = if is_publishers && header.len() > SMALL_BYTES {
            let common = || self.claim_common(header);
            Some(peers.publishers.claim(self.conn.origin, header.len(), &self.evict, common)?)
        } else {
            self.claim_bytes(header)?
        };
        if header.len() > NARROW_WINDOW as usize / 4 {
            // If others hold all the wide windows, a publisher gets by with a narrow one.
            peers.widen(&self.conn).or_else(|fault| is_publishers.then_some(()).ok_or(fault))?;
        }
        let _bulk = BULK.begin(header.len(), || self.conn.least_rtt() >= NEAR);
        let (message, payload) = from.parts(header, transfer).await?;
        Ok((assemble(self.conn.protocol, &message, payload)?, room))
    }

    /// Queues the message that `wrap` makes for the state machine. Each source has only one message
    /// waiting for the queue at a time, and each key only one waiting for that place. So a flood
    /// delays others by one message.
    async fn deliver<T>(
        &self,
        room: Option<Claim>,
        wrap: impl FnOnce(Option<Claim>) -> (Delivery, T),
    ) -> Result<T, Fault> {
        let _of_key = self.session.turn.lock().await;
        let _of_source = match self.shared.peers.is_member(&self.session.key) {
            true => None,
            false => Some(self.conn.turn.lock().await),
        };
        let place = self.group().queue.reserve().await.map_err(|_| Fault::Abandoned)?;
        room.iter().try_for_each(Claim::settle)?;
        let (delivery, rest) = wrap(room);
        place.send(delivery);
        Ok(rest)
    }

    fn claim_task(&self) -> Result<Claim, Fault> {
        self.group().tasks.claim(self.conn.origin, Priority::Agreement, 1, &self.evict)
    }

    /// Small frames are bounded by the number of tasks.
    fn claim_bytes(&self, header: FrameHeader) -> Result<Option<Claim>, Fault> {
        (header.len() > SMALL_BYTES).then(|| self.claim_common(header)).transpose()
    }

    fn claim_common(&self, header: FrameHeader) -> Result<Claim, Fault> {
        self.group().bytes.claim(self.conn.origin, header.priority, header.len(), &self.evict)
    }

    fn group(&self) -> &PeerGroup {
        self.shared.peers.group(&self.session.key)
    }

    fn fail(&self, mut to: Sender, mut from: Receiver, fault: Fault) {
        if matches!(fault, Fault::Busy | Fault::Crowded) {
            let code = if fault == Fault::Busy { BUSY } else { CROWDED };
            to.reset(code);
            from.stop(code);
        }
        self.count(fault);
    }

    fn count(&self, fault: Fault) {
        debug!(peer = ?self.session.key, "a peer's message came to nothing: {fault}");
        match fault {
            Fault::Busy | Fault::Crowded => lock(&self.shared.counted).refused += 1,
            Fault::Malformed => lock(&self.shared.counted).malformed += 1,
            _ => {}
        }
    }
}
