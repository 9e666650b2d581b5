//! Whether a path, or a chunk under it, is served, denied or undecided.
//!
//! [`Way::verdict`] decides that for each request, each row of a listing, and each piece of a transfer under way.
//! What is undecided is waited for, and then gives 503. It is never shown as denied, as absent or as served.
//!
//! A covered path is refused. Any other path in the collection is served without a look at its chunks, as a chunk
//! that such a path reaches is never covered. So neither a failure of the network nor a line for a stranger's folder
//! can take the collection down, except that what a folder shares with it waits once for [`linked`](super::linked).
//! On all other paths, covered chunks are refused. Until all under some line have been
//! found, any chunk may be one, so those paths are undecided.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use sectionstore_client::{
    CollectionVersion, Error, FileLink, Flaw, FolderEntry, FolderLink, Link, MAX_NESTING, Name,
    Reader,
};
use sectionstore_protocol::Address;
use tokio::time::{Instant, sleep};

use super::named::leads_through;
use super::{DOUBT, Denied, DenyList};
use crate::place::{Location, join};
use crate::problem::Problem;

/// How long a transfer under way waits while it is undecided. A connection that is silent for 60 s is closed.
const TRANSFER_WAITS: Duration = Duration::from_secs(15);

enum Verdict {
    Served,
    Denied(Problem),
    Undecided(Problem),
}

impl Verdict {
    fn now(self) -> Result<(), Problem> {
        match self {
            Self::Served => Ok(()),
            Self::Denied(why) | Self::Undecided(why) => Err(why),
        }
    }

    async fn within(patience: Duration, ask: impl Fn() -> Self) -> Self {
        let deadline = Instant::now() + patience;
        loop {
            match ask() {
                Self::Undecided(_) if Instant::now() < deadline => sleep(DOUBT.1).await,
                verdict => return verdict,
            }
        }
    }

    /// As a reader of `chunk` says it.
    fn for_chunk(self, chunk: Address) -> Result<(), Error> {
        match self {
            Self::Served => Ok(()),
            Self::Denied(_) => Err(Error::TakenDown(chunk)),
            Self::Undecided(_) => Err(Error::Unavailable(chunk)),
        }
    }
}

/// How a request has come to a file or folder.
struct Way {
    list: Arc<DenyList>,
    /// The name and number by which it has come to its root.
    version: Option<(Name, u64)>,
    place: Location,
    /// What the names of the path lead to, as far as that is known.
    links: Vec<Link>,
    /// Whether its root was the collection when the request began.
    began_in_collection: bool,
    /// The [`Denied::paths_edition`] that was last found not to cover it.
    cleared: AtomicU64,
}

impl Way {
    fn with(&self, path: String, links: Vec<Link>) -> Self {
        let (list, version) = (self.list.clone(), self.version.clone());
        let place = Location { root: self.place.root.clone(), path };
        Self { list, version, place, links, cleared: u64::MAX.into(), ..*self }
    }

    /// On the path, and on these `chunks` under it.
    fn verdict(&self, chunks: &[Address]) -> Verdict {
        let denied = self.list.denied();
        let is_collection = denied.collection.as_ref() == Some(&self.place.root);
        if self.cleared.load(Relaxed) != denied.paths_edition {
            if self.is_covered(&denied, is_collection) {
                return Verdict::Denied(Problem::Denied);
            }
            self.cleared.store(denied.paths_edition, Relaxed);
        }
        let may_spare = !denied.changed_folders().any(|it| leads_through(&self.place.path, it));
        let is_spared = is_collection && may_spare;
        // A new version leaves lines unfinished, and spared chunks in doubt. That alone holds up no transfer.
        let was_spared = is_spared || self.began_in_collection && may_spare;
        let is_gone = |chunk: &&Address| {
            denied.takedowns.of(chunk).is_some() || !is_spared && denied.is_covered(chunk)
        };
        let is_undecided = |chunk: &&Address| match was_spared {
            true if denied.has_unplaced => denied.is_under_a_line(chunk),
            true => !is_spared && denied.undecided.contains(chunk),
            false => denied.is_undecided(chunk),
        };
        let awaits_a_line = match is_collection || self.began_in_collection {
            true if may_spare => {
                denied.awaits_unplaced
                    || denied.unsighted.iter().any(|it| leads_through(&self.place.path, it))
            }
            true => denied.has_unwalked_folder,
            false => denied.has_unwalked,
        };
        if let Some(chunk) = chunks.iter().find(is_gone) {
            Verdict::Denied(Error::TakenDown(*chunk).into())
        } else if let Err(doubt) = denied.is_sure(awaits_a_line) {
            Verdict::Undecided(doubt)
        } else if let Some(chunk) = chunks.iter().find(is_undecided) {
            Verdict::Undecided(Error::Unavailable(*chunk).into())
        } else {
            Verdict::Served
        }
    }

    fn is_covered(&self, denied: &Denied, is_collection: bool) -> bool {
        let (Location { root, path }, paths) = (&self.place, &denied.paths);
        // The collection is served by its link too, before the lines with its name have been followed into it.
        let mut versions =
            self.version.iter().chain(denied.version.iter().filter(|_| is_collection));
        let mut steps = names(path).zip(&self.links);
        let follow = |start| steps.try_fold(start, |at, (name, link)| paths.step(&at, name, link));
        versions.any(|(name, number)| denied.covers_name(name, Some(*number), path))
            || paths.covers(root, path)
            || paths.start(root).and_then(follow).is_none()
    }
}

fn names(path: &str) -> impl Iterator<Item = &str> {
    path.split('/').filter(|name| !name.is_empty())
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
    /// Follows `place` with `reader`, unless it is denied or stays undecided. Its root may be that of a `version`.
    pub(crate) async fn admit(
        self: &Arc<Self>,
        version: Option<&CollectionVersion>,
        place: &Location,
        reader: &Reader,
    ) -> Result<Admitted, Problem> {
        let start = Arc::new(Way {
            list: self.clone(),
            version: version.map(|it| (it.name().clone(), it.number())),
            place: place.clone(),
            links: Vec::new(),
            began_in_collection: self.denied().collection.as_ref() == Some(&place.root),
            cleared: u64::MAX.into(),
        });
        if let Verdict::Denied(why) = start.verdict(&[]) {
            return Err(why);
        }
        // It goes past undecided pages, so that what is known to be denied is refused as such.
        let (way, pages) = (start.clone(), Arc::new(std::sync::Mutex::new(Vec::new())));
        let noted = pages.clone();
        let unless_denied = reader.clone().with_filter(move |page| {
            noted.lock().expect("nothing panics under this lock").push(page);
            let is_denied = matches!(way.verdict(&[page]), Verdict::Denied(_));
            if is_denied { Err(Error::TakenDown(page)) } else { Ok(()) }
        });
        let mut links = Vec::new();
        let outcome = follow(&unless_denied, place, &mut links).await;
        let mut chunks = pages.lock().expect("nothing panics under this lock").clone();
        chunks.extend(outcome.iter().flat_map(Link::top));
        let way = Arc::new(start.with(place.path.clone(), links));
        Verdict::within(DOUBT.0, || way.verdict(&chunks)).await.now()?;
        let own = way.clone();
        let reader = reader.clone().with_filter(move |it| own.verdict(&[it]).for_chunk(it));
        Ok(Admitted { link: outcome?, reader, way })
    }
}

/// What `place` leads to. It adds what each name leads to, to `links`.
async fn follow(reader: &Reader, place: &Location, links: &mut Vec<Link>) -> Result<Link, Error> {
    for (name, nesting) in names(&place.path).zip(1..) {
        let link = match reader.resolve(links.last().unwrap_or(&place.root), name).await {
            Err(Error::NoSuchPath(_)) => return Err(Error::NoSuchPath(place.path.clone())),
            link => link?,
        };
        // As `get` does. The work for a page grows faster than its path, and never yields.
        if let (Link::Folder(_), MAX_NESTING) = (&link, nesting) {
            return Err(Error::Flawed(link.top()[0], Flaw::TooDeep));
        }
        links.push(link);
    }
    Ok(links.last().unwrap_or(&place.root).clone())
}

impl Admitted {
    /// Fails unless the path and these `chunks` under it are served.
    pub async fn check(&self, chunks: &[Address]) -> Result<(), Problem> {
        Verdict::within(DOUBT.0, || self.way.verdict(chunks)).await.now()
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
        matches!(self.way.verdict(&[chunk]), Verdict::Served)
    }

    /// Fails unless a transfer under way may send more of `chunk`.
    pub async fn until_served(&self, chunk: Address) -> Result<(), Error> {
        Verdict::within(TRANSFER_WAITS, || self.way.verdict(&[chunk])).await.for_chunk(chunk)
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
    /// stays undecided.
    pub async fn serves(&self, entry: &FolderEntry) -> Result<bool, Error> {
        let links = self.way.links.iter().chain([&entry.link]).cloned().collect();
        let way = self.way.with(join(&self.way.place.path, &entry.name), links);
        match Verdict::within(DOUBT.0, || way.verdict(entry.link.top())).await {
            Verdict::Denied(_) => Ok(false),
            verdict => verdict.for_chunk(self.link.top()[0]).map(|()| true),
        }
    }
}
