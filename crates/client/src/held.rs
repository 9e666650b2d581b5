//! Asking holders in bulk which chunks they still have.
//!
//! The answers are neither signed nor confirmed, so they never make a chunk saved. They only show
//! that one which was saved earlier need not be saved again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sectionstore_protocol::history::Tip;
use sectionstore_protocol::network::RECEIPTS;
use sectionstore_protocol::wire::{Call, Response, custody};
use sectionstore_protocol::{Address, PublicKey};

use crate::{Client, Error, Link};

/// Silence costs only a write that was not needed, so nobody is waited for long.
const TIMEOUT: Duration = Duration::from_secs(5);
/// Each question is up to 64 KiB, and these must pass a home uplink well within the timeout.
const QUESTIONS_AT_ONCE: usize = 64;

impl Client {
    /// The chunks under `link` that at least four of their holders say they have.
    pub async fn held(&self, link: &Link) -> Result<BTreeSet<Address>, Error> {
        let chunks = self.reader().chunks(link).await?;
        let mut shares = BTreeMap::<PublicKey, (Tip, Vec<Address>)>::new();
        for section in self.scan_network().await?.sections {
            for chunk in chunks.range(section.prefix().range()) {
                for (_, holder) in section.holders(chunk) {
                    shares.entry(holder).or_insert((section.tip(), Vec::new())).1.push(*chunk);
                }
            }
        }
        let questions = shares.iter().flat_map(|(holder, (known, chunks))| {
            chunks.chunks(custody::PAGE).map(|page| self.claimed(*holder, *known, page))
        });
        let mut answers = stream::iter(questions).buffer_unordered(QUESTIONS_AT_ONCE);
        let mut claims = BTreeMap::<Address, usize>::new();
        while let Some(claimed) = answers.next().await {
            claimed.into_iter().for_each(|chunk| *claims.entry(chunk).or_default() += 1);
        }
        Ok(claims.into_iter().filter(|(_, count)| *count >= RECEIPTS).map(|(at, _)| at).collect())
    }

    /// Those of `chunks` that `holder` says it has; none if it does not answer.
    async fn claimed(&self, holder: PublicKey, known: Tip, chunks: &[Address]) -> Vec<Address> {
        let request = custody::Request::Has { chunks: chunks.to_vec() }.into();
        let reply = self.call(holder, Call { known, request }, TIMEOUT).await;
        let Ok(Response::Custody(custody::Response::Held(held))) = reply.map(|r| r.response) else {
            return Vec::new();
        };
        chunks.iter().zip(held).filter_map(|(chunk, held)| held.then_some(*chunk)).collect()
    }
}
