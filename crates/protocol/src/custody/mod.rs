//! What to keep, fetch, offer and delete.
#![allow(unused)]

mod messages;

use std::collections::{BTreeMap, BTreeSet};

pub use messages::{PAGE, Request, Response};
use serde::{Deserialize, Serialize};

use crate::crypto::Nonces;
use crate::disk::{DiskError, DiskOp, DiskResult, Done};
use crate::io::{CallId, CallResult, Context, DiskId, RequestId};
use crate::wire::{self, Receipt, Refusal};
use crate::{Address, Hash, PublicKey, Time};

/// What a node's owner allows it to use. None is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Limits {
    /// Bytes of chunks on disk.
    pub capacity: Option<u64>,
    /// Bytes sent each second.
    pub upload: Option<u64>,
    /// Bytes received each second.
    pub download: Option<u64>,
}

/// Counters for status pages and measurements. Totals count from the node's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Chunks on disk.
    pub chunks: u64,
    /// Their bytes.
    pub bytes: u64,
    /// Chunks that the node wants and lacks.
    pub wanted: u64,
    /// Those of them that are short of five copies.
    pub short: u64,
    /// Chunks that repair has brought here.
    pub fetched_chunks: u64,
    /// Their bytes.
    pub fetched_bytes: u64,
    /// Copies deleted after their holders proved that they have them.
    pub deleted: u64,
    /// Copies found damaged or gone.
    pub damaged: u64,
}

enum Job {
    Read,
    Prove,
    Put(Address, Hash, u32),
    Check(Address, Hash),
}

/// A node's chunks.
pub struct Custody {
    chunks: BTreeMap<Address, u32>,
    jobs: BTreeMap<DiskId, (RequestId, Job)>,
}

impl Custody {
    /// Takes over the `chunks` on disk.
    pub fn new(limits: Limits, chunks: Vec<(Address, u32)>, nonces: Nonces) -> Self {
        Self { chunks: chunks.into_iter().collect(), jobs: BTreeMap::new() }
    }

    /// The section has changed, or the node has caught up.
    pub fn handle_section(&mut self, cx: &mut Context) {}

    /// Answers a read, a write or a [`Request`].
    pub fn handle_request(
        &mut self,
        cx: &mut Context,
        id: RequestId,
        from: PublicKey,
        request: wire::Request,
    ) {
        let (op, job) = match request {
            wire::Request::Read { address, range: None } => (DiskOp::Get(address), Job::Read),
            wire::Request::Read { address, range: Some(range) } => {
                (DiskOp::GetSlice { address, range }, Job::Read)
            }
            wire::Request::Write { address, nonce, chunk: None } => {
                (DiskOp::Get(address), Job::Check(address, nonce))
            }
            wire::Request::Write { address, nonce, chunk: Some(chunk) } => {
                if let Err(bad) = chunk.verify(cx.network, address) {
                    return cx.out.reply(id, wire::Response::Refused(Refusal::Chunk(bad)));
                }
                let job = Job::Put(address, nonce, chunk.bytes.len() as u32);
                (DiskOp::Put { address, chunk }, job)
            }
            wire::Request::Custody(Request::Prove { address, range }) => {
                (DiskOp::GetSlice { address, range }, Job::Prove)
            }
            wire::Request::Custody(Request::List { prefix, after }) => {
                let mut all = (self.chunks.range(prefix.first()..=prefix.last()))
                    .filter(|(address, _)| Some(**address) > after);
                let chunks = all.by_ref().take(PAGE).map(|(a, len)| (*a, *len)).collect();
                let list = Response::List { chunks, more: all.next().is_some() };
                return cx.out.reply(id, wire::Response::Custody(list));
            }
            _ => return cx.out.reply(id, wire::Response::Refused(Refusal::Nonsense)),
        };
        self.jobs.insert(cx.out.disk(op), (id, job));
    }

    /// Whether this call is custody's.
    pub fn awaits(&self, id: CallId) -> bool {
        false
    }

    /// A call has ended.
    pub fn handle_reply(&mut self, cx: &mut Context, id: CallId, result: CallResult) {}

    /// Whether this disk work is custody's.
    pub fn awaits_disk(&self, id: DiskId) -> bool {
        self.jobs.contains_key(&id)
    }

    /// Disk work has ended.
    pub fn handle_disk(&mut self, cx: &mut Context, id: DiskId, result: DiskResult) {
        let Some((request, job)) = self.jobs.remove(&id) else { return };
        let receipt = |address, nonce| {
            wire::Response::Receipt(cx.network.sign(cx.key, &Receipt { address, nonce }))
        };
        let response = match (job, result) {
            (Job::Read, Ok(Done::Chunk(chunk))) => wire::Response::Whole(chunk.bytes),
            (Job::Read, Ok(Done::Slice(slice))) => wire::Response::Slice(slice),
            (Job::Prove, Ok(Done::Slice(slice))) => wire::Response::Custody(Response::Proof(slice)),
            (Job::Prove, _) => wire::Response::Custody(Response::Missing),
            (Job::Check(address, nonce), Ok(_)) => receipt(address, nonce),
            (Job::Put(address, nonce, len), Ok(_)) => {
                self.chunks.insert(address, len);
                receipt(address, nonce)
            }
            (_, Err(DiskError::Missing)) => wire::Response::Absent { denies: true },
            (_, Err(DiskError::Corrupt)) => wire::Response::Absent { denies: false },
            (_, Err(DiskError::Full)) => wire::Response::Refused(Refusal::Full),
            _ => wire::Response::Refused(Refusal::DiskFailed),
        };
        cx.out.reply(request, response);
    }

    /// The time of [`Self::poll_timeout`] has come.
    pub fn handle_timeout(&mut self, cx: &mut Context) {}

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<Time> {
        None
    }

    /// The failure detector's view of the few members that this node watches.
    pub fn set_unreachable(&mut self, cx: &mut Context, members: BTreeSet<Address>) {}

    /// Whether a newcomer may ask for promotion.
    pub fn has_share(&self) -> bool {
        true
    }

    /// The adults that this elder has itself found to answer but not store.
    pub fn refusers(&self) -> Vec<Address> {
        Vec::new()
    }

    /// The counters.
    pub fn stats(&self) -> Stats {
        let bytes = self.chunks.values().map(|len| u64::from(*len)).sum();
        Stats { chunks: self.chunks.len() as u64, bytes, ..Stats::default() }
    }
}
