//! What a node keeps on disk, and the work that it gives the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::chunk::{Chunk, Slice};
use crate::consensus::Logged;
use crate::contact::NodeInfo;
use crate::history::{Certified, Entry, Generation, Section};
use crate::map::Map;
use crate::names::{Head, Name};
use crate::voucher::Voucher;
use crate::{Address, Contact, Hash, Invite, Notices, SecretKey, Stamp};

/// Who a node is. It is stored with the votes, so that to lose them is to lose the key too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The node key.
    pub key: SecretKey,
    /// Kept in order to join again after a removal.
    pub invite: Invite,
}

/// Where an entry stands in one node's archive: one place after its parent. A generation would not
/// do, as it jumps at a merge or a re-founding.
pub type Position = u64;

/// Names a voucher in one node's journal.
pub type VoucherId = u64;

/// Where to find the versions that re-foundings have undone, and that are still to be brought back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abandoned {
    /// The last entry of each history that the node has abandoned.
    pub heads: BTreeSet<Hash>,
    /// The newest version of each name that stood otherwise there.
    pub names: BTreeMap<Name, Head>,
}

/// One write to a node's journal.
#[derive(Clone, Debug)]
pub enum Record {
    /// Adds a verified step of a proof.
    Step(Arc<Certified>),
    /// Adds a step from before the base. It serves to prove the section to others.
    OldStep(Arc<Certified>),
    /// Replaces the map that later steps start from, and deletes all steps, old and new.
    Base(Box<Map>),
    /// Deletes the section and its votes, as they have turned out to be of a false history.
    DropHead,
    /// Adds an entry, to be found by its hash.
    Entry(Position, Entry),
    /// Deletes the entries before this position.
    DropEntries(Position),
    /// Replaces the node's section, and clears the votes, which were for the slot after the last.
    Head(Section),
    /// Adds to the write-ahead log of the slot after the head.
    Vote(Logged),
    /// Replaces the hashes of the entries that are known to be missing.
    Gaps(BTreeMap<Hash, Position>),
    /// Replaces the contacts of the node's section, its own among them.
    Contacts(Vec<Contact>),
    /// Replaces the nodes of the routing table.
    Routes(Vec<NodeInfo>),
    /// Replaces the notices, with their lists.
    Notices(Notices),
    /// Replaces what re-foundings have undone.
    Abandoned(Abandoned),
    /// Ends [`Journal::is_copy`]: the node can no longer contradict a vote that it has forgotten.
    Trusted,
    /// Replaces [`Journal::cleared_at`].
    Cleared(Generation),
    /// Sets [`Journal::is_copy`] again, as the node has moved to a history in which it has not been cleared.
    Distrusted,
    /// Adds a verified voucher for some of the node's copies.
    Voucher(VoucherId, Arc<Voucher>),
    /// Deletes one.
    DropVoucher(VoucherId),
}

/// What a starting node is given of its journal. The entries stay on disk.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs)]
pub struct Journal {
    /// Whether it seems to be a copy, such as a backup, and so may lack votes that the node has cast.
    pub is_copy: bool,
    /// Whether it is known, for this start, to be no backup and no snapshot: its owner has said so, or its key is new.
    pub is_vouched: bool,
    /// If it has been a copy, and a section has cleared it: the last generation of that section's history
    /// that the original can have seen.
    pub cleared_at: Option<Generation>,
    /// None if the steps start from the genesis.
    pub base: Option<Map>,
    pub old_steps: Vec<Arc<Certified>>,
    /// In the order in which they were added.
    pub steps: Vec<Arc<Certified>>,
    pub head: Option<Section>,
    /// In the order in which they were added.
    pub votes: Vec<Logged>,
    pub gaps: BTreeMap<Hash, Position>,
    /// The highest of any stored entry.
    pub position: Option<Position>,
    pub contacts: Vec<Contact>,
    pub routes: Vec<NodeInfo>,
    pub notices: Notices,
    pub abandoned: Abandoned,
    pub vouchers: BTreeMap<VoucherId, Arc<Voucher>>,
}

/// Work for the disk. Each gets exactly one [`DiskResult`], unless the node dies first.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum DiskOp {
    /// Writes all of these or none, after every earlier append, and gives [`Done::Durable`].
    /// It never fails: a driver that cannot write keeps trying, or stops the node.
    Append(Vec<Record>),
    /// Gives [`Done::Entries`]: the entry `last`, its parent and so on, until one is missing or
    /// they pass `max_bytes`. It sees every earlier append.
    ReadEntries { last: Hash, max_bytes: usize },
    /// Gives [`Done::Voucher`]. It too sees every earlier append.
    ReadVoucher(VoucherId),
    /// Stores a verified chunk, in place of any other copy, even one that has been set aside. If
    /// that one's bytes read well, it needs no room. Gives [`Done::Durable`].
    Put { address: Address, chunk: Chunk },
    /// Reads a chunk and checks it against its address. Gives [`Done::Chunk`].
    Get(Address),
    /// The same, and syncs its file, as a receipt or a proof will rest on it.
    GetDurable(Address),
    /// [`Self::Get`] for several small chunks, for which no reader waits. Gives [`Done::Chunks`].
    GetEach(Vec<Address>),
    /// The same for one, but nobody waits for it. A driver may put it off to spare the disk.
    Scrub(Address),
    /// Reads and checks a range of a chunk. Gives [`Done::Slice`].
    GetSlice { address: Address, range: Range<u32> },
    /// Looks for the files of these chunks, without reading them. Gives [`Done::Lengths`].
    Stat(Vec<Address>),
    /// Gives [`Done::Free`].
    Free,
    /// Deletes a chunk, if it is there or has been set aside, and gives [`Done::Durable`].
    Delete(Address),
    /// Moves a copy that could not be read out of the stored chunks. Gives [`Done::Durable`].
    SetAside(Address),
    /// Reads a copy that has been set aside, and checks its bytes against its address, but not
    /// its stamp. Gives [`Done::Chunk`].
    Salvage(Address),
    /// Looks up the stamp with which a chunk was stored, even if its file is gone. Gives [`Done::Stamp`].
    Recall(Address),
}

/// What the disk has done.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum Done {
    /// The write would survive a loss of power.
    Durable,
    Entries(Vec<Entry>),
    Chunk(Chunk),
    /// For each in turn. None if it could not be read.
    Chunks(Vec<Option<Chunk>>),
    Slice(Slice),
    Stamp(Stamp),
    Voucher(Box<Voucher>),
    /// For each chunk in turn, its length as its file's size gives it. None if there is no file.
    Lengths(Vec<Option<u32>>),
    /// The bytes of chunks that the disk could still take, whatever the node's capacity.
    Free(u64),
}

/// Why the disk could not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum DiskError {
    #[error("there is no such chunk")]
    Missing,
    #[error("the stored chunk is damaged")]
    Corrupt,
    #[error("the disk is full")]
    Full,
    #[error("the disk failed")]
    Failed,
    #[error("the chunk's old file cannot be replaced, though the disk takes other files")]
    Blocked,
    #[error("the copy reads well, but cannot be synced")]
    Unsynced,
}

/// How work on the disk ended. Work on chunks ends in any order.
pub type DiskResult = Result<Done, DiskError>;
