//! What the updater beside a node may ask of it. See `journal/updates.md`.
//!
//! Its calls go through the node's own transport, so they keep to the owner's limits and stop during a rest.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use sectionstore_net::{Incoming, Transport};
use sectionstore_protocol::history::Tip;
use sectionstore_protocol::io::{CallId, CallResult, NetOp};
use sectionstore_protocol::node::{Node, Stall, Standing};
use sectionstore_protocol::notice::Versions;
use sectionstore_protocol::release::Published;
use sectionstore_protocol::wire::{Call, Refusal, Reply, Request, Response, custody};
use sectionstore_protocol::{Peer, Time};
use tokio::sync::{mpsc, oneshot, watch};

/// The state machine counts its own calls from nothing, and never gets this far.
const FIRST_CALL: u64 = 1 << 63;

/// A way to a running node. Clones lead to the same one.
#[derive(Clone, Debug, Default)]
pub struct Errands(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// To the latest driver.
    line: Mutex<Option<mpsc::UnboundedSender<Errand>>>,
    release: watch::Sender<Option<Published>>,
    is_excused: AtomicBool,
}

/// A node's place in its section, at one moment.
#[derive(Clone, Debug)]
pub struct Surroundings {
    /// Its own role.
    pub standing: Standing,
    /// Whether it is a member that has finished starting, and votes if it has a seat.
    pub is_at_work: bool,
    /// Whether it is handing its chunks over.
    pub is_leaving: bool,
    /// The section's other adults, each with whether it has a seat.
    pub others: Vec<(Peer, bool)>,
    /// How many seats there are. Some may be those of members that have gone.
    pub seats: usize,
    /// The newest notices that it has.
    pub notices: Versions,
    /// The network's chunk size.
    pub chunk_bytes: usize,
}

/// While this lives, the node tells members that ask not to count on it.
pub struct Excuse(Errands);

impl Drop for Excuse {
    fn drop(&mut self) {
        self.0.0.is_excused.store(false, SeqCst);
    }
}

pub(crate) enum Errand {
    Look(oneshot::Sender<Surroundings>),
    Call(Peer, Box<Request>, Duration, oneshot::Sender<CallResult>),
}

impl Errands {
    /// The release in the root's newest verified notice.
    pub fn release(&self) -> watch::Receiver<Option<Published>> {
        self.0.release.subscribe()
    }

    /// None while the node rests, or knows no section.
    pub async fn look(&self) -> Option<Surroundings> {
        self.ask(Errand::Look).await
    }

    /// What `peer` answers, unverified.
    pub async fn call(&self, peer: Peer, request: Request, timeout: Duration) -> Option<Response> {
        let result = self.ask(|done| Errand::Call(peer, request.into(), timeout, done)).await?;
        result.ok().map(|reply| reply.response)
    }

    /// Whether this member of the node's section says that it is at work, and is not about to restart.
    ///
    /// Members have no other use for each other's stock. So the question needs no message of its own.
    pub async fn can_count_on(&self, member: Peer, timeout: Duration) -> bool {
        let answer = self.call(member, custody::Request::Stock.into(), timeout).await;
        matches!(answer, Some(Response::Custody(custody::Response::Stock(_))))
    }

    /// Has the node answer that question with no.
    pub fn excuse(&self) -> Excuse {
        self.0.is_excused.store(true, SeqCst);
        Excuse(self.clone())
    }

    async fn ask<T>(&self, errand: impl FnOnce(oneshot::Sender<T>) -> Errand) -> Option<T> {
        let (done, result) = oneshot::channel();
        let line = self.0.line.lock().expect("nothing panics under this lock").clone()?;
        line.send(errand(done)).ok()?;
        result.await.ok()
    }
}

/// The driver's end.
pub(crate) struct Runner {
    pub errands: Errands,
    pub queue: mpsc::UnboundedReceiver<Errand>,
    calls: HashMap<CallId, oneshot::Sender<CallResult>>,
    next_call: u64,
    chunk_bytes: usize,
}

impl Runner {
    pub fn new(errands: Errands, chunk_bytes: usize) -> Self {
        let (line, queue) = mpsc::unbounded_channel();
        *errands.0.line.lock().expect("nothing panics under this lock") = Some(line);
        Self { errands, queue, calls: HashMap::new(), next_call: FIRST_CALL, chunk_bytes }
    }

    pub fn follow_release(&self, node: &Node) {
        let (known, newest) = (&self.errands.0.release, &node.notices().root().release);
        if *known.borrow() != *newest {
            known.send_replace(newest.clone());
        }
    }

    pub fn start(
        &mut self,
        errand: Errand,
        (now, node, is_leaving): (Time, &Node, bool),
        transport: &mut Transport,
    ) {
        match errand {
            Errand::Look(done) => {
                // The updater acts on this look, and must not go by an older notice than the node's.
                self.follow_release(node);
                let Some(section) = node.section() else { return };
                let seated = |peer: Peer| (peer.clone(), section.authority.has(&peer.key));
                let surroundings = Surroundings {
                    standing: node.standing(),
                    is_at_work: is_at_work(now, node),
                    is_leaving,
                    others: node.other_adults().map(seated).collect(),
                    seats: section.authority.seats.len(),
                    notices: node.notices().versions(),
                    chunk_bytes: self.chunk_bytes,
                };
                done.send(surroundings).ok();
            }
            Errand::Call(to, request, timeout, done) => {
                let (id, call) =
                    (CallId(self.next_call), Call { known: Tip::default(), request: *request });
                self.next_call += 1;
                self.calls.insert(id, done);
                transport.execute(NetOp::Call { id, to, call, timeout });
            }
        }
    }

    /// Gives `incoming` back if it is for the state machine.
    pub fn sift(
        &mut self,
        incoming: Incoming,
        (now, node): (Time, &Node),
        transport: &mut Transport,
    ) -> Option<Incoming> {
        match incoming {
            Incoming::Result(id, result) if id.0 >= FIRST_CALL => {
                self.calls.remove(&id)?.send(result).ok();
                None
            }
            Incoming::Request(
                id,
                from,
                Call { request: Request::Custody(custody::Request::Stock), .. },
            ) if let Some(section) = node.section().filter(|it| it.knows(&from.key))
                && (self.errands.0.is_excused.load(SeqCst) || !is_at_work(now, node)) =>
            {
                let response = Response::Refused(Refusal::Busy);
                transport
                    .execute(NetOp::Reply { id, reply: Reply { tip: section.tip(), response } });
                None
            }
            other => Some(other),
        }
    }
}

/// An elder whose votes decide nothing counts, as the update may be the cure for that.
fn is_at_work(now: Time, node: &Node) -> bool {
    matches!(node.standing(), Standing::Newcomer | Standing::Adult | Standing::Elder)
        && matches!(node.stall(now), None | Some(Stall::NoQuorum))
}
