//! The one way to write a file that must last.
//!
//! The bytes go into a [`Draft`]. That is synced, then given its name, and then the name is synced. So
//! a name never leads to half a file, and what is reported as written survives a loss of power.
//!
//! A sync that has failed is never made good by another, as the system may count what it could not
//! write as written. So a failure takes away the draft, and any new file or folder, and a second try
//! does all the work again. Only a file that was to be replaced may then hold either content.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use tempfile::{NamedTempFile, TempPath};

use crate::{create_private_dir, create_private_file, folder_of, rename, sync_parent};

/// Puts a private file of `bytes` at `path`, in place of any that is there.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    Draft::beside(path)?.with(bytes)?.replace(path)
}

/// The same, but it fails if the name is taken.
pub fn create(path: &Path, bytes: &[u8]) -> io::Result<()> {
    Draft::beside(path)?.with(bytes)?.create(path)
}

/// Removes a file, and says whether it was there.
pub fn remove(path: &Path) -> io::Result<bool> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        removed => removed.and_then(|()| sync_parent(path)).map(|()| true),
    }
}

/// Makes a private folder, with those above it, unless it exists.
pub fn create_dir(dir: &Path) -> io::Result<()> {
    make_dirs(dir, create_private_dir)
}

/// The same, with the permissions that the user's other folders get.
pub fn create_plain_dir(dir: &Path) -> io::Result<()> {
    make_dirs(dir, |dir| fs::create_dir_all(dir))
}

fn make_dirs(dir: &Path, make: fn(&Path) -> io::Result<()>) -> io::Result<()> {
    let is_new = |path: &&Path| !path.as_os_str().is_empty() && !path.exists();
    let new = Vec::from_iter(dir.ancestors().take_while(is_new));
    make(dir)
        .and_then(|()| new.iter().try_for_each(|folder| sync_parent(folder)))
        .inspect_err(|_| new.iter().for_each(|folder| _ = fs::remove_dir(folder)))
}

/// A file that has no lasting name yet. It is deleted if it is dropped without one.
#[derive(Debug)]
pub struct Draft(NamedTempFile);

impl Draft {
    /// A private one in the folder of `path`. Its name begins with `.tmp`.
    pub fn beside(path: &Path) -> io::Result<Self> {
        tempfile::Builder::new().make_in(folder_of(path), create_private_file).map(Self)
    }

    /// One at `temporary`, in place of any that a crash has left, with the permissions that the user's
    /// other files get. Nobody else may use that name meanwhile.
    pub fn at(temporary: &Path) -> io::Result<Self> {
        let (path, file) = (std::path::absolute(temporary)?, File::create(temporary)?);
        Ok(Self(NamedTempFile::from_parts(file, TempPath::try_from_path(path)?)))
    }

    /// Appends `bytes`.
    pub fn with(self, bytes: &[u8]) -> io::Result<Self> {
        self.file().write_all(bytes).map(|()| self)
    }

    /// For writing to it in any other way.
    pub fn file(&self) -> &File {
        self.0.as_file()
    }

    /// Gives it the name `path`, on the same disk, in place of any file that has it.
    pub fn replace(self, path: &Path) -> io::Result<()> {
        self.finish(|draft| rename(draft, path))
    }

    /// The same, but it fails if the name is taken.
    pub fn create(self, path: &Path) -> io::Result<()> {
        self.file().sync_all()?;
        let named = match self.0.into_temp_path().persist_noclobber(path) {
            Ok(()) => sync_parent(path),
            Err(failed) => {
                // exFAT has neither links nor a rename that spares its target. This fails too if the name is taken.
                create_private_file(path)?;
                rename(&failed.path, path)
            }
        };
        named.inspect_err(|_| _ = fs::remove_file(path))
    }

    /// Syncs it, and has `name` [rename] it from the path that it is given.
    pub fn finish(self, name: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let draft = self.sync()?;
        name(draft.path()).map(|()| draft.has_been_named())
    }

    /// The first half of that, for drafts that are named together.
    pub fn sync(self) -> io::Result<Synced> {
        self.file().sync_data()?;
        Ok(Synced(self.0.into_temp_path()))
    }
}

/// A draft that lacks only its name. It too is deleted if it is dropped without one.
#[derive(Debug)]
pub struct Synced(TempPath);

impl Synced {
    /// What to [rename] it from.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Leaves its old path alone, as another draft may have that by now.
    pub fn has_been_named(mut self) {
        self.0.disable_cleanup(true);
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_created_once_and_replaced_whole_and_no_draft_stays() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = scratch.path().join("a/b");
        (0..2).for_each(|_| create_dir(&dir).unwrap());
        let path = dir.join("key");
        create(&path, b"first").unwrap();
        assert_eq!(create(&path, b"second").unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(fs::read(&path).unwrap(), b"first");
        replace(&path, b"third").unwrap();
        assert!(crate::is_private(&path).unwrap() && crate::is_private(&dir).unwrap());

        let draft = || Draft::at(&dir.join("new")).unwrap().with(b"fourth").unwrap();
        drop(draft());
        draft().finish(|_| Err(io::Error::other("the renaming fails"))).unwrap_err();
        assert_eq!(fs::read(&path).unwrap(), b"third");
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);
        draft().replace(&path).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"fourth");

        assert!(remove(&path).unwrap() && !remove(&path).unwrap());
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
    }
}
