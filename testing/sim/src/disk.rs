//! What is durable on one node's disk. Work that is still under way lives with the process.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use sectionstore_protocol::chunk::{self, Chunk, Slice, footprint};
use sectionstore_protocol::disk::{
    DiskError, DiskOp, DiskResult, Done, Identity, Journal, Position, Record,
};
use sectionstore_protocol::history::Entry;
use sectionstore_protocol::{Address, Hash, Stamp, Time, codec};

/// A node's folder. A clone is a backup.
#[derive(Clone, Debug)]
pub struct Disk {
    /// Who the node is.
    pub identity: Identity,
    /// What it would start from.
    pub journal: Journal,
    entries: BTreeMap<Hash, Entry>,
    positions: BTreeSet<(Position, Hash)>,
    files: BTreeMap<Address, File>,
    set_aside: BTreeMap<Address, File>,
    /// The chunks whose files have vanished, and that the node's index still lists.
    lost: BTreeMap<Address, (u32, Stamp)>,
    used_bytes: u64,
    /// A chunk that would pass this is refused, whatever the node believes its capacity to be.
    pub(crate) room_bytes: u64,
    /// Whether every store and sync of a chunk fails, although there is room.
    pub(crate) fails_stores: bool,
    /// The chunks whose files can never be replaced.
    pub(crate) blocked: BTreeSet<Address>,
}

#[derive(Clone, Debug)]
struct File {
    chunk: Chunk,
    /// Since when it fails its check, which is the only way in which a node can tell.
    damaged: Option<Time>,
    /// If it is the disk that has failed and not the bytes: for how many more reads.
    io_errors: Option<u32>,
    /// Whether it is only the stamp that is damaged, and not the bytes.
    has_bad_stamp: bool,
}

impl File {
    fn new(chunk: Chunk, damaged: Option<Time>) -> Self {
        Self { chunk, damaged, io_errors: None, has_bad_stamp: false }
    }

    fn len(&self) -> u32 {
        self.chunk.bytes.len() as u32
    }

    fn read(&mut self) -> Result<&Chunk, DiskError> {
        match &mut self.io_errors {
            Some(0) => self.damaged = None,
            Some(left) => {
                *left -= 1;
                return Err(DiskError::Failed);
            }
            None => {}
        }
        self.damaged.map_or(Ok(&self.chunk), |_| Err(DiskError::Corrupt))
    }
}

impl Disk {
    pub(crate) fn new(identity: Identity) -> Self {
        let (entries, positions, files, set_aside) = Default::default();
        // Its key is new.
        let journal = Journal { is_vouched: true, ..Journal::default() };
        Self {
            identity,
            journal,
            entries,
            positions,
            files,
            set_aside,
            lost: BTreeMap::new(),
            used_bytes: 0,
            room_bytes: u64::MAX,
            fails_stores: false,
            blocked: BTreeSet::new(),
        }
    }

    /// Whether it has a sound copy of the chunk.
    pub fn has(&self, address: &Address) -> bool {
        self.files.get(address).is_some_and(|file| file.damaged.is_none())
    }

    /// Its copy of the chunk, if that is sound.
    pub(crate) fn copy(&self, address: &Address) -> Option<&Chunk> {
        self.files.get(address).filter(|_| self.has(address)).map(|file| &file.chunk)
    }

    /// Whether it has a damaged, torn or unreadable copy of the chunk, not yet set aside.
    pub fn has_damaged(&self, address: &Address) -> bool {
        self.files.get(address).is_some_and(|file| file.damaged.is_some())
    }

    /// The address and length of every file, sound or not.
    pub fn files(&self) -> impl Iterator<Item = (Address, u32)> {
        self.files.iter().map(|(address, file)| (*address, file.len()))
    }

    /// The same for the files that are set aside.
    pub fn set_aside(&self) -> impl Iterator<Item = (Address, u32)> {
        self.set_aside.iter().map(|(address, file)| (*address, file.len()))
    }

    /// The same for the files that have vanished, and that the node has not replaced or deleted.
    pub(crate) fn lost(&self) -> impl Iterator<Item = (Address, u32)> {
        self.lost.iter().map(|(address, (len, _))| (*address, *len))
    }

    /// Deletes a chunk's file behind the node's back.
    pub(crate) fn lose(&mut self, address: &Address) {
        if let Some(listed) = self.listed(address) {
            self.delete(address);
            self.lost.insert(*address, listed);
        }
    }

    /// The length and the stamp in the chunk's file, even if that is set aside.
    fn listed(&self, address: &Address) -> Option<(u32, Stamp)> {
        let file = self.files.get(address).or(self.set_aside.get(address))?;
        Some((file.len(), file.chunk.stamp))
    }

    /// Whether a read of the chunk's file has had, or would have, a reason to fail.
    pub(crate) fn has_failed(&self, address: &Address) -> bool {
        self.files.get(address).is_some_and(|f| f.damaged.is_some() || f.io_errors.is_some())
    }

    /// The bytes that all files take up.
    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// Whether it has the entry with this hash.
    pub fn has_entry(&self, hash: &Hash) -> bool {
        self.entries.contains_key(hash)
    }

    /// How many entries it has.
    pub fn entries(&self) -> usize {
        self.entries.len()
    }

    /// Whether it has a copy that was sound at some moment after `time`.
    pub(crate) fn had_after(&self, address: &Address, time: Time) -> bool {
        self.files.get(address).is_some_and(|file| file.damaged.is_none_or(|since| since >= time))
    }

    pub(crate) fn damage(&mut self, now: Time, address: &Address) {
        if let Some(file) = self.files.get_mut(address) {
            file.damaged.get_or_insert(now);
            (file.io_errors, file.has_bad_stamp) = (None, false);
        }
    }

    pub(crate) fn damage_stamp(&mut self, now: Time, address: &Address) {
        if let Some(file) = self.files.get_mut(address).filter(|file| file.damaged.is_none()) {
            let mut stamp = codec::encode(&file.chunk.stamp);
            *stamp.last_mut().expect("it ends with a signature") ^= 1;
            file.chunk.stamp = codec::decode(&stamp).expect("any bytes are a signature");
            (file.damaged, file.io_errors, file.has_bad_stamp) = (Some(now), None, true);
        }
    }

    pub(crate) fn fail_reads(&mut self, now: Time, address: &Address, times: u32) {
        if let Some(file) = self.files.get_mut(address).filter(|file| file.damaged.is_none()) {
            (file.damaged, file.io_errors) = (Some(now), Some(times));
        }
    }

    /// Leaves half of a chunk whose writing was cut short, unless there is a whole one.
    pub(crate) fn tear(&mut self, address: Address, mut chunk: Chunk) {
        if !self.files.contains_key(&address) {
            chunk.bytes.truncate(chunk.bytes.len() / 2);
            self.used_bytes += footprint(chunk.bytes.len() as u32);
            self.files.insert(address, File::new(chunk, Some(Time::default())));
        }
    }

    /// Does `op` at once.
    pub fn execute(&mut self, op: DiskOp) -> DiskResult {
        match op {
            DiskOp::Append(records) => records.into_iter().for_each(|record| self.append(record)),
            DiskOp::ReadEntries { last, max_bytes } => {
                return Ok(Done::Entries(self.read_entries(last, max_bytes)));
            }
            DiskOp::ReadVoucher(id) => {
                let voucher = self.journal.vouchers.get(&id).ok_or(DiskError::Missing)?;
                return Ok(Done::Voucher(Box::new((**voucher).clone())));
            }
            DiskOp::Put { address, chunk } => self.put(address, chunk)?,
            DiskOp::GetDurable(address) if self.fails_stores => {
                return self.get(&address).and(Err(DiskError::Unsynced));
            }
            DiskOp::Get(address) | DiskOp::GetDurable(address) | DiskOp::Scrub(address) => {
                return self.get(&address).cloned().map(Done::Chunk);
            }
            DiskOp::GetEach(chunks) => {
                let read = chunks.iter().map(|address| self.get(address).ok().cloned());
                return Ok(Done::Chunks(read.collect()));
            }
            DiskOp::GetSlice { address, range } => return self.slice(address, &range),
            DiskOp::Stat(chunks) => {
                let len = |address| Some(self.files.get(address)?.chunk.bytes.len() as u32);
                return Ok(Done::Lengths(chunks.iter().map(len).collect()));
            }
            DiskOp::Free => return Ok(Done::Free(self.room_bytes.saturating_sub(self.used_bytes))),
            DiskOp::Delete(address) => self.delete(&address),
            DiskOp::SetAside(address) => {
                if let Some(file) = self.files.remove(&address) {
                    let replaced = self.set_aside.insert(address, file);
                    self.used_bytes -= replaced.map_or(0, |file| footprint(file.len()));
                }
            }
            DiskOp::Recall(address) => {
                let listed = self.listed(&address).or(self.lost.get(&address).copied());
                return listed.map(|(_, stamp)| Done::Stamp(stamp)).ok_or(DiskError::Missing);
            }
            DiskOp::Salvage(address) => {
                let file = self.set_aside.get_mut(&address).ok_or(DiskError::Missing)?;
                let chunk = if file.has_bad_stamp { &file.chunk } else { file.read()? };
                return Ok(Done::Chunk(chunk.clone()));
            }
        }
        Ok(Done::Durable)
    }

    fn append(&mut self, record: Record) {
        match record {
            Record::Step(step) => self.journal.steps.push(step),
            Record::Entry(position, entry) => {
                self.journal.position = self.journal.position.max(Some(position));
                self.positions.insert((position, entry.header().hash()));
                self.entries.insert(entry.header().hash(), entry);
            }
            Record::DropEntries(before) => {
                for (_, hash) in self.positions.extract_if(..(before, Hash([0; 32])), |_| true) {
                    self.entries.remove(&hash);
                }
            }
            Record::OldStep(step) => self.journal.old_steps.push(step),
            Record::Base(map) => {
                self.journal.base = Some(*map);
                (self.journal.steps, self.journal.old_steps) = Default::default();
            }
            Record::DropHead => {
                (self.journal.head, self.journal.votes, self.journal.gaps) = Default::default();
            }
            Record::Head(section) => {
                self.journal.head = Some(section);
                self.journal.votes = Vec::new();
            }
            Record::Vote(logged) => self.journal.votes.push(logged),
            Record::Gaps(gaps) => self.journal.gaps = gaps,
            Record::Contacts(contacts) => self.journal.contacts = contacts,
            Record::Routes(routes) => self.journal.routes = routes,
            Record::Notices(notices) => self.journal.notices = notices,
            Record::Voucher(id, voucher) => _ = self.journal.vouchers.insert(id, voucher),
            Record::DropVoucher(id) => _ = self.journal.vouchers.remove(&id),
            Record::Abandoned(heads) => self.journal.abandoned = heads,
            Record::Trusted => self.journal.is_copy = false,
            Record::Cleared(at) => self.journal.cleared_at = Some(at),
            Record::Distrusted => self.journal.is_copy = true,
        }
    }

    fn read_entries(&self, last: Hash, max_bytes: usize) -> Vec<Entry> {
        let parent = |entry: &&Entry| self.entries.get(&entry.header().parent);
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let before = bytes;
            bytes += codec::encoded_len(entry);
            before <= max_bytes
        };
        std::iter::successors(self.entries.get(&last), parent).take_while(fits).cloned().collect()
    }

    fn put(&mut self, address: Address, chunk: Chunk) -> Result<(), DiskError> {
        if self.fails_stores {
            return Err(DiskError::Failed);
        } else if self.blocked.contains(&address) {
            return Err(DiskError::Blocked);
        }
        let bytes = footprint(chunk.bytes.len() as u32);
        // A file that is set aside and reads well is taken back, which needs no room.
        let reads_well = |file: &mut File| file.has_bad_stamp || file.read().is_ok();
        if self.used_bytes + bytes > self.room_bytes
            && !self.set_aside.get_mut(&address).is_some_and(reads_well)
        {
            return Err(DiskError::Full);
        }
        self.delete(&address);
        self.used_bytes += bytes;
        self.files.insert(address, File::new(chunk, None));
        Ok(())
    }

    fn get(&mut self, address: &Address) -> Result<&Chunk, DiskError> {
        self.files.get_mut(address).ok_or(DiskError::Missing)?.read()
    }

    fn slice(&mut self, address: Address, range: &Range<u32>) -> DiskResult {
        let bytes = &self.get(&address)?.bytes[..];
        let slice = Slice::cut(address, bytes, bytes.len() as u32, &chunk::tree(bytes), range);
        slice.map(Done::Slice).map_err(|_| DiskError::Corrupt)
    }

    fn delete(&mut self, address: &Address) {
        self.lost.remove(address);
        for file in self.files.remove(address).into_iter().chain(self.set_aside.remove(address)) {
            self.used_bytes -= footprint(file.len());
        }
    }
}
