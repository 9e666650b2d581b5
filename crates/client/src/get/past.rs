//! What the paths of a name's folder have had in its versions.
//!
//! That the network has a file's bytes does not show that nobody has edited it. Staff may have put the archive's usual
//! "withheld" sheet in the place of a scan, or swapped two scans. So `get` asks whether that very path has had them.

use std::collections::{BTreeMap, HashSet};
use std::sync::Mutex;

use futures_util::{StreamExt, stream};
use sectionstore_protocol::names::Head;
use tokio::sync::OnceCell;

use crate::sync::lock;
use crate::{Difference, Error, Link, Reader, spelling};

/// Each takes a few reads in a row.
const VERSIONS_AT_ONCE: usize = 32;
/// Between two versions. A few chunks can stand for millions, and those that are not found only keep a file.
const MOST_DIFFERENCES: u64 = 1 << 20;

/// Of the folder at `path` in the versions up to `head`.
pub(crate) struct Past<'a> {
    head: Head,
    path: &'a str,
    /// They are read when a file first differs.
    changes: OnceCell<Changes>,
}

#[derive(Default)]
struct Changes {
    /// What each path has had before and after it changed, by its canonical spelling.
    links: BTreeMap<String, HashSet<Link>>,
    /// Why some may be lacking that a later try would find.
    doubt: Option<Error>,
}

impl<'a> Past<'a> {
    pub fn new(head: Head, path: &'a str) -> Self {
        Self { head, path, changes: OnceCell::new() }
    }

    /// Whether a version has had `file` at this `path` within the folder, and another has not.
    pub async fn has_had(&self, reader: &Reader, path: &str, file: &Link) -> Result<bool, Error> {
        let Changes { links, doubt } = self.changes.get_or_init(|| self.read(reader)).await;
        let (path, mut doubt) = (spelling::canonical(path), doubt.clone());
        let ends = path.rmatch_indices('/').map(|(at, _)| at);
        for end in [path.len()].into_iter().chain(ends).chain([0]) {
            for link in links.get(&path[..end]).into_iter().flatten() {
                match reader.resolve(link, &path[end..]).await {
                    Ok(found) if found == *file => return Ok(true),
                    Err(cause) if cause.unread().may_pass() => doubt = Some(cause),
                    _ => {}
                }
            }
        }
        doubt.map_or(Ok(false), Err)
    }

    async fn read(&self, reader: &Reader) -> Changes {
        let changes = Mutex::new(Changes::default());
        let note_failure = |cause: Error| {
            if cause.unread().may_pass() {
                lock(&changes).doubt = Some(cause);
            }
        };
        let versions = reader.links_of_versions(&self.head).await;
        let versions = versions.map_err(note_failure).unwrap_or_default().into_values();
        let resolve =
            |top: Result<Link, Error>| async move { reader.resolve(&top?, self.path).await };
        let states = stream::iter(versions).map(resolve).buffered(VERSIONS_AT_ONCE);
        let states = states.collect::<Vec<_>>().await.into_iter();
        let mut states = Vec::from_iter(states.filter_map(|it| it.map_err(note_failure).ok()));
        states.dedup();
        let note = |Difference { path, old, new }| {
            let path = spelling::canonical(&path).into_owned();
            lock(&changes).links.entry(path).or_default().extend(old.into_iter().chain(new));
        };
        let (states, note) = (&states, &note);
        let compare = |at: usize| async move {
            let [old, new] = [&states[at - 1], &states[at]];
            let compared = reader.diff_past_takedowns(old, new, MOST_DIFFERENCES, note).await;
            // Then each file is looked up in both.
            if compared.is_err() {
                note(Difference {
                    path: String::new(),
                    old: Some(old.clone()),
                    new: Some(new.clone()),
                });
            }
        };
        stream::iter(1..states.len()).for_each_concurrent(VERSIONS_AT_ONCE, compare).await;
        std::mem::take(&mut lock(&changes))
    }
}
