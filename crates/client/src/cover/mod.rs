//! What a takedown covers.
//!
//! A [`TakedownLine`] names a file or a folder. It covers the paths that lead through it ([`Paths`]), and the
//! chunks under it, less those that a collection reaches by a path that no line covers
//! ([`compute`]). Those are *spared*. So taking down one BagIt bag leaves `bagit.txt` in all the
//! others, and taking down a stranger's folder that lists the collection leaves the collection.
//!
//! Manifests that cannot be read err towards covering: a line keeps the chunks that it was known to
//! cover, and a part of a collection that cannot be read spares nothing.
//!
//! The memory does not grow with a collection, nor with what is spared. It is 32 bytes for each chunk
//! that is covered, and about 100 MiB at most beside that. If the lines have more than about 250,000
//! chunks under them, it also takes a temporary file of 36 bytes for each, and as much for each of the
//! collections' chunks.

mod join;
mod paths;

use std::collections::{BTreeSet, HashMap};
use std::sync::{Mutex, MutexGuard};

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_protocol::Address;

use self::join::HashJoin;
pub use self::paths::{PathCursor, Paths};
use crate::error::blocking;
use crate::reader::walk;
use crate::tree::{Below, Branch, SeenManifests};
use crate::{Error, FileLink, Link, Reader};

/// Lines are walked side by side, so that one with many unavailable manifests does not hold up all
/// the others.
const LINES_AT_ONCE: usize = 4;
/// The spared chunks whose paths are remembered, to give each line an example.
const EXAMPLES: usize = 16_384;

/// A file or folder that is to be taken down.
#[derive(Clone, Debug)]
pub struct TakedownLine {
    /// Where its path starts.
    pub root: Link,
    /// Names with `/` between them, or none.
    pub path: String,
    /// What those lead to.
    pub target: Target,
    /// Chunks that were found under it earlier. They count even if they cannot be found again.
    pub known: Vec<Address>,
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
        Self { root, path, target, known: Vec::new() }
    }

    /// A line that covers no path, but only these chunks.
    pub fn of_chunks(known: Vec<Address>) -> Self {
        // No path leads through a file.
        let root = Link::File(FileLink { bytes: 0, top: Vec::new() });
        Self { root, path: "none".into(), target: Target::Absent, known }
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

/// What [`compute`] has found.
#[derive(Debug)]
pub struct Cover {
    /// For each line, in their order.
    pub lines: Vec<LineOutcome>,
    /// Why a part of a collection could not be read. Less may then be spared than should be.
    pub unread: Option<Error>,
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
    /// Whether a collection has something else at the line's path, which no line covers. If the line's
    /// root is an earlier version of that collection, then what it names has been changed since.
    pub has_namesake: bool,
    /// Why a part of it could not be read. Less may then be covered than should be.
    pub unread: Option<Error>,
}

/// Reads all manifests under the resolved `lines` and under the `collections`. A large collection
/// takes long, so `found` is told at once of each chunk under a line, with that line's index.
pub async fn compute(
    reader: &Reader,
    lines: &[TakedownLine],
    collections: &[Link],
    found: &(dyn Fn(usize, Address) + Sync),
) -> Result<Cover, Error> {
    let cover = Cover { lines: vec![LineOutcome::default(); lines.len()], unread: None };
    if lines.is_empty() {
        return Ok(cover);
    }
    let state = Mutex::new(SearchState { join: HashJoin::new(), examples: HashMap::new(), cover });
    let search = Search { reader, paths: Paths::new(lines, collections), state, found };
    let indices = stream::iter(0..lines.len()).map(Ok);
    indices.try_for_each_concurrent(LINES_AT_ONCE, |at| search.under(at, &lines[at])).await?;
    search.reached(collections).await?;

    let state = search.state.into_inner().expect("nothing panics under this lock");
    blocking(|| state.finish().map_err(temporary)).await
}

struct Search<'a> {
    reader: &'a Reader,
    paths: Paths,
    state: Mutex<SearchState>,
    found: &'a (dyn Fn(usize, Address) + Sync),
}

struct SearchState {
    join: HashJoin,
    examples: HashMap<Address, String>,
    cover: Cover,
}

/// A manifest of a collection, and the way to its file or folder.
struct PendingManifest {
    branch: Branch,
    path: String,
    position: PathCursor,
}

impl Search<'_> {
    async fn under(&self, index: usize, line: &TakedownLine) -> Result<(), Error> {
        let add = |chunk: Address| self.state().join.add_under(index, &chunk).map_err(temporary);
        line.known.iter().copied().try_for_each(add)?;
        let Target::Found(link) = &line.target else { return Ok(()) };
        let (shape, seen) = (self.reader.shape(), SeenManifests::default());
        let failed = |cause| note(&mut self.state().cover.lines[index].unread, cause);
        // Notes all of them, and gives those that must be opened.
        let meet = |mut branches: Vec<Branch>| {
            for chunk in branches.iter().map(Branch::address) {
                add(chunk)?;
                (self.found)(index, chunk);
            }
            branches.retain(|branch| !branch.is_data() && seen.is_new(branch));
            Ok(branches)
        };
        let top = Branch::top(shape, link).or_else(|cause| failed(cause).map(|()| Vec::new()))?;
        let (meet, failed) = (&meet, &failed);
        walk(meet(top)?, |branch| async move {
            match self.reader.open(&branch).await {
                Ok(Below::Branches(branches)) => meet(branches),
                // A file of another network is served to nobody, and must not hide those beside it.
                Ok(Below::Entries(entries)) => meet(
                    entries.iter().flat_map(|e| Branch::top(shape, &e.link)).flatten().collect(),
                ),
                Err(cause) => failed(cause).map(|()| Vec::new()),
            }
        })
        .await
    }

    async fn reached(&self, collections: &[Link]) -> Result<(), Error> {
        let (seen, mut visits) = (&SeenManifests::default(), Vec::new());
        for collection in collections {
            if let Some(position) = self.paths.start(collection) {
                visits.extend(self.enter(collection, "", &position, seen)?);
            }
        }
        walk(visits, |visit| self.visit(visit, seen)).await
    }

    async fn visit(
        &self,
        visit: PendingManifest,
        seen: &SeenManifests,
    ) -> Result<Vec<PendingManifest>, Error> {
        let PendingManifest { branch, path, position } = visit;
        let entries = match self.reader.open(&branch).await {
            Ok(Below::Branches(branches)) => return self.meet(branches, &path, &position, seen),
            Ok(Below::Entries(entries)) => entries,
            Err(cause) => return note(&mut self.state().cover.unread, cause).map(|()| Vec::new()),
        };
        let (mut visits, mut namesakes) = (Vec::new(), BTreeSet::new());
        for entry in entries {
            if let Some(position) = self.paths.step(&position, &entry.name, &entry.link) {
                namesakes.extend(self.paths.namesakes(&position));
                let path = [&*path, if path.is_empty() { "" } else { "/" }, &entry.name].concat();
                visits.extend(self.enter(&entry.link, &path, &position, seen)?);
            }
        }
        namesakes.into_iter().for_each(|line| self.state().cover.lines[line].has_namesake = true);
        Ok(visits)
    }

    fn enter(
        &self,
        link: &Link,
        path: &str,
        at: &PathCursor,
        seen: &SeenManifests,
    ) -> Result<Vec<PendingManifest>, Error> {
        self.meet(Branch::top(self.reader.shape(), link).unwrap_or_default(), path, at, seen)
    }

    /// Notes that a collection reaches these, and gives those that must be opened.
    fn meet(
        &self,
        branches: Vec<Branch>,
        path: &str,
        position: &PathCursor,
        seen: &SeenManifests,
    ) -> Result<Vec<PendingManifest>, Error> {
        let (mut state, mut visits) = (self.state(), Vec::new());
        for branch in branches {
            let may_be_spared = state.join.add_reached(&branch.address()).map_err(temporary)?;
            if may_be_spared && state.examples.len() < EXAMPLES {
                state.examples.entry(branch.address()).or_insert_with(|| path.to_owned());
            }
            // On the way to a line, a part of this is covered that need not be when it is met again.
            if !branch.is_data() && (!position.is_clear() || seen.is_new(&branch)) {
                visits.push(PendingManifest {
                    branch,
                    path: path.to_owned(),
                    position: position.clone(),
                });
            }
        }
        Ok(visits)
    }

    fn state(&self) -> MutexGuard<'_, SearchState> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

impl SearchState {
    fn finish(self) -> std::io::Result<Cover> {
        let Self { join, examples, mut cover } = self;
        join.finish(|line, chunk, is_spared| {
            let LineOutcome { covered, spared, spared_by, .. } = &mut cover.lines[line];
            if is_spared {
                *spared += 1;
                *spared_by = spared_by.take().or_else(|| examples.get(&chunk).cloned());
            } else {
                covered.push(chunk);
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

fn temporary(cause: std::io::Error) -> Error {
    Error::at(&std::env::temp_dir())(cause)
}
