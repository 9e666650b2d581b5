//! Bringing whole trees of folders into the cache, so that a path takes no more round trips than a link.
//!
//! The collection's are read from the start, and again for each new version. Another tree's are read once a reader has opened a path in
//! it, as fast as the allowance for that is filled.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use quick_cache::sync::Cache as Table;
use sectionstore_client::{Error, FolderLink, Link, Reader};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use crate::budget::Budget;
use crate::cache::background::Folders;
use crate::cache::{Cache, latest};
use crate::deny::DenyList;

/// Walks of other trees than the collection. Each may take 30 MiB.
const WALKS_AT_ONCE: usize = 4;
/// After this long, the walk of a tree other than the collection makes way for the next. Another
/// request for a path in that tree starts it again, and what it has read is then in the cache.
const LONGEST_WALK: Duration = Duration::from_secs(600);
/// A tree is walked again after this, for what the cache has lost. The rest costs the network nothing.
const AGAIN_AFTER: Duration = Duration::from_secs(6 * 3600);
/// The first pause before the collection is walked again because a part was unavailable. It doubles.
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// The manifests that a walk of the collection asks for at once. Each takes a round trip, but little of an uplink.
const WIDTH_PER_NODE: usize = 2;
/// 10,000 manifests a second, which a disk can still write.
const MOST_WIDTH: usize = 1024;
/// The manifests that the walk of any other tree asks for at once. It can overdraw its allowance by
/// at most so many.
const OTHER_WIDTH: usize = 64;
/// The trees that are remembered as walked.
const TREES: usize = 4096;

#[derive(Clone)]
pub(crate) struct Walks {
    cache: Arc<Cache>,
    deny: Arc<DenyList>,
    budget: Arc<Budget>,
    collection: watch::Receiver<Option<Link>>,
    /// When the walk of each other tree began.
    begun: Arc<Table<FolderLink, Instant>>,
    free: Arc<Semaphore>,
}

/// What a walk has come to.
#[derive(Default)]
struct Walked {
    manifests: u64,
    unavailable: u64,
    has_filled_the_cache: bool,
}

impl Walks {
    pub fn new(
        cache: Arc<Cache>,
        deny: Arc<DenyList>,
        budget: Arc<Budget>,
        collection: watch::Receiver<Option<Link>>,
    ) -> Self {
        let (begun, free) = (Arc::new(latest(TREES)), Arc::new(Semaphore::new(WALKS_AT_ONCE)));
        Self { cache, deny, budget, collection, begun, free }
    }

    pub async fn keep_collection(&self) -> Infallible {
        let mut retry_after = RETRY_AFTER;
        loop {
            let Some(collection) = self.collection() else {
                self.until_collection_is_not(None).await;
                continue;
            };
            let began = Instant::now();
            let Walked { manifests, unavailable, has_filled_the_cache } =
                self.walk(collection).await;
            info!(
                "{manifests} manifests of the collection's folders were read into the cache in {} s, and \
                 {unavailable} are unavailable",
                began.elapsed().as_secs()
            );
            if has_filled_the_cache {
                warn!("not all of the collection's folders fit the cache: raise --disk-cache-mib");
            }
            // Versions may come faster than a large collection is walked, even from the cache.
            sleep(began.elapsed().min(LONGEST_WALK)).await;
            let pause = if unavailable == 0 { AGAIN_AFTER } else { retry_after };
            timeout(pause, self.until_collection_is_not(Some(collection))).await.ok();
            retry_after =
                if unavailable == 0 { RETRY_AFTER } else { AGAIN_AFTER.min(2 * retry_after) };
        }
    }

    fn collection(&self) -> Option<FolderLink> {
        self.collection.borrow().as_ref().and_then(folder)
    }

    async fn until_collection_is_not(&self, known: Option<FolderLink>) {
        let mut collection = self.collection.clone();
        if collection.wait_for(|link| link.as_ref().and_then(folder) != known).await.is_err() {
            std::future::pending().await
        }
    }

    /// A reader has opened a path that begins at `root`.
    pub fn note(&self, root: &Link) {
        let Some(root) = folder(root).filter(|root| self.collection() != Some(*root)) else {
            return;
        };
        if self.begun.get(&root).is_none_or(|begun| begun.elapsed() > AGAIN_AFTER)
            && let Ok(permit) = self.free.clone().try_acquire_owned()
        {
            self.begun.insert(root, Instant::now());
            let this = self.clone();
            tokio::spawn(async move {
                if timeout(LONGEST_WALK, this.walk(root)).await.is_err() {
                    this.begun.remove(&root);
                }
                drop(permit);
            });
        }
    }

    async fn walk(&self, root: FolderLink) -> Walked {
        self.cache.until_scanned().await;
        let (is_collection, deny) = (self.collection() == Some(root), self.deny.clone());
        let source = Arc::new(Folders::new(self.cache.clone(), is_collection));
        let reader = Reader::new(source.clone()).with_filter(move |chunk| deny.check(chunk));
        let width = || match is_collection {
            true => MOST_WIDTH.min(WIDTH_PER_NODE * self.budget.nodes()),
            false => OTHER_WIDTH,
        };
        let (mut pages, mut walked) = (reader.visit_folders(root, width), Walked::default());
        while !walked.has_filled_the_cache
            && let Some(page) = pages.next().await
        {
            walked.manifests += u64::from(page.is_ok());
            walked.unavailable += u64::from(matches!(page, Err(Error::Unavailable(_))));
            if let (Err(cause @ Error::TooVast), true) = (&page, is_collection) {
                warn!("not all of the collection's folders are read into the cache, as {cause}");
            }
            walked.has_filled_the_cache = source.is_full();
            // What is in memory comes without any wait.
            tokio::task::coop::consume_budget().await;
        }
        walked
    }
}

fn folder(link: &Link) -> Option<FolderLink> {
    if let Link::Folder(folder) = link { Some(*folder) } else { None }
}
