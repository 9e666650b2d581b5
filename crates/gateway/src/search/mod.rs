//! Finding records by their words. `journal/search.md` has the design and the times.
//!
//! Each name that is searched has an [`index`] on disk, which [`follow`]s its newest version. The
//! collection's is begun before anyone asks, and only a [`pool`] of the others is open. Any other folder gets a passing one in memory, if it is small.
//!
//! An index only proposes hits. Whoever shows one first follows its path as a reader would. So an index
//! that is behind can miss a record, and says that it may, but never shows one that is taken down.

mod checked;
mod erase;
mod follow;
mod home;
mod index;
mod paths;
mod pool;
mod query;
mod text;
mod unsearched;
mod words;

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use quick_cache::sync::Cache;
use sectionstore_client::{Error, FolderLink, Link, Name, Reader, Root};
use sectionstore_protocol::Hash;
use tantivy::DocAddress;
pub(crate) use tantivy::snippet::Snippet;
use tantivy::snippet::SnippetGenerator;
use tokio::sync::{OwnedMutexGuard, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout_at};
use tracing::warn;

use self::erase::ERASE_WITHIN;
use self::follow::{Feed, Follower};
use self::home::Home;
use self::index::{Index, View};
use self::pool::Pool;
pub(crate) use self::text::{Format, HYPHENS};
pub(crate) use self::unsearched::{LeftOut, Unsearched};
pub(crate) use self::words::Phrases;
use crate::admission::Gate;
use crate::budget::Budget;
use crate::config::Config;
use crate::html::number;
use crate::names::Names;
use crate::place::Location;
use crate::problem::Problem;

/// How often the indexes are brought up to date.
const FOLLOW_EVERY: Duration = Duration::from_secs(5);
/// An index reads for so long before it looks for a new version again.
const STINT: Duration = Duration::from_secs(30);
/// A search waits for an index until that has been behind for so long. Then it gets the hits that there are.
const PATIENCE: Duration = Duration::from_secs(10);
/// A folder outside a name's newest version is searched if it has no more entries.
const MOST_PASSING_ENTRIES: u64 = 20_000;
/// The indexes of such folders that are kept, and the size at which each stops growing.
const PASSING: (usize, u64) = (4, 32 << 20);
/// The hits that one search looks at.
const MOST_CANDIDATES: usize = 5000;
/// The text in which a page of hits looks for snippets, and then the start of each further text.
const SNIPPET_BYTES: (usize, usize) = (16 << 20, 64 << 10);
/// So searching leaves readers the other cores.
const SEARCHES_AT_ONCE: usize = 2;

pub(crate) struct Search {
    feed: Arc<Feed>,
    names: Arc<Names>,
    collection: Option<Root>,
    lasting: Pool,
    /// By the folder and its path, whose words count among those of its files.
    passing: Cache<(FolderLink, String), Arc<Tree>>,
    /// Anyone can ask for a passing index, so only so many are made at once.
    passing_places: Arc<Semaphore>,
    turns: Arc<Semaphore>,
}

struct Tree {
    index: Arc<Index>,
    follower: Arc<tokio::sync::Mutex<Follower>>,
    /// Since when it has been reading without coming to an end.
    behind: Mutex<Option<Instant>>,
    /// Its follower's.
    is_awaited: Arc<AtomicBool>,
}

/// What an index proposes, the best first.
pub(crate) struct Candidates {
    view: View,
    left: std::vec::IntoIter<DocAddress>,
    snippets: Arc<SnippetGenerator>,
    /// The names in the path of the folder that was searched.
    depth: usize,
    turns: Arc<Semaphore>,
    /// Whether there may be more than [`MOST_CANDIDATES`].
    is_cut: bool,
    /// Whether no hit has been missed so far.
    pub is_complete: bool,
    /// Whether hits may be missing besides, as a star stands for too many words.
    pub has_wide_star: bool,
    pub left_out: LeftOut,
}

pub(crate) struct Candidate {
    /// From the folder that was searched.
    pub path: String,
    pub link: Link,
    pub snippet: Snippet,
}

impl Search {
    pub fn new(
        reader: Reader,
        network: Hash,
        names: Arc<Names>,
        bounds: (Arc<Budget>, Arc<Gate>),
        config: &Config,
    ) -> Self {
        Self {
            feed: Feed::new(reader, config.deny.clone(), bounds).into(),
            names,
            collection: config.collection.clone(),
            lasting: Pool::new(config.index_dir.clone(), network, config.collection.clone()),
            passing: Cache::new(PASSING.0),
            passing_places: Semaphore::new(PASSING.0).into(),
            turns: Semaphore::new(SEARCHES_AT_ONCE).into(),
        }
    }

    /// Searches `folder`, which is at `place`, in a version of `name` if that is given.
    pub async fn find(
        &self,
        (place, name): (&Location, Option<&Name>),
        (folder, reader): (FolderLink, &Reader),
        phrases: Phrases,
    ) -> Result<Candidates, Problem> {
        let link = Link::Folder(folder);
        let has_folder = async |root: Option<Link>| match root {
            Some(root) => {
                root == place.root
                    || reader.resolve(&root, &place.path).await.is_ok_and(|it| it == link)
            }
            None => false,
        };
        let named = name.map(|name| Root::Name(name.clone(), None));
        let is_collection = |root: &Root| self.newest(root).as_ref() == Some(&place.root);
        let root = named.or_else(|| self.collection.clone().filter(is_collection));
        let newest = root.as_ref().and_then(|root| self.newest(root));
        let is_small = link.entries() <= MOST_PASSING_ENTRIES;
        let (view, path, is_current) = match root.zip(newest) {
            Some((root, newest)) if !is_small || has_folder(Some(newest.clone())).await => {
                let tree = self.lasting.for_search(&root).await?;
                if !(has_folder(tree.index.view().link).await
                    && self.has_read(&tree, &place.path).await?)
                {
                    self.await_follower(&tree, newest, None).await?;
                }
                let view = tree.index.view();
                (view.clone(), place.path.clone(), has_folder(view.link).await)
            }
            _ if is_small => (self.passing(folder, &place.path).await?, String::new(), true),
            _ => {
                return Err(Problem::Limit(format!(
                    "a folder of over {} items can be searched only under a name: search the folders in it",
                    number(MOST_PASSING_ENTRIES)
                )));
            }
        };
        let (turns, turn) = (self.turns.clone(), self.turns.clone().acquire_owned().await);
        let edition = self.feed.deny.edition();
        blocking(move || {
            if !view.is_sound() {
                return Err(std::io::Error::other("it is damaged").into());
            }
            let (found, has_wide_star) = view.find(&path, &phrases, MOST_CANDIDATES)?;
            let snippets = view.snippets(&phrases)?;
            let is_complete = is_current
                && view.link.is_some()
                && view.has_read(&path, edition)?
                && !view.may_miss(&path, &phrases)?;
            let left_out = view.left_out(&path)?;
            let is_cut = found.len() == MOST_CANDIDATES;
            let (left, depth) = (found.into_iter(), path.split_terminator('/').count());
            drop(turn);
            Ok(Candidates {
                view,
                left,
                snippets: snippets.into(),
                depth,
                turns,
                is_cut,
                is_complete,
                has_wide_star,
                left_out,
            })
        })
        .await
    }

    /// Keeps the open indexes up with new versions, and all with the takedowns. Only if it `reads_ahead` does it begin one.
    pub async fn keep_current(&self, reads_ahead: bool) -> Infallible {
        // Or each start would pass for the end of all takedowns. If they do not come, the deny list counts alone.
        self.feed.deny.current_takedowns().await.ok();
        let has_index = |root: &Root| self.lasting.folder(root).is_some_and(|dir| dir.exists());
        if let Some(collection) = self.collection.as_ref().filter(|it| reads_ahead || has_index(it))
            && let Err(cause) = self.lasting.for_search(collection).await
        {
            warn!("the collection has no index: {cause}");
        }
        tokio::select! {
            never = self.keep_following() => never,
            never = self.keep_sweeping() => never,
        }
    }

    async fn keep_following(&self) -> Infallible {
        loop {
            self.lasting.trim();
            let lasting = self.lasting.searched().into_iter();
            let lasting = lasting.map(|(root, tree)| (tree, self.newest(&root), STINT));
            let passing = self
                .passing
                .iter()
                .map(|((folder, _), tree)| (tree, Some(Link::Folder(folder)), Duration::ZERO));
            for (tree, link, stint) in lasting.chain(passing) {
                if let Ok(follower) = tree.follower.clone().try_lock_owned() {
                    self.follow(tree, follower, (link, stint), None);
                }
            }
            sleep(FOLLOW_EVERY).await;
        }
    }

    async fn keep_sweeping(&self) -> Infallible {
        loop {
            if let Err(cause) = self.sweep().await {
                warn!("closed indexes may keep words that are taken down: {cause}");
            }
            sleep(FOLLOW_EVERY).await;
        }
    }

    /// Has each closed index obey the takedowns, and deletes those that have not done so in time.
    async fn sweep(&self) -> Result<(), Problem> {
        let (deadline, covered) = (Instant::now() + ERASE_WITHIN, self.feed.covered().await?);
        let (Some(dir), start) = (self.lasting.dir.clone(), self.lasting.start.clone()) else {
            return Ok(());
        };
        let is_by_link = matches!(self.collection, Some(Root::Link(_)));
        let behind = blocking(move || {
            let folder = |name: &str| dir.join([&start, name].concat());
            // Nothing would follow it.
            if !is_by_link {
                home::delete(&folder(home::BY_LINK));
            }
            let names = if covered.is_empty() { Vec::new() } else { home::names_in(&dir, &start)? };
            let folders = names.into_iter().map(|name| (folder(name.as_str()), name));
            Ok(Vec::from_iter(folders.filter(|it| !home::has_obeyed(&it.0, covered.hash))))
        });
        for (folder, name) in behind.await? {
            let (root, probed) = (Root::Name(name, None), folder.clone());
            if self.lasting.is_open(&root) || blocking(move || Ok(home::is_taken(&probed))).await? {
                continue;
            }
            let obey = async {
                let tree = self.lasting.for_takedown(&root).await?;
                let follower = tree.follower.clone().lock_owned().await;
                let task = self.follow(tree, follower, (None, Duration::ZERO), None);
                Ok::<_, Problem>(task.await.map_err(|_| Error::Closed)?)
            };
            let has_obeyed = Instant::now() < deadline
                && matches!(timeout_at(deadline, obey).await, Ok(Ok(true)));
            self.lasting.trim();
            if !has_obeyed && !self.lasting.is_open(&root) {
                warn!(
                    "the index of {root} is deleted, as it could not be rid of a takedown in time"
                );
                let delete = move || {
                    home::delete(&folder);
                    Ok(())
                };
                blocking(delete).await?;
            }
        }
        Ok(())
    }

    fn newest(&self, root: &Root) -> Option<Link> {
        match root {
            Root::Link(link) => Some(link.clone()),
            Root::Name(name, _) => self.names.latest(name).version.map(|it| it.link().clone()),
        }
    }

    async fn passing(&self, folder: FolderLink, path: &str) -> Result<View, Problem> {
        let (key, path) = ((folder, path.to_owned()), path.to_owned());
        let new = blocking(move || Ok(Tree::new(Index::in_memory(&path)?, PASSING.1, None)));
        let tree = self.passing.get_or_insert_async(&key, new).await?;
        if !self.has_read(&tree, "").await? {
            self.await_follower(&tree, Link::Folder(folder), Some(&self.passing_places)).await?;
        }
        Ok(tree.index.view())
    }

    async fn has_read(&self, tree: &Tree, folder: &str) -> Result<bool, Problem> {
        let (view, folder, edition) =
            (tree.index.view(), folder.to_owned(), self.feed.deny.edition());
        blocking(move || {
            Ok(view.link.is_some() && view.is_sound() && view.has_read(&folder, edition)?)
        })
        .await
    }

    /// Has `tree` follow `link`, in one of the `places` if any are given, and waits for that with [`PATIENCE`].
    async fn await_follower(
        &self,
        tree: &Arc<Tree>,
        link: Link,
        places: Option<&Arc<Semaphore>>,
    ) -> Result<(), Problem> {
        let deadline = tree.behind().unwrap_or_else(Instant::now) + PATIENCE;
        tree.is_awaited.store(true, Relaxed);
        let Ok(follower) = timeout_at(deadline, tree.follower.clone().lock_owned()).await else {
            return Ok(());
        };
        let place = match places.cloned() {
            Some(places) => {
                let place = timeout_at(deadline, places.acquire_owned()).await;
                Some(place.ok().and_then(Result::ok).ok_or(Problem::Busy)?)
            }
            None => None,
        };
        // The last stint may have caught up with an earlier link.
        tree.is_awaited.store(true, Relaxed);
        let task = self.follow(tree.clone(), follower, (Some(link), STINT), place);
        match timeout_at(deadline, task).await {
            Ok(Err(_)) => Err(Error::Closed.into()),
            // The search goes by what the index has by now, and says whether that is all.
            Ok(Ok(_)) | Err(_) => Ok(()),
        }
    }

    /// In a task of its own, so that no commit is left half made. That gives whether nothing has failed.
    fn follow(
        &self,
        tree: Arc<Tree>,
        mut follower: OwnedMutexGuard<Follower>,
        (link, stint): (Option<Link>, Duration),
        place: Option<OwnedSemaphorePermit>,
    ) -> JoinHandle<bool> {
        let (feed, now) = (self.feed.clone(), Instant::now());
        if link.is_some() {
            tree.behind().get_or_insert(now);
        }
        tokio::spawn(async move {
            let has_more = follower.follow(&feed, link.as_ref(), now + stint).await;
            match &has_more {
                Ok(true) => {}
                Ok(false) => {
                    *tree.behind() = None;
                    tree.is_awaited.store(false, Relaxed);
                }
                Err(cause) => warn!("an index stays behind: {cause}"),
            }
            // The pool takes the folder for free once the tree has no other owner.
            drop((follower, place, tree));
            has_more.is_ok()
        })
    }
}

impl Tree {
    fn new(index: Index, most_bytes: u64, home: Option<Home>) -> Arc<Self> {
        let index = Arc::new(index);
        let follower = Follower::new(index.clone(), most_bytes, home);
        let (is_awaited, behind) = (follower.is_awaited.clone(), Mutex::default());
        Arc::new(Self { index, follower: Arc::new(follower.into()), behind, is_awaited })
    }

    fn behind(&self) -> std::sync::MutexGuard<'_, Option<Instant>> {
        self.behind.lock().expect("nothing panics under this lock")
    }
}

impl Candidates {
    /// The files among the next `count` hits, or none at the end.
    pub async fn next(&mut self, count: usize) -> Result<Option<Vec<Candidate>>, Problem> {
        let next = Vec::from_iter(self.left.by_ref().take(count));
        if next.is_empty() {
            self.is_complete &= !self.is_cut;
            return Ok(None);
        }
        let (view, snippets, depth) = (self.view.clone(), self.snippets.clone(), self.depth);
        let turn = self.turns.clone().acquire_owned().await;
        blocking(move || {
            let (mut files, mut allowed) = (Vec::new(), SNIPPET_BYTES.0);
            for at in next {
                let (item, words) = view.item(at)?;
                if let (Link::File(_), Some(path)) =
                    (&item.link, item.path.splitn(depth + 1, '/').last())
                {
                    let end = words.floor_char_boundary(allowed.max(SNIPPET_BYTES.1));
                    allowed = allowed.saturating_sub(end);
                    files.push(Candidate {
                        path: path.into(),
                        link: item.link,
                        snippet: snippets.snippet(&words[..end]),
                    });
                }
            }
            drop(turn);
            Ok(Some(files))
        })
        .await
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> tantivy::Result<T> + Send + 'static,
) -> Result<T, Problem> {
    tokio::task::spawn_blocking(work).await.map_err(|_| Error::Closed)?.map_err(failed)
}

/// Does `work` on a thread that gives way to those of readers, as do the threads that it starts.
async fn in_background(
    work: impl FnOnce() -> tantivy::Result<()> + Send + 'static,
) -> Result<(), Problem> {
    let (done, outcome) = oneshot::channel();
    let thread = std::thread::Builder::new().spawn(move || {
        // Elsewhere this would slow the whole process.
        #[cfg(target_os = "linux")]
        rustix::process::nice(10).ok();
        done.send(work()).ok();
    });
    thread.map_err(|cause| failed(cause.into()))?;
    outcome.await.map_err(|_| Error::Closed)?.map_err(failed)
}

/// The cause names the operator's folders, so only the log gets it.
fn failed(cause: tantivy::TantivyError) -> Problem {
    warn!("an index has failed: {cause}");
    Problem::Index
}
