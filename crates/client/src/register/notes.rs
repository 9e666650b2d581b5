//! The links that a machine has saved and not yet listed.
//!
//! A note is an empty file whose name is the link, so it is whole or not there, and any number of programs
//! can share the folder. It is deleted only once a page has the link. Each grant has a folder of its own,
//! as a takedown of one grant's work goes by whose register has a link. The folder above those has the notes that
//! their own grant cannot list. The next sender takes those over, and those of revoked grants.

use std::collections::HashSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use sectionstore_protocol::client::PublishError;
use sectionstore_protocol::{Grant, Name, Network, Notices, PublicKey};
use tokio::time::{sleep, timeout};

use super::lists;
use crate::error::blocking;
use crate::{Client, Error, Link};

/// The elders' pace for a busy register. Each try before that would only leave two chunks that nothing reaches.
const THROTTLED_FOR: Duration = Duration::from_secs(30);
/// How often a sender looks whether another has finished, which takes a few round trips.
const TURN_EVERY: Duration = Duration::from_millis(10);

/// Links that wait to be listed. Clones share them.
#[derive(Clone, Default)]
pub struct Notes {
    dir: Option<PathBuf>,
    /// The network's folder, if `dir` is one grant's.
    above: Option<PathBuf>,
    /// Those that could not be written down.
    unwritten: Arc<Mutex<HashSet<Link>>>,
}

impl Notes {
    /// Keeps the notes for `network` in a folder within `dir`. Without one they last as long as the program.
    pub fn new(dir: Option<&Path>, network: &Network) -> Self {
        Self { dir: dir.map(|dir| dir.join(format!("{}.notes", network.id()))), ..Self::default() }
    }

    /// Only those that `grant` is to list.
    #[must_use]
    pub fn of(self, grant: &Grant) -> Self {
        let above = self.above.or(self.dir);
        Self { dir: above.as_ref().map(|it| it.join(grant.public().to_string())), above, ..self }
    }

    /// Notes a saved record, durably. If that fails, the link is still sent for as long as this program runs.
    pub async fn add(&self, link: &Link) -> Result<(), Error> {
        let (dir, name) = (self.dir.clone(), link.to_string());
        let written = blocking(move || {
            let none = || io::Error::other("there is no folder for them: give --map-dir");
            let dir = dir.ok_or_else(none).map_err(Error::at(Path::new("notes")))?;
            write(&dir, &name).map_err(Error::at(&dir))
        });
        written.await.inspect_err(|_| _ = self.unwritten().insert(link.clone()))
    }

    /// Whether `link` has been noted, and not yet listed.
    pub fn has(&self, link: &Link) -> bool {
        self.unwritten().contains(link)
            || self.dir.iter().chain(&self.above).any(|dir| dir.join(link.to_string()).exists())
    }

    /// The links that wait.
    pub async fn waiting(&self) -> Result<Vec<Link>, Error> {
        let (dir, unwritten) = (self.dir.clone(), self.unwritten().clone());
        let written =
            blocking(move || dir.map_or(Ok(Vec::new()), |dir| read(&dir).map_err(Error::at(&dir))));
        match written.await {
            Ok(written) => Ok(unwritten.into_iter().chain(written).collect()),
            // The folder that could not take them must not hold them up.
            Err(_) if !unwritten.is_empty() => Ok(unwritten.into_iter().collect()),
            Err(cause) => Err(cause),
        }
    }

    /// Lists all that waits in the register of `grant`, or as much as it can within `limit`.
    pub async fn send(&self, client: &Client, grant: &Grant, limit: Duration) -> Result<(), Error> {
        let send = async {
            // What cannot be moved now waits for the next sender.
            self.take_over(&client.notices().await?).await.ok();
            let turn = self.turn(&Name::register(&grant.public())).await;
            for links in lists(&self.waiting().await?, client.network().params().chunk_bytes()) {
                if turn.as_ref().is_some_and(is_throttled) {
                    return Err(Error::NotPublished(PublishError::TooSoon));
                }
                let listed = client.list(grant, links).await;
                if let (Err(Error::NotPublished(PublishError::TooSoon)), Some(turn)) =
                    (&listed, &turn)
                {
                    turn.set_modified(SystemTime::now() + THROTTLED_FOR).ok();
                }
                if let (
                    Err(Error::BrokenRegister | Error::TooManyRegisters),
                    Some(own),
                    Some(above),
                ) = (&listed, self.dir.clone(), self.above.clone())
                {
                    blocking(move || shift(&own, &above).map_err(Error::at(&own))).await.ok();
                }
                listed?;
                self.remove(links.to_vec()).await?;
            }
            Ok(())
        };
        timeout(limit, send).await.unwrap_or(Err(Error::ListingTooSlow))
    }

    /// Makes those notes its own whose grants cannot list them, or are revoked in `notices`.
    pub(super) async fn take_over(&self, notices: &Notices) -> Result<(), Error> {
        let (Some(own), Some(above)) = (self.dir.clone(), self.above.clone()) else {
            return Ok(());
        };
        let notices = notices.clone();
        let is_revoked = move |dir: &PathBuf| {
            let grant = dir.file_name().and_then(|name| name.to_str()?.parse::<PublicKey>().ok());
            grant
                .is_some_and(|it| notices.contains(&notices.steward().revoked, &it.0) == Some(true))
        };
        blocking(move || {
            let all =
                fs::read_dir(&above).map_err(Error::at(&above))?.flatten().map(|it| it.path());
            let mut others =
                all.filter(|dir| *dir != own && is_revoked(dir)).chain([above.clone()]);
            others.try_for_each(|dir| shift(&dir, &own).map_err(Error::at(&dir)))
        })
        .await
    }

    /// Waits until no other program sends from this folder to `register`, so that they do not race, and
    /// one page takes the notes of all. That is only thrift, so it does without a file that cannot be locked.
    async fn turn(&self, register: &Name) -> Option<File> {
        let path = self.dir.as_ref()?.join(register.as_str());
        let file = File::options().write(true).create(true).truncate(false).open(path).ok()?;
        loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => sleep(TURN_EVERY).await,
                locked => return locked.ok().map(|()| file),
            }
        }
    }

    pub(super) async fn remove(&self, links: Vec<Link>) -> Result<(), Error> {
        let written = Vec::from_iter(links.into_iter().filter(|it| !self.unwritten().remove(it)));
        let Some(dir) = self.dir.clone() else { return Ok(()) };
        blocking(move || {
            written.iter().try_for_each(|link| match fs::remove_file(dir.join(link.to_string())) {
                Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::at(&dir)(error)),
                _ => Ok(()),
            })
        })
        .await
    }

    fn unwritten(&self) -> MutexGuard<'_, HashSet<Link>> {
        self.unwritten.lock().expect("nothing panics under this lock")
    }
}

/// The time of the locked file is when the register is worth trying again. One that is further off than
/// any sender sets it comes from a clock that has been put back.
fn is_throttled(turn: &File) -> bool {
    let until = turn.metadata().and_then(|it| it.modified()).ok();
    let left = until.and_then(|until| until.duration_since(SystemTime::now()).ok());
    left.is_some_and(|left| left <= THROTTLED_FOR)
}

fn write(dir: &Path, name: &str) -> io::Result<()> {
    sectionstore_os::durable::create_plain_dir(dir)?;
    File::create(dir.join(name))?.sync_all()?;
    sectionstore_os::sync_parent(&dir.join(name))
}

/// Moves the notes in one folder to another. A crash may leave one in both.
fn shift(from: &Path, to: &Path) -> io::Result<()> {
    read(from)?.iter().map(Link::to_string).try_for_each(|name| {
        write(to, &name)?;
        fs::remove_file(from.join(name))
    })
}

fn read(dir: &Path) -> io::Result<Vec<Link>> {
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
}
