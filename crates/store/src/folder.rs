//! Opening a folder, and setting it up the first time.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sectionstore_os::{FileId, durable};
use sectionstore_protocol::disk::Identity;
use sectionstore_protocol::{Invite, Network, Notices, PublicKey, SecretKey, Ticket, codec};

use crate::chunks::DRAFT;
use crate::format::{self, Format};
use crate::journal::FILE as JOURNAL;
use crate::{Chunks, JournalFile, StoreError, chunk_file, files, vacancy, word};

/// Holds a node's key from when it is asked for until the invite comes.
const RESERVED_KEY: &str = "node-key";

const SUBFOLDERS: [&str; 3] = ["chunks", "damaged", "tmp"];

/// An open folder. No other node can open it while either of its parts is alive.
#[derive(Debug)]
pub struct Store {
    /// The network of the identity's invite.
    pub network: Network,
    /// Who the node is.
    pub identity: Identity,
    /// Its votes and history.
    pub journal: JournalFile,
    /// Its chunks.
    pub chunks: Chunks,
}

/// What is left of a folder that has been opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Condition {
    /// All is there.
    #[default]
    Whole,
    /// This folder in it is missing. Opening the store again makes it anew.
    Lacks(&'static str),
    /// Its owner has [vouched](Store::vouch) for it. Opening the store again takes that up.
    Vouched,
    /// The journal cannot be seen, as when its disk is unplugged.
    Gone,
}

impl Condition {
    /// Looks at `dir`, and changes nothing there.
    pub fn of(dir: &Path) -> Self {
        let missing = SUBFOLDERS.into_iter().find(|name| !dir.join(name).is_dir());
        if !dir.join(JOURNAL).exists() {
            Self::Gone
        } else if word::waits(dir) {
            Self::Vouched
        } else {
            missing.map_or(Self::Whole, Self::Lacks)
        }
    }
}

impl Store {
    /// How the name of a file begins in which a node keeps the invite that it has fetched from a desk.
    pub const INVITE_AFTER: &str = "invite-after-";

    /// Sets up `dir` for a node whose key is chosen already, as the founder's is, and vouches for its first start.
    pub fn create(dir: &Path, identity: &Identity) -> Result<Self, StoreError> {
        let network = network_of(&identity.invite)?;
        let folder = Folder::lock(dir)?;
        if folder.has_node()? {
            return Err(StoreError::Exists(dir.into()));
        }
        folder.set_up(&network, identity, true)?;
        let store = folder.open(None)?;
        Self::vouch(dir).map(|()| store)
    }

    /// Opens `dir`. If it holds no node, it is set up with `invite` and a fresh key, and keeps
    /// any chunks that it has. Otherwise `invite` may only bring a newer ticket.
    pub fn open(dir: &Path, invite: Option<&Invite>) -> Result<Self, StoreError> {
        let network = invite.map(network_of).transpose()?;
        if invite.is_none() && !dir.exists() {
            return Err(StoreError::NoInvite(dir.into()));
        }
        let folder = Folder::lock(dir)?;
        let mut is_new = false;
        if !folder.has_node()? {
            let (invite, network) = invite.zip(network).ok_or_else(|| match folder.format {
                Some(_) => StoreError::LostJournal(dir.into()),
                None => StoreError::NoInvite(dir.into()),
            })?;
            // A reserved key may have come back with a backup from before the node's first start.
            let reserved = folder.reserved_key()?;
            is_new = reserved.is_none();
            let key = reserved.unwrap_or_else(fresh_key);
            if invite.node.is_some_and(|node| node != key.public()) {
                return Err(StoreError::OtherNodeKey(dir.into()));
            }
            folder.set_up(&network, &Identity { key, invite: invite.clone() }, is_new)?;
        }
        // A key must not outlive its votes, or a node that lost its journal could vote twice.
        let reserved = dir.join(RESERVED_KEY);
        durable::remove(&reserved).map_err(StoreError::at(&reserved))?;
        let mut store = folder.open(invite)?;
        // A key that has just been made has no past that it could have forgotten.
        store.journal.is_vouched |= is_new;
        Ok(store)
    }

    /// The key that the node in `dir` will have, so that the steward can name it in the invite.
    pub fn reserve_key(dir: &Path) -> Result<PublicKey, StoreError> {
        let folder = Folder::lock(dir)?;
        if folder.has_node()? {
            return Err(StoreError::Exists(dir.into()));
        } else if let Some(key) = folder.reserved_key()? {
            return Ok(key.public());
        }
        let (key, path) = (fresh_key(), dir.join(RESERVED_KEY));
        durable::create(&path, &codec::encode(&key)).map_err(StoreError::at(&path))?;
        Ok(key.public())
    }

    /// Remembers the nodes that `ticket` names, in the place of the invite's, and its notices.
    pub fn take_ticket(&mut self, dir: &Path, mut ticket: Ticket) -> Result<(), StoreError> {
        let own = &mut self.identity.invite.ticket;
        if ticket.genesis != own.genesis {
            return Err(StoreError::OtherTicket(dir.into()));
        }
        ticket.notices = Notices::newest(&self.network, [&own.notices, &ticket.notices]).brief();
        if std::mem::replace(own, ticket) == *own {
            return Ok(());
        }
        unless_full(self.journal.set_identity(&self.identity), "the ticket")
    }

    /// Gives the owner's word that the node in `dir` has not run from any later state of its folder. The word is
    /// good for one opening. The node may be running.
    pub fn vouch(dir: &Path) -> Result<(), StoreError> {
        if !Self::is_set_up(dir) {
            return Err(StoreError::NoInvite(dir.into()));
        }
        word::give(dir).map_err(StoreError::at(dir))
    }

    /// Whether `dir` holds a node. It may be running.
    pub fn is_set_up(dir: &Path) -> bool {
        dir.join(JOURNAL).exists()
    }

    /// Fails unless a node of this release may use `dir`, or be set up there. It changes nothing.
    pub fn ensure_usable(dir: &Path) -> Result<(), StoreError> {
        Format::read(dir)?.map_or_else(|| vacancy::ensure(dir), |_| Ok(()))
    }

    /// Whether some process has `dir` open, even one in a container.
    pub fn is_in_use(dir: &Path) -> bool {
        let lock = File::open(dir.join("lock"));
        lock.is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// Which file the journal in `dir` is, if one can be seen.
    pub fn journal_id(dir: &Path) -> Option<FileId> {
        files::id(&dir.join(JOURNAL)).ok()
    }

    /// Whether `dir` was a node's folder, and now lacks the file with its key. [`Self::open`] then
    /// needs the invite again.
    pub fn has_lost_journal(dir: &Path) -> bool {
        matches!(Format::read(dir), Ok(Some(_))) && !Self::is_set_up(dir)
    }

    /// The port that the node listened on last.
    pub fn port(&mut self) -> Result<Option<u16>, StoreError> {
        self.journal.port()
    }

    /// Remembers the port, so that the node can be found there after a restart.
    pub fn remember_port(&mut self, port: u16) -> Result<(), StoreError> {
        if self.port()? == Some(port) {
            return Ok(());
        }
        unless_full(self.journal.set_port(port), "its port")
    }
}

/// A node can do without remembering `what`, and one that does not run cannot make room.
fn unless_full(written: Result<(), StoreError>, what: &str) -> Result<(), StoreError> {
    if let Err(error @ StoreError::Full(_)) = &written {
        tracing::warn!("the node cannot remember {what}: {error}");
        return Ok(());
    }
    written
}

/// A folder that has been moved or copied may be in the system's cache alone. Each chunk is synced
/// [before the node answers for it](Chunks::get_durable).
pub(crate) fn sync_copy(dir: &Path) -> Result<(), StoreError> {
    for entry in fs::read_dir(dir).map_err(StoreError::at(dir))? {
        let path = entry.map_err(StoreError::at(dir))?.path();
        // One that the node cannot open is of no use to it.
        if path.is_file() && File::options().read(true).write(cfg!(windows)).open(&path).is_ok() {
            files::sync_found(&path).map_err(StoreError::at(&path))?;
        }
    }
    files::sync_name_if_possible(dir).map_err(StoreError::at(dir))
}

/// Releases up to 0.4.0 called their drafts by a bare number. No purge would reach one.
fn is_old_draft(path: &Path, network: &Network) -> bool {
    let is_number = path.file_name().is_some_and(|it| it.to_string_lossy().parse::<u64>().is_ok());
    let most = 2 * network.params().chunk_bytes() as u64;
    is_number
        && path.symlink_metadata().is_ok_and(|file| file.is_file() && file.len() <= most)
        && fs::read(path).is_ok_and(|file| chunk_file::is_whole(&file))
}

fn fresh_key() -> SecretKey {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect("the system has entropy");
    seed.into()
}

fn network_of(invite: &Invite) -> Result<Network, StoreError> {
    let network = Network::new(invite.ticket.genesis.clone()).map_err(StoreError::BadNetwork)?;
    invite.invitation().verify(&network).then_some(network).ok_or(StoreError::ForgedInvite)
}

/// A locked folder in a format that we know.
struct Folder {
    dir: PathBuf,
    lock: Arc<File>,
    /// None if it was never set up.
    format: Option<Format>,
}

impl Folder {
    fn lock(dir: &Path) -> Result<Self, StoreError> {
        // Any other folder must not be touched, not even by its lock.
        Store::ensure_usable(dir)?;
        durable::create_dir(dir).map_err(StoreError::at(dir))?;
        let path = dir.join("lock");
        let lock = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(&path)
            .map_err(StoreError::at(&path))?;
        // Whoever asks whether a node runs holds the lock for an instant.
        let again = |_| {
            std::thread::sleep(std::time::Duration::from_millis(50));
            lock.try_lock()
        };
        lock.try_lock().or_else(again).map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::InUse(dir.into()),
            TryLockError::Error(error) => StoreError::at(&path)(error),
        })?;
        Ok(Self { dir: dir.into(), lock: Arc::new(lock), format: Format::read(dir)? })
    }

    fn journal(&self) -> PathBuf {
        self.dir.join(JOURNAL)
    }

    fn reserved_key(&self) -> Result<Option<SecretKey>, StoreError> {
        let path = self.dir.join(RESERVED_KEY);
        match fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
            Ok(bytes) if bytes.iter().all(|byte| *byte == 0) => {
                Err(StoreError::Damaged(path, "its key has never reached the disk".into()))
            }
            bytes => codec::decode(&bytes.map_err(StoreError::at(&path))?)
                .map(Some)
                .map_err(|error| StoreError::Damaged(path, error.to_string())),
        }
    }

    fn has_node(&self) -> Result<bool, StoreError> {
        self.journal().try_exists().map_err(StoreError::at(&self.dir))
    }

    /// Checks that the folder is `network`'s, or makes it so, and gives its `tmp`.
    fn prepare(&self, network: &Network) -> Result<PathBuf, StoreError> {
        if self.format.is_some_and(|format| format.network != network.id()) {
            return Err(StoreError::OtherNetwork(self.dir.clone()));
        }
        let (tmp, format) = (self.dir.join("tmp"), self.dir.join("format"));
        let own = Format { version: format::VERSION, network: network.id() };
        let prepare = || {
            SUBFOLDERS.iter().try_for_each(|name| fs::create_dir_all(self.dir.join(name)))?;
            // An earlier release may have moved in among its owner's files.
            for entry in fs::read_dir(&tmp)? {
                let path = entry?.path();
                if path.extension().is_some_and(|it| it == DRAFT) || is_old_draft(&path, network) {
                    files::remove(&path)?;
                }
            }
            if self.format != Some(own) {
                // Its owner may have made the folder. This comes first, or a second try would skip it.
                files::sync_name_if_possible(&self.dir)?;
                own.write(&self.dir)?;
            }
            // A node that was killed may have named a chunk and not yet synced the name.
            sectionstore_os::sync_dir(&self.dir.join("chunks"))?;
            files::sync_parent(&format)
        };
        let new = Vec::from_iter(
            SUBFOLDERS.map(|name| self.dir.join(name)).into_iter().filter(|it| !it.exists()),
        );
        // A failed sync may have lost their names, and the next try's would not write those.
        let undo = |_: &_| new.iter().for_each(|folder| _ = fs::remove_dir(folder));
        prepare().inspect_err(undo).map_err(StoreError::at(&self.dir))?;
        Ok(tmp)
    }

    fn set_up(
        &self,
        network: &Network,
        identity: &Identity,
        is_new: bool,
    ) -> Result<(), StoreError> {
        let temporary = self.prepare(network)?.join("journal").with_extension(DRAFT);
        let journal = self.journal();
        // No later sync would write a name that this one has lost, and the key is not in use yet.
        JournalFile::create(&temporary, &journal, identity, is_new)
            .and_then(|()| files::sync_parent(&journal).map_err(StoreError::at(&journal)))
            .inspect_err(|_| _ = files::remove(&journal))
    }

    fn open(self, invite: Option<&Invite>) -> Result<Store, StoreError> {
        if let Some(format) = self.format.filter(|format| format.version < format::VERSION) {
            // This comes first, so that an older release never meets a converted journal.
            let own = Format { version: format::VERSION, ..format };
            own.write(&self.dir).map_err(StoreError::at(&self.dir))?;
        }
        let mut journal = JournalFile::open(self.journal(), self.lock.clone())?;
        let mut identity = journal.identity()?;
        if let Some(invite) = invite.filter(|invite| **invite != identity.invite) {
            if invite.ticket.genesis != identity.invite.ticket.genesis {
                return Err(StoreError::OtherNetwork(self.dir));
            } else if invite.key != identity.invite.key {
                return Err(StoreError::OtherInvite(self.dir));
            }
            identity.invite = invite.clone();
            journal.set_identity(&identity)?;
        }
        let network = network_of(&identity.invite)?;
        let (tmp, max_len) = (self.prepare(&network)?, network.params().chunk_bytes());
        let chunks = Chunks::new(&self.dir, tmp, max_len, self.lock);
        Ok(Store { network, identity, journal, chunks })
    }
}
