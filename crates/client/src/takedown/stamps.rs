//! Who has saved a chunk first, by the stamps that its keepers show. A copy keeps the stamp that it came with.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;

use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::network::{HOLDERS, RECEIPTS};
use sectionstore_protocol::wire::{Call, Response, custody};
use sectionstore_protocol::{Address, PublicKey};

use super::lists::TIMEOUT;
use crate::cover::TakedownLine;
use crate::history::History;
use crate::{Client, Error, Root};

/// Each has a call to every holder and spare under way.
const STAMPS_AT_ONCE: usize = 16;

/// What [`Client::stamped_by`] has found.
#[derive(Default)]
pub struct Stamped {
    /// The chunks that the publisher has written.
    pub chunks: BTreeSet<Address>,
    /// How many more may be that publisher's, but too few holders say so, or another stamp is shown too.
    pub undecided: usize,
}

impl Client {
    /// Those of `chunks` of which four holders show stamps by `publisher`, and no holder or spare another's.
    /// A thief can put his stamp on a copy that is missing, and a holder that helps him can show it for any.
    pub async fn stamped_by(
        &self,
        publisher: PublicKey,
        chunks: Vec<Address>,
    ) -> Result<Stamped, Error> {
        let sections = &self.sections().await?;
        let stamps = async |chunk| (chunk, join_all(self.ask_keepers(sections, chunk)).await);
        let judge = async |mut stamped: Stamped, (chunk, shown): (_, Vec<Option<PublicKey>>)| {
            let publishers = BTreeSet::from_iter(shown.iter().flatten().copied());
            let holders = shown.iter().take(HOLDERS).flatten().count();
            if holders >= RECEIPTS && publishers == BTreeSet::from([publisher]) {
                stamped.chunks.insert(chunk);
            } else if publishers.is_empty() || publishers.contains(&publisher) {
                stamped.undecided += 1;
            }
            stamped
        };
        let shown = stream::iter(chunks).map(stamps).buffer_unordered(STAMPS_AT_ONCE);
        Ok(shown.fold(Stamped::default(), judge).await)
    }

    /// The grants that have saved `line`: its name's publishers, or else the one whose stamp is on the last top
    /// chunk of its link. There are none for a mere set of chunks, or once that chunk is purged.
    pub async fn savers(&self, line: &TakedownLine) -> Result<BTreeSet<PublicKey>, Error> {
        Ok(match (&line.named, line.root.top().last()) {
            (Some(Root::Name(name, _)), _) => match self.standing(name).await?.head {
                Some(head) => History::read(&self.reader(), &head, None).await?.publishers,
                None => BTreeSet::new(),
            },
            (_, Some(top)) => {
                let section = [self.locate(*top).await?];
                join_all(self.ask_keepers(&section, *top)).await.into_iter().flatten().collect()
            }
            (_, None) => BTreeSet::new(),
        })
    }

    /// For each of `chunks`, the grants whose stamps the first four keepers that answer show. Fewer will do if no more
    /// answer.
    pub async fn stamps(
        &self,
        chunks: &BTreeSet<Address>,
    ) -> Result<BTreeMap<Address, BTreeSet<PublicKey>>, Error> {
        let sections = &if chunks.is_empty() { Vec::new() } else { self.sections().await? };
        let stamps = async |chunk: &Address| {
            // So a keeper that is off holds nothing up as a rule.
            let shown = FuturesUnordered::from_iter(self.ask_keepers(sections, *chunk));
            (*chunk, shown.filter_map(ready).take(RECEIPTS).collect().await)
        };
        Ok(stream::iter(chunks).map(stamps).buffer_unordered(STAMPS_AT_ONCE).collect().await)
    }

    /// A call to each holder of `address` and then to each spare, for the publisher whose stamp it has.
    fn ask_keepers(
        &self,
        sections: &[Section],
        address: Address,
    ) -> Vec<impl Future<Output = Option<PublicKey>>> {
        let ask = move |(known, keeper)| async move {
            let request = custody::Request::Stamp { address }.into();
            let reply = self.call(keeper, Call { known, request }, TIMEOUT).await;
            let Response::Custody(custody::Response::Stamp(stamp)) = reply.ok()?.response else {
                return None;
            };
            stamp.verify(self.network(), address).then_some(stamp.publisher)
        };
        let copies = self.network().params().copies();
        let owner = sections.iter().filter(|section| section.prefix().covers(&address));
        let keepers = owner.flat_map(|it| {
            it.closest(&address, copies).into_iter().map(|(_, key)| (it.tip(), key))
        });
        keepers.map(ask).collect()
    }
}
