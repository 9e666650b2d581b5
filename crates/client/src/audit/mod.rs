//! Checking the promises from outside, with nothing but a ticket.
//!
//! [`histories`] checks that each address has one signed history, and [`copies`] that each chunk
//! is on its holders. Neither takes a node's word for anything that can be proved. Both keep what they
//! have verified, and report whatever should be there and could not be verified.

mod abroad;
mod backlog;
pub(crate) mod checkpoint;
mod copies;
mod fetch;
mod fixity;
pub mod glance;
mod histories;
mod member;
mod pace;
mod published;
mod records;
mod replay;
mod round;
mod slice;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use abroad::LackingAbroad;
pub use copies::{Copies, CountScope, UnderReplicated};
pub(crate) use fetch::decided_version;
pub use fixity::{Fixity, Inventory, InventoryItem};
pub use histories::check_histories;
pub(crate) use member::read_list;
use published::Published;
pub use records::Records;
pub use replay::{Gap, Histories, HistoryFault};
pub use round::Round;
use sectionstore_protocol::history::Section;
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::wire::{Call, Refusal, Request, Response};
use sectionstore_protocol::{Abroad, Address, Notices, Prefix, PublicKey};
use tokio::time::Instant;

use crate::{Client, Error};

/// An audit's requests stand last on a node's link, which may be slow and busy.
const TIMEOUT: Duration = Duration::from_secs(15);
/// How often a busy node is asked. With the pause, that gives it about as long as [`TIMEOUT`].
const ATTEMPTS: u32 = 16;
/// Grows by this much with each attempt.
const PAUSE: Duration = Duration::from_millis(100);
/// How often a few more nodes are asked for the list of zones abroad, as some may still be fetching it.
const LIST_SEARCHES: usize = 32;
/// Nodes that are asked at once. Most of the time goes on waiting for those that are gone.
const NODES_AT_ONCE: usize = 256;
/// Sections that are audited at once. A month of one's entries takes some 15 MB of memory.
const SECTIONS_AT_ONCE: usize = 8;

/// Fetches every section's entries since the last audit in `records`, and replays them. A fork that
/// this finds raises the client's alarm.
pub async fn histories(client: &Client, records: &Records) -> Result<Histories, Error> {
    let _scan = client.scanning.begin();
    let heads = client.sections().await?;
    let map = client.map().await?;
    let found = check_histories(client, client.network(), (&map, &heads), records).await?;
    if let Some(fork) = found.alarm.clone() {
        client.look(|driver| driver.raise_alarm(fork)).await?;
    }
    Ok(found)
}

/// Counts the copies of the chunks in `scope`, and compares them with where they should be.
pub async fn copies(client: &Client, scope: &CountScope) -> Result<Copies, Error> {
    count(client, scope, None).await
}

/// The same for all chunks, with proofs. It leaves out what `round` has found sound, and adds that to the result.
pub async fn go_round(client: &Client, round: Round<'_>) -> Result<Copies, Error> {
    count(client, &CountScope { chunks: None, proved: true }, Some(round)).await
}

async fn count(
    client: &Client,
    scope: &CountScope,
    round: Option<Round<'_>>,
) -> Result<Copies, Error> {
    let sections = client.sections().await?;
    let (published, unwalked) = match scope.chunks {
        Some(_) => Default::default(),
        None => Published::gather(client, &sections).await?,
    };
    let context = (scope, &published, &client.fresh_takedowns().await?);
    if let Some(section) = sections.iter().find(|section| section.has_home_region()) {
        for _ in 0..LIST_SEARCHES {
            if client.abroad(section).await.is_some() || client.fetch_notices().await.is_err() {
                break;
            }
        }
    }
    if let Some(mut round) = round {
        round.unwalked = unwalked;
        return copies::go_round(client, client.network(), &sections, context, &round).await;
    }
    Ok(Copies { unwalked, ..copies::count(client, client.network(), &sections, context).await? })
}

/// Every chunk that some member says it has, and the sections in which so many are silent that some may be missing.
pub async fn stored(client: &Client) -> Result<(Vec<Address>, Vec<Prefix>), Error> {
    let (mut stored, mut unheard) = (Vec::new(), Vec::new());
    for section in client.sections().await? {
        let (own, is_unheard) = copies::stored(client, client.network(), &section).await;
        stored.extend(own);
        unheard.extend(is_unheard.then(|| section.prefix()));
    }
    Ok((stored, unheard))
}

/// The notices that the verified `section` has adopted since it was `before`, newest first. None if its
/// members do not give the entries between the two, as after a re-founding.
pub async fn adopted_since(
    client: &Client,
    before: &Section,
    section: &Section,
) -> Option<Vec<Notices>> {
    fetch::adopted_since(client, client.network(), before, section).await
}

/// The members, as an audit reaches them.
#[allow(async_fn_in_trait, reason = "an audit runs on one task")]
pub trait Nodes {
    /// One attempt. None if the node does not answer.
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response>;

    /// The same with a longer `limit` than the usual one.
    async fn call_within(
        &self,
        section: &Section,
        node: PublicKey,
        request: Request,
        _limit: Duration,
    ) -> Option<Response> {
        self.call(section, node, request).await
    }

    /// The section of `address` and the takedowns, as they are now. None if the network does not say.
    async fn current(&self, _address: Address) -> Option<(Section, Takedowns)> {
        None
    }

    /// The members of `section` that are abroad. None if it has no home region, or the list is not at hand.
    async fn abroad(&self, _section: &Section) -> Option<Abroad> {
        None
    }

    /// Whether to ask `node` again, as its `answer`, or the last before its silence, is that its allowance is short.
    /// If so, this has paused.
    async fn outlasts(
        &self,
        _node: PublicKey,
        _since: Instant,
        _answer: Option<&Response>,
    ) -> bool {
        false
    }

    /// [`Self::call`] with patience for a node that is busy, has just started, or has no traffic left in this hour.
    async fn ask(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        let began = Instant::now();
        for attempt in 1..=ATTEMPTS {
            let mut answer = self.call(section, node, request.clone()).await;
            while self.outlasts(node, began, answer.as_ref()).await {
                answer = self.call(section, node, request.clone()).await;
            }
            match answer? {
                Response::Refused(
                    Refusal::Busy | Refusal::Starting | Refusal::Allowance { .. },
                ) => tokio::time::sleep(PAUSE * attempt).await,
                response => return Some(response),
            }
        }
        None
    }
}

impl Nodes for Client {
    async fn call(&self, section: &Section, node: PublicKey, request: Request) -> Option<Response> {
        self.call_within(section, node, request, TIMEOUT).await
    }

    async fn call_within(
        &self,
        section: &Section,
        node: PublicKey,
        request: Request,
        limit: Duration,
    ) -> Option<Response> {
        let reply = Self::call(self, node, Call { known: section.tip(), request }, limit).await;
        reply.ok().map(|reply| reply.response)
    }

    async fn outlasts(&self, node: PublicKey, since: Instant, answer: Option<&Response>) -> bool {
        let Some(patience) = &self.patience else { return false };
        patience.outlasts_check(node, since, answer).await
    }

    async fn abroad(&self, section: &Section) -> Option<Abroad> {
        let notices = self.notices().await.ok()?;
        let mut pieces = section.notices.steward().abroad.pieces().iter();
        let is_known = section.has_home_region() && pieces.all(|it| notices.piece(it).is_some());
        is_known.then(|| section.abroad(&notices))
    }

    async fn current(&self, address: Address) -> Option<(Section, Takedowns)> {
        let section = async {
            self.locate(address).await?;
            // The node that has answered may be behind.
            Ok(self.confirmed(address).await?.0)
        };
        tokio::try_join!(section, self.fresh_takedowns()).ok()
    }
}
