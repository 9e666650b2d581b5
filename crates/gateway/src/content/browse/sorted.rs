//! Folders in natural order, kept so that a page costs a binary search and no scan.
//!
//! A link never changes its content, so nothing here goes out of date. What is denied does change:
//! a sorted folder has every entry, and each request judges its manifests and the entries that it shows.

use std::sync::{Arc, Mutex};

use quick_cache::sync::Cache;
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use sectionstore_client::{Error, FolderEntry, FolderLink};
use sectionstore_protocol::Address;

use super::PageRequest;
use super::folder::describes_its_folder;
use crate::deny::Admitted;
use crate::natural::SortKey;
use crate::problem::Problem;

/// What an entry takes beside its name and addresses, with the allocator's share.
const ENTRY_BYTES: usize = size_of::<FolderEntry>() + 32;
/// What a folder takes beside its entries.
const FOLDER_BYTES: u64 = 512;
/// While a folder is sorted, it takes so many times its size, because of the keys.
const SORTING_FACTOR: u64 = 3;

/// None stands for a folder that is too large to keep.
type Kept = Option<Arc<SortedFolder>>;

pub(crate) struct SortedFolders(Cache<FolderLink, Kept, ByBytes>);

#[derive(Default)]
pub(super) struct SortedFolder {
    pub entries: Vec<FolderEntry>,
    pub descriptions: Vec<FolderEntry>,
    manifests: Vec<Address>,
    bytes: u64,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<FolderLink, Kept> for ByBytes {
    fn weight(&self, _: &FolderLink, kept: &Kept) -> u64 {
        FOLDER_BYTES + kept.as_ref().map_or(0, |folder| folder.bytes)
    }
}

impl SortedFolders {
    pub fn new(bytes: u64) -> Self {
        // With more shards, one folder could have only a part of the room.
        let options = OptionsBuilder::new()
            .shards(1)
            .weight_capacity(bytes)
            .estimated_items_capacity(1024)
            .build()
            .expect("both capacities are set");
        Self(Cache::with_options(
            options,
            ByBytes,
            DefaultHashBuilder::default(),
            Default::default(),
        ))
    }

    fn most_for_one(&self) -> u64 {
        self.0.capacity() / 8 * 7
    }
}

impl PageRequest<'_> {
    /// The `folder` that `admitted` leads to, unless there is no room for it. All who ask at once share one scan.
    pub(super) async fn sorted(
        &self,
        admitted: &Admitted,
        folder: FolderLink,
    ) -> Result<Kept, Problem> {
        let folders = &self.content.shared.sorted_folders;
        if folders.most_for_one() == 0 {
            return Ok(None);
        }
        let kept = match folders.0.get_value_or_guard_async(&folder).await {
            Ok(kept) => Ok(kept),
            Err(guard) => {
                let kept = self.sort(admitted, folder).await;
                // After a failure, those who have waited scan all at once, and not one after the other.
                guard.insert(kept.as_ref().ok().cloned().flatten()).ok();
                if kept.is_err() {
                    folders.0.remove(&folder);
                }
                kept
            }
        };
        match kept {
            Ok(Some(sorted)) => admitted.check(&sorted.manifests).await.map(|()| Some(sorted)),
            Err(Problem::Busy) => Ok(None),
            other => other,
        }
    }

    async fn sort(&self, admitted: &Admitted, folder: FolderLink) -> Result<Kept, Problem> {
        let (shared, manifests) = (&self.content.shared, Arc::new(Mutex::new(Vec::new())));
        let noted = manifests.clone();
        let reader = admitted.reader.clone().with_filter(move |manifest| {
            noted.lock().expect("nothing panics under this lock").push(manifest);
            Ok(())
        });
        let (mut sorted, mut loans) = (SortedFolder::default(), Vec::new());
        let mut scan = self.scan(&reader, folder).await?;
        // A link may claim any size, so memory is borrowed only for entries that have come.
        while let Some(entries) = scan.next().await? {
            let size = |it: &FolderEntry| ENTRY_BYTES + it.name.len() + size_of_val(it.link.top());
            let bytes = (size_of::<Address>() + entries.iter().map(size).sum::<usize>()) as u64;
            sorted.bytes += bytes;
            if sorted.bytes > shared.sorted_folders.most_for_one() {
                return Ok(None);
            }
            loans.push(shared.budget.lend(SORTING_FACTOR * bytes, true).ok_or(Problem::Busy)?);
            sorted
                .descriptions
                .extend(entries.iter().filter(|it| describes_its_folder(it)).cloned());
            sorted.entries.extend(entries);
        }
        sorted.manifests.clone_from(&manifests.lock().expect("nothing panics under this lock"));
        let sorting = tokio::task::spawn_blocking(move || {
            sorted.entries.shrink_to_fit();
            sorted.entries.sort_by_cached_key(SortKey::of);
            drop(loans);
            Some(Arc::new(sorted))
        });
        Ok(sorting.await.map_err(|_| Error::Closed)?)
    }
}
