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
/// How long the others may take once more than a third have answered. Those may be behind, and some are dead.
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
        let blank = Notices::default();
        let ask = async |peer| Some((peer, self.given_by(peer, &blank).await?));
        let (sources, given): (Vec<_>, Vec<_>) =
            answers(peers.iter().map(ask).collect()).await.into_iter().unzip();
        let mut notices = Notices::newest(self.network(), &given);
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

/// Those that come in time. The quickest may be a liar's, so a few do not cut the wait short.
async fn answers<T>(mut asks: FuturesUnordered<impl Future<Output = Option<T>>>) -> Vec<T> {
    let (few, mut answers, mut deadline) = (asks.len() / 3, Vec::new(), Instant::now() + TIMEOUT);
    while let Ok(Some(answer)) = timeout_at(deadline, asks.next()).await {
        answers.extend(answer);
        if answers.len() > few {
            deadline = deadline.min(Instant::now() + GRACE);
        }
    }
    answers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn quick_liars_do_not_hide_what_slow_nodes_have_and_the_dead_are_not_waited_for() {
        let after = async |secs| {
            tokio::time::sleep(Duration::from_secs(secs)).await;
            Some(secs)
        };
        let began = Instant::now();
        let asks = [0, 0, 5, 5, 6, 60, 60].map(after);
        assert_eq!(answers(asks.into_iter().collect()).await, [0, 0, 5, 5, 6]);
        assert!(began.elapsed() < TIMEOUT);
    }
}
