//! Giving a version's new pages a copy abroad before it is decided.
//!
//! Keepers abroad fetch a chunk a second or more after it is saved. Every path of a name goes through its newest record
//! and top page, so a blackout of the home region meanwhile would hide even its oldest files.

use std::collections::HashSet;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::wire::{Call, Reply, Response, custody};
use sectionstore_protocol::{Address, Grant, PublicKey};
use tokio::time::{Instant, timeout_at};
use tracing::warn;

use crate::sync::lock;
use crate::{Client, Error};

/// For one keeper's answer. If no page at all is taken for so long, the keepers are out of reach.
const WITHIN: Duration = Duration::from_secs(5);
/// For all pages. Copies abroad are spares, so slow keepers must not hold an edit up for long, nor fail it.
const ALL_WITHIN: Duration = Duration::from_secs(20);
const CHUNKS_AT_ONCE: usize = 16;

impl Client {
    /// Hands these saved `chunks` to their keepers abroad, in their order, and warns of those that none takes.
    pub(crate) async fn send_abroad(&self, grant: &Grant, chunks: Vec<Bytes>) {
        let (all, began, silent) = (chunks.len(), Instant::now(), &Mutex::default());
        let sent = stream::iter(chunks).map(|bytes| self.send_one_abroad(grant, bytes, silent));
        let mut sent = sent.buffer_unordered(CHUNKS_AT_ONCE);
        let (mut left, mut deadline) = (all, began + WITHIN);
        while let Ok(Some(outcome)) = timeout_at(deadline, sent.next()).await {
            if matches!(outcome, Ok(true)) {
                left -= 1;
                deadline = (Instant::now() + WITHIN).min(began + ALL_WITHIN);
            }
        }
        if left > 0 {
            warn!(
                "no keeper abroad has taken {left} of the version's {all} new pages yet: until they fetch \
                 those, a blackout at home can hide the name's older files too"
            );
        }
    }

    /// Says whether it needs nothing more. It does not wait again for a keeper that has been `silent`.
    async fn send_one_abroad(
        &self,
        grant: &Grant,
        bytes: Bytes,
        silent: &Mutex<HashSet<PublicKey>>,
    ) -> Result<bool, Error> {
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
            return Ok(true);
        };
        let chunk = Box::new(Chunk { stamp: grant.stamp(self.network(), address), bytes });
        let request = custody::Request::Store { address, chunk, join: None };
        let mut replies = FuturesUnordered::new();
        for (_, key) in keepers.into_iter().filter(|(_, key)| !lock(silent).contains(key)) {
            let reply = self.call(key, Call { known, request: request.clone().into() }, WITHIN);
            replies.push(async move { (key, reply.await) });
        }
        while let Some((key, reply)) = replies.next().await {
            match reply.map(|it: Reply| it.response) {
                Ok(Response::Custody(custody::Response::Noted { .. })) => return Ok(true),
                Ok(_) => {}
                Err(_) => _ = lock(silent).insert(key),
            }
        }
        Ok(false)
    }
}
