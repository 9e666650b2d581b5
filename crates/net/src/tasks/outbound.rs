//! Our own calls and notes. Dropping one of these futures stops its transfer at both ends.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::OptionFuture;
use sectionstore_protocol::Peer;
use sectionstore_protocol::codec;
use sectionstore_protocol::io::{CallError, CallResult, Origin};
use sectionstore_protocol::wire::{
    Call, Note, NoteBody, Priority, Refusal, Reply, Request, Response, custody, note_timeout,
};
use tokio::time::timeout;
use tracing::debug;

use super::dial;
use crate::config::{Config, PartyRole};
use crate::fault::Fault;
use crate::frame::{Frame, SMALL_BYTES};
use crate::peers::conn::Conn;
use crate::peers::group::Delivery;
use crate::peers::session::Session;
use crate::progress::CallWatch;
use crate::quic::endpoint::NODE_STREAM_WINDOW;
use crate::quic::estimator::NEAR;
use crate::rations::Purpose;
use crate::shared::Shared;
use crate::stream::{ReplyReceiver, Sender};
use crate::sync::lock;
use crate::turns::Initiator;
use crate::{pass, pieces};

/// One connection may be dead and the next be closed as unused just as we pick it.
const CONNECTIONS_TRIED: usize = 3;
/// A request that fits one packet.
const QUESTION_BYTES: usize = 1200;

/// Makes a call. The `watch` follows it if it is a far reader's.
pub async fn call(
    shared: Arc<Shared>,
    to: Peer,
    call: Call,
    limit: Duration,
    watch: Option<CallWatch>,
) -> CallResult {
    let tip = call.known;
    let replied = async {
        if to.key == shared.key {
            let (request, answer) =
                Delivery::request(Origin { key: shared.key, ip: None }, call, None);
            deliver_own(&shared, request).await?;
            answer.await.map_err(|_| Fault::Abandoned)
        } else {
            call_peer(&shared, &to, call, watch.as_ref()).await
        }
    };
    match timeout(limit, replied).await.unwrap_or(Err(Fault::Slow)) {
        Ok(reply) => Ok(reply),
        // The callee's machine has not spoken, so the tip brings no news.
        Err(Fault::Busy | Fault::Crowded) => {
            Ok(Reply { tip, response: Response::Refused(Refusal::Busy) })
        }
        Err(Fault::Slow) => Err(CallError::TimedOut),
        Err(Fault::Malformed) => Err(CallError::Malformed),
        Err(Fault::Unreachable | Fault::Lost | Fault::Abandoned) => Err(CallError::Unreachable),
    }
}

async fn call_peer(
    shared: &Arc<Shared>,
    to: &Peer,
    call: Call,
    watch: Option<&CallWatch>,
) -> Result<Reply, Fault> {
    let glances = is_glance(&call.request);
    let (call, priority, len) = (&call, call.request.priority(), codec::encoded_len(&call));
    let session = shared.peers.session(to.key);
    session.is_worth_keeping.fetch_or(!glances && !shared.config.scanning.is_on(), Relaxed);
    let mut turns = Vec::new();
    if priority != Priority::Agreement {
        if len > SMALL_BYTES {
            turns.push(session.window.acquire_many(NODE_STREAM_WINDOW.min(len as u32)).await);
        }
        turns.push(session.streams.acquire().await);
    }
    let ask = |piece, watch| {
        exchange(shared, &session, to, move |conn| async move {
            converse(shared, &conn, call, piece, watch).await
        })
    };
    match ask(None, watch).await {
        Err(Fault::Crowded) if pieces::can_be_cut(&call.request) => {
            pieces::gather(shared.max_message_bytes, |offset| ask(Some(offset), None)).await
        }
        reply => reply,
    }
}

fn is_glance(request: &Request) -> bool {
    matches!(
        request,
        Request::Map { .. }
            | Request::FindNode(_)
            | Request::Notices(_)
            | Request::Custody(custody::Request::Stock)
    )
}

async fn converse(
    shared: &Shared,
    conn: &Conn,
    call: &Call,
    piece: Option<u32>,
    watch: Option<&CallWatch>,
) -> Result<Reply, Fault> {
    if matches!(call.request, Request::Custody(_)) {
        conn.use_for_custody();
    }
    let (mut call, Config { reading, network, .. }) = (call.clone(), &shared.config);
    let shows_pass =
        !conn.has_our_read_pass.load(Relaxed) && reading.attach(network, shared.key, &mut call);
    let frame = &match piece {
        Some(offset) => Frame::for_piece(conn.protocol, &call, offset),
        None => Frame::new(conn.protocol, call.request.priority(), call),
    };
    if frame.header.payload_len > 0 && frame.header.len() > SMALL_BYTES {
        // The upload may well find room without it.
        conn.has_our_pass.get_or_try_init(|| show_pass(shared, conn)).await.ok();
    }
    let reply = ask(shared, conn, frame, watch).await?;
    conn.has_our_read_pass.fetch_or(shows_pass, Relaxed);
    Ok(reply)
}

async fn show_pass(shared: &Shared, conn: &Conn) -> Result<(), Fault> {
    let Config { publishing, network, .. } = &shared.config;
    let pass = publishing.pass(network, shared.key).ok_or(Fault::Abandoned)?;
    ask(shared, conn, &pass::frame(conn.protocol, &pass), None).await.map(drop)
}

/// Sends the `frame` of a call, and reads the reply.
async fn ask(
    shared: &Shared,
    conn: &Conn,
    frame: &Frame,
    watch: Option<&CallWatch>,
) -> Result<Reply, Fault> {
    let (to, from) = conn.connection.open_bi().await.map_err(|_| Fault::Lost)?;
    let (priority, us) = (frame.header.priority, Initiator::Member(shared.key));
    // Nobody waits for a node's own reads and lookups, so they get no extra packets against loss.
    let is_far_reader = shared.config.role == PartyRole::Client && conn.is_far_reader(priority);
    let watch = watch.filter(|_| is_far_reader).inspect(|watch| watch.start());
    let (mut to, mut from) = (Sender::new(to), ReplyReceiver::new(from, watch));
    if !is_far_reader {
        // In one share, all our questions together would get no more turns than each who asks us.
        let is_question =
            frame.header.len() <= QUESTION_BYTES && shared.peers.is_member(&conn.origin.key);
        let by = if is_question { Initiator::Member(conn.origin.key) } else { us };
        to.send(frame, &shared.upload, by).await?;
    } else if !to.send_with_copies(frame, &shared.upload, us, &conn.connection).await? {
        conn.tail.expect();
    }
    let _batching = is_far_reader.then(|| shared.batching.begin());
    let is_far = || shared.config.role == PartyRole::Node && conn.least_rtt() >= NEAR;
    let reply =
        from.reply(conn.protocol, priority, shared.max_message_bytes, &shared.download, us, is_far);
    let followed = OptionFuture::from(watch.map(|watch| watch.follow(conn.least_rtt())));
    let reply = tokio::select! {
        biased;
        reply = reply => reply?,
        Some(never) = followed => match never {},
    };
    watch.inspect(|watch| watch.report());
    from.drain(&shared.scope);
    // A peer may answer a long call that it never reads, and we would keep its bytes.
    if frame.header.len() <= SMALL_BYTES {
        to.answered();
    }
    Ok(reply)
}

/// Sends a note in the background, or drops it if it is a needless repeat, or too many wait for that peer.
pub fn notify(shared: &Arc<Shared>, to: Peer, note: Note) {
    let session = shared.peers.session(to.key);
    let Ok(turn) = session.notes.clone().try_acquire_owned() else {
        lock(&shared.counted).refused += 1;
        return;
    };
    let Some(sending) = lock(&shared.repeats).admit(shared.now(), &to, &note) else { return };
    let sender = shared.clone();
    shared.scope.spawn(shared.notes.track_future(async move {
        let limit = note_timeout(codec::encoded_len(&note));
        let sent = timeout(limit, notify_peer(&sender, &session, &to, note)).await;
        match sent.unwrap_or(Err(Fault::Slow)) {
            Ok(()) => lock(&sender.repeats).arrived(sending),
            Err(fault) => {
                debug!(peer = ?to.key, "a note is lost: {fault}");
                lock(&sender.repeats).lost(sending);
            }
        }
        drop(turn);
    }));
}

async fn notify_peer(
    shared: &Arc<Shared>,
    session: &Arc<Session>,
    to: &Peer,
    note: Note,
) -> Result<(), Fault> {
    if to.key == shared.key {
        return deliver_own(shared, Delivery::Note(shared.key, note, None)).await;
    }
    let note = &note;
    session.is_worth_keeping.store(true, Relaxed);
    exchange(shared, session, to, |conn| async move {
        let frame = &Frame::new(conn.protocol, Priority::Agreement, note.clone());
        let mut to = Sender::new(conn.connection.open_uni().await.map_err(|_| Fault::Lost)?);
        // Anyone can draw these with a note of its own.
        let is_answer = match &note.body {
            NoteBody::Ahead => true,
            NoteBody::Moved(contact) => contact.peer.key != shared.key,
            _ => false,
        };
        let by = match is_answer {
            true => shared.initiator(&conn, &shared.answers, Purpose::Voting, frame.header),
            false => Initiator::Member(shared.key),
        };
        to.send(frame, &shared.upload, by).await?;
        to.ended().await
    })
    .await
}

/// Queues a message from the machine to itself.
async fn deliver_own(shared: &Shared, delivery: Delivery) -> Result<(), Fault> {
    shared.peers.group(&shared.key).queue.send(delivery).await.map_err(|_| Fault::Abandoned)
}

/// Runs `attempt` on a connection to `to`, and again on another if that one is lost.
async fn exchange<T, F: Future<Output = Result<T, Fault>>>(
    shared: &Arc<Shared>,
    session: &Arc<Session>,
    to: &Peer,
    attempt: impl Fn(Arc<Conn>) -> F,
) -> Result<T, Fault> {
    for _ in 0..CONNECTIONS_TRIED {
        let conn = session
            .conn(None, &to.reach, || dial::start(shared, session, &to.reach))
            .await?
            .enter();
        let silence = conn.begin_silence();
        let watched = async {
            dial::watch(shared, session, &to.reach, &conn, silence).await;
            pending().await
        };
        let outcome = tokio::select! {
            outcome = attempt(conn.clone()) => outcome,
            never = watched => never,
            () = conn.retire() => Err(Fault::Lost),
        };
        if !matches!(outcome, Err(Fault::Lost)) {
            return outcome;
        }
    }
    Err(Fault::Lost)
}
