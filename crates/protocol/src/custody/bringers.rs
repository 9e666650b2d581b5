//! Which member has brought each of the latest doubtful chunks under a revoked grant.
//!
//! A node takes such a chunk from any member, as it may be the last copy of a saved one. So a member can add
//! new ones, and only revoking its invite stops that. The steward finds it by following these notes from
//! node to node. No rule depends on them, and a restart forgets them.

use std::collections::VecDeque;

use super::catalog::Catalog;
use crate::Address;
use crate::chunk::{BadChunk, Chunk};
use crate::io::Context;
use crate::network::RECEIPTS;
use crate::wire::Refusal;
use crate::wire::custody::{MAX_BROUGHT, Response};

/// Each chunk with its member, the latest last.
#[derive(Clone, Debug, Default)]
pub struct Bringers(VecDeque<(Address, Address)>);

impl Bringers {
    /// The node is about to store a chunk that it has got from `member`.
    pub fn note(
        &mut self,
        cx: &Context,
        catalog: &Catalog,
        (address, chunk): (Address, &Chunk),
        member: Address,
    ) {
        // That is ordinary repair.
        let is_backed =
            catalog.get(&address).is_some_and(|it| it.was_held || it.claims.count() >= RECEIPTS);
        if !is_backed && cx.check_grant(&chunk.stamp) == Err(Refusal::Chunk(BadChunk::Revoked)) {
            self.0.push_back((address, member));
            self.0.drain(..self.0.len().saturating_sub(MAX_BROUGHT));
        }
    }

    pub fn list(&self, catalog: &Catalog) -> Response {
        let unpurged = self.0.iter().filter(|(chunk, _)| !catalog.takedowns.is_purged(chunk));
        Response::Brought(unpurged.copied().collect())
    }
}
