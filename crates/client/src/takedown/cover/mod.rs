//! What a takedown covers.
//!
//! A [`TakedownLine`] names a file or a folder. It covers the paths that lead through it (`Paths`), and the
//! chunks under it, less those that a collection reaches by a path that no line covers
//! ([`compute`]). Those are *spared*. So taking down one BagIt bag leaves `bagit.txt` in all the
//! others, and taking down a stranger's folder that lists the collection leaves the collection.
//!
//! Manifests that cannot be read err towards covering: a line keeps the chunks that it was known to
//! cover, and a part of a collection that cannot be read spares nothing. That is reported as *unread*,
//! and so is whatever lies beyond the bounds of a walk, so that a purge can refuse.
//!
//! The memory is 32 bytes for each chunk that is covered, up to 60 for each manifest, and about 100 MiB
//! beside that. If the lines have more than about 250,000 chunks under them, it also takes a temporary
//! file of 36 bytes for each, and as much for each of the collections' chunks.

mod join;
mod kept;
mod paths;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::{Address, Name};

use self::join::HashJoin;
pub use self::kept::KeptManifests;
pub use self::paths::Place;
pub(crate) use self::paths::{PathCursor, Paths};
use crate::budget::{Budget, SHALLOW};
use crate::error::blocking;
use crate::folder::MAX_NESTING;
use crate::reader::walk;
use crate::spill::temporary;
use crate::sync::lock;
use crate::tree::{Below, Branch};
use crate::{Error, FileLink, Flaw, Link, Reader, Root};

/// Lines, and then collections, are walked side by side, so that one with many unavailable manifests
/// does not hold up all the others.
const WALKS_AT_ONCE: usize = 4;
/// The versions of one name that a walk begins together.
const VERSIONS_AT_ONCE: usize = 128;
/// So many budgets may be spent on the versions of one name, unless what is left would go unnoticed.
const MOST_BUDGETS: usize = 16;
/// The spared chunks whose paths are remembered, to give each line an example.
const EXAMPLES: usize = 16_384;
/// A path is only shown, so it grows no further once it is this long.
const SHOWN_PATH_BYTES: usize = 512;
/// What a line may cover beyond what it was known to: 128 MiB of addresses.
const MOST_COVERED: usize = 4 << 20;
/// The chunks that seem to be on no node, and are asked for. One that is missing is enough.
const MOST_SOUGHT: usize = 16_384;
/// Each reads a byte.
const SOUGHT_AT_ONCE: usize = 64;

/// A file or folder that is to be taken down.
#[derive(Clone, Debug)]
pub struct TakedownLine {
    /// Where its path starts.
    pub root: Link,
    /// The version of a name by which a steward has given that, if any. Without a number, the line covers its path
    /// in that name whatever it leads to.
    pub named: Option<Root>,
    /// Names with `/` between them, or none.
    pub path: String,
    /// What those lead to.
    pub target: Target,
    /// Chunks that were found under it earlier. They count even if they cannot be found again.
    pub known: Vec<Address>,
    /// Whether no chunks but the known are looked for.
    pub is_closed: bool,
}

/// What a line's path leads to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    /// The folders on the way have not been read.
    Unknown,
    /// They have no such path.
    Absent,
    /// This file or folder.
    Found(Link),
}

impl TakedownLine {
    /// A line that has not been resolved, unless it has no path.
    pub fn new(root: Link, path: String) -> Self {
        let target = if path.is_empty() { Target::Found(root.clone()) } else { Target::Unknown };
        Self { root, named: None, path, target, known: Vec::new(), is_closed: false }
    }

    /// A line that covers no path, but only these chunks.
    pub fn of_chunks(known: Vec<Address>) -> Self {
        // No path leads through a file.
        let root = Link::File(FileLink { bytes: 0, top: Vec::new() });
        Self { target: Target::Absent, known, ..Self::new(root, "none".into()) }
    }

    /// Whether it was given by the link of its target alone.
    pub fn is_own_link(&self) -> bool {
        self.named.is_none() && self.path.split('/').all(str::is_empty)
    }

    /// Whether the paths that it covers in a name stay covered, whatever commands its publisher runs.
    ///
    /// A line is tied to a link, or to a version's number. An edit inside that folder makes another link, and
    /// `restore` another number, and all that was under the line then has a path which it does not cover. The
    /// commands keep away only from a folder whose top page is taken down: they do not know the steward's paths.
    pub fn outlasts_edits(&self, takedowns: &Takedowns) -> bool {
        let tied_to = match (&self.named, &self.target) {
            (Some(_), Target::Found(link)) => link,
            _ => &self.root,
        };
        let is_version = self.named.is_some() && *tied_to == self.root;
        matches!(tied_to, Link::File(_)) && !is_version
            || tied_to.top().iter().any(|top| takedowns.of(top).is_some())
    }

    /// Finds its target. An error leaves it unknown.
    pub async fn resolve(&mut self, reader: &Reader) -> Result<(), Error> {
        if self.target == Target::Unknown {
            self.target = match reader.resolve(&self.root, &self.path).await {
                Ok(link) => Target::Found(link),
                Err(Error::NoSuchPath(_) | Error::Flawed(..)) => Target::Absent,
                Err(cause) => return Err(cause),
            };
        }
        Ok(())
    }
}

/// A folder that spares what it reaches.
#[derive(Clone)]
pub(crate) struct Collection {
    /// A version of a name, or the link.
    pub root: Root,
    pub link: Link,
    pub given_up: GivenUp,
    /// Takes the place of the search's reader, to pass over chunks that a record without a name need not have.
    pub reader: Option<Reader>,
    /// Takes the place of the search's covered paths.
    pub paths: Option<Arc<Paths>>,
}

/// Whether a part of a collection that cannot be read goes unreported, and why.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum GivenUp {
    No,
    /// With all other versions of its name. It may be an honest one.
    WithItsName,
    /// By its number or its link.
    Itself,
}

impl Collection {
    pub fn nameless(link: &Link) -> Self {
        let root = Root::Link(link.clone());
        Self { root, link: link.clone(), given_up: GivenUp::No, reader: None, paths: None }
    }

    /// A draft has the number of a version that is another's, so only its link leads to it.
    fn shown_as(&self) -> Root {
        if self.reader.is_some() { Root::Link(self.link.clone()) } else { self.root.clone() }
    }

    pub fn name(&self) -> Option<&Name> {
        if let Root::Name(name, _) = &self.root { Some(name) } else { None }
    }
}

/// What [`compute`] has found.
#[derive(Debug, Default)]
pub struct Cover {
    /// For each line, in their order.
    pub lines: Vec<LineOutcome>,
    /// Why a part of a collection could not be read. Less may then be spared than should be.
    pub unread: Option<Error>,
    /// The collections with such parts. Of several versions that share a part, only one may be here.
    pub unread_in: HashSet<Root>,
}

/// What one line covers and spares.
#[derive(Clone, Debug, Default)]
pub struct LineOutcome {
    /// The chunks under it that are not spared, in no order.
    pub covered: Vec<Address>,
    /// How many are spared.
    pub spared: u64,
    /// A path by which a collection reaches one of those. With very many, there may be none.
    pub spared_by: Option<String>,
    /// That collection.
    pub spared_in: Option<Root>,
    /// How many of those each record without a name spares. A chunk counts for one at most.
    pub spared_in_records: HashMap<Link, u64>,
    /// Whether a collection has something else at the line's path, which no line covers. If the line's
    /// root is an earlier version of that collection, then what it names has been changed since.
    pub has_namesake: bool,
    /// Why a part of it could not be read. Less may then be covered than should be.
    pub unread: Option<Error>,
}

/// Reads all manifests under the resolved `lines` and under the `collections`.
pub async fn compute(
    reader: &Reader,
    lines: &[TakedownLine],
    collections: &[Link],
) -> Result<Cover, Error> {
    let paths = Paths::new(lines, collections);
    let walks = Vec::from_iter(collections.iter().map(|link| vec![Collection::nameless(link)]));
    search(reader, lines, paths, walks.into_iter(), &|_| false).await
}

/// The same with any `paths`.
/// The collections of each of the `walks` share a budget, and what one has met the others do not open again.
/// A file's own chunk counts as unread too, if it `is_away` and no node gives it.
pub(crate) async fn search(
    reader: &Reader,
    lines: &[TakedownLine],
    paths: Paths,
    walks: impl Iterator<Item = Vec<Collection>>,
    is_away: &(dyn Fn(Address) -> bool + Sync),
) -> Result<Cover, Error> {
    let cover = Cover { lines: vec![LineOutcome::default(); lines.len()], ..Cover::default() };
    if lines.is_empty() {
        return Ok(cover);
    }
    let state = Mutex::new(SearchState {
        join: HashJoin::new(),
        examples: HashMap::new(),
        away: HashMap::new(),
        cover,
    });
    let search = Search { reader, paths, state, is_away };
    let indices = stream::iter(0..lines.len()).map(Ok);
    indices.try_for_each_concurrent(WALKS_AT_ONCE, |at| search.under(at, &lines[at])).await?;
    let walks = stream::iter(walks).map(Ok);
    walks.try_for_each_concurrent(WALKS_AT_ONCE, |walk| search.reached(walk)).await?;
    let away = stream::iter(std::mem::take(&mut search.state().away)).map(Ok);
    away.try_for_each_concurrent(SOUGHT_AT_ONCE, |(chunk, of)| search.seek(chunk, of)).await?;

    let state = search.state.into_inner().expect("nothing panics under this lock");
    let most = Vec::from_iter(lines.iter().map(|line| line.known.len() + MOST_COVERED));
    blocking(move || state.finish(&most).map_err(temporary)).await
}

struct Search<'a> {
    reader: &'a Reader,
    paths: Paths,
    state: Mutex<SearchState>,
    is_away: &'a (dyn Fn(Address) -> bool + Sync),
}

struct SearchState {
    join: HashJoin,
    examples: HashMap<Address, (Root, String)>,
    /// Chunks of files that seem to be on no node. Most have only been saved since that was found.
    away: HashMap<Address, Collection>,
    cover: Cover,
}

/// The way to a file or folder in a collection.
#[derive(Clone)]
struct Way<'a> {
    collection: &'a Collection,
    /// Its beginning, if it is long.
    path: String,
    depth: u32,
    position: PathCursor,
}

impl Way<'_> {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.path.len()
    }

    fn then(&self, name: &str, position: PathCursor) -> Self {
        let path = match self.path.len() {
            0 => name.to_owned(),
            1..SHOWN_PATH_BYTES => [&self.path, "/", name].concat(),
            _ => [self.path.trim_end_matches("/..."), "/..."].concat(),
        };
        Self { collection: self.collection, path, depth: self.depth + 1, position }
    }
}

impl Search<'_> {
    async fn under(&self, index: usize, line: &TakedownLine) -> Result<(), Error> {
        let add = |chunk: Address| self.state().join.add_under(index, &chunk).map_err(temporary);
        line.known.iter().copied().try_for_each(add)?;
        let (Target::Found(link), false) = (&line.target, line.is_closed) else { return Ok(()) };
        let (shape, budget) = (self.reader.shape(), &Mutex::new(Budget::default()));
        let failed = |cause| note(&mut self.state().cover.lines[index].unread, cause);
        // Notes all of them, and gives those that must be opened.
        let meet = |mut branches: Vec<Branch>| {
            branches.iter().map(Branch::address).try_for_each(add)?;
            branches.retain(|branch| lock(budget).meet(branch, (&PathCursor::default(), 0), 0));
            Ok(branches)
        };
        let top = Branch::top(shape, link).or_else(|cause| failed(cause).map(|()| Vec::new()))?;
        let (meet, failed) = (&meet, &failed);
        let walked = walk(meet(top)?, |branch| async move {
            let below = self.reader.open(&branch).await;
            lock(budget).opened(&branch, 0, below.as_ref().err())?;
            match below {
                Ok(Below::Branches(branches)) => meet(branches),
                // A file of another network is served to nobody, and must not hide those beside it.
                Ok(Below::Entries(entries)) => meet(
                    entries.iter().flat_map(|e| Branch::top(shape, &e.link)).flatten().collect(),
                ),
                Err(cause) => failed(cause).map(|()| Vec::new()),
            }
        });
        match walked.await {
            Err(Error::TooVast) => failed(Error::TooVast),
            other => other,
        }
    }

    /// Walks one collection, several versions of one, or several records without a name.
    ///
    /// A thief's version may spend the budget that it shares with honest ones. So the walk then begins
    /// afresh, and only a version that spends a budget all by itself is unread. It goes on from the other
    /// end of the history, and so reads what came before a thief and after him, however much he has added.
    ///
    /// If the steward has given up the whole name, nothing would tell him of a version that the walk has not
    /// got to. So it then gets to them all, however long that takes.
    async fn reached(&self, versions: Vec<Collection>) -> Result<(), Error> {
        let must_end = versions.iter().all(|version| version.given_up != GivenUp::WithItsName);
        let (mut left, mut budget) = (Vec::from_iter(&versions), Mutex::default());
        // How many versions have used this budget, and how many more are to be walked one by one.
        let (mut sharing, mut singly) = (0, 0);
        let (mut spent, mut has_blamed) = (0, false);
        while !left.is_empty() && (spent < MOST_BUDGETS || !must_end) {
            let count = if singly > 0 { 1 } else { left.len().min(VERSIONS_AT_ONCE) };
            sharing += count;
            match self.walk_together(&left[..count], &budget).await {
                Err(Error::TooVast) => {
                    if sharing == 1 {
                        self.miss(left.remove(0), Error::TooVast)?;
                        left.reverse();
                        has_blamed = true;
                    }
                    (budget, sharing, singly) = (Mutex::default(), 0, VERSIONS_AT_ONCE);
                    spent += 1;
                }
                walked => {
                    walked?;
                    left.drain(..count);
                    singly -= singly.min(count);
                }
            }
        }
        // The steward is told to give up what is named, so honest versions should not be among that.
        left.iter().filter(|_| !has_blamed).try_for_each(|rest| self.miss(rest, Error::TooVast))
    }

    async fn walk_together(
        &self,
        versions: &[&Collection],
        budget: &Mutex<Budget>,
    ) -> Result<(), Error> {
        let mut visits = Vec::new();
        for &collection in versions {
            let paths = self.paths_in(collection);
            if let Some(position) = paths.start_in(&collection.root, &collection.link) {
                let way = Way { collection, path: String::new(), depth: 0, position };
                visits.extend(self.enter(&collection.link, way, budget)?);
            }
        }
        walk(visits, |(branch, way)| self.visit(branch, way, budget)).await
    }

    async fn visit<'a>(
        &self,
        branch: Branch,
        way: Way<'a>,
        budget: &Mutex<Budget>,
    ) -> Result<Vec<(Branch, Way<'a>)>, Error> {
        let below = way.collection.reader.as_ref().unwrap_or(self.reader).open(&branch).await;
        lock(budget).opened(&branch, way.bytes(), below.as_ref().err())?;
        // A version that has another some folders down stands in for it in the walk. If the walk ended
        // inside that, and nobody were told, the other would not spare all that it has.
        let deepest =
            MAX_NESTING + if way.collection.given_up == GivenUp::No { 0 } else { SHALLOW };
        let entries = match below {
            Ok(Below::Branches(branches)) => return self.meet(branches, &way, budget),
            // A reader who starts further down gets there, so it is not to be passed over in silence.
            Ok(Below::Entries(_)) if way.depth > deepest => {
                Err(Error::Flawed(branch.address(), Flaw::TooDeep))
            }
            Ok(Below::Entries(entries)) => Ok(entries),
            // A later release may read it.
            Err(cause @ Error::Flawed(_, Flaw::Version)) => Err(cause),
            // No reader gets past it either, so nothing is missed.
            Err(Error::Flawed(..) | Error::TakenDown(_)) => Ok(Vec::new()),
            Err(cause) => Err(cause),
        };
        let entries =
            entries.or_else(|cause| self.miss(way.collection, cause).map(|()| Vec::new()))?;
        let (mut visits, mut namesakes) = (Vec::new(), BTreeSet::new());
        let paths = self.paths_in(way.collection);
        for entry in entries {
            if let Some(position) = paths.step(&way.position, &entry.name, &entry.link) {
                namesakes.extend(paths.namesakes(&position));
                visits.extend(self.enter(&entry.link, way.then(&entry.name, position), budget)?);
            }
        }
        namesakes.into_iter().for_each(|line| self.state().cover.lines[line].has_namesake = true);
        Ok(visits)
    }

    fn enter<'a>(
        &self,
        link: &Link,
        mut way: Way<'a>,
        budget: &Mutex<Budget>,
    ) -> Result<Vec<(Branch, Way<'a>)>, Error> {
        if let Link::File(_) = link {
            // No path leads on through a file.
            way.position = PathCursor::default();
        }
        self.meet(Branch::top(self.reader.shape(), link).unwrap_or_default(), &way, budget)
    }

    /// Notes that a collection reaches these, and gives those that must be opened.
    fn meet<'a>(
        &self,
        branches: Vec<Branch>,
        way: &Way<'a>,
        budget: &Mutex<Budget>,
    ) -> Result<Vec<(Branch, Way<'a>)>, Error> {
        let (mut state, mut visits) = (self.state(), Vec::new());
        for branch in branches {
            let may_be_spared = state.join.add_reached(&branch.address()).map_err(temporary)?;
            if may_be_spared && state.examples.len() < EXAMPLES {
                let example = || (way.collection.shown_as(), way.path.clone());
                state.examples.entry(branch.address()).or_insert_with(example);
            }
            if branch.is_data()
                && way.collection.given_up == GivenUp::No
                && state.away.len() < MOST_SOUGHT
                && (self.is_away)(branch.address())
            {
                state.away.entry(branch.address()).or_insert_with(|| way.collection.clone());
            }
            if lock(budget).meet(&branch, (&way.position, way.depth), way.bytes()) {
                visits.push((branch, way.clone()));
            }
        }
        Ok(visits)
    }

    async fn seek(&self, chunk: Address, collection: Collection) -> Result<(), Error> {
        if self.state().cover.unread_in.contains(&collection.root) {
            return Ok(());
        }
        match collection
            .reader
            .as_ref()
            .unwrap_or(self.reader)
            .source
            .read(chunk, Some(0..1), 1)
            .await
        {
            Ok(_) | Err(Error::TakenDown(_)) => Ok(()),
            Err(cause) => self.miss(&collection, cause),
        }
    }

    /// Notes that a part of `collection` spares nothing, and lets the walk go on without it.
    fn miss(&self, collection: &Collection, cause: Error) -> Result<(), Error> {
        if let Error::Closed = cause {
            return Err(cause);
        } else if collection.given_up == GivenUp::No {
            let cover = &mut self.state().cover;
            cover.unread.get_or_insert(cause);
            cover.unread_in.insert(collection.root.clone());
        }
        Ok(())
    }

    fn paths_in<'a>(&'a self, collection: &'a Collection) -> &'a Paths {
        collection.paths.as_deref().unwrap_or(&self.paths)
    }

    fn state(&self) -> MutexGuard<'_, SearchState> {
        lock(&self.state)
    }
}

impl SearchState {
    /// Each line covers at `most` so many chunks.
    fn finish(self, most: &[usize]) -> std::io::Result<Cover> {
        let Self { join, examples, mut cover, .. } = self;
        join.finish(|line, chunk, is_spared| {
            let outcome = &mut cover.lines[line];
            if is_spared && let Some((Root::Link(record), _)) = examples.get(&chunk) {
                *outcome.spared_in_records.entry(record.clone()).or_default() += 1;
            }
            let LineOutcome { covered, spared, spared_by, spared_in, unread, .. } = outcome;
            if is_spared {
                *spared += 1;
                if spared_by.is_none() {
                    (*spared_in, *spared_by) = examples.get(&chunk).cloned().unzip();
                }
            } else if covered.len() < most[line] {
                covered.push(chunk);
            } else {
                unread.get_or_insert(Error::TooVast);
            }
        })?;
        Ok(cover)
    }
}

/// Keeps the first reason why a manifest could not be read, and lets the walk go on without it.
fn note(unread: &mut Option<Error>, cause: Error) -> Result<(), Error> {
    match cause {
        Error::Closed => return Err(cause),
        // No reader gets past it either, so nothing is missed.
        Error::Flawed(..) | Error::TakenDown(_) => {}
        _ => drop(unread.get_or_insert(cause)),
    }
    Ok(())
}
