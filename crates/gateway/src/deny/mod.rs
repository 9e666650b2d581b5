//! What the operator has taken down. `docs/takedowns.md` describes the list, and
//! [`sectionstore_client::cover`] says what a line covers.
//!
//! This file judges requests. A covered path is refused. Any other path in the collection is served
//! without a look at its chunks, as a chunk that such a path reaches is never covered. So neither a
//! failure of the network nor a line for a stranger's folder can take the collection down. All
//! other requests get a reader that refuses covered chunks, which [`follow`] finds. Until it has
//! found all under some line, any chunk may be one, so those requests are not served. A new version
//! makes a line with its name unfinished again, and may end what the collection has spared: see [`moves`].
//!
//! What the steward has withdrawn is refused on every path, the collection's too, and before any cache.
//! A gateway that cannot know what that is serves no record: see [`notices`]. Nor does one whose
//! [`list`] has a line that may have been meant for any.

mod follow;
mod list;
mod moves;
mod named;
mod notices;
mod saved;

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use sectionstore_client::cover::{PathCursor, Paths, TakedownLine};
use sectionstore_client::{
    Error, FileLink, Flaw, FolderEntry, FolderLink, Link, MAX_NESTING, Name, Reader, Reference,
    Root,
};
use sectionstore_protocol::Address;
use sectionstore_protocol::names::Head;
use sectionstore_protocol::notice::{Takedown, Takedowns};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use self::follow::DenyFollower;
use self::list::ParsedList;
use self::moves::Standing;
use self::named::NamedLine;
use self::notices::Heard;
pub(crate) use self::notices::unless_withdrawn;
use crate::metrics::Metrics;
use crate::names::{Names, Start};
use crate::place::Location;
use crate::problem::Problem;

/// A million covered chunks take a tenth of a second each time.
const PURGE_EVERY: Duration = Duration::from_secs(600);
/// How long a request waits while it cannot be judged, as just after a start, and how often it looks.
const DOUBT: (Duration, Duration) = (Duration::from_secs(3), Duration::from_millis(50));

/// A deny list and its file. The default denies nothing.
#[derive(Default)]
pub struct DenyList {
    file: Option<PathBuf>,
    /// Where the chunks that its lines cover are [`saved`].
    saved_in: Option<PathBuf>,
    denied: RwLock<Denied>,
    /// Tells [`Self::keep_purging`] that other chunks are covered.
    covered_anew: Notify,
    /// Tells the follower that other chunks are taken down.
    taken_down_anew: Notify,
}

/// The lines that have been followed to their ends, by their URLs.
type Walked = HashMap<String, Walk>;

#[derive(Clone, Serialize, Deserialize)]
struct Walk {
    reach: Reach,
    /// The withdrawn chunks that were met on the way. Nobody can read what lies behind those, so the line
    /// must be followed again once one is back.
    hidden: Vec<Address>,
}

/// The versions in which a line has been followed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Reach {
    /// It starts with a link, or with one version, and so never changes.
    Whole,
    /// Its name has none yet, or not the one that it is for.
    NoVersion,
    UpTo(Head),
}

#[derive(Default)]
struct Denied {
    /// The link that is spared. It changes with each version of a collection that has a name.
    collection: Option<Link>,
    /// That version's name and number.
    version: Option<(Name, u64)>,
    /// Those in force. They have their chunks only until the follower has taken them over.
    lines: Vec<TakedownLine>,
    /// Those in force that start with a name, each with whether it has been found to lead anywhere.
    /// Until then it holds in every version.
    named: Vec<(NamedLine, bool)>,
    /// What `lines` cover, given `collection`.
    paths: Arc<Paths>,
    /// Those that the lines cover, sorted.
    chunks: Vec<Address>,
    /// Those under new lines, while the collection is searched for them.
    undecided: HashSet<Address>,
    /// Those under the lines that the collection `sparing` reaches by other paths, sorted.
    spared: Vec<Address>,
    sparing: Option<Link>,
    /// Where names have been seen to stand since the start.
    standings: HashMap<Name, Standing>,
    walked: Walked,
    /// The new lines all of whose chunks are `undecided`.
    held_back: HashSet<String>,
    /// Whether there is a line that is neither walked nor held back.
    has_unwalked: bool,
    /// The lines that the last search followed as far as it could.
    tried: HashSet<String>,
    /// Whether there is a line that is neither walked, held back nor tried.
    has_untried: bool,
    /// Whether the file has a line that may have been meant for any record, or cannot be read at all.
    is_unclear: bool,
    /// What the network's notices have taken down.
    takedowns: Takedowns,
    heard: Heard,
    /// Counts the changes of `chunks` and `takedowns`.
    edition: u64,
}

impl Denied {
    fn find_paths(&mut self) {
        self.paths = Paths::new(&self.lines, self.collection.as_slice()).into();
        self.find_unwalked();
    }

    fn find_unwalked(&mut self) {
        let places = self.lines.iter().map(|line| follow::place(line).url());
        let named = self.named.iter().filter(|(line, _)| !self.is_up_to_date(line));
        let mut unwalked = places
            .filter(|url| !self.is_walked(url, Reach::Whole) && !self.held_back.contains(url))
            .chain(named.map(|(line, _)| line.url()))
            .peekable();
        (self.has_unwalked, self.has_untried) =
            (unwalked.peek().is_some(), unwalked.any(|url| !self.tried.contains(&url)));
    }

    /// Unless it has met a chunk that is no longer withdrawn.
    fn last_walk(&self, url: &str) -> Option<&Walk> {
        let is_hidden = |chunk| self.takedowns.of(chunk).is_some();
        self.walked.get(url).filter(|walk| walk.hidden.iter().all(is_hidden))
    }

    fn is_walked(&self, url: &str, reach: Reach) -> bool {
        self.last_walk(url).is_some_and(|walk| walk.reach == reach)
    }

    /// Whether `line` has been followed in every version that its name is known to have.
    fn is_up_to_date(&self, line: &NamedLine) -> bool {
        // A name that has not been looked up may be anywhere.
        let standing = self.standings.get(&line.name);
        self.is_walked(&line.url(), standing.map_or(Reach::Whole, |it| line.reach(it.head)))
    }

    /// Notes that a line has been followed, unless it has been that far before.
    fn note_walked(&mut self, url: String, walk: Walk) {
        if !self.is_walked(&url, walk.reach) {
            self.walked.insert(url, walk);
        }
    }

    /// Whether `chunk` is under a line, and it is not known whether the collection spares it.
    fn is_undecided(&self, chunk: &Address) -> bool {
        self.undecided.contains(chunk)
            || self.sparing != self.collection && self.spared.binary_search(chunk).is_ok()
    }

    /// Those of all lines in force.
    fn urls(&self) -> impl Iterator<Item = String> {
        let places = self.lines.iter().map(|line| follow::place(line).url());
        places.chain(self.named.iter().map(|(line, _)| line.url()))
    }
}

/// A request whose path is not denied.
pub(crate) struct Admitted {
    /// What the path leads to.
    pub link: Link,
    /// All of the answer must be read with this.
    pub reader: Reader,
    paths: Arc<Paths>,
    position: PathCursor,
    list: Arc<DenyList>,
    /// Whether the path is in the collection, whose chunks no line covers.
    is_spared: bool,
}

/// A row of a folder's listing.
pub(crate) enum ListedRow {
    Served(FolderEntry),
    /// Only its name.
    Denied(String),
}

impl DenyList {
    /// Reads the list in `file`, all of which must be well formed. It spares what `collection`
    /// reaches, or else the newest version of the gateway's collection, if that has a name.
    pub fn open(file: PathBuf, collection: Option<Link>) -> io::Result<Self> {
        let ParsedList { places, named, mistakes, .. } = ParsedList::read(&file, None, &[]);
        if !mistakes.is_empty() {
            return Err(io::Error::other(mistakes.join("; ")));
        }
        let lines =
            Vec::from_iter(places.into_keys().map(|at| TakedownLine::new(at.root, at.path)));
        let named = named.into_keys().map(|line| (line, false)).collect();
        let mut denied = Denied { collection, lines, named, ..Denied::default() };
        denied.find_paths();
        Ok(Self { file: Some(file), denied: denied.into(), ..Self::default() })
    }

    /// Keeps what the lines cover in `file`, and begins with what an earlier run has left there. Lines that
    /// have been taken out since are lifted as they would have been in that run.
    #[must_use]
    pub fn saved_in(self, file: PathBuf) -> Self {
        let ((earlier, walked, sparing), mut denied) = (saved::load(&file), self.denied_mut());
        (denied.walked, denied.sparing) = (walked, sparing);
        let places: HashSet<_> = earlier.iter().map(follow::place).collect();
        denied.lines.retain(|line| !places.contains(&follow::place(line)));
        denied.lines.extend(earlier);
        (denied.chunks, denied.spared) = follow::covered_and_spared(&denied.lines);
        denied.find_paths();
        drop(denied);
        Self { saved_in: Some(file), ..self }
    }

    /// Finds where `asked` starts, unless a line with its name covers it.
    pub(crate) async fn start(&self, names: &Names, asked: &Reference) -> Result<Start, Problem> {
        if let Root::Name(name, number) = &asked.root {
            self.check_name(name, *number, &asked.path)?;
        }
        let start = names.start(asked).await?;
        if let Start::At { version: Some(version), .. } = &start {
            self.check_name(version.name(), Some(version.number()), &asked.path)?;
        }
        Ok(start)
    }

    /// Fails if a line with this name covers `path` in that version.
    pub(crate) fn check_name(
        &self,
        name: &Name,
        number: Option<u64>,
        path: &str,
    ) -> Result<(), Problem> {
        let covers = |(line, is_found): &(NamedLine, bool)| {
            line.covers(name, if *is_found { number } else { line.number }, path)
        };
        let is_covered = self.denied().named.iter().any(covers);
        if is_covered { Err(Problem::Denied) } else { Ok(()) }
    }

    /// Takes up every change of the file.
    pub(crate) async fn keep_current(
        &self,
        reader: Reader,
        names: &Names,
        metrics: &Metrics,
    ) -> Infallible {
        let Some(file) = &self.file else { return std::future::pending().await };
        DenyFollower::new(self, reader, names, metrics).watch(file).await
    }

    /// Gives each covered chunk to `purge`: after each change, and now and then for what was still on its
    /// way to the disk.
    pub(crate) async fn keep_purging(&self, purge: impl Fn(Address)) -> Infallible {
        loop {
            self.covered().into_iter().for_each(&purge);
            timeout(PURGE_EVERY, self.covered_anew.notified()).await.ok();
        }
    }

    /// The chunks that the lines cover, and those that the steward has taken down.
    pub(crate) fn covered(&self) -> Vec<Address> {
        let (takedowns, mut chunks) = (self.takedowns(), self.denied().chunks.clone());
        chunks.extend(takedowns.all(Takedown::Withdrawn).chain(takedowns.all(Takedown::Purged)));
        chunks
    }

    /// It changes whenever [`Self::covered`] does.
    pub(crate) fn edition(&self) -> u64 {
        self.denied().edition
    }

    pub(crate) fn takedowns(&self) -> Takedowns {
        self.denied().takedowns.clone()
    }

    pub(crate) fn set_takedowns(&self, takedowns: Takedowns) {
        if self.takedowns() != takedowns {
            let mut denied = self.denied_mut();
            denied.takedowns = takedowns;
            denied.edition += 1;
            denied.find_unwalked();
            self.covered_anew.notify_one();
            self.taken_down_anew.notify_one();
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        let denied = self.denied();
        denied.paths.is_empty() && denied.named.is_empty() && denied.takedowns.is_empty()
    }

    /// Whether the takedowns are known to be current.
    pub(crate) fn has_notices(&self) -> bool {
        self.denied().heard.is_current()
    }

    /// Whether any record at all can be served.
    pub(crate) fn can_serve(&self) -> bool {
        self.has_notices() && !self.denied().is_unclear
    }

    /// The takedowns, once they are current. It waits for that as long as a reader would.
    pub(crate) async fn current_takedowns(&self) -> Result<Takedowns, Problem> {
        once_known(|| self.has_notices().then(|| self.takedowns()).ok_or(Problem::CutOff)).await
    }

    /// Fails if `link` has a chunk that is covered, or may be. A new path in the collection would spare that chunk.
    /// It waits for only one attempt at each line, or a line whose record is lost would stop all writes.
    pub(crate) async fn check_new(&self, link: &Link, reader: &Reader) -> Result<(), Problem> {
        once_known(|| self.is_sure(|denied| denied.has_untried)).await?;
        if !self.is_empty() {
            reader.chunks(link).await?.into_iter().try_for_each(|chunk| self.check(chunk))?;
        }
        Ok(())
    }

    /// Fails if a record under `root` may be taken down without this list knowing it.
    fn can_judge(&self, root: &Link) -> Result<(), Problem> {
        self.is_sure(|denied| denied.has_unwalked && denied.collection.as_ref() != Some(root))
    }

    fn is_sure(&self, awaits_a_line: impl Fn(&Denied) -> bool) -> Result<(), Problem> {
        let denied = self.denied();
        if !denied.heard.is_current() {
            Err(Problem::CutOff)
        } else if denied.is_unclear {
            Err(Problem::UnclearDenyList)
        } else if awaits_a_line(&denied) {
            Err(Problem::Unwalked)
        } else {
            Ok(())
        }
    }

    /// Follows `place` with `reader`, unless it is denied or may be.
    pub(crate) async fn admit(
        self: &Arc<Self>,
        place: &Location,
        reader: &Reader,
    ) -> Result<Admitted, Problem> {
        if self.can_judge(&place.root).is_err() {
            // What is known to be denied is still refused as such.
            self.follow_path(place, reader).await?;
            once_known(|| self.can_judge(&place.root)).await?;
        }
        let (admitted, list) = (self.follow_path(place, reader).await?, self.clone());
        // A download may last for hours.
        let check = move |chunk| list.has_notices().then_some(()).ok_or(Error::Unavailable(chunk));
        Ok(Admitted { reader: admitted.reader.with_filter(check), ..admitted })
    }

    async fn follow_path(
        self: &Arc<Self>,
        place: &Location,
        reader: &Reader,
    ) -> Result<Admitted, Problem> {
        let (paths, is_collection, version) = {
            let denied = self.denied();
            let is_collection = denied.collection.as_ref() == Some(&place.root);
            (denied.paths.clone(), is_collection, denied.version.clone())
        };
        // The collection is served by its link too, before the lines with its name have been followed into it.
        if let Some((name, number)) = version.filter(|_| is_collection) {
            self.check_name(&name, Some(number), &place.path)?;
        }
        if paths.covers(&place.root, &place.path) {
            return Err(Problem::Denied);
        }
        let is_spared = self.file.is_none() || is_collection;
        let list = self.clone();
        let reader = reader.clone().with_filter(move |chunk| list.judge(chunk, is_spared));
        let mut link = place.root.clone();
        let mut position = paths.start(&link).ok_or(Problem::Denied)?;
        for (name, nesting) in place.path.split('/').filter(|name| !name.is_empty()).zip(1..) {
            link = reader.resolve(&link, name).await.map_err(|cause| match cause {
                Error::NoSuchPath(_) => Error::NoSuchPath(place.path.clone()),
                cause => cause,
            })?;
            position = paths.step(&position, name, &link).ok_or(Problem::Denied)?;
            // As `get` does. The work for a page grows faster than its path, and never yields.
            if let (Link::Folder(_), MAX_NESTING) = (&link, nesting) {
                return Err(Error::Flawed(link.top()[0], Flaw::TooDeep).into());
            }
        }
        let admitted = Admitted { link, reader, paths, position, list: self.clone(), is_spared };
        admitted.check(admitted.link.top())?;
        Ok(admitted)
    }

    /// Fails if `chunk` is covered, or may turn out to be.
    pub(crate) fn check(&self, chunk: Address) -> Result<(), Error> {
        self.judge(chunk, false)
    }

    fn judge(&self, chunk: Address, is_spared: bool) -> Result<(), Error> {
        let denied = self.denied();
        let is_covered = !is_spared && denied.chunks.binary_search(&chunk).is_ok();
        if is_covered || denied.takedowns.of(&chunk).is_some() {
            Err(Error::TakenDown(chunk))
        } else if !is_spared && denied.is_undecided(&chunk) {
            Err(Error::Unavailable(chunk))
        } else {
            Ok(())
        }
    }

    fn denied(&self) -> RwLockReadGuard<'_, Denied> {
        self.denied.read().expect("nothing panics under this lock")
    }

    fn denied_mut(&self) -> RwLockWriteGuard<'_, Denied> {
        self.denied.write().expect("nothing panics under this lock")
    }
}

/// Asks until there is an answer, for as long as a request waits in [`DOUBT`].
async fn once_known<T>(ask: impl Fn() -> Result<T, Problem>) -> Result<T, Problem> {
    let deadline = Instant::now() + DOUBT.0;
    loop {
        match ask() {
            Err(_) if Instant::now() < deadline => sleep(DOUBT.1).await,
            answer => return answer,
        }
    }
}

impl Admitted {
    /// Looks for covered chunks before the headers go, as the reader could then only cut the answer short.
    pub async fn check_around(&self, file: &FileLink, offset: u64) -> Result<(), Error> {
        if (self.is_spared || self.paths.is_empty()) && self.list.denied().takedowns.is_empty() {
            return Ok(());
        }
        self.check(&self.reader.chunks_around(file, offset).await?)
    }

    /// The entries of `folder`, which is what the path leads to, whose names come after `name`.
    pub fn list_after(
        self: Arc<Self>,
        folder: &FolderLink,
        name: &str,
    ) -> BoxStream<'static, Result<ListedRow, Error>> {
        let entries = self.reader.list_after(folder, name);
        let judge = move |entry: FolderEntry| {
            if self.serves(&entry) {
                ListedRow::Served(entry)
            } else {
                ListedRow::Denied(entry.name)
            }
        };
        entries.map_ok(judge).boxed()
    }

    /// Whether an entry of the folder that the path leads to may be shown with more than its name.
    pub fn serves(&self, entry: &FolderEntry) -> bool {
        self.paths.step(&self.position, &entry.name, &entry.link).is_some()
            && self.check(entry.link.top()).is_ok()
    }

    pub fn check(&self, chunks: &[Address]) -> Result<(), Error> {
        chunks.iter().try_for_each(|chunk| self.list.judge(*chunk, self.is_spared))
    }
}
