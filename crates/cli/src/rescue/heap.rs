//! The chunks of several nodes' folders, as one source.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use sectionstore_client::{ChunkSource, Error};
use sectionstore_protocol::{Address, Stamp};
use sectionstore_store::{Remains, StoreError};

/// The bits of a place that number its folder. The others are the start of an address.
const FOLDER_BITS: u32 = 24;
/// The least chunk size of any network.
const LEAST_CHUNK_BYTES: usize = 1024;

#[derive(Clone)]
pub struct Heap {
    pub folders: Arc<[Remains]>,
    /// One for each copy, in order. They take eight bytes each, and spare a search through all folders.
    places: Arc<Vec<u64>>,
    chunk_bytes: usize,
    /// The folders of which some listing has failed, each with the cause.
    unlisted: Arc<Mutex<BTreeMap<PathBuf, String>>>,
}

fn place(address: &Address, folder: usize) -> u64 {
    u64::from_be_bytes(address.0.as_chunks().0[0]) >> FOLDER_BITS << FOLDER_BITS | folder as u64
}

impl Heap {
    /// Without the network's `chunk_bytes`, the longest sound chunk gives it: each longer file begins with one.
    pub fn new(folders: Vec<Remains>, chunk_bytes: Option<usize>) -> Self {
        let heap = Self {
            folders: folders.into(),
            places: Arc::default(),
            chunk_bytes: 0,
            unlisted: Arc::default(),
        };
        let (mut places, mut longest, mut its_listed_len) = (Vec::new(), LEAST_CHUNK_BYTES, 0);
        for (index, folder) in heap.folders.iter().enumerate() {
            for (address, len) in heap.list(folder) {
                places.push(place(&address, index));
                if chunk_bytes.is_none()
                    && len > its_listed_len
                    && let Some((bytes, _)) = folder.read(address)
                {
                    (longest, its_listed_len) = (longest.max(bytes.len()), len);
                }
            }
        }
        places.sort_unstable();
        places.dedup();
        let chunk_bytes = chunk_bytes.unwrap_or(longest);
        Self { places: places.into(), chunk_bytes, ..heap }
    }

    /// What `folder` lists. A failing disk must not cost the others, so its errors are kept for the report.
    fn list(&self, folder: &Remains) -> impl Iterator<Item = (Address, u32)> {
        let keep = |error: StoreError| {
            let mut unlisted = self.unlisted.lock().expect("nothing panics under this lock");
            unlisted.insert(folder.dir().into(), error.to_string());
        };
        folder.list().filter_map(move |chunk| chunk.map_err(keep).ok())
    }

    /// The folders that may have more chunks than were seen, each with the cause.
    pub fn unlisted(&self) -> BTreeMap<PathBuf, String> {
        self.unlisted.lock().expect("nothing panics under this lock").clone()
    }

    /// The numbers of the folders that may have the chunk.
    fn candidates(&self, address: Address) -> impl Iterator<Item = usize> {
        let first = place(&address, 0);
        let from = self.places.partition_point(|place| *place < first);
        let numbers = self.places[from..].iter().map(move |place| place - first);
        numbers.take_while(|number| number >> FOLDER_BITS == 0).map(|number| number as usize)
    }

    /// Each chunk, with about its length, as the first folder that has it lists it.
    pub fn chunks(&self) -> impl Iterator<Item = (Address, u32)> {
        self.folders.iter().enumerate().flat_map(move |(index, folder)| {
            self.list(folder).filter(move |(address, _)| {
                let mut earlier = self.candidates(*address).take_while(|other| *other < index);
                !earlier.any(|other| self.folders[other].has(*address))
            })
        })
    }

    /// The sound copies of a chunk, each with its unverified stamp.
    pub fn copies(&self, address: Address) -> impl Iterator<Item = (Vec<u8>, Option<Stamp>)> {
        self.candidates(address).filter_map(move |folder| self.folders[folder].read(address))
    }
}

impl ChunkSource for Heap {
    fn chunk_bytes(&self) -> usize {
        self.chunk_bytes
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        _: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        let heap = self.clone();
        Box::pin(async move {
            let read = tokio::task::spawn_blocking(move || heap.copies(address).next());
            let (bytes, _) = read.await.ok().flatten().ok_or(Error::Unavailable(address))?;
            let (len, Range { start, end }) = (bytes.len(), range.unwrap_or(0..u32::MAX));
            Ok(Bytes::from(bytes).slice(len.min(start as usize)..len.min(end as usize)))
        })
    }
}
