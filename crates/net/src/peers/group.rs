//! What the members together, or all strangers, may make us hold, and their queue to the machine.

use std::sync::Arc;

use sectionstore_protocol::PublicKey;
use sectionstore_protocol::io::Origin;
use sectionstore_protocol::wire::{Call, Note, Reply};
use tokio::sync::{mpsc, oneshot};

use super::quota::{Claim, Quota};

/// One gateway may be most of a node's load, but must leave some room for the others.
const PEER_QUOTA: usize = 24;
/// Exchanges under way, with members and with strangers each. One takes a few KiB.
const MAX_TASKS: usize = 2048;
/// Messages that wait for the machine, from members and from strangers each.
const QUEUE_LEN: usize = 64;

/// Members, or strangers.
pub struct PeerGroup {
    pub bytes: Arc<Quota>,
    pub tasks: Arc<Quota>,
    pub queue: mpsc::Sender<Delivery>,
}

impl PeerGroup {
    /// With room for so many `messages` of `max_bytes`. Also gives the other end of its queue.
    pub fn new(messages: usize, max_bytes: usize) -> (Self, mpsc::Receiver<Delivery>) {
        let (queue, receiver) = mpsc::channel(QUEUE_LEN);
        let bytes = Quota::new(messages * max_bytes, PEER_QUOTA * max_bytes);
        (Self { bytes, tasks: Quota::new(MAX_TASKS, MAX_TASKS), queue }, receiver)
    }
}

/// A message for the machine.
pub enum Delivery {
    Request(Origin, Call, Asker),
    Note(PublicKey, Note, Option<Claim>),
}

/// Who waits for a reply. The request keeps its room until then, even if the caller has gone.
pub struct Asker {
    pub reply: oneshot::Sender<Reply>,
    _room: Option<Claim>,
}

impl Delivery {
    /// A request, and where its reply will come.
    pub fn request(from: Origin, call: Call, room: Option<Claim>) -> (Self, PendingReply) {
        let (reply, replied) = oneshot::channel();
        (Self::Request(from, call, Asker { reply, _room: room }), replied)
    }
}

type PendingReply = oneshot::Receiver<Reply>;
