//! Finding what is to be saved, and all that stands in the way, before anything is sent.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use sectionstore_os::names;

use crate::error::blocking;
use crate::folder::{MAX_NESTING, is_safe_name};
use crate::scan::{ListedFile, Tree};
use crate::{Error, Exclusion, Obstacle, spelling};

/// A file or folder of which all can be saved.
pub struct Listing {
    pub(crate) path: PathBuf,
    pub(crate) tree: Arc<Tree>,
    excluded: usize,
}

impl Listing {
    /// Lists `path`, which alone may be a symbolic link, without what `exclusions` match inside it.
    /// [`Error::Unsavable`] names every obstacle.
    pub async fn of(path: &Path, exclusions: &[Exclusion]) -> Result<Self, Error> {
        let (path, exclusions) = (path.to_owned(), exclusions.to_vec());
        blocking(move || {
            let metadata = fs::metadata(&path).map_err(Error::at(&path))?;
            let uses = exclusions.into_iter().map(|it| (it, Use::None)).collect();
            let whole = std::path::absolute(&path).map_err(Error::at(&path))?;
            let names_of_top = [whole.file_name().unwrap_or_default().into(), path.clone(), whole];
            let mut walk =
                Walk { top: &path, names_of_top, uses, excluded: 0, obstacles: Vec::new() };
            let tree = walk.tree(&path, &metadata, 0);
            walk.report_unused();
            let Walk { excluded, obstacles, .. } = walk;
            let tree = tree.filter(|_| obstacles.is_empty()).ok_or(Error::Unsavable(obstacles))?;
            Ok(Self { path, tree: tree.into(), excluded })
        })
        .await
    }

    /// How many files and folders are left out. A folder is one, whatever it holds.
    pub fn excluded(&self) -> usize {
        self.excluded
    }
}

/// What an exclusion has matched.
#[derive(PartialEq)]
enum Use {
    None,
    /// Nothing, but it would match this if paths began above the top, as they do for `tar` and `rsync`.
    Meant(PathBuf),
    Some,
}

struct Walk<'a> {
    top: &'a Path,
    /// What a pattern may begin with by mistake.
    names_of_top: [PathBuf; 3],
    uses: Vec<(Exclusion, Use)>,
    excluded: usize,
    obstacles: Vec<Obstacle>,
}

impl Walk<'_> {
    fn tree(&mut self, path: &Path, metadata: &Metadata, nesting: u32) -> Option<Tree> {
        let reason = if metadata.is_file() {
            self.read(path, File::open(path))?;
            return Some(Tree::File(ListedFile::of(metadata)));
        } else if metadata.is_symlink() {
            "is a symbolic link: remove it, or replace it with a copy of what it points to"
        } else if !metadata.is_dir() {
            "is a device, socket or pipe: only plain files and folders can be saved"
        } else if nesting == MAX_NESTING {
            "is nested too deeply: move it nearer the top"
        } else {
            return self.folder(path, nesting);
        };
        self.refuse(path, reason.into())
    }

    fn folder(&mut self, path: &Path, nesting: u32) -> Option<Tree> {
        let listed = fs::read_dir(path).and_then(|entries| {
            entries.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>, _>>()
        });
        let mut listed = self.read(path, listed)?;
        listed.sort_by_cached_key(|name| names::from_disk(name.to_string_lossy().into()));
        let entries = Vec::from_iter(listed.into_iter().filter_map(|name| {
            let path = path.join(&name);
            let metadata = fs::symlink_metadata(&path);
            if self.excludes(&path, metadata.as_ref().is_ok_and(Metadata::is_dir)) {
                return None;
            }
            let name =
                name.into_string().ok().filter(|it| is_safe_name(&names::from_disk(it.clone())));
            let reason = "has a name that is too long or not UTF-8: rename it";
            let name = name.or_else(|| self.refuse(&path, reason.into()));
            let metadata = self.read(&path, metadata)?;
            name.zip(self.tree(&path, &metadata, nesting + 1))
        }));
        // They are saved, as a folder that was fetched must get its link again.
        let mut seen = HashSet::new();
        let mut names = entries.iter().map(|(name, _)| name).filter(|it| spelling::may_vary(it));
        if let Some(twin) = names.find(|name| !seen.insert(spelling::canonical(name))) {
            tracing::warn!(
                "{path:?} has two entries called {twin:?}, which differ only in how their accents \
                 are stored: both are saved, so merge them if they are meant to be one"
            );
        }
        Some(Tree::Folder(entries))
    }

    fn excludes(&mut self, path: &Path, is_folder: bool) -> bool {
        let inner = path.strip_prefix(self.top).unwrap_or(path);
        let from = |start: &Path| {
            let path = start.join(inner);
            let parts = path.components();
            let parts = parts.filter(|it| !matches!(it, Component::RootDir | Component::CurDir));
            Vec::from_iter(parts.map(Component::as_os_str).map(OsStr::to_string_lossy)).join("/")
        };
        let mut is_excluded = false;
        for (exclusion, used) in &mut self.uses {
            let matches = |start: &Path| exclusion.matches(&from(start), is_folder);
            if matches(Path::new("")) {
                (*used, is_excluded) = (Use::Some, true);
            } else if *used == Use::None && self.names_of_top.iter().any(|it| matches(it)) {
                *used = Use::Meant(path.to_owned());
            }
        }
        self.excluded += usize::from(is_excluded);
        is_excluded
    }

    /// What has been saved cannot be taken back, so a pattern that has just missed its file is an obstacle.
    fn report_unused(&mut self) {
        for (exclusion, used) in std::mem::take(&mut self.uses) {
            match used {
                Use::None => tracing::warn!("{exclusion} excludes nothing in {:?}", self.top),
                Use::Meant(path) => {
                    let reason = format!(
                        "is not excluded by {exclusion}: begin that pattern inside {:?}",
                        self.top
                    );
                    self.obstacles.push(Obstacle { path, reason });
                }
                Use::Some => {}
            }
        }
    }

    fn read<T>(&mut self, path: &Path, result: io::Result<T>) -> Option<T> {
        result.map_or_else(|cause| self.refuse(path, format!("cannot be read: {cause}")), Some)
    }

    fn refuse<T>(&mut self, path: &Path, reason: String) -> Option<T> {
        self.obstacles.push(Obstacle { path: path.to_owned(), reason });
        None
    }
}
