//! Lookups: finding a node of an address's section, and proving that section.
#![allow(unused, missing_docs)]
use super::Map;
use crate::contact::Book;
use crate::history::Generation;
use crate::io::{CallId, CallResult, Outbox};
use crate::{Address, Network, Peer, Time};

/// Why a lookup found no section.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LookupError {
    #[error("no node of the network answers")]
    NoAnswer,
    #[error("no node of the section could be reached")]
    NoRoute,
    #[error("the section's nodes are behind what is known of it")]
    Behind,
    #[error("the section's nodes gave no valid proof")]
    Unproved,
    #[error("two certified histories contradict each other")]
    Fork,
}

pub struct Navigator {
    map: Map,
    book: Book,
}

impl Navigator {
    pub fn new(
        network: Network,
        map: Map,
        book: Book,
        leads: Vec<Peer>,
        rng: fastrand::Rng,
    ) -> Self {
        Self { map, book }
    }
    pub fn map(&self) -> &Map {
        &self.map
    }
    pub fn map_mut(&mut self) -> &mut Map {
        &mut self.map
    }
    pub fn book(&self) -> &Book {
        &self.book
    }
    pub fn book_mut(&mut self) -> &mut Book {
        &mut self.book
    }
    pub fn refresh(
        &mut self,
        now: Time,
        out: &mut Outbox,
        address: Address,
        at_least: Generation,
        ask_first: Vec<Peer>,
    ) {
    }
    pub fn poll_done(&mut self) -> Option<(Address, Result<(), LookupError>)> {
        None
    }
    pub fn awaits(&self, id: CallId) -> bool {
        false
    }
    pub fn handle_reply(&mut self, now: Time, out: &mut Outbox, id: CallId, result: CallResult) {}
    pub fn handle_timeout(&mut self, now: Time, out: &mut Outbox) {}
    pub fn poll_timeout(&self) -> Option<Time> {
        None
    }
}
