//! The links that a machine has saved and not yet listed.
//!
//! A note is an empty file whose name is the link, so it is whole or not there, and any number of programs
//! can share the folder. It never moves, and is deleted only once a page has the link. So a note that is gone is listed.
//!
//! Each grant has a folder of its own, as a takedown of one grant's work goes by whose register has a link. Another
//! grant lists from it only if it is marked as having no register, and never once its grant is revoked.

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
/// The file that marks the folder of a grant whose register is broken, or has no place.
const NO_REGISTER: &str = "no-register";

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
        let is_gone = |error: io::Error| {
            matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
        };
        self.unwritten().contains(link)
            || self
                .dir
                .iter()
                .chain(&self.above)
                .any(|dir| !dir.join(link.to_string()).metadata().is_err_and(is_gone))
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
            let turn = self.turn(&Name::register(&grant.public())).await;
            let list = async |links: &[Link]| {
                if turn.as_ref().is_some_and(is_throttled) {
                    return Err(Error::NotPublished(PublishError::TooSoon));
                }
                let listed = client.list(grant, links).await;
                // Both marks only save time, so their failures may be dropped.
                match (&listed, &turn, self.dir.clone()) {
                    (Err(Error::NotPublished(PublishError::TooSoon)), Some(turn), _) => {
                        turn.set_modified(SystemTime::now() + THROTTLED_FOR).ok();
                    }
                    (Err(Error::BrokenRegister | Error::TooManyRegisters), _, Some(dir)) => {
                        blocking(move || write(&dir, NO_REGISTER).map_err(Error::at(&dir)))
                            .await
                            .ok();
                    }
                    (Ok(_), _, Some(dir)) => drop(fs::remove_file(dir.join(NO_REGISTER))),
                    _ => {}
                }
                listed
            };
            // Those that cannot be found now wait for the next sender.
            let others = self.without_register(client.notices().await?).await.unwrap_or_default();
            for notes in [self].into_iter().chain(&others) {
                for links in lists(&notes.waiting().await?, client.network().params().chunk_bytes())
                {
                    list(links).await?;
                    notes.remove(links.to_vec()).await?;
                }
            }
            Ok(())
        };
        timeout(limit, send).await.unwrap_or(Err(Error::ListingTooSlow))
    }

    /// The notes of other grants that have no register and are not revoked in `notices`, and those that name no grant.
    pub(super) async fn without_register(&self, notices: Notices) -> Result<Vec<Self>, Error> {
        let (Some(own), Some(above)) = (self.dir.clone(), self.above.clone()) else {
            return Ok(Vec::new());
        };
        let is_live = move |dir: &PathBuf| {
            let grant = dir.file_name().and_then(|name| name.to_str()?.parse::<PublicKey>().ok());
            grant.is_some_and(|it| {
                notices.contains(&notices.steward().revoked, &it.0) == Some(false)
            })
        };
        blocking(move || {
            let all =
                fs::read_dir(&above).map_err(Error::at(&above))?.flatten().map(|it| it.path());
            let others =
                all.filter(|dir| *dir != own && is_live(dir) && dir.join(NO_REGISTER).exists());
            Ok(others
                .chain([above])
                .map(|dir| Self { dir: Some(dir), ..Self::default() })
                .collect())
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

fn read(dir: &Path) -> io::Result<Vec<Link>> {
    let entries = match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
}
