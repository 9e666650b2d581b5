//! Takes a connection's requests and notes to the machine, and the machine's replies back.

use std::sync::Arc;
use std::time::Duration;

use iroh::endpoint::{RecvStream, SendStream};
use sectionstore_protocol::PublicKey;
use sectionstore_protocol::io::Origin;
use sectionstore_protocol::wire::{Call, Note, Priority, Reply};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tracing::debug;

use crate::endpoint::{CALL_STREAMS, NOTE_STREAMS};
use crate::fault::{BUSY, Fault};
use crate::frame::Frame;
use crate::hub::{Hub, lock};
use crate::link::{InUse, Line, Link};
use crate::room::Claim;
use crate::stream::{Receiver, Sender};

/// How long a peer that does not read can make us hold a reply. A chunk takes under a minute at
/// 20 KB/s, and an honest caller gives up sooner.
const REPLY_TIMEOUT: Duration = Duration::from_secs(180);

/// A message for the machine.
pub enum Delivery {
    Request(Origin, Call, Asker),
    Note(PublicKey, Note, Option<[Claim; 2]>),
}

/// Who waits for a reply. The request keeps its room until then, even if the caller has gone.
pub struct Asker {
    pub reply: oneshot::Sender<Reply>,
    _room: Option<[Claim; 2]>,
}

/// Has the machine answer `call`.
pub async fn ask(
    hub: &Hub,
    origin: Origin,
    call: Call,
    room: Option<[Claim; 2]>,
) -> Result<Reply, Fault> {
    let (reply, replied) = oneshot::channel();
    hub.deliver(&origin.key, Delivery::Request(origin, call, Asker { reply, _room: room })).await?;
    replied.await.map_err(|_| Fault::Abandoned)
}

/// Serves `line` until it closes.
pub async fn serve(hub: &Arc<Hub>, link: &Arc<Link>, line: &Arc<Line>) {
    let caller = || Caller { hub: hub.clone(), link: link.clone(), line: line.enter() };
    // QUIC frees a note's stream once it is read, so those that wait for the machine count here.
    let (mut calls, mut notes) = (JoinSet::new(), JoinSet::new());
    let error = loop {
        tokio::select! {
            biased;
            Some(_) = calls.join_next() => {}
            Some(_) = notes.join_next() => {}
            next = line.connection.accept_uni(), if notes.len() < NOTE_STREAMS as usize => {
                match next {
                    Ok(stream) => notes.spawn(caller().note(stream)),
                    Err(error) => break error,
                };
            }
            next = line.connection.accept_bi(), if calls.len() < CALL_STREAMS as usize => {
                match next {
                    Ok((to, from)) => calls.spawn(caller().call(to, from)),
                    Err(error) => break error,
                };
            }
        }
    };
    debug!(peer = ?link.key, "a connection has ended: {error}");
    // A peer that stops cleanly may have had a last thing to say.
    notes.join_all().await;
}

struct Caller {
    hub: Arc<Hub>,
    link: Arc<Link>,
    line: InUse,
}

impl Caller {
    async fn note(self, from: RecvStream) {
        let mut from = Receiver::wary(from);
        let delivered = async {
            let header = from.header(self.hub.max_message_bytes).await?;
            if header.priority != Priority::Agreement {
                return Err(Fault::Malformed);
            }
            let room = self.hub.claim(&self.link, header)?;
            let note = from.message(header, &self.hub.download).await?;
            self.hub.deliver(&self.link.key, Delivery::Note(self.link.key, note, Some(room))).await
        };
        if let Err(fault) = delivered.await {
            self.count(fault);
        }
    }

    async fn call(self, to: SendStream, from: RecvStream) {
        let (mut to, mut from) = (Sender::new(to), Receiver::wary(from));
        let ended = to.ended();
        let answered = async {
            let frame = self.request(&mut from).await?;
            let _room = self.hub.claim(&self.link, frame.header)?;
            let sent = async {
                to.send(&frame, &self.hub.upload).await?;
                // QUIC holds the bytes until the caller has them.
                to.ended().await
            };
            timeout(REPLY_TIMEOUT, sent).await.map_err(|_| Fault::Slow)?
        };
        let outcome = tokio::select! {
            outcome = answered => outcome,
            outcome = ended => outcome,
        };
        if let Err(fault) = outcome {
            if fault == Fault::Busy {
                to.reset(BUSY);
                from.stop(BUSY);
            }
            self.count(fault);
        }
    }

    /// Reads a request, and gives the machine's reply.
    async fn request(&self, from: &mut Receiver) -> Result<Frame, Fault> {
        let header = from.header(self.hub.max_message_bytes).await?;
        let room = self.hub.claim(&self.link, header)?;
        let call: Call = from.message(header, &self.hub.download).await?;
        if call.request.priority() != header.priority {
            return Err(Fault::Malformed);
        }
        let origin = Origin { key: self.link.key, ip: self.line.0.remote.map(|at| at.ip()) };
        Ok(Frame::new(header.priority, ask(&self.hub, origin, call, Some(room)).await?))
    }

    fn count(&self, fault: Fault) {
        debug!(peer = ?self.link.key, "a peer's message came to nothing: {fault}");
        match fault {
            Fault::Busy => lock(&self.hub.counted).refused += 1,
            Fault::Malformed => lock(&self.hub.counted).malformed += 1,
            _ => {}
        }
    }
}
