//! Registers: the links that have been saved without a name, so that an audit can miss their records and a
//! purge can spare them.
//!
//! Each grant has a register, which is a [name](Name::register) like a collection's. Each version links to
//! a file of one chunk, the *list*, with the links that are new. A version and its list are a [`Page`].
//!
//! Saving never waits for listing: an unlisted record is served and repaired like any other. A writer keeps its
//! links in [`Notes`] until a page has them, and [bookmarks](crate::Publisher::bookmark) any that it gives out sooner.

mod bookmark;
mod notes;
mod pages;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use sectionstore_protocol::client::PublishError;
use sectionstore_protocol::history::Invalid;
use sectionstore_protocol::names::{Head, StampedVersion};
use sectionstore_protocol::{Address, Grant, Name, Network, codec};

pub use self::bookmark::bookmarked;
pub use self::notes::Notes;
pub use self::pages::Page;
use crate::versions::now;
use crate::{Client, CollectionVersion, Error, FileLink, Link};

/// How a list begins. The digit is its format.
const MARK: [u8; 8] = *b"sslist1\n";
/// Covers the mark, the time and the count.
const HEADER_BYTES: usize = 32;
/// In each race one writer wins, so this many can share a grant.
const MOST_RACES: usize = 32;

/// Whether `chunk` reads as a register's list. Anyone can save such bytes as a file, too.
pub fn is_list(chunk: &[u8]) -> bool {
    decode_list(chunk).is_some()
}

fn decode_list(chunk: &[u8]) -> Option<Vec<Link>> {
    let (_time, links) = codec::decode::<(u64, _)>(chunk.strip_prefix(&MARK)?).ok()?;
    Some(links)
}

/// The version after `previous`, and its list. The time is in the list too, so that nobody can foresee
/// that chunk, save it as a file and have it taken down.
pub(crate) fn next_page(
    network: &Network,
    grant: &Grant,
    previous: Option<&CollectionVersion>,
    links: &[Link],
    time: u64,
) -> (StampedVersion, Bytes) {
    let previous = previous.map(|version| &*version.record);
    let list = Bytes::from([&MARK[..], &codec::encode(&(time, links))].concat());
    let file = FileLink { bytes: list.len() as u64, top: vec![Address::of_chunk(&list)] };
    (grant.listing(network, previous, codec::encode(&Link::File(file)).into(), time), list)
}

/// Cuts `links` into runs that each fit a list.
fn lists(mut links: &[Link], chunk_bytes: usize) -> impl Iterator<Item = &[Link]> {
    std::iter::from_fn(move || {
        let mut bytes = HEADER_BYTES;
        let fitting = links.iter().take_while(|link| {
            bytes += codec::encoded_len(link);
            bytes <= chunk_bytes
        });
        // A made-up link that fits no chunk goes alone, and is refused when its list is written.
        links.split_off(..fitting.count().max(1))
    })
}

impl Client {
    /// Adds `links`, whose records must be saved, to the register of `grant`. After an error, any of them
    /// may be listed or not. To list one twice does no harm.
    pub async fn list(&self, grant: &Grant, links: &[Link]) -> Result<(), Error> {
        for links in lists(links, self.network().params().chunk_bytes()) {
            let mut races = 1..MOST_RACES;
            loop {
                match self.add_page(grant, links).await {
                    Err(Error::Overtaken { .. }) if races.next().is_some() => {}
                    Err(Error::NotPublished(PublishError::Refused(Invalid::TooManyNames))) => {
                        return Err(Error::TooManyRegisters);
                    }
                    added => break added?,
                }
            }
        }
        Ok(())
    }

    /// The head need not be confirmed: one that is out of date only loses the race.
    async fn add_page(&self, grant: &Grant, links: &[Link]) -> Result<(), Error> {
        let register = Name::register(&grant.public());
        let section = self.locate(register.address(self.network())).await?;
        if !section.takes_registers() {
            return Err(Error::NoRegisters);
        }
        // A register that the steward has given up stays so.
        let mender = self.record_publisher(grant.clone())?.refusing(self.takedowns().await?);
        let previous = match section.names.get(&register) {
            Some(head) => match self.read_or_mend((&register, head), &mender).await {
                Err(Error::Unavailable(_) | Error::TakenDown(_)) => {
                    return Err(Error::BrokenRegister);
                }
                read => Some(read?),
            },
            None => None,
        };
        let (stamped, list) = next_page(self.network(), grant, previous.as_ref(), links, now());
        self.record_publisher(grant.clone())?.put_chunks([list, stamped.version.encode()]).await?;
        self.decide(stamped).await.map(drop)
    }

    /// Where every register stands. Fails unless a quorum of each section confirms that.
    pub async fn registers(&self) -> Result<BTreeMap<Name, Head>, Error> {
        let scanned = self.scan_and_confirm().await?.complete()?;
        if let Some(prefix) = scanned.unconfirmed.first() {
            return Err(Error::UnconfirmedSection(*prefix));
        }
        let registers = scanned.sections.iter().flat_map(|section| section.registers());
        Ok(registers.map(|(name, head)| (name.clone(), *head)).collect())
    }

    /// Every listed link, some perhaps twice, and an error for each [`Page`] that cannot be read.
    pub fn listed(&self) -> impl Stream<Item = Result<Link, Error>> {
        let pages = stream::once(self.registers()).map_ok(|registers| {
            stream::iter(registers)
                .flat_map(|(register, head)| self.reader().pages(&register, &head, None))
                .map(|page| page.links)
        });
        pages.try_flatten().map_ok(|links| stream::iter(links).map(Ok)).try_flatten()
    }
}
