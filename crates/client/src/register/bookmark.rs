//! Bookmarks: what shows a takedown that a record was saved by itself, while no register lists it.
//!
//! A small file, or a record that also lies inside another, leaves no other trace. A bookmark is an ordinary
//! chunk with the link in it. So no elder decides it and no throttle holds it up, and a takedown's search for
//! unlisted records comes across it. See `journal/bugs/purge-destroys-an-acknowledged-upload.md`.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use bytes::Bytes;
use sectionstore_protocol::{Address, Prefix, codec};

use crate::versions::now;
use crate::{Error, Link, Publisher};

/// How a bookmark begins. The digit is its format.
const MARK: [u8; 8] = *b"ssmark1\n";
/// Its address shares so many bits with a chunk of its record. With up to some thousand sections it then needs
/// none that the record has not needed. Finding it takes about a millisecond.
const SHARED_BITS: u8 = 12;
/// A nonce has the time, and then a counter that starts at random in the lower half of its range.
const COUNTER_BITS: u32 = 31;

/// The link in `chunk`, if that reads as a bookmark.
pub fn bookmarked(chunk: &[u8]) -> Option<Link> {
    let (_nonce, link) = codec::decode::<(u64, _)>(chunk.strip_prefix(&MARK)?).ok()?;
    Some(link)
}

/// The bookmarks that `link` can have, from the `first` nonce on. An empty file needs none.
fn bookmarks(link: &Link, first: u64) -> impl Iterator<Item = Bytes> {
    link.top().first().into_iter().flat_map(move |top| {
        let near = Prefix::of(top, SHARED_BITS);
        let all = (first..).map(move |nonce| [&MARK[..], &codec::encode(&(nonce, link))].concat());
        all.filter(move |chunk| near.covers(&Address::of_chunk(chunk))).map(Bytes::from)
    })
}

impl Publisher {
    /// Has takedowns spare the record of `link`, which must be saved, although no register lists it.
    pub async fn bookmark(&self, link: &Link) -> Result<(), Error> {
        // A chunk keeps its first stamp. One that another grant had saved too would go with all that grant's work.
        let counter = RandomState::new().hash_one(link) >> (u64::BITS - COUNTER_BITS + 1);
        let first = Duration::from_nanos(now()).as_secs() << COUNTER_BITS | counter;
        self.put_chunks(bookmarks(link, first).take(1)).await
    }
}
