//! Deciding entries.
#![allow(unused, missing_docs)]

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::disk::DiskResult;
use crate::history::{Change, Entry, Equivocation, Mark};
use crate::io::{CallId, CallResult, Context, DiskId, RequestId};
use crate::wire::Request;
use crate::{Address, PublicKey, Time};

/// What elders send each other to decide one entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {}

/// One record of the write-ahead log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Logged {}

#[derive(Clone, Debug)]
pub enum VoterEvent {
    Decided(Entry),
    Equivocation(Box<Equivocation>),
    Behind(PublicKey, Mark),
}

pub struct Voter {}

impl Voter {
    pub fn new(cx: &mut Context, log: Vec<Logged>, restarted: bool) -> Self {
        Self {}
    }
    pub fn handle_section(&mut self, cx: &mut Context) {}
    pub fn handle_message(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        mark: Mark,
        message: Message,
    ) {
    }
    pub fn handle_request(
        &mut self,
        cx: &mut Context,
        id: RequestId,
        from: PublicKey,
        request: Request,
    ) {
    }
    pub fn wake(&mut self, cx: &mut Context) {}
    pub fn wants_change(&self) -> bool {
        false
    }
    pub fn offer(&mut self, cx: &mut Context, change: Option<Change>) {}
    pub fn set_absent(&mut self, absent: BTreeSet<PublicKey>) {}
    pub fn silent(&self) -> Vec<Address> {
        vec![]
    }
    pub fn poll_event(&mut self) -> Option<VoterEvent> {
        None
    }
    pub fn retire(self, cx: &mut Context) {}
    pub fn awaits(&self, id: CallId) -> bool {
        false
    }
    pub fn handle_reply(&mut self, cx: &mut Context, id: CallId, result: CallResult) {}
    pub fn awaits_disk(&self, id: DiskId) -> bool {
        false
    }
    pub fn handle_disk(&mut self, cx: &mut Context, id: DiskId, result: DiskResult) {}
    pub fn handle_timeout(&mut self, cx: &mut Context) {}
    pub fn poll_timeout(&self) -> Option<Time> {
        None
    }
}
