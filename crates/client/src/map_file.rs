//! A network's verified map on disk: a checksum, a format version and the map.
//!
//! Clients may share it. It is replaced atomically, and only by a map that has been merged with it, so
//! none undoes another's alarm, or goes back behind it. All users can read it. One that cannot be read may hold an alarm, so it
//! stops the client, and is never replaced. A damaged one is ignored, and the client starts from its ticket instead.
//!
//! Beside it, in the same form, is what the last client knew of the nodes' speeds.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use sectionstore_os::durable::{Draft, create_plain_dir};
use sectionstore_protocol::client::{Saved, SavedSpeeds};
use sectionstore_protocol::{Address, Network, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::{info, warn};

use crate::Error;

const VERSION: u8 = 5;
/// The process that has the lock may be stopped, and must not hold up every command.
const LOCK_WITHIN: Duration = Duration::from_secs(5);
/// With the lock, the first does.
const ATTEMPTS: usize = 8;

#[derive(Clone)]
pub(crate) struct MapFile {
    network: Network,
    dir: PathBuf,
    path: PathBuf,
}

impl MapFile {
    pub fn new(dir: &Path, network: &Network) -> Self {
        Self {
            network: network.clone(),
            dir: dir.to_owned(),
            path: dir.join(format!("{}.map", network.id())),
        }
    }

    pub fn load(&self) -> Result<Option<Saved>, Error> {
        let advice = "it may hold a fork alarm, so have its owner let you read it, or give another --map-dir";
        let bytes = self.read().map_err(|cause| {
            Error::Start(format!(
                "the saved map {:?} cannot be read ({cause}): {advice}",
                self.path
            ))
        })?;
        let saved = bytes.as_deref().and_then(decode);
        if bytes.is_some() && saved.is_none() {
            warn!("ignoring the saved map {:?}: it is damaged, or from another release", self.path);
        }
        Ok(saved)
    }

    /// None if there is no such file, as far as this user can tell.
    fn read(&self) -> io::Result<Option<Vec<u8>>> {
        match std::fs::read(&self.path) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                Ok(None)
            }
            Err(error) if error.kind() == ErrorKind::PermissionDenied && !self.path.exists() => {
                Ok(None)
            }
            read => read.map(Some),
        }
    }

    /// Adds to `saved` what other clients have saved, even if it then fails.
    pub fn save(&self, saved: &mut Saved) -> Result<(), Error> {
        let failed = |cause| Error::Io { path: self.path.clone(), cause: Arc::new(cause) };
        self.merge_and_replace(saved).map_err(failed)
    }

    /// Speeds that cannot be read are measured again.
    pub fn load_speeds(&self) -> Option<SavedSpeeds> {
        decode(&std::fs::read(self.path.with_extension("speeds")).ok()?)
    }

    pub fn save_speeds(&self, speeds: &SavedSpeeds) {
        let path = self.path.with_extension("speeds");
        // They are not worth a sync.
        let replace = || {
            create_plain_dir(&self.dir)?;
            let draft = tempfile::NamedTempFile::new_in(&self.dir)?;
            write(draft.as_file(), speeds)?;
            Ok::<_, io::Error>(draft.persist(&path)?)
        };
        if let Err(error) = replace() {
            info!("cannot save the nodes' speeds as {path:?}: {error}");
        }
    }

    fn merge_and_replace(&self, saved: &mut Saved) -> io::Result<()> {
        create_plain_dir(&self.dir)?;
        let _lock = self.lock();
        for _ in 0..ATTEMPTS {
            let found = self.read()?;
            if let Some(other) = found.as_deref().and_then(decode) {
                saved.merge(&self.network, other);
            }
            let file = Draft::beside(&self.path)?;
            write(file.file(), saved)?;
            file.file().sync_data()?;
            // Another may have gone on without the lock.
            if self.read()? == found {
                return file.replace(&self.path);
            }
        }
        Err(io::Error::other("other programs keep changing it"))
    }

    /// None if it cannot be had, as on a disk without locks.
    fn lock(&self) -> Option<File> {
        let (file, began) = (open_lock(&self.path.with_extension("lock")).ok()?, Instant::now());
        loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if began.elapsed() < LOCK_WITHIN => {
                    std::thread::sleep(Duration::from_millis(10));
                }
                result => return result.ok().map(|()| file),
            }
        }
    }
}

/// A file to lock, which another user may have made.
pub(crate) fn open_lock(path: &Path) -> io::Result<File> {
    File::options()
        .append(true)
        .create(true)
        .open(path)
        .or_else(|cause| File::open(path).or(Err(cause)))
}

fn write(mut file: &File, content: &impl Serialize) -> io::Result<()> {
    let body = codec::encode(&(VERSION, content));
    // Not every disk has modes.
    sectionstore_os::let_others_read(file).ok();
    file.write_all(&Address::of_chunk(&body).0).and_then(|()| file.write_all(&body))
}

fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    match bytes.split_first_chunk()? {
        (sum, body @ [VERSION, saved @ ..]) if *sum == Address::of_chunk(body).0 => {
            codec::decode(saved).ok()
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::client::Client;
    use sectionstore_protocol::contact::Book;
    use sectionstore_protocol::history::{Change, Section};
    use sectionstore_protocol::map::Map;
    use sectionstore_protocol::testing::Cast;
    use sectionstore_protocol::{Notices, Params, Time};

    use super::*;

    fn decode(bytes: &[u8]) -> Option<Saved> {
        super::decode(bytes)
    }

    #[test]
    fn fork_alarm_overwritten() {
        let (mut cast, dir) = (Cast::new(Params::default()), tempfile::tempdir().unwrap());
        let (network, ticket) = (cast.network.clone(), cast.ticket());
        let (file, genesis) = (MapFile::new(dir.path(), &network), Section::genesis(&network));
        let start = |saved| Client::new(Time::default(), network.clone(), &ticket, saved, [0; 32]);
        let having_seen = |sections: &[&Section]| {
            let mut map = Map::new(&network);
            sections.iter().for_each(|section| map.adopt(section).unwrap_or_default());
            let saved = (network.id(), map, Book::default(), Notices::default());
            start(Some(codec::decode(&codec::encode(&saved)).unwrap()))
        };
        let (one, other) = (cast.grow(&genesis, 1..2).1, cast.grow(&genesis, 2..3).1);
        let later = cast.decide(&one, Change::empty()).1.remove(0);
        let (mut gateway, status) = (having_seen(&[&one]), having_seen(&[&one, &other]));
        assert_eq!([&gateway, &status].map(|client| client.map().forks().count()), [0, 1]);

        file.save(&mut status.saved()).unwrap();
        file.save(&mut having_seen(&[&one, &later]).saved()).unwrap();
        let mut merged = gateway.saved();
        file.save(&mut merged).unwrap();
        let next = start(file.load().unwrap());
        assert_eq!(next.map().forks().count(), 1, "the alarm is gone");
        assert_eq!(next.map().section(&Address([0; 32])), Some(&later));
        gateway.take_alarms(&merged);
        assert_eq!(gateway.map().forks().count(), 1);
    }

    #[test]
    fn two_processes_that_have_each_seen_one_branch_raise_the_alarm() {
        let mut cast = Cast::new(Params::default());
        let genesis = Section::genesis(&cast.network);
        let (one, other) = (cast.grow(&genesis, 1..2).1, cast.grow(&genesis, 2..3).1);
        let later = cast.decide(&other, Change::empty()).1.remove(0);
        let network = &cast.network;
        for (first, second, forks) in
            [(&one, &other, 1), (&one, &later, 1), (&later, &one, 1), (&other, &later, 0)]
        {
            let dir = tempfile::tempdir().unwrap();
            let file = MapFile::new(dir.path(), network);
            for section in [first, second] {
                let mut map = Map::new(network);
                map.adopt(section).unwrap();
                let saved = (network.id(), map, Book::default(), Notices::default());
                file.save(&mut codec::decode(&codec::encode(&saved)).unwrap()).unwrap();
            }
            let next = Client::new(
                Time::default(),
                network.clone(),
                &cast.ticket(),
                file.load().unwrap(),
                [0; 32],
            );
            assert_eq!(next.map().forks().count(), forks);
        }
    }

    #[test]
    fn a_map_is_loaded_only_if_no_byte_has_changed() {
        let (cast, dir) = (Cast::new(Params::default()), tempfile::tempdir().unwrap());
        let file = MapFile::new(&dir.path().join("maps"), &cast.network);
        assert!(file.load().unwrap().is_none());

        let ticket = cast.ticket();
        let saved = Client::new(Time::default(), cast.network, &ticket, None, [0; 32]).saved();
        file.save(&mut saved.clone()).unwrap();
        assert_eq!(codec::encode(&file.load().unwrap().unwrap()), codec::encode(&saved));

        let bytes = std::fs::read(&file.path).unwrap();
        for at in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1;
            assert!(decode(&damaged).is_none() && decode(&bytes[..at]).is_none());
        }
    }

    #[cfg(unix)]
    #[tokio::test]
    async fn other_users_can_read_a_map_and_one_that_cannot_be_read_is_not_taken_for_none() {
        let (cast, dir) = (Cast::new(Params::default()), tempfile::tempdir().unwrap());
        let (file, ticket) = (MapFile::new(dir.path(), &cast.network), cast.ticket());
        let saved = Client::new(Time::default(), cast.network, &ticket, None, [0; 32]).saved();
        file.save(&mut saved.clone()).unwrap();
        assert!(!sectionstore_os::is_private(&file.path).unwrap());

        // Not even root can read a link to itself.
        std::fs::remove_file(&file.path).unwrap();
        std::os::unix::fs::symlink(&file.path, &file.path).unwrap();
        file.save(&mut saved.clone()).unwrap_err();
        assert!(file.path.is_symlink(), "it has been replaced");
        let refusal = crate::Client::connect(&ticket, Some(dir.path())).await.err().unwrap();
        assert!(refusal.to_string().contains("may hold a fork alarm"), "{refusal}");
    }

    #[tokio::test]
    async fn speeds_last_over_a_restart_and_a_file_that_cannot_be_used_stops_no_client() {
        let (cast, dir) = (Cast::new(Params::default()), tempfile::tempdir().unwrap());
        let file = MapFile::new(dir.path(), &cast.network);
        let path = file.path.with_extension("speeds");
        let node = sectionstore_protocol::testing::key("node", 0).public();
        let speeds = |trip: Duration, per_kib: Duration| -> SavedSpeeds {
            codec::decode(&codec::encode(&vec![(node, trip, per_kib)])).unwrap()
        };
        // What a client saves that has started from the file as it is now.
        let passed_on = async || {
            let client = crate::Client::connect(&cast.ticket(), Some(dir.path())).await.unwrap();
            std::fs::remove_file(&path).ok();
            client.close().await;
            file.load_speeds()
        };
        let home = speeds(Duration::from_millis(60), Duration::from_micros(400));
        file.save_speeds(&home);
        assert_eq!(passed_on().await, Some(home.clone()));

        let (sound, map) = (std::fs::read(&path).unwrap(), std::fs::read(&file.path));
        let mut flipped = sound.clone();
        *flipped.last_mut().unwrap() ^= 1;
        for unusable in [&flipped[..], &sound[..40], &[], &map.unwrap_or_default()] {
            std::fs::write(&path, unusable).unwrap();
            assert_eq!(passed_on().await, None);
        }

        let most = Duration::from_secs(10);
        file.save_speeds(&speeds(Duration::MAX, Duration::MAX));
        assert_eq!(passed_on().await, Some(speeds(most, most)));

        // Not even root can read or replace a folder.
        std::fs::remove_file(&path).unwrap();
        std::fs::create_dir(&path).unwrap();
        assert_eq!(passed_on().await, None);
        let entries = || std::fs::read_dir(dir.path()).unwrap().count();
        let before = entries();
        file.save_speeds(&home);
        assert_eq!(entries(), before, "a draft is left behind");
    }
}
