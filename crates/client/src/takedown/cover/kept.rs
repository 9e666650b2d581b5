//! Manifests kept on disk, so that a walk of the whole archive fetches only those that are new.
//!
//! A manifest never changes, and each is checked against its address when it is read back. So the file
//! cannot make a walk go wrong, and may be deleted whenever no command runs. See `journal/audit-rounds.md`.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fs, io};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use redb::{
    Database, DatabaseError, ReadableDatabase, ReadableTable, Table, TableDefinition, TableError,
};
use sectionstore_protocol::names::Version;
use sectionstore_protocol::notice::{Takedown, Takedowns};
use sectionstore_protocol::{Address, codec};
use tracing::warn;

use crate::manifest::Manifest;
use crate::sync::lock;
use crate::{ChunkSource, Error};

const TABLE: TableDefinition<[u8; 32], &[u8]> = TableDefinition::new("manifests");
const CACHE_BYTES: usize = 64 << 20;
/// What is written at once, and so what a kill can lose.
const BATCH_BYTES: usize = 4 << 20;

/// A source that asks another for each manifest only once.
pub struct KeptManifests {
    source: Arc<dyn ChunkSource>,
    path: PathBuf,
    database: Mutex<Database>,
    /// Those that are not written yet, and their bytes.
    batch: Mutex<(BTreeMap<Address, Bytes>, usize)>,
}

impl KeptManifests {
    /// Uses the file at `path`, or makes it anew if it is damaged. What is among the `takedowns` is
    /// forgotten. It fails if another process has the file.
    pub fn open(
        path: &Path,
        source: Arc<dyn ChunkSource>,
        takedowns: &Takedowns,
    ) -> Result<Arc<Self>, Error> {
        path.parent().map_or(Ok(()), fs::create_dir_all).map_err(Error::at(path))?;
        let opened = create(path).or_else(|cause| match cause {
            DatabaseError::DatabaseAlreadyOpen => Err(cause),
            _ if fs::remove_file(path).is_ok() => create(path),
            _ => Err(cause),
        });
        let database = opened.map_err(io::Error::other).map_err(Error::at(path))?;
        let kept =
            Self { source, path: path.into(), database: database.into(), batch: Mutex::default() };
        kept.forget(takedowns.all(Takedown::Withdrawn).chain(takedowns.all(Takedown::Purged)));
        Ok(Arc::new(kept))
    }

    /// For what is taken down: a folder's manifest has the names in it. A removed row would stay in a freed page, so
    /// all others move to a new file.
    pub fn forget(&self, chunks: impl Iterator<Item = Address>) {
        let gone = HashSet::from_iter(chunks.map(|chunk| chunk.0));
        lock(&self.batch).0.retain(|address, _| !gone.contains(&address.0));
        let draft = self.path.with_added_extension("new");
        // A kill may have left one.
        fs::remove_file(&draft).ok();
        if let Err(cause) = self.copy_without(&gone, &draft) {
            fs::remove_file(&draft).ok();
            warn!(
                "delete {:?}, which may still have names that are taken down: {cause}",
                self.path
            );
            self.write(|table| gone.iter().try_for_each(|chunk| table.remove(chunk).map(drop)));
        }
    }

    fn copy_without(&self, gone: &HashSet<[u8; 32]>, draft: &Path) -> Result<(), redb::Error> {
        let mut database = lock(&self.database);
        let old = match database.begin_read()?.open_table(TABLE) {
            Err(TableError::TableDoesNotExist(_)) => return Ok(()),
            old => old?,
        };
        if gone.iter().all(|chunk| matches!(old.get(chunk), Ok(None))) {
            return Ok(());
        }
        let new = create(draft)?;
        let write = new.begin_write()?;
        let mut table = write.open_table(TABLE)?;
        for row in old.iter()? {
            let (address, bytes) = row?;
            if !gone.contains(&address.value()) {
                table.insert(address.value(), bytes.value())?;
            }
        }
        drop((table, old));
        write.commit()?;
        fs::rename(draft, &self.path)?;
        *database = new;
        Ok(())
    }

    /// Writes the batch, and then a `change`. If that fails, the walk only gets slower.
    fn write(&self, change: impl FnOnce(&mut Table<[u8; 32], &[u8]>) -> redb::Result) {
        let (batch, _) = std::mem::take(&mut *lock(&self.batch));
        let commit = || -> Result<(), redb::Error> {
            let write = lock(&self.database).begin_write()?;
            let mut table = write.open_table(TABLE)?;
            batch.iter().try_for_each(|(at, bytes)| table.insert(at.0, &bytes[..]).map(drop))?;
            change(&mut table)?;
            drop(table);
            Ok(write.commit()?)
        };
        commit().unwrap_or_else(|cause| warn!("cannot keep manifests: {cause}"));
    }

    fn get(&self, address: Address) -> Option<Bytes> {
        let waiting = lock(&self.batch).0.get(&address).cloned();
        waiting.or_else(|| {
            let table = lock(&self.database).begin_read().ok()?.open_table(TABLE).ok()?;
            let bytes = Bytes::copy_from_slice(table.get(address.0).ok()??.value());
            (Address::of_chunk(&bytes) == address).then_some(bytes)
        })
    }

    fn put(&self, address: Address, bytes: &[u8]) {
        // A search also reads small files, in case they are manifests.
        if Manifest::decode(bytes).is_err() && codec::decode::<Version>(bytes).is_err() {
            return;
        }
        let mut batch = lock(&self.batch);
        batch.0.insert(address, Bytes::copy_from_slice(bytes));
        batch.1 += bytes.len();
        if batch.1 >= BATCH_BYTES {
            drop(batch);
            self.write(|_| Ok(()));
        }
    }
}

fn create(path: &Path) -> Result<Database, DatabaseError> {
    Database::builder().set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).create(path)
}

impl Drop for KeptManifests {
    fn drop(&mut self) {
        self.write(|_| Ok(()));
    }
}

impl ChunkSource for KeptManifests {
    fn chunk_bytes(&self) -> usize {
        self.source.chunk_bytes()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        self.source.read(address, range, len)
    }

    fn read_manifest(&self, address: Address) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(async move {
            // Or a walk that finds all of them here would leave no moment for an interrupt or a deadline.
            tokio::task::coop::consume_budget().await;
            match self.get(address) {
                Some(bytes) => Ok(bytes),
                None => {
                    self.source.read_manifest(address).await.inspect(|it| self.put(address, it))
                }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Reader;
    use crate::testing::Memory;

    #[tokio::test]
    async fn a_second_walk_fetches_only_what_is_forgotten_and_a_damaged_file_is_made_anew() {
        let (memory, dir) = (Memory::new(1024), tempfile::tempdir().unwrap());
        let (link, path) = (memory.save_repetitive(&[2, 3, 4]), dir.path().join("manifests"));
        let all = memory.reader().chunks(&link).await.unwrap();
        let manifests = std::mem::take(&mut memory.state().reads);
        let open = || KeptManifests::open(&path, memory.clone(), &Takedowns::default());
        let fetched = async || {
            assert_eq!(Reader::new(open().unwrap()).chunks(&link).await.unwrap(), all);
            std::mem::take(&mut memory.state().reads)
        };
        assert!(manifests > 1);
        assert_eq!([fetched().await, fetched().await], [manifests, 0]);
        let held = open().unwrap();
        assert!(open().is_err());
        held.forget(link.top().iter().copied());
        drop(held);
        assert_eq!(fetched().await, 1);
        fs::write(&path, "rubbish").unwrap();
        assert_eq!([fetched().await, fetched().await], [manifests, 0]);
    }

    #[tokio::test]
    async fn no_name_in_a_forgotten_folder_stays_in_the_file() {
        let (memory, dir) = (Memory::new(1024), tempfile::tempdir().unwrap());
        let path = dir.path().join("manifests");
        let open = || KeptManifests::open(&path, memory.clone(), &Takedowns::default()).unwrap();
        let pages = ["Harbour", "Meadows"].map(|name| {
            Vec::from_iter((0..1000).map(|number| {
                let (name, link) = (format!("{name}{number}"), memory.save_repetitive(&[]));
                memory.save_folder([crate::FolderEntry { name, link }]).top()[0]
            }))
        });
        let kept = open();
        for page in pages.concat() {
            kept.read_manifest(page).await.unwrap();
        }
        drop(kept);
        open().forget(pages[0].iter().copied());
        let bytes = fs::read(&path).unwrap();
        let has = |name: &[u8; 7]| bytes.windows(7).any(|it| it == name);
        assert!(has(b"Meadows"));
        assert!(!has(b"Harbour"), "a freed page has it");
    }
}
