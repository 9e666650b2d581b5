//! Noticing a read that was refused or not answered, wherever a search has made it.
//!
//! A search goes on past what it cannot read, as anyone can publish a link that leads nowhere. That is sound only for
//! what is missing, flawed or taken down. So each reads through a [`Watch`], and asks that at its end.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
use sectionstore_protocol::Address;

use crate::{ChunkSource, Error, IsTakenDown, Reader, Unread};

pub(crate) struct Watch {
    source: Arc<dyn ChunkSource>,
    unknown: OnceLock<Error>,
}

impl Watch {
    /// Gives the reader that it watches too.
    pub fn over(reader: &Reader) -> (Arc<Self>, Reader) {
        let watch = Arc::new(Self { source: reader.source.clone(), unknown: OnceLock::new() });
        (watch.clone(), Reader::new(watch))
    }

    /// Fails if the outcome of any read so far is [unknown](Unread::Unknown).
    pub fn ensure_all_known(&self) -> Result<(), Error> {
        self.unknown.get().cloned().map_or(Ok(()), Err)
    }

    fn note(&self, cause: &Error) {
        match cause.unread() {
            Unread::Unknown => _ = self.unknown.get_or_init(|| cause.clone()),
            Unread::TakenDown | Unread::Flawed | Unread::Absent | Unread::Missing(_) => {}
        }
    }
}

impl ChunkSource for Watch {
    fn chunk_bytes(&self) -> usize {
        self.source.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        self.source.read(address, range, len).inspect_err(|cause| self.note(cause)).boxed()
    }

    fn read_manifest(&self, address: Address) -> BoxFuture<'_, Result<Bytes, Error>> {
        self.source.read_manifest(address).inspect_err(|cause| self.note(cause)).boxed()
    }

    fn taken_down(&self) -> BoxFuture<'_, Result<IsTakenDown, Error>> {
        self.source.taken_down()
    }
}
