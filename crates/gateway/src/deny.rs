//! What the operator has taken down. `docs/http.md` describes the list.
//!
//! The same bytes can be reached in many ways: by their own link, through any folder, or as a link
//! to one of their chunks. So each line is followed down to all of its chunks, and whatever starts
//! with one of those is refused. That needs the network, so until then a line holds as it is written.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::convert::Infallible;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{RwLock, RwLockReadGuard};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sectionstore_client::{Error, Link, Reader};
use sectionstore_protocol::Address;
use tokio::time::sleep;
use tracing::{error, info, warn};

use crate::metrics::Metrics;
use crate::place::Place;
use crate::problem::Problem;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Before a line that could not be followed is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(30);
const FOLLOWED_AT_ONCE: usize = 8;

/// A deny list and its file. The default denies nothing.
#[derive(Default)]
pub struct DenyList {
    file: Option<PathBuf>,
    denied: RwLock<Denied>,
}

#[derive(Default)]
struct Denied {
    followed: HashMap<Place, BTreeSet<Address>>,
    /// Those that have not been followed to the end.
    unfollowed: HashSet<Place>,
    /// Those of the followed lines, and those that the others name outright.
    chunks: HashSet<Address>,
}

impl DenyList {
    /// Reads the list in `file`, all of which must make sense.
    pub fn open(file: PathBuf) -> io::Result<Self> {
        let (lines, mut mistakes) = read(&file);
        let list = Self { file: Some(file), ..Self::default() };
        list.change(|denied| denied.replace(lines, false));
        mistakes.pop().map_or(Ok(list), |mistake| Err(io::Error::other(mistake)))
    }

    /// The link that `place` leads to, unless it is denied.
    pub(crate) async fn resolve(&self, place: &Place, reader: &Reader) -> Result<Link, Problem> {
        let covers = |line: &Place| line.covers(place);
        if self.denied().has(&place.root) || self.denied().unfollowed.iter().any(covers) {
            return Err(Problem::Denied);
        }
        match reader.resolve(&place.root, &place.path).await {
            Ok(link) if self.denied().has(&link) => Err(Problem::Denied),
            Err(_) if self.denied().followed.keys().any(covers) => Err(Problem::Denied),
            link => Ok(link?),
        }
    }

    /// Takes up every change of the file.
    pub(crate) async fn keep_current(&self, reader: Reader, metrics: &Metrics) -> Infallible {
        let Some(file) = &self.file else { return std::future::pending().await };
        // It may have changed since it was opened.
        let mut seen = None;
        loop {
            tokio::select! {
                never = self.follow(&reader) => return never,
                () = async { while stamp(file).await == seen { sleep(LOOK_EVERY).await } } => {}
            }
            seen = stamp(file).await;
            let file = file.clone();
            let (lines, mistakes) = (tokio::task::spawn_blocking(move || read(&file)).await)
                .expect("reading does not panic");
            mistakes.iter().for_each(|mistake| error!("{mistake}; nothing is allowed again"));
            metrics.deny_mistakes.set(mistakes.len() as i64);
            // A typing mistake, or a file that has gone, must not bring anything back.
            self.change(|denied| denied.replace(lines, !mistakes.is_empty()));
            info!("the deny list has been read");
        }
    }

    /// Finds the chunks of the lines that lack some.
    async fn follow(&self, reader: &Reader) -> Infallible {
        let follow = async |line: Place| match chunks_of(&line, reader).await {
            Ok((chunks, are_all)) => self.change(|denied| {
                denied.chunks.extend(&chunks);
                if are_all {
                    denied.unfollowed.remove(&line);
                }
                denied.followed.entry(line).or_default().extend(chunks);
            }),
            Err(cause) => warn!("cannot yet follow the denied {}: {cause}", line.url()),
        };
        loop {
            let lines = self.denied().unfollowed.clone();
            stream::iter(lines).for_each_concurrent(FOLLOWED_AT_ONCE, follow).await;
            sleep(RETRY_AFTER).await;
        }
    }

    fn denied(&self) -> RwLockReadGuard<'_, Denied> {
        self.denied.read().expect("nothing panics under this lock")
    }

    fn change(&self, change: impl FnOnce(&mut Denied)) {
        change(&mut self.denied.write().expect("nothing panics under this lock"));
    }
}

impl Denied {
    fn has(&self, link: &Link) -> bool {
        link.top().iter().any(|chunk| self.chunks.contains(chunk))
    }

    fn replace(&mut self, lines: HashSet<Place>, keep_old: bool) {
        self.followed.retain(|line, _| keep_old || lines.contains(line));
        self.unfollowed.retain(|line| keep_old || lines.contains(line));
        self.unfollowed.extend(lines.into_iter().filter(|line| !self.followed.contains_key(line)));
        let whole = self.unfollowed.iter().filter(|line| line.path.is_empty());
        let tops = whole.flat_map(|line| line.root.top());
        self.chunks = self.followed.values().flatten().chain(tops).copied().collect();
    }
}

/// Those that can be found now, and whether they are all. One lost manifest must not free the rest.
async fn chunks_of(line: &Place, reader: &Reader) -> Result<(BTreeSet<Address>, bool), Error> {
    let (link, are_all) = (reader.resolve(&line.root, &line.path).await?, AtomicBool::new(true));
    let failed = |cause| {
        if are_all.swap(false, Relaxed) {
            warn!("cannot yet follow all of the denied {}: {cause}", line.url());
        }
        Ok(())
    };
    Ok((reader.explore(&link, usize::MAX, &failed).await?, are_all.into_inner()))
}

/// What changes when the file does, or who may read it. Tools set the time of modification at will.
async fn stamp(file: &Path) -> Option<(u64, u64, i64, i64)> {
    let metadata = tokio::fs::metadata(file).await.ok()?;
    Some((metadata.ino(), metadata.len(), metadata.ctime(), metadata.ctime_nsec()))
}

/// The lines that make sense, and what is wrong with the others.
fn read(file: &Path) -> (HashSet<Place>, Vec<String>) {
    let (mut lines, mut mistakes, name) = (HashSet::new(), Vec::new(), file.display());
    let text = std::fs::read_to_string(file).unwrap_or_else(|cause| {
        mistakes.push(format!("cannot read the deny list {name}: {cause}"));
        String::new()
    });
    for (line, number) in Place::listed(&text) {
        match line {
            Ok(line) => drop(lines.insert(line)),
            Err(cause) => mistakes.push(format!("line {number} of {name}: {cause}")),
        }
    }
    (lines, mistakes)
}
