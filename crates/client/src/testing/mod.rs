//! Chunks in memory, for tests here and in other crates.

mod each_call;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use sectionstore_protocol::client::{WriteError, WriteOptions};
use sectionstore_protocol::testing::Cast;
use sectionstore_protocol::{Address, Params, Prefix, codec};
use tokio::time::Instant;

pub use self::each_call::{Failure, Mishap, fail_each_call};
use crate::{
    ChunkSource, CollectionVersion, Error, FileLink, FolderEntry, Link, Publisher, Reader, Sink,
    folder, register,
};

/// Stands in for a network.
pub struct Memory {
    chunk_bytes: usize,
    state: Mutex<State>,
}

/// What a test may look at and change.
#[derive(Default)]
pub struct State {
    /// What is saved.
    pub chunks: BTreeMap<Address, Bytes>,
    /// The chunks that can be neither read nor written.
    pub unavailable: BTreeSet<Address>,
    /// The chunks that are withdrawn.
    pub taken_down: BTreeSet<Address>,
    /// A section, one of four, in which writes wait for a minute and then fail with this error.
    pub stalled: Option<(Prefix, WriteError)>,
    /// While this is set, the allowances have nothing for bulk reads.
    pub bulk_wait: Option<Duration>,
    /// Whether the reader has heard of that only from such reads.
    pub hides_bulk_wait: bool,
    /// How long each read and write takes.
    pub delay: Duration,
    /// The reads that were begun.
    pub reads: usize,
    /// The bytes that they gave.
    pub read_bytes: usize,
    /// The writes that were begun.
    pub writes: usize,
    /// The bytes that writers had to send.
    pub sent_bytes: usize,
    /// The reads, writes and questions for the takedowns that were begun.
    pub calls: usize,
    /// What befalls the call with this number.
    pub mishap: Option<(usize, Mishap)>,
}

impl Memory {
    /// An empty network with this chunk size.
    pub fn new(chunk_bytes: usize) -> Arc<Self> {
        Arc::new(Self { chunk_bytes, state: Mutex::default() })
    }

    /// Its state.
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no test has panicked")
    }

    /// A reader of its chunks.
    pub fn reader(self: &Arc<Self>) -> Reader {
        Reader::new(self.clone())
    }

    /// A publisher that saves here.
    pub fn publisher(self: &Arc<Self>) -> Publisher {
        Publisher::new(self.clone())
    }

    /// Saves a folder of `widths[0]` equal folders, each with `widths[1]` equal ones, and so on down to
    /// empty files. That takes one chunk for each level, as long as its entries fit in one.
    pub fn save_repetitive(&self, widths: &[usize]) -> Link {
        widths.iter().rfold(Link::File(FileLink { bytes: 0, top: Vec::new() }), |link, width| {
            let entry = |number| FolderEntry { name: format!("{number:04}"), link: link.clone() };
            self.save_folder((0..*width).map(entry))
        })
    }

    /// Saves a folder that lists `entries`, whose names must differ.
    pub fn save_folder(&self, entries: impl IntoIterator<Item = FolderEntry>) -> Link {
        let mut entries = Vec::from_iter(entries);
        entries.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        let mut emit = |chunk: Bytes| {
            let address = Address::of_chunk(&chunk);
            self.state().chunks.insert(address, chunk);
            Ok(address)
        };
        Link::Folder(folder::build(&entries, self.chunk_bytes, &mut emit).expect("it is in memory"))
    }

    /// Saves the record of the version after `previous`, in a made-up network.
    pub fn save_version(
        &self,
        name: &str,
        previous: Option<&CollectionVersion>,
        link: &Link,
    ) -> CollectionVersion {
        self.save_version_above(name, 0, previous, link)
    }

    /// The same after a re-founding that has `closed` these numbers.
    pub fn save_version_above(
        &self,
        name: &str,
        closed: u64,
        previous: Option<&CollectionVersion>,
        link: &Link,
    ) -> CollectionVersion {
        self.save_record(name, closed, previous, codec::encode(link).into(), 0)
    }

    /// Saves `edit` as the version after `previous`.
    #[cfg(test)]
    pub(crate) fn publish(
        &self,
        name: &str,
        previous: Option<&CollectionVersion>,
        edit: &crate::Edit,
    ) -> CollectionVersion {
        self.publish_at(name, previous, edit, Duration::ZERO)
    }

    /// Saves `edit` as the version after `previous`, at this `time` since 1970.
    pub fn publish_at(
        &self,
        name: &str,
        previous: Option<&CollectionVersion>,
        edit: &crate::Edit,
        time: Duration,
    ) -> CollectionVersion {
        self.state()
            .chunks
            .extend(edit.unsaved().into_iter().map(|it| (Address::of_chunk(&it), it)));
        self.save_record(
            name,
            0,
            previous,
            crate::versions::field(edit, previous),
            time.as_nanos() as u64,
        )
    }

    fn save_record(
        &self,
        name: &str,
        closed: u64,
        previous: Option<&CollectionVersion>,
        link: Bytes,
        time: u64,
    ) -> CollectionVersion {
        let (cast, previous) =
            (Cast::new(Params::default()), previous.map(|version| &*version.record));
        let stamped =
            cast.grant_for(name).version_above(&cast.network, closed, previous, link, time);
        let record = stamped.expect("the grant is for a name").version;
        self.state().chunks.insert(record.address(), record.encode());
        CollectionVersion::new(record)
    }

    /// Saves the version after `previous` of a made-up grant's register, with a list of `links`.
    pub fn save_page(
        &self,
        previous: Option<&CollectionVersion>,
        links: &[Link],
    ) -> CollectionVersion {
        let cast = Cast::new(Params::default());
        let (stamped, list) = register::next_page(&cast.network, &cast.grant(), previous, links, 0);
        let chunks = [stamped.version.encode(), list];
        self.state().chunks.extend(chunks.map(|chunk| (Address::of_chunk(&chunk), chunk)));
        CollectionVersion::new(stamped.version)
    }

    fn stalled(&self, chunk: &Address) -> Option<WriteError> {
        self.state().stalled.filter(|(section, _)| section.covers(chunk)).map(|(_, cause)| cause)
    }

    async fn round_trip(&self) {
        let delay = self.state().delay;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
}

impl ChunkSource for Memory {
    fn chunk_bytes(&self) -> usize {
        self.chunk_bytes
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        _len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            self.state().reads += 1;
            self.round_trip().await;
            let mut state = self.state();
            if let Some(failure) = state.begin_call() {
                return Err(failure.of_read(address));
            } else if state.taken_down.contains(&address) {
                return Err(Error::TakenDown(address));
            } else if state.unavailable.contains(&address) {
                return Err(Error::Unavailable(address));
            }
            let chunk = state.chunks.get(&address).ok_or(Error::Unavailable(address))?;
            let [start, end] = range.map_or([0, u32::MAX], |range| [range.start, range.end]);
            let bytes = chunk.slice(chunk.len().min(start as usize)..chunk.len().min(end as usize));
            state.read_bytes += bytes.len();
            Ok(bytes)
        })
    }

    fn read_as(
        &self,
        class: crate::Class,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        let wait = self.state().bulk_wait.filter(|_| class == crate::Class::Bulk);
        let Some(wait) = wait else { return self.read(address, range, len) };
        Box::pin(async move {
            self.round_trip().await;
            Err(Error::Allowance { wait })
        })
    }

    fn traffic_left(&self) -> crate::TrafficLeft {
        let state = self.state();
        let bulk_wait = state.bulk_wait.filter(|_| !state.hides_bulk_wait);
        crate::TrafficLeft { bulk_wait, ..Default::default() }
    }

    fn taken_down(&self) -> BoxFuture<'_, Result<crate::IsTakenDown, Error>> {
        if self.state().begin_call().is_some() {
            return Box::pin(async { Err(Error::UnknownTakedowns) });
        }
        let now = self.state().taken_down.clone();
        Box::pin(async { Ok(Arc::new(move |chunk: &Address| now.contains(chunk)) as _) })
    }
}

impl Sink for Memory {
    fn chunk_bytes(&self) -> usize {
        self.chunk_bytes
    }

    fn write(
        &self,
        address: Address,
        bytes: Bytes,
        options: WriteOptions,
    ) -> BoxFuture<'_, Result<(), Error>> {
        assert!(bytes.len() <= self.chunk_bytes && address == Address::of_chunk(&bytes));
        self.state().writes += 1;
        Box::pin(async move {
            self.round_trip().await;
            let deadline = Instant::now() + Duration::from_secs(60);
            while let Some(cause) = self.stalled(&address) {
                if Instant::now() >= deadline {
                    return Err(Error::NotSaved(cause));
                }
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            let mut state = self.state();
            if let Some(failure) = state.begin_call() {
                return Err(failure.of_write());
            } else if state.unavailable.contains(&address) {
                return Err(Error::NotSaved(WriteError::NoQuorum));
            }
            if state.chunks.insert(address, bytes.clone()).is_none() || !options.ask_first {
                state.sent_bytes += bytes.len();
            }
            Ok(())
        })
    }

    fn held_up_by(
        &self,
        address: Address,
    ) -> BoxFuture<'_, Result<(Prefix, Option<WriteError>), Error>> {
        Box::pin(async move { Ok((Prefix::of(&address, 2), self.stalled(&address))) })
    }

    fn has_been_answered(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { self.state().reads > 0 })
    }
}
