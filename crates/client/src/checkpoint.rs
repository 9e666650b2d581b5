//! Signing checkpoints. The [`Service`] proposes each, and the [`Countersigner`] checks it against a map
//! of its own. It counts only once both have signed.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use sectionstore_protocol::client::WriteError;
use sectionstore_protocol::history::Section;
use sectionstore_protocol::notice::{BadNotice, Checkpoint, Proposal, SecondKey};
use sectionstore_protocol::{Notices, Prefix, SecretKey, codec};

use crate::{Client, Error, audit};

/// A checkpoint that has been signed and handed to the network.
#[derive(Clone, Debug)]
pub struct Renewed {
    /// Its number under this key.
    pub number: u32,
    /// How many sections it has.
    pub sections: usize,
    /// Those that it repeats from the last one, as they have a fork alarm, or no quorum confirms them, or the
    /// second key doubts them.
    pub repeated: Vec<Prefix>,
}

impl Renewed {
    fn new(proposal: &Proposal, repeated: Vec<Prefix>) -> Self {
        Self { number: proposal.number, sections: proposal.checkpoint.points().len(), repeated }
    }
}

/// The holder of one of the two keys, with the folder in which it remembers the last notice that it has
/// signed.
pub struct Signer<'a, Key> {
    /// Its map should be a saved one, so that it follows every section by proofs.
    pub client: &'a Client,
    /// The key.
    pub key: Key,
    /// The folder.
    pub dir: &'a Path,
    /// Whether the staff know that the map was begun before any replaced key was stolen.
    pub trusts_map: bool,
}

/// The one that signs first.
pub type Service<'a> = Signer<'a, SecretKey>;
/// The one that signs second.
pub type Countersigner<'a> = Signer<'a, SecondKey>;

impl Service<'_> {
    const FILE: &'static str = "checkpoint";

    /// Fails if the root has replaced the key, or if the client has seen it sign anything else.
    pub async fn check_key(&self) -> Result<(), Error> {
        self.notices(self.last(Self::FILE)?.as_ref()).await.map(drop)
    }

    /// Signs where the sections stand now, and announces that.
    pub async fn renew(&self) -> Result<Renewed, Error> {
        let (notices, renewed) = self.sign().await?;
        self.publish(Self::FILE, notices).await?;
        Ok(renewed)
    }

    /// Gives the client's notices with the next proposal. Nothing is stored or announced.
    pub async fn sign(&self) -> Result<(Notices, Renewed), Error> {
        let (network, last) = (self.client.network(), self.last(Self::FILE)?);
        let (sound, repeated) = self.scan().await?;
        let mut notices = self.notices(last.as_ref()).await?;
        self.check_map(&notices).await?;
        // The founder's key may have misled both signers, and the checkpoint would outlast its retirement.
        if notices.root().founding.blocks_writes() {
            return Err(Error::NotSaved(WriteError::FounderNotRetired));
        }

        // The countersigner repeats only what it has signed. And the network's proposal may be a thief's.
        let own = last.as_ref().and_then(|last| last.service().proposal.as_ref());
        let previous = notices.service().countersigned().or(own).map(|it| &it.checkpoint);
        let checkpoint = Checkpoint::after(previous, &sound)
            .ok_or(Error::NoCheckpoint(repeated.first().copied().unwrap_or_default()))?;
        let is_same_key = |last: &Notices| last.service_key(network).key == self.key.public();
        let used = own.filter(|_| last.as_ref().is_some_and(is_same_key)).map_or(0, |it| it.number);
        let doubtful = previous.map(|it| it.doubtful(&sound)).unwrap_or_default();
        let proposal = notices.propose_after(network, &self.key, used, checkpoint, &doubtful);
        let proposal = proposal.map_err(Error::NoteBody)?;
        Ok((notices, Renewed::new(&proposal, repeated)))
    }

    /// The newest notices, if all that the service's key has signed in them was signed here.
    async fn notices(&self, last: Option<&Notices>) -> Result<Notices, Error> {
        let (network, seen) = (self.client.network(), self.client.notices().await?);
        let notices = Notices::newest(network, last.into_iter().chain([&seen]));
        if notices.service_key(network).key != self.key.public() {
            return Err(Error::NoteBody(BadNotice::WrongKey("service")));
        }
        let (newest, said) = (notices.versions().service, notices.service());
        let is_outbid = |last: &&Notices| {
            last.versions().service.epoch == newest.epoch && last.versions().service < newest
        };
        let own = last.filter(is_outbid).map(Notices::service);
        let Some(own) = own.filter(|own| own.proposal.is_some()) else { return Ok(notices) };
        let is_own = |it: &Proposal| own.accounts_for(it);
        match said.proposal.is_none() && said.countersigned().is_some_and(is_own) {
            true => Ok(notices),
            false => Err(Error::ForeignCheckpoint),
        }
    }
}

impl Countersigner<'_> {
    const FILE: &'static str = "countersigned";

    /// Checks the proposal that waits, if one does, and then signs and announces it.
    pub async fn countersign(&self) -> Result<Option<Renewed>, Error> {
        let (network, last) = (self.client.network(), self.last(Self::FILE)?);
        let seen = self.client.notices_of_network().await?;
        let mut notices = Notices::newest(network, last.iter().chain([&seen]));
        let (said, service) = (notices.service().clone(), notices.service_key(network));
        if !self.key.verify(network, service) {
            return Err(Error::NoteBody(BadNotice::WrongKey("second")));
        }
        let own = last.as_ref().and_then(|last| last.service().countersigned());
        let has_signed = last.as_ref().is_some_and(|it| it.service_key(network) == service);
        if has_signed && own != said.countersigned() {
            return Err(Error::ForeignCheckpoint);
        }
        if let Some(own) = own.filter(|_| seen.versions().service < notices.versions().service) {
            // It was stored and not delivered. Until it is, it outbids all of the service's proposals here.
            self.client.announce(notices).await?;
            return Ok(Some(Renewed::new(own, Vec::new())));
        }
        let is_new = |it: &&Proposal| it.number > said.countersigned().map_or(0, |it| it.number);
        let Some(proposal) = said.proposal.as_ref().filter(is_new) else { return Ok(None) };

        // The proposal was read first, so a true one is no later than these.
        let (sound, _) = self.scan().await?;
        self.check_map(&notices).await?;
        let previous = said.countersigned().or(own).map(|it| &it.checkpoint);
        let founded =
            audit::checkpoint::founded(self.client, network, &sound, previous, (&said, proposal));
        let proposal = founded.await.map_err(Error::UnfoundedCheckpoint)?;
        notices.countersign(network, &self.key, proposal.clone()).map_err(Error::NoteBody)?;
        self.publish(Self::FILE, notices).await?;
        // The staff must hear of these: a thief of the service's key could repeat a section for ever.
        let repeated = proposal.checkpoint.points().iter().filter(|&(prefix, point)| {
            previous.is_some_and(|last| last.points().get(prefix) == Some(point))
                && sound.iter().all(|section| section.head() != point.head)
        });
        Ok(Some(Renewed::new(&proposal, repeated.map(|(prefix, _)| *prefix).collect())))
    }
}

impl<Key> Signer<'_, Key> {
    /// The sections that a quorum confirms and that have no fork alarm, and the prefixes of all others.
    async fn scan(&self) -> Result<(Vec<Section>, Vec<Prefix>), Error> {
        let (scanned, alarms) = (self.client.scan_and_confirm().await?, self.client.forks().await?);
        let is_sound = |prefix: Prefix| {
            !scanned.unconfirmed.contains(&prefix)
                && !alarms.iter().any(|a| a.prefix.overlaps(prefix))
        };
        let (sound, unsound): (Vec<_>, Vec<_>) =
            scanned.sections.into_iter().partition(|section| is_sound(section.prefix()));
        let unsound = unsound.iter().map(|section| section.prefix());
        Ok((sound, unsound.chain(scanned.unreached.into_keys()).collect()))
    }

    /// When the keys are replaced, everyone who started from the old keys' checkpoints takes the new
    /// keys' first one in place of their map. If we signed that from a map which the thief has misled,
    /// nearly all nodes would follow the thief.
    async fn check_map(&self, notices: &Notices) -> Result<(), Error> {
        let epoch = Some(notices.service_key(self.client.network()).epoch);
        let map = self.client.map().await?;
        let is_untrusted = map.anchors().values().any(|it| it.epoch.is_some() && it.epoch < epoch);
        if is_untrusted && !self.trusts_map { Err(Error::UntrustedMap) } else { Ok(()) }
    }

    async fn publish(&self, file: &str, notices: Notices) -> Result<(), Error> {
        // Stored first, or after a crash it would look like someone else's.
        self.store(file, &notices).map_err(Error::at(self.dir))?;
        self.client.announce(notices).await.map(drop)
    }

    fn path(&self, file: &str) -> PathBuf {
        self.dir.join(format!("{}.{file}", self.client.network().id()))
    }

    fn last(&self, file: &str) -> Result<Option<Notices>, Error> {
        let read = match std::fs::read(self.path(file)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.and_then(|bytes| codec::decode(&bytes).map_err(io::Error::other)),
        };
        let stored: Notices = read.map_err(Error::at(&self.path(file)))?;
        Ok(Some(Notices::newest(self.client.network(), [&stored])))
    }

    fn store(&self, file: &str, notices: &Notices) -> io::Result<()> {
        std::fs::create_dir_all(self.dir)?;
        let mut new = tempfile::NamedTempFile::new_in(self.dir)?;
        new.write_all(&codec::encode(&notices.since(Default::default())))?;
        new.as_file().sync_all()?;
        new.persist(self.path(file))?;
        sectionstore_os::sync_dir(self.dir)
    }
}
