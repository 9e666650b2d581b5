//! Checking the promises from outside, with nothing but a ticket.
//!
//! [`histories`] checks that each address has one signed history, and [`copies`] that each chunk
//! is on its holders. Neither takes a node's word for anything that can be proved.

mod copies;
mod fetch;
mod fixity;
pub mod glance;
mod replay;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use copies::{Copies, Scope, Shortfall};
pub use fixity::{Fixity, Inventory, Item};
pub use replay::{Fault, Gap, Histories, Refounding};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::map::tiles;
use sectionstore_protocol::wire::{Call, Refusal, Request, Response};
use sectionstore_protocol::{Network, Prefix, PublicKey};

use crate::{Client, Error};

/// An audit's requests stand last on a node's link, which may be slow and busy.
const TIMEOUT: Duration = Duration::from_secs(15);
/// How often a busy node is asked. With the pause, that gives it about as long as [`TIMEOUT`].
const ATTEMPTS: u32 = 16;
/// Grows by this much with each attempt.
const PAUSE: Duration = Duration::from_millis(100);
/// Nodes that are asked at once. Most of the time goes on waiting for those that are gone.
const NODES_AT_ONCE: usize = 256;

/// Fetches every section's whole history, and replays it from the genesis.
pub async fn histories(client: &Client) -> Result<Histories, Error> {
    let heads = client.sections().await?;
    Ok(check_histories(client, client.network(), &heads).await)
}

/// Counts the copies of the chunks in `scope`, and compares them with where they should be.
pub async fn copies(client: &Client, scope: &Scope) -> Result<Copies, Error> {
    let sections = client.sections().await?;
    Ok(copies::count(client, client.network().params(), &sections, scope).await)
}

/// `heads` are verified, and in the order of their prefixes.
async fn check_histories(nodes: &impl Nodes, network: &Network, heads: &[Section]) -> Histories {
    if !tiles(Prefix::ROOT, heads.iter().map(|head| head.prefix())) {
        return Histories { sections: heads.len(), fault: Some(Fault::Untiled), ..<_>::default() };
    }
    let (entries, witnessed) =
        futures_util::join!(fetch::entries(nodes, network, heads), fetch::witnessed(nodes, heads));
    replay::replay(network, heads, &entries, &witnessed)
}

/// The members, as an audit reaches them.
trait Nodes {
    /// One attempt. None if the node does not answer.
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response>;

    /// The same, with patience for a node that is busy.
    async fn ask(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        for attempt in 1..=ATTEMPTS {
            match self.call(section, node, request.clone()).await? {
                Response::Refused(Refusal::Busy) => tokio::time::sleep(PAUSE * attempt).await,
                response => return Some(response),
            }
        }
        None
    }
}

impl Nodes for Client {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let reply = Self::call(self, node, Call { known: section.mark(), request }, TIMEOUT).await;
        reply.ok().map(|reply| reply.response)
    }
}
