//! What a name's recent versions have replaced, in a table whose size and whose cost for a read are bounded.
//!
//! A replaced file is known by its path and its link. For a folder that has gone, or that could not be compared, the
//! version that had it is a *suspect*, which a read of a path in that folder must look into. Whatever does not fit becomes
//! coarser: a file makes its folder's version a suspect, and too many suspects put all of their folder in doubt.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use sectionstore_client::{Link, spelling};
use sectionstore_protocol::Hash;
use tokio::time::Instant;

/// These two take about 3 MB together.
const MOST_FILES: usize = 28_000;
const MOST_FOLDERS: usize = 1_000;
/// For one folder. Each costs a read of a path in it a few cached pages.
const MOST_SUSPECTS: usize = 16;
/// That goes through the whole table.
const FORGET_EVERY: Duration = Duration::from_secs(600);

/// A version that another has followed.
pub(super) struct Earlier {
    pub link: Link,
    /// When the last download that has begun in it is taken to have ended.
    pub until: Instant,
}

impl Earlier {
    pub fn is_late(&self) -> bool {
        self.until > Instant::now()
    }
}

#[derive(Default)]
pub(super) struct ReplacedPaths {
    /// The last two files that each path has lost, the later first. At least one is not the present one.
    files: HashMap<u64, [(u64, Instant); 2]>,
    folders: HashMap<u64, Folder>,
    forgot_at: Option<Instant>,
}

#[derive(Default)]
struct Folder {
    suspects: Vec<Arc<Earlier>>,
    /// Until then, all in it counts as replaced.
    doubt: Option<Instant>,
}

fn short(hash: Hash) -> u64 {
    u64::from_le_bytes(hash.0.as_chunks().0[0])
}

fn key(path: &str) -> u64 {
    let names = path.split('/').filter(|name| !name.is_empty());
    short(Hash::of("replaced", &Vec::from_iter(names.map(spelling::canonical))))
}

impl ReplacedPaths {
    /// Notes that `path` had `old` in the version `earlier`, and not in the next.
    pub fn add(&mut self, path: &str, old: &Link, earlier: &Arc<Earlier>) {
        if let Link::Folder(_) = old {
            return self.suspect(path, earlier);
        } else if self.files.len() >= MOST_FILES && !self.files.contains_key(&key(path)) {
            return self.suspect(path.rsplit_once('/').map_or("", |(folder, _)| folder), earlier);
        }
        let new = (short(Hash::of("replaced file", old)), earlier.until);
        let last = self.files.entry(key(path)).or_insert([new; 2]);
        let mut all = [last[0], last[1], new];
        all.sort_by_key(|(_, until)| std::cmp::Reverse(*until));
        *last = [all[0], all.into_iter().find(|it| it.0 != all[0].0).unwrap_or(all[0])];
    }

    /// Notes that anything at `path` or in it may have been otherwise in the version `earlier`.
    pub fn suspect(&mut self, path: &str, earlier: &Arc<Earlier>) {
        let fits = self.folders.len() < MOST_FOLDERS || self.folders.contains_key(&key(path));
        let folder = self.folders.entry(key(if fits { path } else { "" })).or_default();
        if !folder.suspects.last().is_some_and(|last| Arc::ptr_eq(last, earlier)) {
            folder.suspects.push(earlier.clone());
        }
        if folder.suspects.len() > MOST_SUSPECTS {
            folder.doubt = folder.doubt.max(Some(folder.suspects.remove(0).until));
        }
    }

    /// The versions that may have had another file at `path` than `link`. None if it counts as replaced anyway.
    pub fn suspects(&self, (path, link): (&str, &Link)) -> Option<impl Iterator<Item = &Earlier>> {
        let (now, own) = (Instant::now(), short(Hash::of("replaced file", link)));
        let mut files = self.files.get(&key(path)).into_iter().flatten();
        let ends = path.match_indices('/').map(|(end, _)| end).chain([0, path.len()]);
        let folders = Vec::from_iter(ends.filter_map(|end| self.folders.get(&key(&path[..end]))));
        let is_replaced = files.any(|(other, until)| *other != own && *until > now)
            || folders.iter().any(|it| it.doubt > Some(now));
        let suspects = folders.into_iter().flat_map(|it| it.suspects.iter().rev());
        (!is_replaced).then(|| suspects.map(|it| &**it))
    }

    pub fn forget_old(&mut self) {
        let now = Instant::now();
        if self.forgot_at.is_some_and(|at| now < at + FORGET_EVERY) {
            return;
        }
        self.forgot_at = Some(now);
        self.files.retain(|_, last| last[0].1 > now);
        self.folders.retain(|_, folder| {
            folder.suspects.retain(|it| it.is_late());
            !folder.suspects.is_empty() || folder.doubt > Some(now)
        });
    }
}
