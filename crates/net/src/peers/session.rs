//! All that we have with one peer: its connections, and the dials and messages under way.
//!
//! There is usually one connection. A second appears when both sides dial at once, and then both
//! settle on the same one, or when the peer has restarted.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use sectionstore_protocol::{PublicKey, Reach};
use tokio::sync::{Semaphore, watch};

use super::conn::{Conn, Turn};
use crate::fault::Fault;
use crate::quic::endpoint::{CALL_STREAMS, NODE_WINDOW};

/// Crossed dials make two, and a restart just then a third. More is abuse.
const MAX_CONNS: usize = 3;
/// Notes that may wait for one peer. When it is dead, later ones are dropped.
const MAX_NOTES: usize = 256;

#[derive(Default)]
struct SessionState {
    conns: Vec<Arc<Conn>>,
    dialling: Vec<Arc<Reach>>,
}

impl SessionState {
    fn best(&self, except: Option<&Arc<Conn>>) -> Option<Arc<Conn>> {
        let others = self.conns.iter().filter(|conn| except.is_none_or(|e| !Arc::ptr_eq(e, conn)));
        others.filter(|conn| conn.is_open()).max_by_key(|conn| conn.rank).cloned()
    }
}

/// One peer. It lives while a connection, a dial or a message needs it.
pub struct Session {
    pub key: PublicKey,
    pub turn: Turn,
    /// Our calls to it, but for agreement's, which so always find a stream free.
    pub streams: Semaphore,
    /// The bytes of those calls, which likewise leave some of the peer's window free.
    pub window: Semaphore,
    /// Our notes to it.
    pub notes: Arc<Semaphore>,
    /// Whether we have asked it for more than a glance.
    pub is_worth_keeping: AtomicBool,
    state: watch::Sender<SessionState>,
}

impl Session {
    pub fn new(key: PublicKey) -> Self {
        Self {
            key,
            turn: Turn::default(),
            streams: Semaphore::new(CALL_STREAMS as usize / 4 * 3),
            window: Semaphore::new(NODE_WINDOW as usize / 4 * 3),
            notes: Arc::new(Semaphore::new(MAX_NOTES)),
            is_worth_keeping: AtomicBool::new(false),
            state: watch::Sender::default(),
        }
    }

    pub fn conns(&self) -> Vec<Arc<Conn>> {
        self.state.borrow().conns.clone()
    }

    /// Whether a call would find an open connection.
    pub fn is_connected(&self) -> bool {
        self.state.borrow().best(None).is_some()
    }

    /// That connection's, unless it has no path just now.
    pub fn round_trip(&self) -> Option<Duration> {
        let conn = self.state.borrow().best(None)?;
        Some(conn.rtt()).filter(|rtt| !rtt.is_zero())
    }

    /// Whether it would take this one.
    pub fn prefers(&self, conn: &Arc<Conn>) -> bool {
        self.state.borrow().best(None).is_some_and(|best| Arc::ptr_eq(&best, conn))
    }

    /// Whether some message waits for a dial.
    pub fn is_awaited(&self) -> bool {
        self.state.receiver_count() > 0
    }

    pub fn add(&self, conn: Arc<Conn>) {
        self.state.send_modify(|state| {
            state.conns.push(conn);
            if let Some(surplus) = state.conns.iter().rev().nth(MAX_CONNS) {
                surplus.close("replaced");
            }
        });
    }

    pub fn remove(&self, conn: &Arc<Conn>) {
        self.state.send_modify(|state| state.conns.retain(|other| !Arc::ptr_eq(other, conn)));
    }

    /// An open connection but `except`. If there is none and `reach` is not being dialled, it calls `dial`,
    /// which must lead to [`Self::dial_ended`].
    pub async fn conn(
        &self,
        except: Option<&Arc<Conn>>,
        reach: &Arc<Reach>,
        dial: impl Fn(),
    ) -> Result<Arc<Conn>, Fault> {
        let best = || self.state.borrow().best(except).ok_or(Fault::Unreachable);
        let settled = |s: &SessionState| s.best(except).is_some() || !s.dialling.contains(reach);
        // Another's dial may have been about to fail, so it does not count as our try.
        for _ in 0..2 {
            if best().is_ok() || reach.is_empty() {
                break;
            }
            let mut state = self.state.subscribe();
            let ours = self.state.send_if_modified(|state| {
                let new = !state.dialling.contains(reach);
                state.dialling.extend(new.then(|| reach.clone()));
                new
            });
            if ours {
                dial();
            }
            state.wait_for(settled).await.map_err(|_| Fault::Unreachable)?;
            if ours {
                break;
            }
        }
        best()
    }

    pub fn dial_ended(&self, reach: &Arc<Reach>) {
        self.state.send_modify(|state| state.dialling.retain(|other| other != reach));
    }
}
