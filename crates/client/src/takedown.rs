//! Learning what has been [taken down](Takedowns), and working out what a steward's withdrawal covers.
//!
//! A node says of a withdrawn chunk only that it is not there. The reason comes from the signed notice,
//! so no node can have a record reported as taken down.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::lookup::LookupError;
use sectionstore_protocol::notice::{Swap, Takedowns};
use sectionstore_protocol::wire::{Call, Request, Response, custody};
use sectionstore_protocol::{Address, PublicKey};
use tokio::time::timeout;

use crate::client::entropy;
use crate::cover::{self, Cover, TakedownLine};
use crate::{Client, Error, Link};

/// So many adults are asked for their notices, and so many answers are waited for.
const ASKED: (usize, usize) = (4, 2);
/// For a notice or a piece of a list, over a new connection.
const TIMEOUT: Duration = Duration::from_secs(5);
/// Each has five calls under way.
const STAMPS_AT_ONCE: usize = 32;

impl Client {
    /// What has been taken down, as far as this client has heard. This asks nobody.
    pub async fn takedowns(&self) -> Result<Takedowns, Error> {
        self.look(|driver| driver.takedowns().clone()).await
    }

    /// Asks a few adults of some section for the newest notices, and for the lists that a client needs.
    pub async fn fetch_notices(&self) -> Result<(), Error> {
        let anywhere = Address(entropy()?);
        let adults = self.locate(anywhere).await?.closest(&anywhere, ASKED.0);
        let pull = async |key| self.pull_notices(key).await.map(|_| key);
        let asks = FuturesUnordered::from_iter(adults.into_iter().map(|(_, key)| pull(key)));
        let sources: Vec<_> = asks.filter_map(std::future::ready).take(ASKED.1).collect().await;
        for source in &sources {
            while !self.notices().await?.client_lacks().is_empty()
                && self.pull_notices(*source).await == Some(true)
            {}
        }
        (!sources.is_empty()).then_some(()).ok_or(Error::Lookup(LookupError::NoAnswer))
    }

    /// Whether `source` has given anything new. None if it has not answered.
    async fn pull_notices(&self, source: PublicKey) -> Option<bool> {
        let mut notices = self.notices().await.ok()?;
        let lacks = notices.client_lacks();
        let request = Request::Notices(Swap { pulls: true, lacks, ..notices.swap(None) }.into());
        let reply = self.call(source, Call { known: Default::default(), request }, TIMEOUT).await;
        let Response::Notices(theirs) = reply.ok()?.response else { return None };
        let is_news = notices.merge(self.network(), &theirs.gives);
        if is_news {
            self.look(move |driver| driver.endpoints.any().learn(&notices)).await.ok()?;
        }
        Some(is_news)
    }

    /// What has been taken down, after a try at [`Self::fetch_notices`] that holds nobody up for long.
    pub async fn fresh_takedowns(&self) -> Result<Takedowns, Error> {
        timeout(TIMEOUT, self.fetch_notices()).await.ok();
        self.takedowns().await
    }

    /// What `lines` cover, given the newest version of every name and the `other` collections. It needs a
    /// client with the [steward's key](Self::connect_as), to read what has been withdrawn before.
    ///
    /// A name that cannot be reached, read or confirmed counts as a part that could not be read. The
    /// cause is [`Error::Unconfirmed`] only if all else could be.
    pub async fn cover(&self, lines: &[TakedownLine], other: &[Link]) -> Result<Cover, Error> {
        let takedowns = self.takedowns().await?;
        let reader = self.reader().with_filter(move |chunk| match takedowns.is_purged(&chunk) {
            true => Err(Error::TakenDown(chunk)),
            false => Ok(()),
        });
        let (mut collections, mut records, mut failure) = (other.to_vec(), BTreeSet::new(), None);
        let (scanned, mut unconfirmed) = (self.scan_and_confirm().await?, None);
        for section in &scanned.sections {
            for (name, head) in &section.names {
                if scanned.unconfirmed.contains(&section.prefix()) {
                    unconfirmed =
                        Some(Error::Unconfirmed { name: name.clone(), seen: Some(head.number) });
                }
                records.insert(head.record);
                let chain = async {
                    let mut version = reader.version(head.record).await?;
                    collections.push(version.link().clone());
                    while version.number() > 1 {
                        version = reader.version_before(&version, version.number() - 1).await?;
                        records.insert(version.address());
                    }
                    Ok::<_, Error>(())
                };
                failure = chain.await.err().or(failure);
            }
        }
        let failure = failure.or(scanned.complete().err());
        let mut cover = cover::compute(&reader, lines, &collections, &|_, _| {}).await?;
        // Anyone can list a version's record as a file. Without it, no earlier version could be found.
        cover.lines.iter_mut().for_each(|line| line.covered.retain(|c| !records.contains(c)));
        cover.unread = cover.unread.or(failure).or(unconfirmed);
        Ok(cover)
    }

    /// Those of `chunks` whose holders show stamps by `publisher`, and none by anyone else.
    pub async fn stamped_by(
        &self,
        publisher: PublicKey,
        chunks: Vec<Address>,
    ) -> Result<Vec<Address>, Error> {
        let sections = &self.sections().await?;
        let ask = async |section: &Section, holder, address| {
            let request = custody::Request::Stamp { address }.into();
            let reply = self.call(holder, Call { known: section.tip(), request }, TIMEOUT).await;
            let Response::Custody(custody::Response::Stamp(stamp)) = reply.ok()?.response else {
                return None;
            };
            stamp.verify(self.network(), address).then_some(stamp.publisher)
        };
        let judge = async |chunk: Address| {
            let owner = sections.iter().filter(|section| section.prefix().covers(&chunk));
            let holders = owner.flat_map(|s| s.holders(&chunk).into_iter().map(move |h| (s, h.1)));
            let asks = FuturesUnordered::from_iter(holders.map(|(s, key)| ask(s, key, chunk)));
            let publishers: BTreeSet<_> = asks.filter_map(std::future::ready).collect().await;
            Ok((publishers == BTreeSet::from([publisher])).then_some(chunk))
        };
        let judged = stream::iter(chunks).map(judge).buffer_unordered(STAMPS_AT_ONCE);
        judged.try_filter_map(async |chunk| Ok(chunk)).try_collect().await
    }
}
