//! Fresh receipts for a file that a write has not sent itself: a copy's source, or an upload's earlier parts.

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::{ChunkSource, Error, Link};
use tokio::sync::Semaphore;

use super::Store;
use super::commit::Writer;
use super::multipart::READ_AT_ONCE;
use super::refusal::Answer;
use crate::deny::unless_withdrawn;

/// Each is five small calls.
const ASKED_AT_ONCE: usize = 64;

impl Store {
    /// Succeeds once every chunk of `link` is saved. Only those that too few holders have are read and sent.
    pub(super) async fn acknowledge(&self, writer: &Writer, link: &Link) -> Answer<()> {
        let (takedowns, chunk_bytes) = (&self.shared.deny.takedowns(), self.chunk_bytes());
        let chunks = unless_withdrawn(&self.reader, takedowns.clone()).chunks(link).await?;
        if let Some(chunk) = chunks.iter().find(|chunk| takedowns.of(chunk).is_some()) {
            return Err(Error::TakenDown(*chunk).into());
        }
        let turns = &Semaphore::new(READ_AT_ONCE);
        let save = |chunk| async move {
            if self.client.acknowledge(chunk).await.is_err() {
                let _room = (turns.acquire().await, self.lease(2 * chunk_bytes as u64).await?);
                let bytes = ChunkSource::read(&*self.shared.cache, chunk, None, 0).await?;
                writer.publisher.put_part(&bytes[..], chunk_bytes).await?;
            }
            Ok(())
        };
        stream::iter(chunks).map(Ok).try_for_each_concurrent(ASKED_AT_ONCE, save).await
    }
}
