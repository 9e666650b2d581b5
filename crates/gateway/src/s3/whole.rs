//! The MD5 of a whole multipart upload, without which `rclone check` compares only the object's size.
//!
//! Parts arrive side by side, and MD5 takes bytes in order. So each part is read again once all before it have
//! come. What has been hashed is kept only in memory: after a restart the hashing begins anew.

use std::convert::Infallible;
use std::sync::Arc;

use futures_util::TryStreamExt;
use md5::{Digest, Md5};
use quick_cache::sync::Cache;
use tokio::sync::Mutex;
use tracing::debug;

use super::Store;
use super::multipart::{READ_AT_ONCE, read_part};
use super::refusal::{Answer, Refusal};
use super::spool::{Folder, Part, blocking};

const UPLOADS: usize = 256;

pub(super) struct Hashes(Cache<Folder, Arc<Mutex<Running>>>);

#[derive(Default)]
struct Running {
    md5: Md5,
    /// The MD5 of each part that has gone into it.
    parts: Vec<[u8; 16]>,
}

impl Hashes {
    pub fn new() -> Self {
        Self(Cache::new(UPLOADS))
    }

    fn of(&self, folder: &Folder) -> Arc<Mutex<Running>> {
        let Ok(running) = self.0.get_or_insert_with(folder, || Ok::<_, Infallible>(Arc::default()));
        running
    }
}

impl Store {
    /// Hashes the parts that have come without a gap, so that little is left for the completion.
    pub(super) async fn hash_ahead(self: Arc<Self>, folder: Folder) {
        let Ok(mut running) = self.hashes.of(&folder).try_lock_owned() else { return };
        loop {
            let (place, number) = (folder.clone(), running.parts.len() as i32 + 1);
            let Ok(Some(part)) = blocking(move || place.part(number)).await else { return };
            if let Err(cause) = self.hash(&mut running, &folder, (number, part)).await {
                return debug!("part {number} is left to be hashed later: {cause}");
            }
        }
    }

    pub(super) async fn whole_md5(
        &self,
        folder: &Folder,
        parts: &[(i32, Part)],
    ) -> Answer<[u8; 16]> {
        let mut running = self.hashes.of(folder).lock_owned().await;
        if !Vec::from_iter(parts.iter().map(|(_, it)| it.summary.md5)).starts_with(&running.parts) {
            *running = Running::default();
        }
        for part in &parts[running.parts.len()..] {
            self.hash(&mut running, folder, part.clone()).await?;
        }
        Ok(running.md5.clone().finalize().into())
    }

    async fn hash(
        &self,
        running: &mut Running,
        folder: &Folder,
        (number, part): (i32, Part),
    ) -> Answer<()> {
        let _lease = self.lease((READ_AT_ONCE * self.chunk_bytes()) as u64).await?;
        let (own, md5) = (part.summary.md5, running.md5.clone());
        let pieces = read_part(folder.clone(), self.client.clone(), number, part).await?;
        let add = |md5: Md5, piece| std::future::ready(Ok::<_, Refusal>(md5.chain_update(piece)));
        running.md5 = pieces.try_fold(md5, add).await?;
        running.parts.push(own);
        Ok(())
    }
}
