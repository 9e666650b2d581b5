//! What the operator has taken down. `docs/takedowns.md` describes the list, and
//! [`sectionstore_client::cover`] says what a line covers.
//!
//! This file has what is known to be covered, by which [`verdict`] judges requests. [`follow`] finds the chunks under
//! the lines. A new version makes a line with its name unfinished again, and may end what the collection has
//! spared: see [`moves`].
//!
//! What the steward has withdrawn is refused on every path, the collection's too, and before any cache.
//! A gateway that cannot know what that is serves no record: see [`notices`]. Nor does one whose
//! [`list`] has a line that may have been meant for any.

mod follow;
mod likeness;
mod linked;
mod list;
mod moves;
mod named;
mod notices;
mod saved;
mod verdict;

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

use sectionstore_client::cover::{Paths, TakedownLine};
use sectionstore_client::{Error, Link, Name, Reader, Reference, Root};
use sectionstore_protocol::Address;
use sectionstore_protocol::names::Head;
use sectionstore_protocol::notice::{Takedown, Takedowns};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use self::follow::DenyFollower;
use self::linked::Sightings;
use self::list::ParsedList;
use self::moves::Standing;
use self::named::{LeadsTo, NamedLine};
use self::notices::Heard;
pub(crate) use self::notices::unless_withdrawn;
pub(crate) use self::verdict::{Admitted, ListedRow};
use crate::metrics::Metrics;
use crate::names::{Names, Start};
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
    /// Tells it that a further path spares nothing.
    sighted_anew: Notify,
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
    /// Those in force that start with a name. Until one has been found to lead anywhere, it holds in every version.
    named: Vec<(NamedLine, LeadsTo)>,
    /// Those of them that are for a folder within one version.
    numbered_folders: Vec<NamedLine>,
    /// Those that start with a link and may lead to a folder, by their URLs.
    linked: HashMap<String, TakedownLine>,
    sightings: Sightings,
    /// The collection's paths that may turn out to spare nothing.
    unsighted: Vec<String>,
    /// Whether any path may. Then the chunks under the lines are undecided in the collection too.
    has_unplaced: bool,
    /// Whether all of it is, as the gateway has only just started, and has not tried to find those chunks.
    awaits_unplaced: bool,
    has_held_back: bool,
    /// What `lines` cover, given `collection`.
    paths: Paths,
    /// Counts the changes of `named` and `paths`.
    paths_edition: u64,
    /// Those that the lines cover, sorted.
    chunks: Vec<Address>,
    /// Whether `chunks` are those for today's lines and collection. If not, some may turn out to be spared.
    is_searched: bool,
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
    /// Whether such a line is for one of the `numbered_folders`.
    has_unwalked_folder: bool,
    /// The lines outside any collection that the last search followed as far as it could.
    tried: HashSet<String>,
    /// Whether there is a line that is neither walked, held back nor tried.
    has_untried: bool,
    /// Whether the file has a line that may have been meant for any record, or cannot be read at all.
    is_unclear: bool,
    /// What the network's notices have taken down.
    takedowns: Takedowns,
    heard: Heard,
    /// Counts the changes of `chunks` and `takedowns`, and the lifted lines.
    edition: u64,
}

impl Denied {
    fn find_paths(&mut self) {
        self.paths = Paths::new(&self.lines, self.collection.as_slice());
        self.paths_edition += 1;
        self.find_unwalked();
    }

    fn find_unwalked(&mut self) {
        self.unsighted = self.unsighted_paths();
        let walked =
            Vec::from_iter(self.unplaced_folders().map(|it| self.is_walked(it, Reach::Whole)));
        self.has_unplaced = !walked.is_empty();
        self.awaits_unplaced = !self.has_held_back && walked.contains(&false);
        let places = self.lines.iter().map(|line| (follow::place(line).url(), &line.path));
        let named = self.named.iter().filter(|(line, _)| !self.is_up_to_date(line));
        let unwalked = Vec::from_iter(
            places
                .filter(|(url, _)| {
                    !self.is_walked(url, Reach::Whole) && !self.held_back.contains(url)
                })
                .chain(named.map(|(line, _)| (line.url(), &line.path))),
        );
        self.has_unwalked = !unwalked.is_empty();
        let is_sighted = |url| self.sightings.get(url).is_some_and(|it| !it.paths.is_empty());
        self.has_untried =
            unwalked.iter().any(|(url, _)| !self.tried.contains(url) || is_sighted(url));
        self.has_unwalked_folder = (self.numbered_folders.iter())
            .any(|folder| unwalked.iter().any(|(_, path)| folder.covers_path(path)))
            || unwalked.iter().any(|(url, _)| is_sighted(url));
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

    /// The paths of the lines for a folder within one version of the collection. Once the folder has changed, no line covers its
    /// path. But that path spares nothing, or adding a file to it would bring all the others back.
    fn changed_folders(&self) -> impl Iterator<Item = &String> {
        let name = self.version.as_ref().map(|(name, _)| name);
        let numbered = self.numbered_folders.iter().filter(move |line| Some(&line.name) == name);
        numbered.map(|line| &line.path).chain(self.sightings.values().flat_map(|it| &it.paths))
    }

    /// Whether a line with this name covers `path` in that version, or in the newest.
    fn covers_name(&self, name: &Name, number: Option<u64>, path: &str) -> bool {
        self.named.iter().any(|(line, leads_to)| {
            line.covers(
                name,
                if *leads_to == LeadsTo::Nothing { line.number } else { number },
                path,
            )
        })
    }

    fn is_covered(&self, chunk: &Address) -> bool {
        self.chunks.binary_search(chunk).is_ok()
    }

    /// Fails if a record may be taken down without this list knowing it.
    fn is_sure(&self, awaits_a_line: bool) -> Result<(), Problem> {
        if !self.heard.is_current() {
            Err(Problem::CutOff)
        } else if self.is_unclear {
            Err(Problem::UnclearDenyList)
        } else if awaits_a_line {
            Err(Problem::Unwalked)
        } else {
            Ok(())
        }
    }

    /// Whether `chunk` is under a line, and it is not known whether the collection spares it.
    fn is_undecided(&self, chunk: &Address) -> bool {
        self.undecided.contains(chunk)
            || self.sparing != self.collection && self.spared.binary_search(chunk).is_ok()
    }

    fn is_under_a_line(&self, chunk: &Address) -> bool {
        self.is_covered(chunk)
            || self.undecided.contains(chunk)
            || self.spared.binary_search(chunk).is_ok()
    }

    /// Those of all lines in force.
    fn urls(&self) -> impl Iterator<Item = String> {
        let places = self.lines.iter().map(|line| follow::place(line).url());
        places.chain(self.named.iter().map(|(line, _)| line.url()))
    }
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
        let named = named.into_keys().map(|line| (line, LeadsTo::Nothing)).collect();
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
        denied.sightings = saved::load_sightings(&file);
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
        let is_covered = self.denied().covers_name(name, number, path);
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
        let mut follower = DenyFollower::new(self, reader.clone(), names, metrics);
        tokio::select! {
            never = follower.watch(file) => never,
            never = self.keep_sighting(&reader, names) => never,
        }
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

    /// It changes whenever [`Self::covered`] does, or a line is lifted.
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
    /// For a line outside any collection it waits for only one attempt, or a stranger's lost record would stop all writes.
    pub(crate) async fn check_new(&self, link: &Link, reader: &Reader) -> Result<(), Problem> {
        let is_sure = |denied: &Denied| denied.is_sure(denied.has_untried);
        once_known(|| is_sure(&self.denied())).await?;
        if !self.is_empty() {
            reader.chunks(link).await?.into_iter().try_for_each(|chunk| self.check(chunk))?;
        }
        Ok(())
    }

    /// Fails if `chunk` is covered, or may turn out to be.
    pub(crate) fn check(&self, chunk: Address) -> Result<(), Error> {
        let denied = self.denied();
        if denied.is_covered(&chunk) || denied.takedowns.of(&chunk).is_some() {
            Err(Error::TakenDown(chunk))
        } else if denied.is_undecided(&chunk) {
            Err(Error::Unavailable(chunk))
        } else {
            Ok(())
        }
    }

    /// The same, but it says that `chunk` is taken down only if no path serves it. A new version or a lifted line may
    /// have given it one.
    pub(crate) fn check_every_path(&self, chunk: Address) -> Result<(), Error> {
        self.check(chunk).map_err(|refusal| {
            let denied = self.denied();
            let is_sure = denied.is_searched || denied.takedowns.of(&chunk).is_some();
            if is_sure { refusal } else { Error::Unavailable(chunk) }
        })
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
