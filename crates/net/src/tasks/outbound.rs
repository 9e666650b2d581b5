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
    Call, Note, Priority, Refusal, Reply, Request, Response, custody,
};
use tokio::time::timeout;
use tracing::debug;

use super::dial;
use crate::fault::Fault;
use crate::frame::{Frame, SMALL_BYTES};
use crate::hub::Hub;
use crate::peers::crowd::Delivery;
use crate::peers::line::Line;
use crate::peers::link::Link;
use crate::progress::Watch;
use crate::quic::endpoint::NODE_STREAM_WINDOW;
use crate::stream::{ReplyReceiver, Sender};
use crate::sync::lock;
use crate::turns::Initiator;

/// By then a note is out of date, and its sender has repeated it if it mattered.
const NOTE_TIMEOUT: Duration = Duration::from_secs(5);
/// One connection may be dead and the next be closed as unused just as we pick it.
const CONNECTIONS_TRIED: usize = 3;

/// Makes a call. The `watch` follows it if it is a far reader's.
pub async fn call(
    hub: Arc<Hub>,
    to: Peer,
    call: Call,
    limit: Duration,
    watch: Option<Watch>,
) -> CallResult {
    let tip = call.known;
    let replied = async {
        if to.key == hub.key {
            let (request, answer) =
                Delivery::request(Origin { key: hub.key, ip: None }, call, None);
            deliver_own(&hub, request).await?;
            answer.await.map_err(|_| Fault::Abandoned)
        } else {
            call_peer(&hub, &to, call, watch.as_ref()).await
        }
    };
    match timeout(limit, replied).await.unwrap_or(Err(Fault::Slow)) {
        Ok(reply) => Ok(reply),
        // The callee's machine has not spoken, so the tip brings no news.
        Err(Fault::Busy) => Ok(Reply { tip, response: Response::Refused(Refusal::Busy) }),
        Err(Fault::Slow) => Err(CallError::TimedOut),
        Err(Fault::Malformed) => Err(CallError::Malformed),
        Err(Fault::Unreachable | Fault::Lost | Fault::Abandoned) => Err(CallError::Unreachable),
    }
}

async fn call_peer(
    hub: &Arc<Hub>,
    to: &Peer,
    call: Call,
    watch: Option<&Watch>,
) -> Result<Reply, Fault> {
    let glances = is_glance(&call.request);
    let (call, priority, len) = (&call, call.request.priority(), codec::encoded_len(&call));
    let link = hub.peers.link(to.key);
    link.is_worth_keeping.fetch_or(!glances && !hub.config.scanning.is_on(), Relaxed);
    let mut turns = Vec::new();
    if priority != Priority::Agreement {
        if len > SMALL_BYTES {
            turns.push(link.window.acquire_many(NODE_STREAM_WINDOW.min(len as u32)).await);
        }
        turns.push(link.streams.acquire().await);
    }
    exchange(hub, &link, to, |line| async move { converse(hub, &line, call.clone(), watch).await })
        .await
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
    hub: &Hub,
    line: &Line,
    call: Call,
    watch: Option<&Watch>,
) -> Result<Reply, Fault> {
    let frame = &Frame::new(line.protocol, call.request.priority(), call);
    let (to, from) = line.connection.open_bi().await.map_err(|_| Fault::Lost)?;
    let (priority, us) = (frame.header.priority, Initiator::Member(hub.key));
    let is_far_reader = line.is_far_reader(priority);
    let watch = watch.filter(|_| is_far_reader).inspect(|watch| watch.start());
    let (mut to, mut from) = (Sender::new(to), ReplyReceiver::new(from, watch));
    if !is_far_reader {
        to.send(frame, &hub.upload, us).await?;
    } else if !to.send_with_copies(frame, &hub.upload, us, &line.connection).await? {
        line.tail.expect();
    }
    let _batching = is_far_reader.then(|| hub.batching.begin());
    let reply = from.reply(line.protocol, priority, hub.max_message_bytes, &hub.download, us);
    let followed = OptionFuture::from(watch.map(|watch| watch.follow(line.rtt())));
    let reply = tokio::select! {
        biased;
        reply = reply => reply?,
        Some(never) = followed => match never {},
    };
    watch.inspect(|watch| watch.report());
    from.drain(&hub.scope);
    // A peer may answer a long call that it never reads, and we would keep its bytes.
    if frame.header.len() <= SMALL_BYTES {
        to.answered();
    }
    Ok(reply)
}

/// Sends a note in the background, or drops it if too many wait for that peer.
pub fn notify(hub: &Arc<Hub>, to: Peer, note: Note) {
    let link = hub.peers.link(to.key);
    let Ok(turn) = link.notes.clone().try_acquire_owned() else {
        lock(&hub.counted).refused += 1;
        return;
    };
    let sender = hub.clone();
    hub.scope.spawn(hub.notes.track_future(async move {
        let sent = timeout(NOTE_TIMEOUT, notify_peer(&sender, &link, &to, note)).await;
        if let Err(fault) = sent.unwrap_or(Err(Fault::Slow)) {
            debug!(peer = ?to.key, "a note is lost: {fault}");
        }
        drop(turn);
    }));
}

async fn notify_peer(hub: &Arc<Hub>, link: &Arc<Link>, to: &Peer, note: Note) -> Result<(), Fault> {
    if to.key == hub.key {
        return deliver_own(hub, Delivery::Note(hub.key, note, None)).await;
    }
    let note = &note;
    link.is_worth_keeping.store(true, Relaxed);
    exchange(hub, link, to, |line| async move {
        let frame = &Frame::new(line.protocol, Priority::Agreement, note.clone());
        let mut to = Sender::new(line.connection.open_uni().await.map_err(|_| Fault::Lost)?);
        to.send(frame, &hub.upload, Initiator::Member(hub.key)).await?;
        to.ended().await
    })
    .await
}

/// Queues a message from the machine to itself.
async fn deliver_own(hub: &Hub, delivery: Delivery) -> Result<(), Fault> {
    hub.peers.crowd(&hub.key).queue.send(delivery).await.map_err(|_| Fault::Abandoned)
}

/// Runs `attempt` on a connection to `to`, and again on another if that one is lost.
async fn exchange<T, F: Future<Output = Result<T, Fault>>>(
    hub: &Arc<Hub>,
    link: &Arc<Link>,
    to: &Peer,
    attempt: impl Fn(Arc<Line>) -> F,
) -> Result<T, Fault> {
    for _ in 0..CONNECTIONS_TRIED {
        let line = link.line(None, &to.reach, || dial::start(hub, link, &to.reach)).await?.enter();
        let heard = line.heard();
        let watched = async {
            dial::watch(hub, link, &to.reach, &line, heard).await;
            pending().await
        };
        let outcome = tokio::select! {
            outcome = attempt(line.clone()) => outcome,
            never = watched => never,
            () = line.retire() => Err(Fault::Lost),
        };
        if !matches!(outcome, Err(Fault::Lost)) {
            return outcome;
        }
    }
    Err(Fault::Lost)
}
