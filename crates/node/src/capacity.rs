//! How much of the disk a node may use: what its owner allows, as far as the disk has it.
//!
//! The owner's limit is the file `capacity`, which can be changed while the node runs. The disk's own
//! room counts too, so that a node whose disk fills up with other things shrinks in good time.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tracing::warn;

const FILE: &str = "capacity";
/// For an owner who names no limit. That is six times a share at 25,000 nodes and 60 TB, which
/// leaves room for all the extra copies that are of use.
const DEFAULT_CAPACITY: u64 = 100_000_000_000;
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// What was last found on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Space {
    /// The owner's limit.
    allowed: Option<u64>,
    /// What chunks could still take of the disk, if that is known.
    free: Option<u64>,
}

impl Space {
    pub fn read(dir: &Path) -> io::Result<Self> {
        let allowed = match fs::read_to_string(dir.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            text => Some(text?.trim().parse().map_err(io::Error::other)?),
        };
        Ok(Self { allowed, free: sectionstore_store::free_bytes(dir).ok() })
    }

    /// The capacity of a node whose chunks take `used` bytes. Without a limit from its owner, it
    /// leaves half of what it could have to others.
    pub fn capacity(self, used: u64) -> u64 {
        let possible = self.free.map_or(u64::MAX, |free| free.saturating_add(used));
        self.allowed.map_or(DEFAULT_CAPACITY.min(possible / 2), |allowed| allowed.min(possible))
    }

    pub fn is_set_to(self, bytes: u64) -> bool {
        self.allowed == Some(bytes)
    }

    /// The owner's limit, or the default.
    pub fn allowed(self) -> u64 {
        self.allowed.unwrap_or(DEFAULT_CAPACITY)
    }
}

/// Sets the limit of the node in `dir`. One that runs takes it up within seconds.
pub fn set_capacity(dir: &Path, bytes: u64) -> io::Result<()> {
    let temporary = dir.join("tmp").join(FILE);
    sectionstore_store::replace(&temporary, &dir.join(FILE), &[format!("{bytes}\n").as_bytes()])
}

/// Keeps `space` up to date until nobody watches it. A file that cannot be read changes nothing.
pub(crate) async fn follow(dir: PathBuf, space: watch::Sender<Space>) {
    let mut is_failing = false;
    while !space.is_closed() {
        tokio::time::sleep(LOOK_EVERY).await;
        let dir = dir.clone();
        match spawn_blocking(move || Space::read(&dir)).await.unwrap_or_else(|e| Err(e.into())) {
            Ok(found) => (is_failing, _) = (false, space.send_replace(found)),
            Err(error) if !std::mem::replace(&mut is_failing, true) => {
                warn!("cannot read the file {FILE}, and keeps its last limit: {error}");
            }
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_capacity_is_finite_and_within_what_the_disk_has() {
        let capacity = |allowed, free, used| Space { allowed, free }.capacity(used);
        assert_eq!(capacity(None, None, 0), DEFAULT_CAPACITY);
        assert_eq!(capacity(None, Some(700), 300), 500);
        assert_eq!(capacity(Some(900), Some(700), 300), 900);
        assert_eq!(capacity(Some(900), Some(100), 300), 400);
    }
}
