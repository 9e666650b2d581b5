//! Signing checkpoints, which is all that the service's key is for.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use sectionstore_protocol::notice::Checkpoint;
use sectionstore_protocol::{Notices, Prefix, SecretKey, codec};

use crate::{Client, Error};

/// A checkpoint that has been signed and handed to the network.
#[derive(Clone, Debug)]
pub struct Renewed {
    /// Its number under this key.
    pub number: u64,
    /// How many sections it has.
    pub sections: usize,
    /// Those that it repeats from the last one, as they have a fork alarm or no quorum confirms them.
    pub repeated: Vec<Prefix>,
}

/// The service, with the folder in which it remembers the last notice that it has signed.
pub struct Service<'a> {
    /// Its map should be a saved one, so that it follows every section by proofs.
    pub client: &'a Client,
    /// The service's key.
    pub key: SecretKey,
    /// The folder.
    pub dir: &'a Path,
    /// Whether the staff know that the map was begun before any replaced key was stolen.
    pub trusts_map: bool,
}

impl Service<'_> {
    /// Fails if the root has replaced the key, or if the client has seen it sign anything else.
    pub async fn check_key(&self) -> Result<(), Error> {
        self.notices(self.last()?.as_ref()).await.map(drop)
    }

    /// Signs where the sections stand now, and announces that.
    pub async fn renew(&self) -> Result<Renewed, Error> {
        let (notices, renewed) = self.sign().await?;
        // Stored first, or after a crash it would look like someone else's.
        self.store(&notices).map_err(Error::at(self.dir))?;
        self.client.announce(notices).await?;
        Ok(renewed)
    }

    /// Gives the client's notices with the next checkpoint. Nothing is stored or announced.
    pub async fn sign(&self) -> Result<(Notices, Renewed), Error> {
        let (network, last) = (self.client.network(), self.last()?);
        let scanned = self.client.scan_and_confirm().await?;
        let (mut notices, alarms) =
            (self.notices(last.as_ref()).await?, self.client.forks().await?);
        // When the service's key is replaced, everyone who started from the old key's checkpoints
        // takes the new key's first one in place of their map. If we signed that from a map which
        // the thief has misled, nearly all nodes would follow the thief.
        let (epoch, map) = (Some(notices.service_key(network).epoch), self.client.map().await?);
        let is_untrusted = map.anchors().values().any(|it| it.epoch.is_some() && it.epoch < epoch);
        if is_untrusted && !self.trusts_map {
            return Err(Error::UntrustedMap);
        }
        let is_sound = |prefix: Prefix| {
            !scanned.unconfirmed.contains(&prefix)
                && !alarms.iter().any(|a| a.prefix.overlaps(prefix))
        };
        let (sound, unsound): (Vec<_>, Vec<_>) =
            scanned.sections.iter().partition(|section| is_sound(section.prefix()));
        let fresh = BTreeMap::from_iter(sound.into_iter().map(|s| (s.prefix(), s.into())));
        let mut repeated = Vec::from_iter(unsound.iter().map(|section| section.prefix()));
        repeated.extend(scanned.unreached.keys());

        // Never the network's last checkpoint, which may be a thief's.
        let previous = last.as_ref().and_then(|last| last.service().checkpoint.as_ref());
        let checkpoint = Checkpoint::renew(previous, &fresh)
            .ok_or(Error::NoCheckpoint(repeated.first().copied().unwrap_or_default()))?;
        let sections = checkpoint.points().len();
        let signed = notices
            .amend_service(network, &self.key, |notice| notice.checkpoint = Some(checkpoint));
        signed.map_err(Error::NoteBody)?;
        let number = notices.versions().service.number;
        Ok((notices, Renewed { number, sections, repeated }))
    }

    /// The newest notices, if the service's among them is the `last` that was signed here.
    async fn notices(&self, last: Option<&Notices>) -> Result<Notices, Error> {
        let (network, seen) = (self.client.network(), self.client.notices().await?);
        let notices = Notices::newest(network, last.into_iter().chain([&seen]));
        if notices.service_key(network).key != self.key.public() {
            return Err(Error::NoteBody(sectionstore_protocol::notice::BadNotice::WrongKey(
                "service",
            )));
        }
        let newest = notices.versions().service;
        let own = last.map(|last| last.versions().service).filter(|own| own.epoch == newest.epoch);
        if own.is_some_and(|own| own < newest) {
            Err(Error::ForeignCheckpoint)
        } else {
            Ok(notices)
        }
    }

    fn path(&self) -> std::path::PathBuf {
        self.dir.join(format!("{}.checkpoint", self.client.network().id()))
    }

    fn last(&self) -> Result<Option<Notices>, Error> {
        let read = match std::fs::read(self.path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.and_then(|bytes| codec::decode(&bytes).map_err(io::Error::other)),
        };
        let stored: Notices = read.map_err(Error::at(&self.path()))?;
        Ok(Some(Notices::newest(self.client.network(), [&stored])))
    }

    fn store(&self, notices: &Notices) -> io::Result<()> {
        std::fs::create_dir_all(self.dir)?;
        let mut file = tempfile::NamedTempFile::new_in(self.dir)?;
        file.write_all(&codec::encode(&notices.since(Default::default())))?;
        file.as_file().sync_all()?;
        file.persist(self.path())?;
        sectionstore_os::sync_dir(self.dir)
    }
}
