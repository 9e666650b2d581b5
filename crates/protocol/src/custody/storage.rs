//! The chunks on disk: the work on them, and the room for them.
//!
//! The disk may finish work in any order. So while a chunk is being stored or deleted, no other
//! work on it runs, and work on one chunk starts in the order in which it was asked for. Otherwise
//! a node could sign a receipt for a file that an earlier deletion then removes.
//!
//! A copy that fails a read, for whatever reason, is no longer served or claimed, so that repair
//! replaces it. But it may be the last one, and the error may pass. So its file is *set aside*, and
//! read again now and then. If that succeeds, the chunk is written afresh and counts again.
//! If only its stamp is damaged it stays aside, as no other node would take it. But readers get it.
//!
//! An error in a read may be the file's or the whole disk's. A read of another chunk tells which.
//!
//! A store fails in one of three ways. The disk is *full*, and only that deletes copies. Or the chunk's old file is
//! *blocked*: it can be neither moved nor replaced, so that chunk alone is passed over for a while. Or else the disk
//! is *failing*.

mod purge;
mod undeleted;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Bound, Range};
use std::time::Duration;

use self::purge::Purged;
use self::undeleted::Undeleted;
use super::absence::Absence;
use super::bringers::Bringers;
use super::catalog::Catalog;
use super::quota::Quotas;
use super::room::{DiskBudget, Load, Watermark};
use crate::chunk::{Chunk, footprint};
use crate::disk::{DiskError, DiskOp, DiskResult, Done};
use crate::history::Join;
use crate::io::{Context, DiskId, Origin, RequestId, back_off, earliest};
use crate::voucher::Voucher;
use crate::wire::custody::Need;
use crate::{Address, Hash, Time};

/// The rest before each pass over the copies that are set aside. It starts short, as many errors
/// pass at once, and doubles, as a failing read is hard on a disk.
const SALVAGE_REST: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));
/// The rest before a chunk is fetched again whose file could not be replaced. Each try costs a whole transfer.
const BLOCKED_REST: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(6 * 3600));

/// What to do with a chunk.
#[derive(Clone, Debug)]
pub enum Work {
    /// Reads it whole.
    Load,
    /// Reads it whole, and checks its stamp too.
    Check,
    Cut(Range<u32>),
    /// Finds out how much the disk could still take. The chunk need not be there.
    Measure,
    /// The caller has verified the chunk, and asked [`Storage::fits`].
    Store(Chunk),
    /// Frees the room of a chunk this long, which has already left the catalog.
    Delete(u32),
    /// Moves the file of a copy that has failed a read.
    SetAside,
    /// Tries to read such a file.
    Salvage,
    /// Reads a sound copy, only to see whether the disk works, as it has just failed to salvage this one.
    Probe(Address),
    /// Reads a file that is set aside for a reader, who needs no stamp.
    LoadAside,
    /// Looks up the stamp of a copy that is lost.
    Recall,
}

impl Work {
    fn changes(&self) -> bool {
        use Work::{Check, Cut, Load, Measure, Probe, Recall};
        !matches!(self, Load | Check | Cut(_) | Measure | Probe(_) | Recall)
    }
}

/// Who waits for the result.
#[derive(Clone, Debug)]
pub enum Purpose {
    Answer(Question),
    Fetch,
    Scrub,
    HandOver,
    Nobody,
}

impl Purpose {
    /// Whether the asker may give up a copy of its own on the strength of the answer.
    fn needs_sync(&self) -> bool {
        use RequestKind::{Keep, Proof, Receipt};
        matches!(self, Self::Answer(Question { asks: Receipt { .. } | Proof(_) | Keep(..), .. }))
    }
}

/// A request that waits for the disk.
#[derive(Clone, Debug)]
pub struct Question {
    pub id: RequestId,
    pub from: Origin,
    pub address: Address,
    pub asks: RequestKind,
}

#[derive(Clone, Debug)]
pub enum RequestKind {
    Read(Option<Range<u32>>),
    Receipt {
        nonce: Hash,
        chunk: Option<Box<Chunk>>,
    },
    Keep(Box<Chunk>, Shown),
    Proof(Range<u32>),
    /// With the chunks that are to go with it.
    Copy(Need, Vec<Address>),
    Stamp,
    LostStamp,
}

/// What comes with a chunk that is handed over.
#[derive(Clone, Debug)]
pub enum Shown {
    Nothing,
    /// The sender's own.
    Join(Box<Join>),
    Voucher(Box<Voucher>),
}

impl RequestKind {
    /// The chunk that it brings.
    pub fn chunk(&self) -> Option<&Chunk> {
        match self {
            Self::Receipt { chunk, .. } => chunk.as_deref(),
            Self::Keep(chunk, _) => Some(chunk),
            _ => None,
        }
    }
}

/// Work that has not ended.
#[derive(Clone, Debug)]
pub struct Job {
    pub address: Address,
    pub work: Work,
    pub purpose: Purpose,
}

/// The copies that are set aside, which are read again in passes, one at a time.
#[derive(Clone, Debug, Default)]
struct SetAside {
    lens: BTreeMap<Address, u32>,
    /// Those whose bytes were sound when they were last read.
    legible: BTreeSet<Address>,
    /// Those whose last salvage has failed although the disk worked.
    bad: BTreeSet<Address>,
    /// Those that stores have failed to replace: how many, and until when no other is tried.
    blocked: BTreeMap<Address, (u32, Time)>,
    /// The room that they take up.
    bytes: u64,
    /// The last that this pass has tried.
    tried: Option<Address>,
    /// The passes since the last copy was added.
    passes: u32,
    rests_until: Time,
    reading: bool,
}

impl SetAside {
    fn insert(&mut self, address: Address, len: u32) {
        self.remove(&address);
        self.lens.insert(address, len);
        self.bytes += footprint(len);
    }

    fn remove(&mut self, address: &Address) -> Option<u32> {
        self.legible.remove(address);
        self.bad.remove(address);
        self.blocked.remove(address);
        self.lens.remove(address).inspect(|len| self.bytes -= footprint(*len))
    }

    fn note_read(&mut self, address: Address, is_legible: bool) {
        if is_legible && self.lens.contains_key(&address) {
            self.legible.insert(address);
        } else {
            self.legible.remove(&address);
        }
    }

    fn judge(&mut self, address: Address, is_bad: bool) {
        if is_bad && self.lens.contains_key(&address) {
            self.bad.insert(address);
        } else {
            self.bad.remove(&address);
        }
    }

    fn block(&mut self, now: Time, address: Address) {
        let (tries, until) = self.blocked.entry(address).or_default();
        (*tries, *until) = (tries.saturating_add(1), now + back_off(BLOCKED_REST, *tries));
    }

    fn due_at(&self) -> Option<Time> {
        (!self.reading && !self.lens.is_empty()).then_some(self.rests_until)
    }

    fn rest(&mut self, now: Time, passes: u32) {
        (self.passes, self.rests_until) = (passes, now + back_off(SALVAGE_REST, passes));
    }
}

#[derive(Clone, Debug, Default)]
pub struct Storage {
    /// What is stored, and what should be. Only this type changes what is *held*.
    pub catalog: Catalog,
    /// Copies found damaged or gone.
    pub damaged: u64,
    capacity: Option<u64>,
    pub load: Load,
    pub absence: Absence,
    pub bringers: Bringers,
    quotas: Quotas,
    /// Whether the last store lacked room, and none has been made since.
    stuck: bool,
    /// Whether the last store has failed for neither lack of room nor a blocked file.
    is_failing: bool,
    /// Whether the disk is full of copies that too few adults ahead of the node prove.
    pub lacks_proofs: bool,
    /// Whether the disk was last measured to have room for a chunk. Other files may have filled it before this start.
    pub disk_has_room: bool,
    /// See [`Custody::simulate_large_chunks`](super::Custody::simulate_large_chunks).
    pub has_stand_ins: bool,
    undeleted: Undeleted,
    aside: SetAside,
    purged: Purged,
    running: BTreeMap<DiskId, Job>,
    waiting: VecDeque<Job>,
}

impl Storage {
    pub fn new(capacity: Option<u64>, chunks: Vec<(Address, u32)>) -> Self {
        let longest = chunks.iter().map(|(_, len)| *len).max().unwrap_or(1);
        let mut storage = Self { capacity, catalog: Catalog::new(chunks), ..Self::default() };
        // It must not wait to be reminded. Meanwhile no reader would look beyond it, and nobody stand in.
        storage.stuck = storage.room().free() < footprint(longest);
        storage
    }

    /// Takes over the copies that were set aside before this start.
    pub fn take_over_set_aside(&mut self, copies: Vec<(Address, u32)>) {
        for (address, len) in copies {
            self.aside.insert(address, len);
            self.catalog.miss(address, len);
        }
    }

    /// The copies that are set aside, with their lengths.
    pub fn set_aside(&self) -> &BTreeMap<Address, u32> {
        &self.aside.lens
    }

    /// Whether a copy is set aside whose bytes are sound. One that fails is not read for every reader.
    pub fn is_legible_aside(&self, address: &Address) -> bool {
        self.aside.legible.contains(address)
    }

    /// Whether a store of the chunk has lately failed to replace its file.
    pub fn is_blocked(&self, now: Time, address: &Address) -> bool {
        self.aside.blocked.get(address).is_some_and(|(_, until)| now < *until)
    }

    /// Whether the disk has failed its last store of a new file, although it had room.
    pub fn is_failing(&self) -> bool {
        self.is_failing
    }

    /// Whether a copy has vanished, or is set aside for a fault in its own file, and not only because the disk
    /// fails every read.
    pub fn is_bad(&self, address: &Address) -> bool {
        self.aside.bad.contains(address)
            || self.catalog.has_lost(address) && !self.has_file(address)
    }

    /// Whether the node has had the chunk, or has heard of a copy.
    pub fn knows(&self, address: &Address) -> bool {
        self.catalog.get(address).is_some() || self.has_file(address)
    }

    /// Whether storing the chunk would replace a file, and so needs no room.
    pub fn has_file(&self, address: &Address) -> bool {
        self.len_of(address).is_some()
    }

    /// The length of the chunk in that file.
    pub fn len_of(&self, address: &Address) -> Option<u32> {
        self.catalog
            .copy(address)
            .map(|it| it.len)
            .or_else(|| self.aside.lens.get(address).copied())
    }

    /// The chunks of which the node has a file, sound or not.
    pub fn files(&self) -> impl Iterator<Item = &Address> {
        self.catalog.held(None).map(|(chunk, _)| chunk).chain(self.aside.lens.keys())
    }

    /// Those, and the ones whose file has vanished. Its owner may only have moved it, and it may be the last.
    /// A withdrawal is how the staff give such a chunk up.
    pub fn entrusted(&self) -> impl Iterator<Item = &Address> {
        let has_vanished =
            |it: &&Address| !self.has_file(it) && self.catalog.takedowns.of(it).is_none();
        self.files().chain(self.catalog.lost().keys().filter(has_vanished))
    }

    /// The bytes that all files take up.
    pub fn used(&self) -> u64 {
        self.catalog.usage().1 + self.aside.bytes + self.undeleted.bytes
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        self.running.values().chain(&self.waiting)
    }

    /// Whether the chunk is held, or about to be.
    pub fn expects(&self, address: &Address) -> bool {
        let stores = |job: &Job| job.address == *address && matches!(job.work, Work::Store(_));
        self.catalog.holds(address) || self.jobs().any(stores)
    }

    pub fn set_capacity(&mut self, capacity: Option<u64>) {
        self.stuck &= capacity.unwrap_or(u64::MAX) <= self.capacity.unwrap_or(u64::MAX);
        self.capacity = capacity;
    }

    /// The room, as it is while the work that has been asked for goes on.
    pub fn room(&self) -> DiskBudget {
        let used = self.used() + self.purged.bytes;
        let mut room = DiskBudget { capacity: self.capacity, load: self.load, used };
        for job in self.jobs() {
            match &job.work {
                Work::Store(chunk) => {
                    let bytes = footprint(chunk.bytes.len() as u32);
                    room.used += bytes;
                    room.load.add(bytes);
                }
                Work::Delete(len) => room.used += footprint(*len),
                _ => {}
            }
        }
        room
    }

    /// Whether storing this chunk keeps to the capacity.
    pub fn fits(&self, address: &Address, chunk: &Chunk) -> bool {
        self.has_file(address) || footprint(chunk.bytes.len() as u32) <= self.room().free()
    }

    /// Whether a publisher's chunk is within its grant's quota, which it then counts against.
    pub fn take_quota(&mut self, cx: &Context, chunk: (&Address, &Chunk)) -> bool {
        let part = self.room().below_refusal() / cx.network.params().copies() as u64;
        let mut quotas = std::mem::take(&mut self.quotas);
        let is_within =
            quotas.admit(cx.now, (&self.catalog, |it: &_| self.expects(it)), chunk, part);
        self.quotas = quotas;
        is_within
    }

    /// Whether it is time to delete.
    pub fn is_overfull(&self) -> bool {
        self.stuck || self.used() > self.room().at(Watermark::EvictAbove)
    }

    /// How many bytes to delete then. If the disk itself has run out, no watermark says.
    pub fn excess(&self, over: Watermark) -> u64 {
        let above = self.used().saturating_sub(self.room().at(over));
        above.max(self.stuck.into())
    }

    /// Whether others should stand in for the chunks that this node lacks.
    pub fn is_full(&self) -> bool {
        let is_overloaded = self.capacity.is_some_and(|capacity| self.load.needed > capacity);
        self.stuck || self.is_failing || is_overloaded && self.load.cannot_shrink
    }

    /// Whether a chunk that it should have has not fitted, and no room has been made since.
    pub fn is_stuck(&self) -> bool {
        self.stuck
    }

    /// A chunk that the node should have does not fit.
    pub fn turned_away(&mut self) {
        self.stuck = true;
    }

    pub fn submit(&mut self, cx: &mut Context, address: Address, work: Work, purpose: Purpose) {
        self.waiting.push_back(Job { address, work, purpose });
        self.start(cx, address);
    }

    /// Deletes a copy, even one that is set aside. From now on it is neither served nor claimed.
    pub fn discard(&mut self, cx: &mut Context, address: Address) {
        if let Some(len) = self.release(address) {
            self.submit(cx, address, Work::Delete(len), Purpose::Nobody);
        }
    }

    /// Gives the length of the file that is left behind, if there is one.
    fn release(&mut self, address: Address) -> Option<u32> {
        let aside = self.aside.remove(&address);
        self.catalog.release(address).or(aside)
    }

    /// The section has changed, and the load has not been measured since.
    pub fn follow_section(&mut self, cx: &Context) {
        let (chunks, bytes) = self.catalog.usage();
        let usual_chunk = bytes.checked_div(chunks).unwrap_or(1);
        let has_room = self.room().below_refusal() >= usual_chunk;
        self.absence.handle_section(cx.now, cx.section, has_room);
    }

    /// Reads the next of the copies that are set aside, and repeats a deletion that has failed, if it is time to.
    pub fn salvage_due(&mut self, cx: &mut Context) {
        self.delete_again(cx);
        if !cx.now.reached(self.aside.due_at()) {
            return;
        }
        let aside = &mut self.aside;
        let after = aside.tried.map_or(Bound::Unbounded, Bound::Excluded);
        aside.tried = aside.lens.range((after, Bound::Unbounded)).next().map(|(next, _)| *next);
        if let Some(address) = aside.tried {
            aside.reading = true;
            self.submit(cx, address, Work::Salvage, Purpose::Nobody);
        } else {
            aside.rest(cx.now, aside.passes + 1);
        }
    }

    /// When to call [`Self::salvage_due`].
    pub fn poll_timeout(&self) -> Option<Time> {
        earliest([self.aside.due_at(), self.undeleted.due_at()])
    }

    pub fn awaits(&self, id: DiskId) -> bool {
        self.running.contains_key(&id)
    }

    /// Brings the catalog up to date with a result, and gives it back with its job.
    pub fn finish(
        &mut self,
        cx: &mut Context,
        id: DiskId,
        mut result: DiskResult,
    ) -> Option<(Job, DiskResult)> {
        let job = self.running.remove(&id)?;
        let address = job.address;
        let is_aside = matches!(job.work, Work::Salvage | Work::LoadAside);
        if is_aside {
            self.aside.note_read(address, result.is_ok());
        }
        if let (Work::Check | Work::Salvage, Ok(Done::Chunk(chunk))) = (&job.work, &result)
            && !chunk.stamp.verify(cx.network, address)
        {
            result = Err(DiskError::Corrupt);
        }
        let has_read = matches!(result, Ok(Done::Chunk(_) | Done::Slice(_)));
        if has_read && !is_aside && !self.catalog.holds(&address) {
            // It is about to be deleted, or a failed store has left a file that may not be durable.
            result = Err(DiskError::Missing);
        }
        match (&job.work, &result) {
            (Work::Store(chunk), Ok(_)) => {
                self.stuck &= self.catalog.holds(&address);
                self.is_failing = false;
                self.aside.remove(&address);
                self.undeleted.remove(cx.now, &address);
                self.load.add(footprint(chunk.bytes.len() as u32));
                self.catalog.hold(address, chunk.bytes.len() as u32);
                // It may have been on its way when the notice came.
                if self.catalog.takedowns.is_purged(&address) {
                    self.purge(vec![address]);
                }
            }
            (Work::Store(_), Err(DiskError::Full)) => self.stuck = true,
            (Work::Store(_), Err(DiskError::Blocked)) => self.aside.block(cx.now, address),
            (Work::Store(_), Err(_)) => self.is_failing = true,
            (Work::Delete(_), Ok(_)) => {
                self.stuck = false;
                self.undeleted.remove(cx.now, &address);
            }
            (Work::Delete(len), Err(_)) => self.undeleted.insert(cx.now, address, *len),
            (Work::Salvage, _) => self.salvaged(cx, address, &result),
            (Work::Probe(aside), _) => {
                self.aside.judge(*aside, matches!(result, Ok(_) | Err(DiskError::Corrupt)))
            }
            (Work::LoadAside, Ok(_)) if self.has_file(&address) => {}
            (Work::LoadAside, _) => result = Err(DiskError::Missing),
            (Work::Measure, Ok(Done::Free(free))) => {
                self.disk_has_room = *free >= footprint(cx.network.params().chunk_bytes() as u32);
            }
            (Work::SetAside | Work::Measure | Work::Recall, _)
            | (_, Ok(_) | Err(DiskError::Unsynced)) => {}
            (_, Err(error)) => {
                self.give_up(cx.now, address, *error);
                // Whoever has asked must hear that there is no copy here, so that a writer sends one.
                result = Err(DiskError::Missing);
            }
        }
        self.start(cx, address);
        self.delete_purged(cx);
        Some((job, result))
    }

    /// A read has failed.
    fn give_up(&mut self, now: Time, address: Address, error: DiskError) {
        let Some(len) = self.catalog.lose(address) else { return };
        self.damaged += 1;
        if error != DiskError::Missing {
            self.aside.insert(address, len);
            self.aside.rest(now, 0);
            self.do_next(address, Work::SetAside);
        }
    }

    fn salvaged(&mut self, cx: &mut Context, address: Address, result: &DiskResult) {
        self.aside.reading = false;
        match result {
            // It has been replaced or discarded meanwhile.
            _ if !self.aside.lens.contains_key(&address) => {}
            // Written afresh, it gets a new tail, and leaves the sector that has failed.
            Ok(Done::Chunk(chunk)) => {
                self.aside.judge(address, false);
                self.do_next(address, Work::Store(chunk.clone()))
            }
            Err(DiskError::Missing) => drop(self.aside.remove(&address)),
            Err(DiskError::Corrupt) => self.aside.judge(address, true),
            _ => {
                let next = self.catalog.held(Some(address)).chain(self.catalog.held(None)).next();
                if let Some(sound) = next.map(|(chunk, _)| *chunk) {
                    self.submit(cx, sound, Work::Probe(address), Purpose::Nobody);
                }
            }
        }
    }

    /// Goes ahead of a store that may be waiting to replace the file, or a deletion.
    fn do_next(&mut self, address: Address, work: Work) {
        self.waiting.push_front(Job { address, work, purpose: Purpose::Nobody });
    }

    fn start(&mut self, cx: &mut Context, address: Address) {
        while let Some(at) = self.waiting.iter().position(|job| job.address == address) {
            let changes = self.waiting[at].work.changes();
            let clashes = |job: &Job| job.address == address && (changes || job.work.changes());
            if self.running.values().any(clashes) {
                return;
            }
            let job = self.waiting.remove(at).expect("it was just found");
            let op = match &job.work {
                Work::Check if matches!(job.purpose, Purpose::Scrub) => DiskOp::Scrub(address),
                Work::Check if job.purpose.needs_sync() => DiskOp::GetDurable(address),
                Work::Load | Work::Check | Work::Probe(_) => DiskOp::Get(address),
                Work::Cut(range) => DiskOp::GetSlice { address, range: range.clone() },
                Work::Measure => DiskOp::Free,
                Work::Store(chunk) => DiskOp::Put { address, chunk: chunk.clone() },
                Work::Delete(_) => DiskOp::Delete(address),
                Work::SetAside => DiskOp::SetAside(address),
                Work::Salvage | Work::LoadAside => DiskOp::Salvage(address),
                Work::Recall => DiskOp::Recall(address),
            };
            self.running.insert(cx.out.disk(op), job);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Section;
    use crate::testing::{Cast, key};
    use crate::{Params, Time};

    #[test]
    fn a_file_that_a_failed_store_has_left_is_not_vouched_for() {
        let (cast, address) = (Cast::new(Params::default()), Address::of_chunk(b"record"));
        let (network, key) = (&cast.network, &key("node", 0));
        let chunk = Chunk { stamp: cast.grant().stamp(network, address), bytes: "record".into() };
        let (section, book) = (&Section::genesis(network), &Default::default());
        let (now, out) = (Time::default(), &mut Default::default());
        let notices = &Default::default();
        let cx = &mut Context { now, network, key, address, section, book, notices, out };
        let mut storage = Storage::default();
        storage.submit(cx, address, Work::Store(chunk.clone()), Purpose::Nobody);
        storage.submit(cx, address, Work::Check, Purpose::Nobody);
        let mut finish = |result| {
            let id = *storage.running.keys().next().unwrap();
            storage.finish(cx, id, result).unwrap().1
        };
        // The file has got its name, but the folder could not be synced.
        finish(Err(DiskError::Failed)).unwrap_err();
        assert_eq!(finish(Ok(Done::Chunk(chunk))).err(), Some(DiskError::Missing));
    }
}
