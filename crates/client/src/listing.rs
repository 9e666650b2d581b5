//! Finding what is to be saved, and all that stands in the way, before anything is sent. Once all is sent,
//! a last look shows that it is still so.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata};
use std::io;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use sectionstore_os::names;
use sectionstore_protocol::Network;

use crate::error::blocking;
use crate::file::Shape;
use crate::folder::{MAX_NESTING, is_safe_name};
use crate::scan::{ListedFile, Tree};
use crate::{Error, Exclusion, Obstacle, spelling};

/// The folder that `prepare` keeps in a volume until it has ended there.
pub const PREPARING: &str = ".sectionstore-preparing";

/// A file or folder of which all can be saved.
pub struct Listing {
    pub(crate) path: PathBuf,
    pub(crate) tree: Arc<Tree>,
    exclusions: Vec<Exclusion>,
    /// The folder of the client's own map, and how the names of its files begin.
    own_map: Option<(PathBuf, String)>,
    excluded: usize,
}

impl Listing {
    /// Lists `path`, which alone may be a symbolic link, without what `exclusions` match inside it.
    /// [`Error::Unsavable`] names every obstacle.
    pub async fn of(path: &Path, exclusions: &[Exclusion]) -> Result<Self, Error> {
        let (path, exclusions) = (path.to_owned(), exclusions.to_vec());
        blocking(move || {
            let metadata = fs::metadata(&path).map_err(Error::at(&path))?;
            let uses = exclusions.iter().cloned().map(|it| (it, Use::None)).collect();
            let whole = std::path::absolute(&path).map_err(Error::at(&path))?;
            let real = path.canonicalize().unwrap_or_else(|_| whole.clone());
            let mut names_of_top =
                Vec::from([&whole, &real].map(|it| it.file_name().unwrap_or_default().into()));
            let starts = exclusions.iter().flat_map(|it| it.as_path().ancestors());
            names_of_top.extend(
                starts.filter(|it| it.canonicalize().is_ok_and(|it| it == real)).map(PathBuf::from),
            );
            names_of_top.extend([path.clone(), whole, real]);
            let mut walk =
                Walk { top: &path, names_of_top, uses, excluded: 0, obstacles: Vec::new() };
            let tree = walk.tree(&path, &metadata, 0);
            walk.report_unused();
            let Walk { excluded, obstacles, .. } = walk;
            let tree = tree.filter(|_| obstacles.is_empty()).ok_or(Error::Unsavable(obstacles))?;
            Ok(Self { path, tree: tree.into(), exclusions, own_map: None, excluded })
        })
        .await
    }

    /// How many files and folders are left out. A folder is one, whatever it holds.
    pub fn excluded(&self) -> usize {
        self.excluded
    }

    /// Gives the path of each file within it, with `/` between the names that they have on disk.
    pub fn for_each_file(&self, mut visit: impl FnMut(&str)) {
        let mut left = vec![(String::new(), &*self.tree)];
        while let Some((start, tree)) = left.pop() {
            let Tree::Folder(entries) = tree else { continue };
            for (name, tree) in entries {
                match tree {
                    Tree::File(_) => visit(&format!("{start}{name}")),
                    Tree::Folder(_) => left.push((format!("{start}{name}/"), tree)),
                }
            }
        }
    }

    /// Lets the client of `network` save its map in `dir` meanwhile, which may lie within, as in a home folder. Its
    /// own files there are left out, with a warning.
    #[must_use]
    pub fn beside_map(mut self, dir: Option<&Path>, network: &Network) -> Self {
        let Some(dir) = dir.and_then(|dir| dir.canonicalize().ok()) else { return self };
        let start = format!("{}.", network.id());
        if let Some(entries) = self.entries_of(&dir)
            && entries.extract_if(.., |(name, _)| name.starts_with(&start)).count() > 0
        {
            tracing::warn!("this program's own map in {dir:?} is left out, as saving changes it");
        }
        Self { own_map: Some((dir, start)), ..self }
    }

    /// What is listed of the folder whose real path is `dir`.
    fn entries_of(&mut self, dir: &Path) -> Option<&mut Vec<(String, Tree)>> {
        let mut names = dir.strip_prefix(self.path.canonicalize().ok()?).ok()?.iter();
        let mut tree = Arc::get_mut(&mut self.tree)?;
        while let Tree::Folder(entries) = tree {
            let Some(next) = names.next() else { return Some(entries) };
            tree = &mut entries.iter_mut().find(|(name, _)| next == name.as_str())?.1;
        }
        None
    }

    /// Whether `path` is that map, or a draft of it.
    fn is_own(&self, path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        self.own_map.as_ref().is_some_and(|(dir, start)| {
            (name.starts_with(start) || name.starts_with(".tmp"))
                && sectionstore_os::folder_of(path).canonicalize().is_ok_and(|it| it == *dir)
        })
    }

    /// Fails unless all of it, which has been cut, is still as it was listed. So the link is of a state that it has had.
    pub(crate) fn ensure_unchanged(&self, shape: Shape) -> Result<(), Error> {
        self.compare(&self.path, &self.tree, shape)
    }

    fn compare(&self, path: &Path, tree: &Tree, shape: Shape) -> Result<(), Error> {
        if self.is_own(path) {
            return Ok(());
        }
        let now = if path == self.path { fs::metadata(path) } else { fs::symlink_metadata(path) };
        let entries = match (tree, now) {
            (Tree::File(file), Ok(now)) if now.is_file() => {
                return file.ensure_unchanged(path, &now, shape);
            }
            (Tree::Folder(entries), Ok(now)) if now.is_dir() => entries,
            (_, Err(cause)) if cause.kind() != io::ErrorKind::NotFound => {
                return Err(Error::at(path)(cause));
            }
            _ => return Err(Error::Changed(path.to_owned())),
        };
        let listed = HashSet::<&OsStr>::from_iter(entries.iter().map(|(name, _)| name.as_ref()));
        for entry in fs::read_dir(path).map_err(Error::at(path))? {
            let entry = entry.map_err(Error::at(path))?;
            if !listed.contains(&*entry.file_name()) {
                let (new, is_folder) =
                    (entry.path(), entry.file_type().is_ok_and(|it| it.is_dir()));
                let inner = slashed(new.strip_prefix(&self.path).unwrap_or(&new));
                if !self.is_own(&new)
                    && !self.exclusions.iter().any(|it| it.matches(&inner, is_folder))
                {
                    return Err(Error::Changed(new));
                }
            }
        }
        entries.iter().try_for_each(|(name, tree)| self.compare(&path.join(name), tree, shape))
    }
}

/// As they are saved, and each once. A system may list a name twice if its file is made anew meanwhile.
pub(crate) fn in_order(mut listed: Vec<OsString>) -> Vec<OsString> {
    listed.sort_by_cached_key(|name| names::from_disk(name.to_string_lossy().into()));
    listed.dedup();
    listed
}

/// As a pattern matches it.
fn slashed(path: &Path) -> String {
    let parts =
        path.components().filter(|it| !matches!(it, Component::RootDir | Component::CurDir));
    Vec::from_iter(parts.map(Component::as_os_str).map(OsStr::to_string_lossy)).join("/")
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
    names_of_top: Vec<PathBuf>,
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
        } else if path.ends_with(PREPARING) {
            "shows that `prepare` has not ended there: wait for it, or run it again"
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
        let listed = in_order(self.read(path, listed)?);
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
        let mut is_excluded = false;
        for (exclusion, used) in &mut self.uses {
            let matches = |start: &Path| exclusion.matches(&slashed(&start.join(inner)), is_folder);
            // Nobody has meant to leave out every file.
            let is_meant = |start: &PathBuf| {
                matches(start) && !exclusion.matches(&(slashed(start) + "/"), false)
            };
            if matches(Path::new("")) {
                (*used, is_excluded) = (Use::Some, true);
            } else if *used == Use::None && self.names_of_top.iter().any(is_meant) {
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
