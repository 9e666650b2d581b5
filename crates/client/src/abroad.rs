//! Giving a version's new pages a copy abroad before it is decided.
//!
//! Keepers abroad fetch a chunk a second or more after it is saved. Every path of a name goes through its newest record
//! and top page, so a blackout of the home region meanwhile would hide even its oldest files.

use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::wire::{Call, Reply, Response, custody};
use sectionstore_protocol::{Address, Grant};
use tokio::time::timeout;

use crate::{Client, Error};

/// Copies abroad are spares, so no write fails for lack of them.
const WITHIN: Duration = Duration::from_secs(5);
/// Enough for the way to a few paths. The pages of a large batch lead mostly to its own files.
const MOST_CHUNKS: usize = 64;
const CHUNKS_AT_ONCE: usize = 16;

impl Client {
    /// Hands the first of these saved `chunks` to their keepers abroad, as far as those soon take them.
    pub(crate) async fn send_abroad(&self, grant: &Grant, mut chunks: Vec<Bytes>) {
        chunks.truncate(MOST_CHUNKS);
        let sent = stream::iter(chunks).map(|bytes| self.send_one_abroad(grant, bytes));
        timeout(WITHIN, sent.buffer_unordered(CHUNKS_AT_ONCE).count()).await.ok();
    }

    async fn send_one_abroad(&self, grant: &Grant, bytes: Bytes) -> Result<(), Error> {
        let address = Address::of_chunk(&bytes);
        let keepers = self.look(move |driver| {
            let section = driver.machine.map().section(&address)?.clone();
            let abroad = section.abroad(driver.notices());
            let holders = section.holders(&address).into_iter().filter(|(at, _)| abroad.has(at));
            // All holders but one have given a receipt.
            (holders.count() < 2)
                .then(|| (section.tip(), section.keepers_abroad(&address, &abroad)))
        });
        let Some((known, keepers)) = keepers.await?.filter(|it| !it.1.is_empty()) else {
            return Ok(());
        };
        let chunk = Box::new(Chunk { stamp: grant.stamp(self.network(), address), bytes });
        let request = custody::Request::Store { address, chunk, join: None };
        let mut replies = FuturesUnordered::new();
        for (_, key) in keepers {
            replies.push(self.call(key, Call { known, request: request.clone().into() }, WITHIN));
        }
        while let Some(reply) = replies.next().await {
            if let Ok(Reply {
                response: Response::Custody(custody::Response::Noted { .. }), ..
            }) = reply
            {
                break;
            }
        }
        Ok(())
    }
}
