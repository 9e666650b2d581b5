//! A node's identity and journal, in one redb file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind::{InvalidData, UnexpectedEof};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use redb::{Database, ReadTransaction, ReadableDatabase, ReadableTable, TableDefinition};
use sectionstore_os::FileId;
use sectionstore_protocol::disk::{Identity, Journal, Position, Record, VoucherId};
use sectionstore_protocol::history::Entry;
use sectionstore_protocol::voucher::Voucher;
use sectionstore_protocol::{Hash, Network, Notices, PublicKey, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::warn;

use crate::mark::{Mark, OuterCount, Recorded, Tally};
use crate::watched::{self, WatchedFile};
use crate::word::{self, Word};
use crate::{StoreError, files, folder, format, takedowns};

/// Its name in the node's folder.
pub(crate) const FILE: &str = "journal.redb";

/// Values of which only the latest counts, by name.
pub(crate) const LATEST: TableDefinition<&str, &[u8]> = TableDefinition::new("latest");
const ENTRIES: TableDefinition<&[u8; 32], &[u8]> = TableDefinition::new("entries");
/// It is made with the first voucher.
const VOUCHERS: TableDefinition<VoucherId, &[u8]> = TableDefinition::new("vouchers");
/// The keys of `ENTRIES`, oldest first.
const POSITIONS: TableDefinition<(Position, &[u8; 32]), ()> = TableDefinition::new("positions");
/// Logs, in the order of their keys.
pub(crate) const STEPS: LogTable = TableDefinition::new("steps");
pub(crate) const OLD_STEPS: LogTable = TableDefinition::new("old steps");
const VOTES: LogTable = TableDefinition::new("votes");
type LogTable = TableDefinition<'static, u64, &'static [u8]>;

/// The journal is read once and then only written, and the system caches the file anyway.
const CACHE_BYTES: usize = 128 * 1024;
/// Enough for a hundred entries after someone else has filled the disk.
const RESERVE_BYTES: u64 = 1 << 20;
/// How much of it is given up at a time. Whoever has filled the disk takes what is not used at once.
const SLICE_BYTES: u64 = 32 << 10;

/// The node's key, its votes and its section's history. They share one file, so that a node
/// which has lost its votes has also lost the key with which it could contradict them.
#[derive(Debug)]
pub struct JournalFile {
    path: PathBuf,
    /// The file that was at `path` when it was opened.
    id: (FileId, Option<u64>),
    /// None after a failed write or [`Self::close`], when redb must be opened again.
    database: Option<Database>,
    /// The key of the next step or vote. It moves only after a commit, so that a write which is
    /// tried again replaces whatever the failed try left.
    next: u64,
    /// None while the journal is taken for a copy. The record of it then stays as it is, so the next
    /// opening finds the same.
    mark: Option<Mark>,
    tally: Tally,
    outer_count: Option<OuterCount>,
    /// Whether this opening has found the owner's word that the folder is no backup.
    has_word: bool,
    pub(crate) is_vouched: bool,
    _lock: Arc<File>,
}

impl JournalFile {
    /// Makes the file by way of `temporary`, so that it never exists without its identity. Unless
    /// the key `is_new`, it may have voted before, and the journal begins as a copy.
    pub(crate) fn create(
        temporary: &Path,
        path: &Path,
        identity: &Identity,
        is_new: bool,
    ) -> Result<(), StoreError> {
        sectionstore_os::create_private_file(temporary).map_err(StoreError::at(temporary))?;
        let mark = Mark::create(folder_of(path)).map_err(StoreError::at(path))?;
        let fill = || {
            let database = builder().create(temporary)?;
            set(&database, "identity", identity)?;
            set(&database, format::KEY, &format::VERSION)?;
            write(&database, &[], 0, is_new.then(|| mark.next()))?;
            Ok(database.close()?)
        };
        fill().map_err(explain(temporary))?;
        files::rename(temporary, path).map_err(StoreError::at(path))
    }

    pub(crate) fn open(path: PathBuf, lock: Arc<File>) -> Result<Self, StoreError> {
        if !sectionstore_os::is_private(&path).map_err(StoreError::at(&path))? {
            if sectionstore_os::can_be_private(&path).map_err(StoreError::at(&path))? {
                return Err(StoreError::Exposed(path));
            }
            // Most USB disks are like this, and a node's key is worth no more than that one node.
            warn!(
                "this disk keeps no permissions, so other users of this machine may be able to read the \
                 node's key in {}: if there are any, mount the disk with umask=077, or use another",
                path.display()
            );
        }
        // On an overlay file system, the first opening for writing makes it another file.
        let file = File::options().write(true).open(&path);
        let id = file.and_then(|_| identify(&path)).map_err(StoreError::at(&path))?;
        let mut journal = Self {
            path,
            id,
            database: None,
            next: 0,
            mark: None,
            tally: Tally::default(),
            outer_count: None,
            has_word: false,
            is_vouched: false,
            _lock: lock,
        };
        journal.keep_reserve();
        if journal.read(|read| latest(read, format::KEY))? > Some(format::VERSION) {
            return Err(StoreError::Newer(journal.path));
        }
        journal.with(|database| format::convert(database, format::STEPS))?;
        journal.next = journal.read(|read| {
            let last = |log| -> Result<_, redb::Error> {
                Ok(read.open_table(log)?.last()?.map_or(0, |(key, _)| key.value()))
            };
            Ok(last(STEPS)?.max(last(OLD_STEPS)?).max(last(VOTES)?) + 1)
        })?;
        let (recorded, dir) =
            (journal.read(|read| latest(read, "mark"))?, folder_of(&journal.path));
        journal.mark = Mark::find(dir, recorded).map_err(StoreError::at(dir))?;
        match &journal.mark {
            Some(mark) => journal.tally.follow(mark),
            None => folder::sync_copy(dir)?,
        }
        let word = word::take(dir).map_err(StoreError::at(dir))?;
        journal.is_vouched = word == Word::Whole;
        journal.has_word = word != Word::Absent;
        journal.heed_word()?;
        Ok(journal)
    }

    fn heed_word(&mut self) -> Result<(), StoreError> {
        if self.has_word && self.mark.is_none() { self.append(&[Record::Trusted]) } else { Ok(()) }
    }

    /// Keeps the count of the `node`'s writes in `notes` too, and takes the journal for a copy if it is
    /// behind that. Call it before [`Self::load`].
    pub fn count_in(&mut self, notes: PathBuf, node: PublicKey) -> Result<(), StoreError> {
        let count = self.outer_count.insert(OuterCount { notes, node });
        if self.mark.take_if(|mark| count.is_ahead_of(mark)).is_some() {
            folder::sync_copy(folder_of(&self.path))?;
        }
        self.heed_word()
    }

    pub(crate) fn identity(&mut self) -> Result<Identity, StoreError> {
        self.read(|read| {
            latest(read, "identity")?.ok_or(redb::Error::Corrupted("it has no key".into()))
        })
    }

    pub(crate) fn set_identity(&mut self, identity: &Identity) -> Result<(), StoreError> {
        self.with(|database| set(database, "identity", identity))
    }

    pub(crate) fn port(&mut self) -> Result<Option<u16>, StoreError> {
        self.read(|read| latest(read, "port"))
    }

    pub(crate) fn set_port(&mut self, port: u16) -> Result<(), StoreError> {
        self.with(|database| set(database, "port", &port))
    }

    /// Whether this opening has used up the owner's whole word, or has made the key.
    pub fn is_vouched(&self) -> bool {
        self.is_vouched
    }

    /// For telling whether a later opening finds all that this one has written.
    pub fn tally(&self) -> Tally {
        self.tally.clone()
    }

    /// What a node starts from.
    pub fn load(&mut self) -> Result<Journal, StoreError> {
        let (is_copy, is_vouched) = (self.mark.is_none(), self.is_vouched);
        let journal = self.read(|read| {
            Ok(Journal {
                is_copy,
                is_vouched,
                cleared_at: latest(read, "cleared")?,
                base: latest(read, "base")?,
                old_steps: log(read, OLD_STEPS)?,
                steps: log(read, STEPS)?,
                head: latest(read, "head")?,
                votes: log(read, VOTES)?,
                gaps: latest(read, "gaps")?.unwrap_or_default(),
                position: read.open_table(POSITIONS)?.last()?.map(|(key, _)| key.value().0),
                contacts: latest(read, "contacts")?.unwrap_or_default(),
                routes: latest(read, "routes")?.unwrap_or_default(),
                notices: latest(read, "notices")?.unwrap_or_default(),
                abandoned: latest(read, "abandoned")?.unwrap_or_default(),
                vouchers: vouchers(read)?,
            })
        })?;
        self.keep_takedowns(&journal.notices);
        Ok(journal)
    }

    /// The node can do without, so a failure is only logged.
    fn keep_takedowns(&mut self, notices: &Notices) {
        let mut keep = || -> Result<(), StoreError> {
            let genesis = self.identity()?.invite.ticket.genesis;
            let (network, dir) =
                (Network::new(genesis).map_err(StoreError::BadNetwork)?, folder_of(&self.path));
            takedowns::keep(dir, &network, notices).map_err(StoreError::at(dir))
        };
        keep()
            .unwrap_or_else(|error| warn!("cannot keep the takedowns beside the chunks: {error}"));
    }

    /// Writes all of `records` or none. After [`StoreError::Full`] it may be tried again.
    pub fn append(&mut self, records: &[Record]) -> Result<(), StoreError> {
        // Several appends may be written as one, and the last word on the journal counts.
        let word = records.iter().rfind(|it| matches!(it, Record::Trusted | Record::Distrusted));
        let mut fresh = None;
        if let Some(Record::Distrusted) = word {
            self.mark = None;
        } else if self.mark.is_none() && word.is_some() {
            fresh = Mark::create(folder_of(&self.path))
                .inspect_err(|error| {
                    warn!("the next start will take the journal for a copy: {error}")
                })
                .ok();
        }
        let counts = |record: &Record| matches!(record, Record::Vote(_) | Record::Head(_));
        let mark = self.mark.as_ref().filter(|_| records.iter().any(counts)).or(fresh.as_ref());
        let (next, recorded) = (self.next, mark.map(Mark::next));
        self.with(|database| write(database, records, next, recorded))?;
        // A file that has been deleted still takes writes, and no start would ever see them.
        if identify(&self.path).map_err(StoreError::at(&self.path))? != self.id {
            let why = std::io::Error::other("another file has taken its place");
            return Err(StoreError::Io(self.path.clone(), why));
        }
        self.mark = self.mark.take().or(fresh);
        if let Some(mark) = self.mark.as_mut().filter(|_| recorded.is_some()) {
            mark.advance();
            self.outer_count.iter().for_each(|count| count.follow(mark));
        }
        self.mark.iter().for_each(|mark| self.tally.follow(mark));
        self.next += records.len() as u64;
        if let Some(Record::Notices(notices)) =
            records.iter().rfind(|record| matches!(record, Record::Notices(_)))
        {
            self.keep_takedowns(notices);
        }
        self.keep_reserve();
        Ok(())
    }

    /// Lets go of the file until it is next needed. The folder stays locked.
    pub fn close(&mut self) {
        self.database = None;
    }

    /// The entry `last`, its parent and so on, until one is missing or they pass `max_bytes`.
    pub fn entries(&mut self, last: Hash, max_bytes: usize) -> Result<Vec<Entry>, StoreError> {
        self.read(|read| {
            let table = read.open_table(ENTRIES)?;
            let (mut entries, mut bytes, mut wanted) = (Vec::new(), 0, last);
            while bytes <= max_bytes
                && let Some(stored) = table.get(&wanted.0)?
            {
                let entry: Entry = decode(stored.value())?;
                (bytes, wanted) = (bytes + stored.value().len(), entry.header().parent);
                entries.push(entry);
            }
            Ok(entries)
        })
    }

    /// One of those that [`Self::load`] gives.
    pub fn voucher(&mut self, id: VoucherId) -> Result<Box<Voucher>, StoreError> {
        let get = |read: &ReadTransaction| {
            read.open_table(VOUCHERS)?.get(id)?.map(|stored| decode(stored.value())).transpose()
        };
        self.read(get)?
            .ok_or_else(|| StoreError::at(&self.path)(std::io::ErrorKind::NotFound.into()))
    }

    fn read<T>(
        &mut self,
        read: impl Fn(&ReadTransaction) -> Result<T, redb::Error>,
    ) -> Result<T, StoreError> {
        self.with(|database| read(&database.begin_read()?))
    }

    /// Does `work`, and again with more of the reserve's space for as long as the disk is full.
    fn with<T>(
        &mut self,
        work: impl Fn(&Database) -> Result<T, redb::Error>,
    ) -> Result<T, StoreError> {
        loop {
            let opened = self.database.take().map_or_else(|| self.open_database(), Ok);
            let done = opened.and_then(|database| {
                let value = work(&database)?;
                self.database = Some(database);
                Ok(value)
            });
            let reserve = self.reserve();
            match done.map_err(explain(&self.path)) {
                Err(StoreError::Full(_))
                    if give_up_slice(&reserve).map_err(StoreError::at(&reserve))? =>
                {
                    warn!("the disk is full, and the journal is now using its reserve");
                }
                done => return done,
            }
        }
    }

    fn open_database(&self) -> Result<Database, redb::Error> {
        // It is closed after a failed write, and a backup may have been written over it since, or half of one.
        let database = open_from_disk(&self.path).map_err(|error| {
            let was_open = self.next > 0;
            let error = redb::Error::from(error);
            if was_open && is_damage(&error) { watched::overwritten().into() } else { error }
        })?;
        if let Some(mark) = &self.mark
            && !mark.is_borne_out(latest(&database.begin_read()?, "mark")?)
        {
            return Err(watched::overwritten().into());
        }
        Ok(database)
    }

    fn reserve(&self) -> PathBuf {
        self.path.with_file_name("reserve")
    }

    /// Sets the reserve aside if any of it is gone and the disk can easily spare it.
    fn keep_reserve(&self) {
        let reserve = self.reserve();
        if reserve.metadata().is_ok_and(|file| file.len() >= RESERVE_BYTES)
            || files::space(&self.path).is_ok_and(|space| space.free < 4 * RESERVE_BYTES)
        {
            return;
        }
        files::allocate(&reserve, RESERVE_BYTES).unwrap_or_else(|error| {
            warn!("the journal has no reserve against a full disk: {error}");
        });
    }
}

/// With its disk, as a snapshot that is mounted in its place has a file of the same id.
fn identify(path: &Path) -> std::io::Result<(FileId, Option<u64>)> {
    Ok((files::id(path)?, sectionstore_os::device(&path.metadata()?)))
}

/// Says whether anything was left of the reserve.
fn give_up_slice(reserve: &Path) -> std::io::Result<bool> {
    let shorten = || {
        let file = File::options().write(true).open(reserve).ok()?;
        let rest = file.metadata().ok()?.len().checked_sub(SLICE_BYTES).filter(|rest| *rest > 0)?;
        file.set_len(rest).ok()
    };
    // A full file system that copies on write may delete a file, and yet not shorten it.
    if shorten().is_some() { Ok(true) } else { files::remove(reserve) }
}

fn folder_of(journal: &Path) -> &Path {
    journal.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// A commit whose sync has failed, in this process or an earlier one, may be whole in the system's
/// cache and nowhere else. Later commits must not be built on its pages.
fn open_from_disk(path: &Path) -> Result<Database, redb::DatabaseError> {
    files::drop_cache(&File::open(path)?);
    builder().create_with_backend(WatchedFile::open(path)?)
}

pub(crate) fn builder() -> redb::Builder {
    let mut builder = Database::builder();
    // Without the check, redb trusts its pages, and a flipped bit is a panic or a false vote.
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    builder
}

fn write(
    database: &Database,
    records: &[Record],
    next: u64,
    mark: Option<Recorded>,
) -> Result<(), redb::Error> {
    let write = database.begin_write()?;
    {
        let (mut latest, mut entries) = (write.open_table(LATEST)?, write.open_table(ENTRIES)?);
        let (mut steps, mut votes) = (write.open_table(STEPS)?, write.open_table(VOTES)?);
        let (mut positions, mut old_steps) =
            (write.open_table(POSITIONS)?, write.open_table(OLD_STEPS)?);
        if let Some(mark) = mark {
            latest.insert("mark", &*codec::encode(&mark))?;
        }
        for (key, record) in (next..).zip(records) {
            match record {
                Record::Step(step) => steps.insert(key, &*codec::encode(step)),
                Record::OldStep(step) => old_steps.insert(key, &*codec::encode(step)),
                Record::Base(map) => {
                    steps.retain(|_, _| false)?;
                    old_steps.retain(|_, _| false)?;
                    latest.insert("base", &*codec::encode(map))
                }
                Record::DropHead => {
                    votes.retain(|_, _| false)?;
                    latest.remove("gaps")?;
                    latest.remove("head")
                }
                Record::Vote(vote) => votes.insert(key, &*codec::encode(vote)),
                Record::Entry(position, entry) => {
                    let hash = entry.header().hash().0;
                    positions.insert((*position, &hash), ())?;
                    entries.insert(&hash, &*codec::encode(entry))
                }
                Record::DropEntries(before) => {
                    for row in positions.extract_if(..(*before, &[0; 32]), |_, ()| true)? {
                        entries.remove(row?.0.value().1)?;
                    }
                    Ok(None)
                }
                Record::Head(section) => {
                    votes.retain(|_, _| false)?;
                    latest.insert("head", &*codec::encode(section))
                }
                Record::Gaps(gaps) => latest.insert("gaps", &*codec::encode(gaps)),
                Record::Contacts(contacts) => latest.insert("contacts", &*codec::encode(contacts)),
                Record::Routes(routes) => latest.insert("routes", &*codec::encode(routes)),
                Record::Notices(notices) => latest.insert("notices", &*codec::encode(notices)),
                Record::Abandoned(heads) => latest.insert("abandoned", &*codec::encode(heads)),
                Record::Trusted => Ok(None),
                Record::Cleared(at) => latest.insert("cleared", &*codec::encode(at)),
                Record::Distrusted if mark.is_none() => latest.remove("mark"),
                Record::Distrusted => Ok(None),
                Record::Voucher(id, voucher) => {
                    write.open_table(VOUCHERS)?.insert(id, &*codec::encode(voucher)).map(|_| None)
                }
                Record::DropVoucher(id) => write.open_table(VOUCHERS)?.remove(id).map(|_| None),
            }?;
        }
    }
    Ok(write.commit()?)
}

fn set(database: &Database, name: &str, value: &impl Serialize) -> Result<(), redb::Error> {
    let write = database.begin_write()?;
    write.open_table(LATEST)?.insert(name, &*codec::encode(value))?;
    Ok(write.commit()?)
}

fn latest<T: DeserializeOwned>(
    read: &ReadTransaction,
    name: &str,
) -> Result<Option<T>, redb::Error> {
    read.open_table(LATEST)?.get(name)?.map(|stored| decode(stored.value())).transpose()
}

pub(crate) fn log<T: DeserializeOwned>(
    read: &ReadTransaction,
    log: LogTable,
) -> Result<Vec<T>, redb::Error> {
    read.open_table(log)?.iter()?.map(|row| decode(row?.1.value())).collect()
}

fn vouchers(read: &ReadTransaction) -> Result<BTreeMap<VoucherId, Arc<Voucher>>, redb::Error> {
    let table = match read.open_table(VOUCHERS) {
        Err(redb::TableError::TableDoesNotExist(_)) => return Ok(BTreeMap::new()),
        table => table?,
    };
    let rows = table.iter()?.map(|row| {
        let (id, voucher) = row?;
        Ok((id.value(), decode(voucher.value())?))
    });
    rows.collect()
}

/// The database has checked the bytes. So a value that does not decode is another build's, and no damage.
fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, redb::Error> {
    codec::decode(bytes).map_err(|error| std::io::Error::other(error).into())
}

pub(crate) fn explain(path: &Path) -> impl Fn(redb::Error) -> StoreError {
    move |error| match error {
        redb::Error::Io(error) if error.get_ref().is_some_and(|it| it.is::<codec::Malformed>()) => {
            StoreError::Unfamiliar(path.into(), error.to_string())
        }
        error if is_damage(&error) => StoreError::Damaged(path.into(), error.to_string()),
        redb::Error::Io(error) => StoreError::at(path)(error),
        error => StoreError::Unfamiliar(path.into(), error.to_string()),
    }
}

fn is_damage(error: &redb::Error) -> bool {
    match error {
        // That is how redb reports a file which is not a database at all, or has lost its end.
        redb::Error::Io(error) => matches!(error.kind(), InvalidData | UnexpectedEof),
        error => matches!(error, redb::Error::Corrupted(_)),
    }
}
