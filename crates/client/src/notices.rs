//! Asking nodes what their notices say, apart from what this client has heard.
//!
//! A client keeps only the newest notice of each series. If that is its own, and not yet the network's,
//! it cannot tell from those what the network goes by.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use sectionstore_protocol::notice::Swap;
use sectionstore_protocol::wire::{Call, Request, Response};
use sectionstore_protocol::{Notices, Peer};
use tokio::time::{Instant, timeout_at};

use crate::{Client, Error};

/// For a notice or a piece of a list, over a new connection.
const TIMEOUT: Duration = Duration::from_secs(10);
/// How long the others may take once one node has answered. That one may be behind, and some are dead.
const GRACE: Duration = Duration::from_secs(2);

impl Client {
    /// The newest notices of a few adults all over the network, with the lists that a client needs as
    /// far as they have them. Fails if none answers.
    pub async fn notices_of_network(&self) -> Result<Notices, Error> {
        let (peers, cause) = self.some_adults().await?;
        self.notices_of(&peers).await.ok_or(cause)
    }

    /// The same of `peers`.
    pub async fn notices_of(&self, peers: &[Peer]) -> Option<Notices> {
        let (blank, mut notices, mut sources) = (Notices::default(), Notices::default(), vec![]);
        let ask = async |peer| Some((peer, self.given_by(peer, &blank).await?));
        let mut asks = FuturesUnordered::from_iter(peers.iter().map(ask));
        let mut deadline = Instant::now() + TIMEOUT;
        while let Ok(Some(answer)) = timeout_at(deadline, asks.next()).await {
            if let Some((peer, given)) = answer {
                notices.merge(self.network(), &given);
                sources.push(peer);
                deadline = deadline.min(Instant::now() + GRACE);
            }
        }
        for source in &sources {
            while !notices.client_lacks().is_empty()
                && let Some(given) = self.given_by(source, &notices).await
                && notices.merge(self.network(), &given)
            {}
        }
        (!sources.is_empty()).then_some(notices)
    }

    /// What `peer` gives a party that has `known`, unchecked.
    async fn given_by(&self, peer: &Peer, known: &Notices) -> Option<Notices> {
        let swap = Swap { pulls: true, lacks: known.client_lacks(), ..known.swap(None) };
        let call = Call { known: Default::default(), request: Request::Notices(swap.into()) };
        match self.call_peer(peer.clone(), call, TIMEOUT).await.ok()?.response {
            Response::Notices(theirs) => Some(theirs.gives),
            _ => None,
        }
    }
}
