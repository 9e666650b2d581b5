//! A whole node, as a state machine.
#![allow(unused)]

use crate::disk::{DiskOp, DiskResult, Identity, Journal};
use crate::history::Section;
use crate::io::{CallId, CallResult, DiskId, NetOp, Origin, Outbox, RequestId};
use crate::map::Rivals;
use crate::wire::{Call, Note, Refusal};
use crate::{Address, Network, PublicKey, Reach, Time, custody};

/// All that a node starts from.
#[derive(Clone, Debug)]
pub struct Boot {
    /// The network of the identity's invite.
    pub network: Network,
    /// Who it is. This must be on disk already.
    pub identity: Identity,
    /// What it wrote before; empty the first time.
    pub journal: Journal,
    /// The address and length of each chunk on its disk.
    pub chunks: Vec<(Address, u32)>,
    /// What its owner allows it to use.
    pub limits: custody::Limits,
    /// Where it can be dialled.
    pub reach: Reach,
    /// Secret, and fresh for every start.
    pub seed: [u8; 32],
}

/// A node's place in its section.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Standing {
    /// It is catching up, and neither votes nor takes writes.
    Starting,
    /// It is no member, and asks to be.
    Joining,
    /// It is fetching its share.
    Newcomer,
    /// It stores.
    Adult,
    /// It has a seat.
    Elder,
    /// It has left at its own wish, and can be stopped.
    Left,
    /// Its address is banned.
    Banned,
}

/// What a node's owner may want to know.
#[derive(Clone, Debug)]
pub enum Event {
    /// This is now the node's section. A node that was behind may skip generations.
    Accepted(Section),
    /// Its standing has changed.
    Standing(Standing),
    /// An elder has refused to admit it. It keeps trying.
    JoinRefused(Refusal),
    /// It has seen two certified histories.
    Rivals(Rivals),
}

/// A node. After any `handle_*`, drain every `poll_*`.
pub struct Node {
    out: Outbox,
}

#[allow(missing_docs)]
impl Node {
    pub fn new(now: Time, boot: Boot) -> Self {
        Self { out: Outbox::default() }
    }
    pub fn handle_request(&mut self, now: Time, id: RequestId, from: Origin, call: Call) {}
    pub fn handle_note(&mut self, now: Time, from: PublicKey, note: Note) {}
    pub fn handle_reply(&mut self, now: Time, id: CallId, result: CallResult) {}
    pub fn handle_disk(&mut self, now: Time, id: DiskId, result: DiskResult) {}
    pub fn handle_timeout(&mut self, now: Time) {}
    pub fn handle_reach(&mut self, now: Time, reach: Reach) {}
    pub fn leave(&mut self, now: Time) {}
    pub fn poll_net(&mut self) -> Option<NetOp> {
        self.out.poll_net()
    }
    pub fn poll_disk(&mut self) -> Option<(DiskId, DiskOp)> {
        self.out.poll_disk()
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        None
    }
    pub fn poll_timeout(&self) -> Option<Time> {
        None
    }
    pub fn standing(&self) -> Standing {
        Standing::Starting
    }
    pub fn section(&self) -> Option<&Section> {
        None
    }
}
