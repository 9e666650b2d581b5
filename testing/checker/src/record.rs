//! What happened in a run: a file of [`Event`]s that only grows, and holds no verdict.

pub mod names;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use sectionstore_protocol::history::Entry;
use sectionstore_protocol::wire::Receipt;
use sectionstore_protocol::{Address, Genesis, Hash, Prefix, PublicKey, Signature};
use serde::{Deserialize, Serialize};

/// Milliseconds since 1970 on the checker's clock. The nodes' own clocks are never used.
pub type Millis = u64;

/// The checker's clock.
pub fn now() -> Millis {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as Millis)
}

/// Two times between which something happened.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Span {
    pub start: Millis,
    pub end: Millis,
}

impl Span {
    /// From `start` until now.
    pub fn since(start: Millis) -> Self {
        Self { start, end: now() }
    }
}

/// One observation.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Event {
    /// With `must_reshape`, the run is worthless unless sections split, merge and hand over.
    Network {
        genesis: Genesis,
        must_reshape: bool,
    },
    Write(Written),
    Read(Read),
    Accepted(Accepted),
    /// An entry in full, from any node.
    Entry(Entry),
    Fault(Fault),
    /// The fault with this id was undone.
    Undone(u64, Span),
    /// A node that runs the liars' binary has logged a lie.
    Lied(Address),
    /// A node, or a part of the checker, has failed by itself.
    Crashed {
        who: String,
        at: Millis,
        how: String,
    },
    Census(Census),
    /// The run has come to its end. Entries that were accepted after this time were not fetched.
    End(Millis),
    /// From before the first write, this liar proves no chunk.
    Withholds(Address),
    /// This liar may prove chunks, but is no holder that a reader can rely on.
    Unreliable(Address),
    /// A phase of a fleet's plan.
    Phase(String, Span),
    Usage(Usage),
    /// A node that asked to leave has ended by itself, and its disk is gone with it.
    Departed(Address),
    /// The nodes that a fleet's plan gives to each of its shares.
    Shares(Vec<BTreeSet<Address>>),
    /// The last event in the record of this share.
    Finished(usize),
    /// The user's word that the machine of this share was lost.
    Lost(usize),
    /// The storms are over. What follows is judged too, but does not make up for idle storms.
    Trials(Millis),
    Holdings(Holdings),
    Changed(names::Changed),
    Fetched(names::Fetched),
    Notice(Notice),
    Given(Given),
    /// The fault with this id has hit a relay too, and so perhaps the path between any two nodes.
    HitRelay(u64),
    /// The lab has stopped and started these nodes in order to set the run up, and not as a fault.
    Restarted(BTreeSet<Address>, Span),
}

/// Where the record's copy of an entry came from. Nodes may have different certificates for one entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Given {
    pub entry: Hash,
    pub by: Address,
    pub at: Millis,
}

/// What the steward has ordered for the chunk of `seed`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Notice {
    pub seed: u64,
    pub order: Order,
    /// From the first try at the command until one succeeded.
    pub span: Span,
}

/// What a notice orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Readers are refused the chunk.
    Withdraw,
    /// They get it again.
    Undo,
    /// Nodes delete it.
    Purge,
    /// The only grant under which it will be written is revoked.
    Revoke,
}

/// How the names of a running node's chunk files have changed since the last look. A fleet looks
/// every second, and a storm just before each fault that destroys copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Holdings {
    pub node: Address,
    pub at: Millis,
    pub gained: Vec<Address>,
    pub lost: Vec<Address>,
}

/// What some processes of one machine have used.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Usage {
    /// "Adult", "Elder", "Gateway" and so on.
    pub who: String,
    pub span: Span,
    pub processes: usize,
    /// Each summed over them. A counter is given as its growth in each second.
    pub sums: BTreeMap<String, f64>,
}

/// A write of the chunk that `seed` makes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Written {
    pub seed: u64,
    pub span: Span,
    /// The last try in a healed network, which must succeed.
    pub due: bool,
    /// After an error, the write may have been applied all the same.
    pub outcome: Result<Acknowledgment, String>,
}

/// How a writer learnt that its chunk is saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Acknowledgment {
    /// From the library.
    Proof(Box<Proof>),
    /// From the gateway or from `put`, which show no proof.
    Link,
    /// From the library, in a bulk load that keeps only a sample of its proofs.
    Bulk,
    /// None: the lab has put its files straight on the disks of its closest nodes.
    Planted,
}

/// The library's proof, without the section: the judge works that out from the history.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Proof {
    pub receipt: Receipt,
    pub holders: BTreeMap<Address, Signature>,
    /// The entry that made the confirmed generation, and which of its sections is meant.
    pub head: (Hash, Prefix),
    pub covers: Vec<Hash>,
    pub elders: BTreeMap<u8, Signature>,
}

/// A read of the chunk that `seed` makes, which may never have been written.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Read {
    pub seed: u64,
    /// The chunks that follow it, in a file of several.
    pub rest: Vec<u64>,
    pub range: Option<Range<u32>>,
    pub by_gateway: bool,
    pub span: Span,
    /// The last try after the faults, which must succeed.
    pub due: bool,
    pub answer: Answer,
}

impl Read {
    /// The seeds of all its chunks.
    pub fn seeds(&self) -> impl Iterator<Item = u64> {
        [self.seed].into_iter().chain(self.rest.iter().copied())
    }
}

/// What a reader got.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Answer {
    /// With `cut`, these came and then an explicit error.
    Bytes {
        hash: Address,
        length: usize,
        cut: bool,
    },
    NotFound,
    Error(String),
    TakenDown,
}

/// A node has logged that it accepted an entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Accepted {
    pub node: Address,
    pub prefix: Prefix,
    pub generation: u64,
    pub hash: Hash,
    pub members: usize,
    /// From the last look at the log that lacked the line, to the first that had it.
    pub span: Span,
}

/// Something done to nodes. It is in force from the end of `span` until it is undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Fault {
    pub id: u64,
    pub kind: Kind,
    /// Its victims, or one side of a partition.
    pub nodes: BTreeSet<Address>,
    /// The chunks whose files it damaged.
    pub chunks: BTreeSet<Address>,
    pub span: Span,
}

/// What a fault does.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
pub enum Kind {
    /// A few nodes are killed, and come back with their disks
    Kill,
    /// A few nodes are stopped, and go on later
    Pause,
    /// A node comes back with a disk from earlier
    OldDisk,
    /// Up to three neighbours come back with empty disks
    EmptyDisk,
    /// A node is killed for good, and a new one joins
    Replace,
    /// So many new nodes join one section that it can split
    Join,
    /// So many leave one section that it must merge, and come back later
    Leave,
    /// A whole zone is killed, and comes back
    Zone,
    /// A whole section is killed, and comes back
    Blackout,
    /// More than f of a section's elders are killed, and come back
    LostQuorum,
    /// Some of a node's chunk files get a wrong byte, or lose their ends
    Corruption,
    /// Some nodes and clients are cut off from the rest
    Partition,
    /// The same, in one direction only
    OneWay,
    /// Packets to and from some nodes are lost
    Loss,
    /// Packets to some nodes come late, out of order, and some of them twice
    Delay,
    /// Wall clocks jump by seconds or years, either way
    Clock,
    /// The disks of some neighbours have no free byte
    FullDisk,
    /// Each sync and each opening of a file takes long
    SlowDisk,
    /// No sync returns
    StalledDisk,
    /// Nodes run the liars' binary from now on
    #[value(skip)]
    Liar,
    /// Done from outside, on separate machines: a power cut, a partition
    #[value(skip)]
    Outside,
    /// A node is off for the night, which lasts beyond the calm
    #[value(skip)]
    Night,
    /// More than f of a section's elders are killed, and come back only after its re-founding
    #[value(skip)]
    Refounding,
}

/// The disks of one machine's running nodes, after the faults have stopped.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Census {
    /// Censuses of one round, from several machines, are judged together.
    pub round: u32,
    pub span: Span,
    pub disks: BTreeMap<Address, Disk>,
}

/// The chunk files of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Disk {
    pub key: PublicKey,
    /// The most that the node says it may store.
    pub capacity: Option<u64>,
    /// The bytes of the blocks that the files take.
    pub used: u64,
    /// Those whose bytes hash to their names.
    pub sound: BTreeSet<Address>,
    pub damaged: BTreeSet<Address>,
}

/// The events in a record's file. A share's may break off anywhere, as the judge looks for its end.
pub fn read(path: &Path) -> Result<Vec<Event>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
    let (mut rest, mut events) = (bytes.as_slice(), Vec::new());
    while !rest.is_empty() {
        let is_a_share = matches!(events.first(), Some(Event::Shares(_)));
        let event;
        (event, rest) = match postcard::take_from_bytes(rest) {
            Err(postcard::Error::DeserializeUnexpectedEnd) if is_a_share => break,
            next => {
                next.with_context(|| format!("{path:?} is broken after {} events", events.len()))?
            }
        };
        events.push(event);
    }
    Ok(events)
}
