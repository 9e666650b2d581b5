//! Saving a file whose parts arrive apart, and in any order.
//!
//! A part has no manifest. One that nothing names would pass for a record, and spare its chunks from takedowns.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use sectionstore_protocol::{Address, Hash};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::client::entropy;
use crate::file::{Builder, Shape};
use crate::{Client, Error, Link, Publisher};

/// Of one part.
const CHUNKS_AT_ONCE: usize = 8;

impl Client {
    /// Has a chunk acknowledged afresh, without its bytes. This fails if too few holders have them.
    pub async fn acknowledge(&self, chunk: Address) -> Result<(), Error> {
        self.write_for(chunk, Hash(entropy()?), None).await.map(drop)
    }
}

impl Publisher {
    /// Saves all that `input` gives in chunks of the network's size, and gives their addresses.
    pub async fn put_part(
        &self,
        input: impl AsyncRead + Unpin,
        chunk_bytes: usize,
    ) -> Result<Vec<Address>, Error> {
        let chunks = stream::try_unfold(input, |mut input| async move {
            let (mut chunk, mut next) =
                (Vec::with_capacity(chunk_bytes), (&mut input).take(chunk_bytes as u64));
            next.read_to_end(&mut chunk).await.map_err(|cause| Error::Input(Arc::new(cause)))?;
            Ok((!chunk.is_empty()).then(|| (Bytes::from(chunk), input)))
        });
        let save = |chunk: Bytes| async move {
            let address = Address::of_chunk(&chunk);
            self.put_chunks([chunk]).await.map(|()| address).map_err(Error::of_stream)
        };
        chunks.map_ok(save).try_buffered(CHUNKS_AT_ONCE).try_collect().await
    }

    /// Saves the manifests of a file of so many `bytes`, whose `chunks` are saved, and are full but for the
    /// last. It gets the link that [`Self::put`] would give.
    pub async fn join_parts(
        &self,
        chunks: &[Address],
        mut bytes: u64,
        chunk_bytes: usize,
    ) -> Result<Link, Error> {
        if chunks.len() as u64 != bytes.div_ceil(chunk_bytes as u64) {
            return Err(Error::Foreign);
        }
        let (mut builder, mut manifests) = (Builder::new(Shape { chunk_bytes }), Vec::new());
        let mut emit = |manifest: Bytes| {
            manifests.push(manifest.clone());
            Ok(Address::of_chunk(&manifest))
        };
        for chunk in chunks {
            let own = bytes.min(chunk_bytes as u64);
            builder.add(0, *chunk, own, &mut emit)?;
            bytes -= own;
        }
        let file = builder.finish(&mut emit)?;
        self.put_chunks(manifests).await?;
        self.finish(Link::File(file)).await
    }
}
