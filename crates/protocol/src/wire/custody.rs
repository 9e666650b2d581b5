//! What nodes ask each other about their chunks.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Priority;
use crate::chunk::{Chunk, Slice};
use crate::history::Join;
use crate::voucher::Voucher;
use crate::{Address, Hash, Params, Prefix, Release, Share, Stamp};

/// The most addresses in one message: 70 KB, which takes a slow link a few seconds.
pub const PAGE: usize = 2048;
/// The most chunks in a [`Response::Brought`], which is then as long.
pub const MAX_BROUGHT: usize = PAGE / 2;
/// The time to allow for each address in a list, which may get a kilobyte a second of a slow
/// and busy link.
pub(crate) const TIME_TO_LIST: Duration = Duration::from_millis(40);
/// How long a [`Request::Fetch`] may wait for its source's link, before it is refused as busy.
pub(crate) const LONGEST_HOLD: Duration = Duration::from_secs(3);
/// The longest range that a node proves.
pub const MAX_PROOF_BYTES: u32 = 16 * 1024;
/// The most chunks that travel with the first in a [`Response::Chunks`].
pub const MAX_COMPANIONS: usize = 15;

/// The most bytes of chunks in a [`Response::Chunks`]: a quarter of a full chunk, and well within a message.
pub fn bundle_bytes(params: &Params) -> u32 {
    (params.chunk_bytes() / 4).min(super::MAX_CONTROL_BYTES / 2) as u32
}

/// A question about chunks. Offers, complaints and questions about a share are heard only from
/// members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Request {
    /// The node's chunks under `prefix` whose addresses are greater than `after`.
    /// Gives [`Response::List`].
    List { prefix: Prefix, after: Option<Address> },
    /// A range of a chunk, as proof of a copy. Gives [`Response::Proof`] or [`Response::Missing`].
    /// A node that is leaving refuses it, so that nobody counts on its copy.
    Prove { address: Address, range: Range<u32> },
    /// Digests of the node's chunks in `share` under `prefix`, and the caller's suspicions about
    /// other members. Gives [`Response::Digests`].
    Compare { share: Share, prefix: Prefix, salt: Hash, suspicions: Vec<Suspicion> },
    /// Like [`Request::List`], within `share`.
    ListShare { share: Share, prefix: Prefix, after: Option<Address> },
    /// A chunk with its stamp. Gives [`Response::Chunk`] or [`Response::Missing`].
    Fetch { address: Address, need: Need },
    /// The caller has just stored these chunks. Gives [`Response::Noted`].
    Offer { chunks: Vec<(Address, u32)> },
    /// Hands over a chunk that the node should have and lacks. Gives [`Response::Noted`] once it is
    /// on disk. From a node it also takes a chunk that is just outside its share, as a leaver may have
    /// caught those ahead of it lying.
    ///
    /// It may use the room that is kept for repair only if it comes from a member, or from one whose
    /// `join` shows an invite. Under a revoked grant, that invite must be live. A chunk that the callee
    /// knows of, and can get from no neighbour, is taken from anyone.
    Store { address: Address, chunk: Box<Chunk>, join: Option<Box<Join>> },
    /// To an elder: this holder will not store this chunk. Gives [`Response::Noted`].
    Complain { holder: Address, chunk: Address },
    /// Which of these chunks, up to [`PAGE`], does the node have? It looks for each one's file
    /// and checks its length, but reads none. Gives [`Response::Held`].
    Has { chunks: Vec<Address> },
    /// What does the node have, and lack? Gives [`Response::Stock`].
    Stock,
    /// Under whose grant was this copy stored? The node first checks all of it, which audits rely on. Gives [`Response::Stamp`] or [`Response::Missing`].
    Stamp { address: Address },
    /// The chunks of which the node has lost its copy, even if it keeps them no longer. It remembers them
    /// across restarts, and leaves out those that are withdrawn. Gives [`Response::List`].
    Lost { after: Option<Address> },
    /// Which of these chunks, up to [`PAGE`], does the node know of and lack, with no neighbour to
    /// get them from? It takes those from anyone. Gives [`Response::Held`].
    Misses { chunks: Vec<Address> },
    /// The stamp of a chunk that [`Request::Lost`] lists, which shows that the node has not made it up.
    /// Gives [`Response::Stamp`] or [`Response::Missing`].
    LostStamp { address: Address },
    /// Asks for the node's signed word for those of these chunks, up to [`MAX_VOUCHED`](crate::voucher::MAX_VOUCHED),
    /// that it has as a holder. Only members may. Gives [`Response::Voucher`] or [`Response::Missing`].
    Vouch { chunks: Vec<Address> },
    /// Like [`Request::Store`], for a chunk that was refused as revoked. It is taken from anyone if the
    /// voucher names it, the signer's invite is live, and the callee can get it from no neighbour.
    StoreVouched { address: Address, chunk: Box<Chunk>, voucher: Box<Voucher> },
    /// Who has brought the latest chunks that the node has taken under a revoked grant, and that it knew of
    /// fewer than four copies of? Gives [`Response::Brought`].
    Bringers,
    /// A [`Request::Fetch`] of `address` for a spare, who would take these small chunks too. A member may get
    /// [`Response::Chunks`] in the place of [`Response::Chunk`]. From protocol 6.
    FetchSpares {
        address: Address,
        #[serde(deserialize_with = "crate::codec::at_most::<MAX_COMPANIONS, _, _>")]
        more: Vec<Address>,
    },
}

/// Why a chunk is fetched, the most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    /// For a holder.
    Urgent {
        /// The copies that it knows of.
        copies: u8,
    },
    /// For a spare or a newcomer.
    Spare,
    /// For a spare that newcomers are about to displace.
    Passing,
}

impl Request {
    /// The chunk that it fetches, or the first of them, and why.
    pub fn fetch(&self) -> Option<(Address, Need)> {
        match *self {
            Self::Fetch { address, need } => Some((address, need)),
            Self::FetchSpares { address, .. } => Some((address, Need::Spare)),
            _ => None,
        }
    }

    /// Where this request and its reply stand on the link.
    pub fn priority(&self) -> Priority {
        match self {
            // These are tiny, and repair waits for them.
            Self::Compare { .. } | Self::Complain { .. } => Priority::Reader,
            // A node that is slow to answer this is shown as silent.
            Self::Stock => Priority::Reader,
            Self::ListShare { .. } | Self::Offer { .. } | Self::Has { .. } => Priority::Urgent,
            Self::Misses { .. } | Self::StoreVouched { .. } => Priority::Urgent,
            Self::Fetch { need: Need::Urgent { .. }, .. } | Self::Store { .. } => Priority::Urgent,
            Self::Fetch { .. } | Self::List { .. } | Self::Lost { .. } => Priority::Spare,
            Self::FetchSpares { .. } => Priority::Spare,
            Self::Prove { .. } | Self::Stamp { .. } | Self::LostStamp { .. } => Priority::Scrub,
            Self::Vouch { .. } | Self::Bringers => Priority::Scrub,
        }
    }
}

impl From<Request> for super::Request {
    fn from(request: Request) -> Self {
        Self::Custody(request)
    }
}

/// The answers to [`Request`]s.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Response {
    /// Up to [`PAGE`] addresses in rising order, each with its chunk's length. If there are
    /// `more`, ask again after the last.
    List {
        chunks: Vec<(Address, u32)>,
        more: bool,
    },
    /// Check it with [`Slice::verify`].
    Proof(Slice),
    /// The node has no sound copy.
    Missing,
    /// One for each sixteenth of the prefix, in order; none where the node has nothing.
    Digests {
        #[serde(deserialize_with = "crate::codec::at_most::<16, _, _>")]
        parts: Vec<Option<Digest>>,
        full: bool,
        leaving: bool,
    },
    Chunk(Box<Chunk>),
    Noted {
        full: bool,
        /// What it would take from publishers, once it has deleted what it may.
        room: u64,
    },
    /// One answer for each chunk, in the order of the question.
    Held(Vec<bool>),
    /// The node's own word, which is only for people to look at.
    Stock(Stats),
    Stamp(Box<Stamp>),
    Voucher(Box<Voucher>),
    /// Each chunk with the member that it came from. It is the node's own word.
    Brought(
        #[serde(deserialize_with = "crate::codec::at_most::<MAX_BROUGHT, _, _>")]
        Vec<(Address, Address)>,
    ),
    /// The chunk that a [`Request::FetchSpares`] asks for, and any of the others, within [`bundle_bytes`].
    /// From protocol 6.
    Chunks {
        first: Box<Chunk>,
        #[serde(deserialize_with = "crate::codec::at_most::<MAX_COMPANIONS, _, _>")]
        more: Vec<(Address, Chunk)>,
    },
}

impl From<Response> for super::Response {
    fn from(response: Response) -> Self {
        Self::Custody(response)
    }
}

/// Stands for a set of addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    count: u32,
    hash: [u8; 16],
}

impl Digest {
    /// The asker draws the salt, so nobody can prepare chunks whose digests collide.
    pub(crate) fn of(salt: &Hash, sorted: impl Iterator<Item = Address>) -> Option<Self> {
        let addresses: Vec<_> = sorted.map(|address| address.0).collect();
        (!addresses.is_empty()).then(|| Self {
            count: addresses.len() as u32,
            hash: blake3::keyed_hash(&salt.0, addresses.as_flattened()).as_bytes().as_chunks().0[0],
        })
    }

    pub(crate) fn count(digest: Option<Self>) -> u32 {
        digest.map_or(0, |digest| digest.count)
    }
}

/// A member that the sender finds unusable. It is only a reason to look for oneself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// Who.
    pub member: Address,
    /// A chunk that it claims and cannot prove, if that is the reason.
    pub chunk: Option<Address>,
}

/// Counters for status pages and measurements. Totals count from the node's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// What the node runs.
    pub release: Release,
    /// Chunks on disk.
    pub chunks: u64,
    /// The bytes that they take up there, with those of the copies that are set aside.
    pub bytes: u64,
    /// The bytes that it may use: what its owner allows, as far as its disk has them.
    pub capacity: Option<u64>,
    /// The bytes of the copies that the section plans for it to have, whether it has them yet or not.
    pub needed: u64,
    /// Chunks that the node wants and lacks.
    pub wanted: u64,
    /// Those of them that are short of five copies.
    pub short: u64,
    /// Chunks that repair has brought here.
    pub fetched_chunks: u64,
    /// Their bytes.
    pub fetched_bytes: u64,
    /// Copies deleted after five adults ahead of this node proved theirs.
    pub deleted: u64,
    /// Copies found damaged or gone.
    pub damaged: u64,
    /// Those of them that are set aside, and have not been replaced yet.
    pub set_aside: u64,
    /// Whether it has no room for some chunk that it should have as a holder, or in the place of one.
    pub lacks_room: bool,
}
