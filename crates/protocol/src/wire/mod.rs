//! Everything that travels between two parties.
//!
//! The transport authenticates both keys and makes sure that they mean the same network and
//! protocol. It may lose, delay, reorder and repeat messages.
//!
//! Every message says which generation its sender knows, and **whoever is behind pulls**, with
//! [`Request::Map`]. So a correction never echoes a payload and never causes another one.

pub mod custody;
mod reads;
mod repeats;
mod short;
mod verified;
mod versions;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use reads::{Class, ClassedRead, Left, Metered, ReadAnswer};
pub use repeats::{Repeats, Sending};
pub use short::Short;
pub use verified::{Verified, verify_ahead};
pub use versions::Versioned;

use crate::chunk::{BadChunk, Chunk, Slice};
use crate::contact::NodeInfo;
use crate::crypto::Statement;
use crate::history::{
    Candidate, Certified, Entry, Equivocation, Generation, Invalid, Join, MemberRequest,
    Observation, Report, Slot, Summons, Term, Tip,
};
use crate::map::Correction;
use crate::names::{Name, StampedVersion};
use crate::notice::Swap;
use crate::{Address, Contact, Hash, Params, PublicKey, Signature, Zone, codec, consensus};

/// The largest encoded message that carries no chunk.
pub const MAX_CONTROL_BYTES: usize = 512 * 1024;

/// The most entries in a [`Response::Forked`]. One proves a fork, but the root may have cleared some.
pub const MAX_CONFLICTS: usize = 4;

/// The most versions in a [`Response::VersionAges`]: a minute of the busiest name.
pub const MAX_AGES: usize = 64;

/// As many of the first `items` as fit a message that has `others` bytes of other content.
pub(crate) fn fitting<T: Serialize>(mut items: Vec<T>, others: usize) -> Vec<T> {
    /// More than a tip, the kind of message and the length of a list take.
    const FRAMING_BYTES: usize = 256;
    let mut bytes = FRAMING_BYTES + others;
    let fit = items.iter().take_while(|item| {
        bytes += codec::encoded_len(item);
        bytes <= MAX_CONTROL_BYTES
    });
    items.truncate(fit.count());
    items
}

/// The largest encoded message of all.
pub fn max_message_bytes(params: &Params) -> usize {
    // A slice adds 0.4% in hashes, and the rest of the message is a few hundred bytes.
    MAX_CONTROL_BYTES.max(params.chunk_bytes() + params.chunk_bytes() / 64 + 4096)
}

/// How long the transport tries to send a note of so many `bytes`. By then a short one is out of date,
/// and its sender has repeated it if it mattered.
pub fn note_timeout(bytes: usize) -> Duration {
    /// A draft's share of an uplink of 1 Mbit/s, on which it goes to all elders at once. If it were
    /// given up sooner, it would never arrive, however often it was sent.
    const BYTES_PER_SECOND: u32 = 5000;
    Duration::from_secs(5) + Duration::from_secs(bytes as u64) / BYTES_PER_SECOND
}

/// The order on a busy link, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// Votes and probes. They never wait for a transfer limit.
    Agreement,
    /// Readers and writers.
    Reader,
    /// Chunks that are short of five copies. Readers may slow these, but never starve them.
    Urgent,
    /// Spares, newcomers' shares and old history.
    Spare,
    /// Challenges.
    Scrub,
}

/// A request, which gets one [`Reply`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// The section that the caller takes the callee to be in, as far as the caller knows it.
    pub known: Tip,
    /// What it wants.
    pub request: Request,
}

/// The answer to a [`Call`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// The callee's own section when it answered.
    pub tip: Tip,
    /// What it says.
    pub response: Response,
}

/// A one-way message between members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// The sender's own section.
    pub tip: Tip,
    /// What it says.
    pub body: NoteBody,
}

impl Note {
    /// The note in full, if it has a [`Short`] form of `term`.
    pub fn lengthened(&self, term: &Term) -> Option<Self> {
        let NoteBody::Consensus(message) = &self.body else { return None };
        Some(Self { tip: self.tip, body: NoteBody::Consensus(message.lengthened(term)?) })
    }
}

/// What can be asked of a node. Any request may be answered with [`Response::Refused`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Request {
    /// Are you there? Gives [`Response::Pong`].
    Ping,
    /// The section of `address`, with the steps of its proof after generation `since`.
    /// Gives [`Response::Map`] or [`Response::Forked`], or [`Response::Nodes`] from a node of another section.
    Map { address: Address, since: Generation },
    /// A few members whose addresses are close to this one. Gives [`Response::Nodes`].
    FindNode(Address),
    /// The entry with this hash and those before it, until they pass `max_bytes` or the node's
    /// own limit. Gives [`Response::Entries`].
    Entries { last: Hash, max_bytes: u32 },
    /// The split that filled this slot, for a member whose own child may not have heard of it.
    /// Gives [`Response::Entries`].
    Split(Slot),
    /// A member's contacts for its section. Gives the newer ones, in [`Response::Contacts`].
    Contacts(Vec<Contact>),
    /// Asks an elder for admission. Gives [`Response::Noted`].
    Join(Box<(Join, Contact)>),
    /// A starting elder asks another for its own latest votes. Gives [`Response::OwnVotes`].
    OwnVotes,
    /// Asks an elder to sign a [`Confirmation`] of its generation. Gives [`Response::Confirmed`].
    Confirm { nonce: Hash },
    /// A whole chunk or a range of it.
    /// Gives [`Response::Whole`], [`Response::Slice`] or [`Response::Absent`].
    Read { address: Address, range: Option<Range<u32>> },
    /// Stores a chunk durably, and gives [`Response::Receipt`]. Without the chunk, it asks for a
    /// receipt for a sound copy that is there already, and gives [`Response::Lacks`] if there is
    /// none. It is a publisher's write whoever sends it.
    Write { address: Address, nonce: Hash, chunk: Option<Chunk> },
    /// Repair, and counting copies. Gives [`Response::Custody`].
    Custody(custody::Request),
    /// Would this node be an adult of its section, if that were re-founded? Gives [`Response::ConsentStatus`].
    Consent,
    /// Delivers a re-founding, with its members' contacts. Gives [`Response::Noted`], whose tip
    /// shows a member if it was accepted.
    Refound { entry: Entry, contacts: Vec<Contact> },
    /// The caller's side of a swap. The transport gives its own, in [`Response::Notices`].
    Notices(Box<Swap>),
    /// Passes a request on to another member of the node's section, whom the caller cannot reach
    /// or who refuses it. Gives that member's reply, with that member's tip.
    Forward { to: PublicKey, request: Forwarded },
    /// Asks an elder to make this its name's newest version. Gives [`Response::Noted`].
    Publish(Box<StampedVersion>),
    /// The same for a version that a re-founding has undone, and whose number it has closed.
    BringBack(Box<StampedVersion>),
    /// For how long has the node had this collection's last versions? Gives [`Response::VersionAges`]. From protocol 6.
    VersionAges(Name),
    /// A member asks for a packet from a new port to its own signed socket. Gives [`Response::Knocked`]. From protocol 6.
    Knock,
    /// A [`Self::Consent`] whose answer has the consent itself, and not only an offer, if the summons still holds.
    /// From protocol 6.
    ConsentTo(Summons),
    /// A [`Self::Read`] that says whom it is for. A node with a monthly limit gives [`Response::Metered`].
    /// From protocol 6.
    ReadAs(ClassedRead),
}

/// The requests that a node passes on. Their answers are signed, or count for nothing, so it need not be trusted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
#[allow(
    clippy::large_enum_variant,
    reason = "it has the shape and size of the request that it becomes"
)]
pub enum Forwarded {
    /// A [`Request::Confirm`], to an elder.
    Confirm { nonce: Hash },
    /// A [`Request::Write`], to a holder of the chunk.
    Write { address: Address, nonce: Hash, chunk: Option<Chunk> },
    /// A [`Request::Publish`], to an elder.
    Publish(Box<StampedVersion>),
}

impl Forwarded {
    /// The length of the chunk that it carries, or 0.
    pub fn chunk_bytes(&self) -> usize {
        if let Self::Write { chunk: Some(chunk), .. } = self { chunk.bytes.len() } else { 0 }
    }

    /// How long its answer may take over one hop.
    pub(crate) fn timeout(&self) -> Duration {
        /// An elder that has precommitted answers after the decision, which may take a failed round.
        const CONFIRM: Duration = Duration::from_secs(3);
        /// For a new connection.
        const PUBLISH: Duration = Duration::from_secs(5);
        /// For a new connection and a slow disk.
        const WRITE: Duration = Duration::from_secs(8);
        /// A transfer's share of a home uplink on which 20 chunks go to five holders each.
        const BYTES_PER_SECOND: u32 = 25_000;
        match self {
            Self::Confirm { .. } => CONFIRM,
            Self::Publish(_) => PUBLISH,
            Self::Write { .. } => {
                WRITE + Duration::from_secs(self.chunk_bytes() as u64) / BYTES_PER_SECOND
            }
        }
    }
}

impl From<Forwarded> for Request {
    fn from(request: Forwarded) -> Self {
        match request {
            Forwarded::Confirm { nonce } => Self::Confirm { nonce },
            Forwarded::Write { address, nonce, chunk } => Self::Write { address, nonce, chunk },
            Forwarded::Publish(stamped) => Self::Publish(stamped),
        }
    }
}

impl Request {
    /// Where this request and its reply stand on the link.
    pub fn priority(&self) -> Priority {
        match self {
            Self::Ping | Self::OwnVotes | Self::Confirm { .. } | Self::Join(_) => {
                Priority::Agreement
            }
            Self::Notices(swap) if swap.pulls || swap.gives != Default::default() => {
                Priority::Reader
            }
            Self::Notices(_) => Priority::Agreement,
            Self::Map { .. } | Self::Split(_) | Self::FindNode(_) | Self::Contacts(_) => {
                Priority::Reader
            }
            Self::Read { .. } | Self::ReadAs(_) | Self::Write { .. } => Priority::Reader,
            Self::Consent | Self::ConsentTo(_) | Self::Refound { .. } | Self::Knock => {
                Priority::Reader
            }
            Self::Publish(_) | Self::BringBack(_) | Self::VersionAges(_) => Priority::Reader,
            Self::Entries { .. } => Priority::Spare,
            Self::Custody(request) => request.priority(),
            Self::Forward { request: Forwarded::Confirm { .. }, .. } => Priority::Agreement,
            Self::Forward { .. } => Priority::Reader,
        }
    }
}

/// What a node answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Response {
    /// With a digest of the node's contacts for its section, so that members notice a difference.
    Pong {
        contacts: u64,
        /// Whether it is still fetching entries that it has skipped.
        filling: bool,
    },
    Map(Correction),
    Nodes(Vec<NodeInfo>),
    /// Newest first, each the parent of the one before. Empty if the node lacks the entry.
    Entries(Vec<Entry>),
    Contacts(Vec<Contact>),
    /// The request will be considered. Only the history says whether it was granted.
    Noted,
    /// What the elder holds of the caller's votes for the entry after the reply's tip.
    /// An honest one has five messages at most, and then a [`consensus::Message::Restored`] if its journal is a copy.
    OwnVotes(
        #[serde(deserialize_with = "crate::codec::at_most::<32, _, _>")] Vec<consensus::Message>,
    ),
    /// The elder's signature on a [`Confirmation`] of the generation in the reply's tip.
    Confirmed(Signature),
    Whole(Bytes),
    Slice(Slice),
    /// The node has no copy. That says nothing of other nodes.
    Absent,
    /// The node's signature on a [`Receipt`].
    Receipt(Signature),
    /// The node can give no receipt without being sent the chunk.
    Lacks {
        /// What it would take from publishers now, counted as [`footprint`](crate::chunk::footprint)
        /// counts. Nothing is reserved.
        room: u64,
        /// Whether there will soon be more, as it is deleting extra copies or shrinking its radius.
        makes_room: bool,
        /// Whether it had room until adults went away, who may still return or just have.
        in_outage: bool,
    },
    Custody(custody::Response),
    Refused(Refusal),
    Notices(Box<Swap>),
    ConsentStatus(ConsentStatus),
    /// Never travels: a client's driver puts it in the place of a [`Self::Whole`] or [`Self::Slice`].
    Verified(Box<Verified>),
    /// A [`Self::Map`] from a node that has a fork alarm for its section.
    Forked {
        correction: Correction,
        /// Certified entries that conflict with the correction's history, for [`Map::take_conflict`](crate::map::Map::take_conflict).
        #[serde(deserialize_with = "crate::codec::at_most::<MAX_CONFLICTS, _, _>")]
        conflicts: Vec<Arc<Certified>>,
    },
    VersionAges(
        #[serde(deserialize_with = "crate::codec::at_most::<MAX_AGES, _, _>")] Vec<VersionAge>,
    ),
    /// Where the node has knocked, and whether anything has answered there.
    Knocked {
        socket: SocketAddr,
        is_answered: bool,
    },
    Metered(Metered),
    /// In the place of [`Self::Lacks`], if the node's allowance has less than a whole chunk for the caller in this hour.
    Rationed {
        /// What it would still take from the caller.
        room: u64,
    },
}

/// A node's word that a version was decided at least this long ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionAge {
    /// The version.
    pub number: u64,
    /// By the node's monotonic clock.
    pub age: Duration,
}

/// What a node says to a re-founding after the generation in its reply's tip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ConsentStatus {
    /// A quorum of elders has just answered it.
    HasQuorum,
    /// It will consent if no quorum answers it for this much longer.
    Waits { seconds: u64 },
    /// It consents or offers to, and can be reached like this.
    Consents(Box<(Candidate, Contact)>),
}

/// Why a node will not do what was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refusal {
    #[error("the node is still catching up")]
    Starting,
    #[error("the node is busy")]
    Busy,
    #[error("the node is not responsible for this")]
    NotResponsible,
    #[error("only members of the section may ask this")]
    Stranger,
    #[error("the node's disk is full")]
    Full,
    #[error("the node has no copy, and takes none as it is full or leaving")]
    TakesNoCopies,
    #[error("the node's disk has failed")]
    DiskFailed,
    #[error("the request makes no sense")]
    Nonsense,
    #[error(transparent)]
    Chunk(BadChunk),
    #[error(transparent)]
    Invalid(Invalid),
    #[error("the node's packets come from zone {0}")]
    Zone(Zone),
    #[error("this address has left and come back too often, and must wait")]
    TooSoon,
    #[error("the node has passed the request on, and got no sound answer")]
    NoAnswer,
    #[error("the chunk has been taken down")]
    Purged,
    #[error("the node has no copy, but knows that the chunk was saved")]
    LookFurther,
    /// It would have answered a stranger's read or check, and has more after so long. From protocol 6.
    #[error("the node's monthly allowance of traffic has no more for this caller now")]
    Allowance { seconds: u32 },
}

/// What members tell each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum NoteBody {
    /// Only the note's tip: the receiver has shown that it is behind. Never answered.
    Ahead,
    /// Between elders: deciding the entry after the note's tip.
    Consensus(consensus::Message),
    /// Between elders: the sender's observations, for the slot after the note's tip.
    Report(Report),
    /// To elders: an elder-to-be's signature on [`Ready`](crate::history::Ready) for that slot.
    Ready((Address, Signature)),
    /// To elders: what the sender asks for itself.
    MemberRequest(MemberRequest),
    /// To elders: these members do not answer the sender.
    Suspect(Vec<Address>),
    /// To elders: evidence for a ban.
    Equivocation(Box<Equivocation>),
    /// To the elders of the other side: the sender's section has prepared to merge, or has sealed.
    Merge,
    /// To members: the next entry, with the contacts of those that it admits.
    Decided { entry: Entry, contacts: Vec<Contact> },
    /// To members: the sender has moved, or another of whom they gave an old contact.
    Moved(Contact),
    /// To elders: the sender will ask to leave once others have its chunks.
    Leaving,
    /// To a section that may have merged without it: the re-founding of one of its parts.
    Refounded(Arc<Certified>),
    /// To whoever probes the sender, or answers its probe: a lookup at the sender shows a fork.
    Forked,
    /// Between elders: a collector may hold a report with these accusations, by which its signer no longer
    /// stands. From protocol 6.
    Withdrawn(BTreeSet<Observation>),
}

/// A holder's statement that it has a chunk on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The chunk.
    pub address: Address,
    /// The writer's, fresh for each write.
    pub nonce: Hash,
}

impl Statement for Receipt {
    const PURPOSE: &'static str = "receipt";
}

/// An elder's statement that it is at the slot's parent and has precommitted no value after it.
///
/// Any certificate for the next entry would share an honest signer with a quorum of these. So a
/// quorum proves that the generation was current at some moment after the nonce was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// The slot after the confirmed generation.
    pub slot: Slot,
    /// The asker's.
    pub nonce: Hash,
}

impl Statement for Confirmation {
    const PURPOSE: &'static str = "confirmation";
}
