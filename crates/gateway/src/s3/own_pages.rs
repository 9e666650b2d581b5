//! The pages of a gateway's own last versions. The next version changes the same ones, and would otherwise fetch
//! them back one level after another. They are kept apart from the cache, so that writes push out nothing of readers'.

use std::collections::HashMap;
use std::future::ready;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use sectionstore_client::{ChunkSource, Error};
use sectionstore_protocol::Address;

use super::wire::lock;

/// A few full versions. Up to twice as much is kept.
const KEPT_BYTES: usize = 8 << 20;

/// Those pages, in front of another source.
pub(super) struct OwnPages {
    kept: Mutex<Kept>,
    source: Arc<dyn ChunkSource>,
}

#[derive(Default)]
struct Kept {
    newer: HashMap<Address, Bytes>,
    newer_bytes: usize,
    older: HashMap<Address, Bytes>,
}

impl OwnPages {
    pub fn new(source: Arc<dyn ChunkSource>) -> Self {
        Self { kept: Mutex::default(), source }
    }

    /// Keeps `pages` that are saved.
    pub fn keep(&self, pages: Vec<Bytes>) {
        let kept = &mut *lock(&self.kept);
        for page in pages {
            if kept.newer_bytes >= KEPT_BYTES {
                *kept = Kept { older: std::mem::take(&mut kept.newer), ..Kept::default() };
            }
            kept.newer_bytes += size_of::<(Address, Bytes)>() + page.len();
            kept.newer.insert(Address::of_chunk(&page), page);
        }
    }

    fn get(&self, address: &Address) -> Option<Bytes> {
        let kept = lock(&self.kept);
        kept.newer.get(address).or_else(|| kept.older.get(address)).cloned()
    }
}

impl ChunkSource for OwnPages {
    fn chunk_bytes(&self) -> usize {
        self.source.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        let Some(bytes) = self.get(&address) else {
            return self.source.read(address, range, len);
        };
        let Range { start, end } = range.unwrap_or(0..u32::MAX);
        let end = bytes.len().min(end as usize);
        Box::pin(ready(Ok(bytes.slice(end.min(start as usize)..end))))
    }

    fn read_manifest(&self, address: Address) -> BoxFuture<'_, Result<Bytes, Error>> {
        match self.get(&address) {
            Some(bytes) => Box::pin(ready(Ok(bytes))),
            None => self.source.read_manifest(address),
        }
    }
}
