//! Writing, confirming and reading, as a state machine.
#![allow(unused, missing_docs)]

mod outcome;
mod proof;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use outcome::{OpId, Outcome, ReadError, WriteError};
pub use proof::{BadProof, Confirmed, Proof};

use crate::chunk::Chunk;
use crate::contact::Book;
use crate::io::{CallId, CallResult, NetOp};
use crate::map::Map;
use crate::{Address, Contact, Hash, Network, Ticket, Time};

/// What a client keeps between runs. One from another network is ignored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    network: Hash,
    map: Map,
    contacts: Vec<Contact>,
}

/// What a client has done so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Stats {
    /// Requests sent, of every kind.
    pub messages: u64,
    /// Replies that carried a proof.
    pub corrections: u64,
    /// Reads that were sent to another copy because the first was late.
    pub hedges: u64,
    /// Bytes of corrections, leads and checkpoints received.
    pub proof_bytes: u64,
}

/// A client. After any other call, drain every `poll_*`. Every operation ends by itself.
pub struct Client {
    map: Map,
    book: Book,
}

impl Client {
    pub fn new(
        now: Time,
        network: Network,
        ticket: &Ticket,
        saved: Option<Saved>,
        seed: [u8; 32],
    ) -> Self {
        Self { map: Map::new(&network), book: Book::default() }
    }
    pub fn read(&mut self, now: Time, address: Address, range: Option<Range<u32>>) -> OpId {
        OpId(0)
    }
    pub fn write(&mut self, now: Time, address: Address, chunk: Chunk, ask_first: bool) -> OpId {
        OpId(0)
    }
    pub fn locate(&mut self, now: Time, address: Address) -> OpId {
        OpId(0)
    }
    pub fn cancel(&mut self, op: OpId) {}
    pub fn poll_done(&mut self) -> Option<(OpId, Outcome)> {
        None
    }
    pub fn handle_reply(&mut self, now: Time, id: CallId, result: CallResult) {}
    pub fn handle_timeout(&mut self, now: Time) {}
    pub fn poll_timeout(&self) -> Option<Time> {
        None
    }
    pub fn poll_net(&mut self) -> Option<NetOp> {
        None
    }
    pub fn map(&self) -> &Map {
        &self.map
    }
    pub fn book(&self) -> &Book {
        &self.book
    }
    pub fn saved(&self) -> Saved {
        Saved { network: Hash([0; 32]), map: self.map.clone(), contacts: Vec::new() }
    }
    pub fn stats(&self) -> Stats {
        Stats::default()
    }
}
