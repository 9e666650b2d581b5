//! Fetching a ticket's checkpoint, before anything is known of the sections.
//!
//! Bytes need no authority, so this takes no proofs, which would be as long as the network is old.
//! It walks towards each chunk by unproved answers, and asks every node on the way for it.

use std::collections::BTreeMap;

use super::cx::Shared;
use crate::history::Mark;
use crate::io::{CallId, CallResult};
use crate::lookup::LookupError;
use crate::lookup::walk::{CALL_TIMEOUT, Hop, Walk};
use crate::map::Map;
use crate::wire::{Request, Response};
use crate::{Address, Time, codec};

#[derive(Debug)]
pub(super) struct Bootstrap {
    chunks: Vec<Address>,
    /// How many chunks have come, and their bytes.
    fetched: usize,
    bytes: Vec<u8>,
    /// To the next chunk.
    walk: Option<Walk>,
    /// With whether the call asks for the chunk, and not yet for closer nodes.
    calls: BTreeMap<CallId, (Hop, bool)>,
    answered: bool,
    done: Option<Result<Map, LookupError>>,
}

impl Bootstrap {
    pub fn new(chunks: Vec<Address>) -> Self {
        let (bytes, calls) = Default::default();
        Self { chunks, fetched: 0, bytes, walk: None, calls, answered: false, done: None }
    }

    /// Begins, or goes on after a failure, unless it is under way.
    pub fn start(&mut self, shared: &mut Shared) {
        if self.walk.is_some() {
            return;
        }
        let Some(chunk) = self.chunks.get(self.fetched) else {
            let map = Map::from_checkpoint(&shared.network, &self.bytes);
            self.done = Some(map.map_err(|_| LookupError::Checkpoint));
            return;
        };
        let walk = self.walk.insert(Walk::new(
            shared.now,
            *chunk,
            shared.navigator.starting_points(chunk),
        ));
        let first = walk.elsewhere(shared.now);
        self.visit(shared, first);
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    pub fn handle_reply(&mut self, shared: &mut Shared, id: CallId, result: CallResult) {
        let (Some((hop, reading)), Some(walk)) = (self.calls.remove(&id), &mut self.walk) else {
            return;
        };
        let chunk = self.chunks[self.fetched];
        self.answered |= result.is_ok();
        shared.stats.proof_bytes += result.as_ref().map_or(0, codec::encoded_len) as u64;
        match result.map(|reply| reply.response) {
            Ok(response) if let Some(bytes) = response.clone().verified(chunk, None) => {
                self.bytes.extend_from_slice(&bytes);
                self.fetched += 1;
                self.stop(shared);
                return self.start(shared);
            }
            Ok(_) if reading => return self.call(shared, hop, Request::FindNode(chunk)),
            Ok(Response::Nodes(nodes)) => walk.learn(&hop, nodes),
            _ => {}
        }
        let next = walk.after(shared.now, &hop);
        self.visit(shared, next);
    }

    pub fn handle_timeout(&mut self, shared: &mut Shared) {
        match self.walk.as_mut().filter(|walk| walk.due() <= shared.now) {
            Some(walk) if walk.is_over(shared.now) => self.fail(shared),
            Some(walk) => {
                let hops = walk.hedge(shared.now);
                self.visit(shared, hops);
            }
            None => {}
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.walk.as_ref().map(Walk::due)
    }

    pub fn poll_done(&mut self) -> Option<Result<Map, LookupError>> {
        self.done.take()
    }

    /// The chunks that were asked for.
    pub fn finish(self) -> Vec<Address> {
        self.chunks
    }

    fn visit(&mut self, shared: &mut Shared, hops: impl IntoIterator<Item = Hop>) {
        for hop in hops {
            self.call(
                shared,
                hop,
                Request::Read { address: self.chunks[self.fetched], range: None },
            );
        }
        if self.calls.is_empty() {
            self.fail(shared);
        }
    }

    fn call(&mut self, shared: &mut Shared, hop: Hop, request: Request) {
        let reading = matches!(request, Request::Read { .. });
        let id = shared.out.call(hop.peer.clone(), Mark::default(), request, CALL_TIMEOUT);
        self.calls.insert(id, (hop, reading));
    }

    fn fail(&mut self, shared: &mut Shared) {
        self.stop(shared);
        let error = if self.answered { LookupError::Checkpoint } else { LookupError::NoAnswer };
        self.done = Some(Err(error));
    }

    fn stop(&mut self, shared: &mut Shared) {
        self.walk = None;
        std::mem::take(&mut self.calls).into_keys().for_each(|id| shared.out.cancel(id));
    }
}
