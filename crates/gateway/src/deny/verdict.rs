//! Whether a path, or a chunk under it, is served.
//!
//! [`Way::judge`] decides that for each request, each row of a listing, and each piece of a transfer under way.
//!
//! - A path is refused if it leads to or through a denied link.
//! - Denied chunks count only for the `LINK` in `/a/LINK`: all of a file's, and a folder's top page. Anyone can write
//!   such a link to a piece of a denied file, while all that has a path has been saved by a publisher. So a correction
//!   is served although it shares chunks.
//! - Withdrawn chunks count everywhere. While the gateway does not know which those are, it waits, and then gives 503.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use sectionstore_client::{
    CollectionVersion, Error, FileLink, Flaw, FolderEntry, FolderLink, Link, MAX_NESTING, Reader,
};
use sectionstore_protocol::Address;

use super::{DOUBT, DenyList};
use crate::place::Location;
use crate::problem::Problem;

/// How long a transfer under way waits for the takedowns. A connection that is silent for 60 s is closed.
const TRANSFER_WAITS: Duration = Duration::from_secs(15);

/// How a request has come to a file or folder.
struct Way {
    list: Arc<DenyList>,
    /// Its root, and what each name of its path leads to, as far as that is known.
    links: Vec<Link>,
    /// Whether the reader has given its root as a link, and not by a name.
    is_by_link: bool,
    /// The list's edition that was last found not to have any of `links`.
    cleared: AtomicU64,
}

impl Way {
    /// Fails if the path, or one of these `chunks` under it, is known to be refused.
    fn judge(&self, chunks: &[Address]) -> Result<(), Problem> {
        let denied = self.list.denied();
        if self.cleared.load(Relaxed) != denied.edition {
            if self.links.iter().any(|link| denied.listed.links.contains(link)) {
                return Err(Problem::Denied);
            }
            // A folder that has been corrected shares its other pages with the denied one.
            let mut tops = self.links[0].top().iter().filter(|_| self.is_by_link);
            if let Some(top) = tops.find(|top| denied.listed.has_chunk(top)) {
                return Err(Error::TakenDown(*top).into());
            }
            self.cleared.store(denied.edition, Relaxed);
        }
        let is_bare_file = self.is_by_link && matches!(self.links[0], Link::File(_));
        let is_gone = |chunk: &&Address| {
            denied.takedowns.of(chunk).is_some() || is_bare_file && denied.listed.has_chunk(chunk)
        };
        if let Some(chunk) = chunks.iter().find(is_gone) {
            return Err(Error::TakenDown(*chunk).into());
        }
        Ok(())
    }

    /// Also fails if the takedowns are not current just now.
    fn judge_now(&self, chunks: &[Address]) -> Result<(), Problem> {
        // First, as the takedowns are set before they count as current.
        let is_current = self.list.can_serve();
        self.judge(chunks).and(if is_current { Ok(()) } else { Err(Problem::CutOff) })
    }

    async fn judge_within(&self, patience: Duration, chunks: &[Address]) -> Result<(), Problem> {
        match self.judge_now(chunks) {
            Err(Problem::CutOff) => {
                self.list.until_current(patience).await.ok();
                self.judge_now(chunks)
            }
            verdict => verdict,
        }
    }
}

/// A verdict as a reader of `chunk` says it.
fn for_chunk(verdict: Result<(), Problem>, chunk: Address) -> Result<(), Error> {
    verdict.map_err(|why| match why {
        Problem::CutOff => Error::Unavailable(chunk),
        _ => Error::TakenDown(chunk),
    })
}

/// A request whose path is served.
#[derive(Clone)]
pub(crate) struct Admitted {
    /// What the path leads to.
    pub link: Link,
    /// All of the answer must be read with this.
    pub reader: Reader,
    way: Arc<Way>,
}

/// A row of a folder's listing.
pub(crate) enum ListedRow {
    Served(FolderEntry),
    /// Only its name.
    Denied(String),
}

impl DenyList {
    /// Follows `place` with `reader`, unless it is refused. Its root may be that of a `version`.
    pub(crate) async fn admit(
        self: &Arc<Self>,
        version: Option<&CollectionVersion>,
        place: &Location,
        reader: &Reader,
    ) -> Result<Admitted, Problem> {
        let (list, pages) = (self.clone(), Arc::new(std::sync::Mutex::new(Vec::new())));
        let noted = pages.clone();
        let unless_withdrawn = reader.clone().with_filter(move |page| {
            noted.lock().expect("nothing panics under this lock").push(page);
            list.check_withdrawn(page)
        });
        let mut links = vec![place.root.clone()];
        let outcome = self.follow(&unless_withdrawn, &place.path, &mut links).await;
        let mut chunks = pages.lock().expect("nothing panics under this lock").clone();
        chunks.extend(outcome.iter().flat_map(Link::top));
        let is_by_link = version.is_none();
        let way = Arc::new(Way { list: self.clone(), links, is_by_link, cleared: u64::MAX.into() });
        way.judge_within(DOUBT.0, &chunks).await?;
        let own = way.clone();
        let reader = reader.clone().with_filter(move |it| for_chunk(own.judge_now(&[it]), it));
        Ok(Admitted { link: outcome?, reader, way })
    }

    /// What `path` leads to from the last of `links`, to which it adds each step. It opens no denied folder.
    async fn follow(
        &self,
        reader: &Reader,
        path: &str,
        links: &mut Vec<Link>,
    ) -> Result<Link, Problem> {
        for (name, nesting) in names(path).zip(1..) {
            let above = &links[links.len() - 1];
            if self.is_denied(above) {
                return Err(Problem::Denied);
            }
            let link = match reader.resolve(above, name).await {
                Err(Error::NoSuchPath(_)) => Err(Error::NoSuchPath(path.to_owned())),
                link => link,
            }?;
            // As `get` does. The work for a page grows faster than its path, and never yields.
            if let (Link::Folder(_), MAX_NESTING) = (&link, nesting) {
                return Err(Error::Flawed(link.top()[0], Flaw::TooDeep).into());
            }
            links.push(link);
        }
        Ok(links[links.len() - 1].clone())
    }
}

fn names(path: &str) -> impl Iterator<Item = &str> {
    path.split('/').filter(|name| !name.is_empty())
}

impl Admitted {
    /// Fails unless the path and these `chunks` under it are served.
    pub async fn check(&self, chunks: &[Address]) -> Result<(), Problem> {
        self.way.judge_within(DOUBT.0, chunks).await
    }

    /// Looks for covered chunks before the headers go, as the reader could then only cut the answer short.
    pub async fn check_around(&self, file: &FileLink, offset: u64) -> Result<(), Problem> {
        if self.way.list.is_empty() {
            return Ok(());
        }
        self.check(&self.reader.chunks_around(file, offset).await?).await
    }

    /// Whether a transfer may fetch `chunk` now.
    pub fn may_fetch(&self, chunk: Address) -> bool {
        self.way.judge_now(&[chunk]).is_ok()
    }

    /// Fails unless a transfer under way may send more of `chunk`.
    pub async fn until_served(&self, chunk: Address) -> Result<(), Error> {
        for_chunk(self.way.judge_within(TRANSFER_WAITS, &[chunk]).await, chunk)
    }

    /// The entries of `folder`, which is what the path leads to, whose names come after `name`.
    pub fn list_after(
        self: Arc<Self>,
        folder: &FolderLink,
        name: &str,
    ) -> BoxStream<'static, Result<ListedRow, Error>> {
        let entries = self.reader.list_after(folder, name);
        let judge = move |entry: FolderEntry| {
            let this = self.clone();
            async move {
                let is_served = this.serves(&entry).await?;
                Ok(if is_served { ListedRow::Served(entry) } else { ListedRow::Denied(entry.name) })
            }
        };
        entries.and_then(judge).boxed()
    }

    /// Whether an entry of the folder that the path leads to may be shown with more than its name. It fails if that
    /// cannot be told.
    pub async fn serves(&self, entry: &FolderEntry) -> Result<bool, Error> {
        match self.check(&[]).await {
            Err(Problem::CutOff) => Err(Error::Unavailable(self.link.top()[0])),
            verdict => Ok(verdict.is_ok() && !self.way.list.is_gone(&entry.link)),
        }
    }
}
