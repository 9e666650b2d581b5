//! What a publisher and a gateway send each other, in the bodies of `POST /upload`.
//!
//! A *frame* is a length in four bytes, big end first, and a value in the protocol's encoding. A request is a
//! framed [`Head`], and then a framed stamp and the bare bytes of each chunk that has a length there. A response
//! is a series of framed [`Answer`]s. It may leave chunks out, which are then asked for again.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use sectionstore_protocol::client::{Confirmed, WriteProof};
use sectionstore_protocol::{Address, Grant, Hash, Network, Signature, Stamp, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

/// The `Content-Type` of both bodies. Another format would get another.
pub const MEDIA_TYPE: &str = "application/vnd.sectionstore.chunks.1";
/// The header in which each response has the gateway's current [`Batch::challenge`].
pub const CHALLENGE: &str = "sectionstore-challenge";
/// The most chunks in one request.
pub const MAX_CHUNKS: usize = 256;
/// The longest [`Head`], and so all that a stranger can make a gateway hold.
pub const MAX_HEAD_BYTES: usize = 12 << 10;

/// The chunks that a publisher wants proofs for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The gateway's. It takes each nonce once with it, so a request that was overheard is of no use.
    pub challenge: u64,
    /// The publisher's, which holders are to sign. Each request has a new one.
    pub nonce: Hash,
    /// Each with its length, if its bytes follow.
    pub chunks: Vec<(Address, Option<u32>)>,
}

/// A [`Batch`], and the proof that the holder of a grant has asked for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// What is asked for.
    pub batch: Batch,
    /// A stamp on its hash. The chunks' own stamps prove nothing of the sender, as anyone can copy them.
    pub pass: Stamp,
}

impl Batch {
    /// Adds the pass.
    pub fn sign(self, network: &Network, grant: &Grant) -> Head {
        Head { pass: grant.stamp(network, self.subject()), batch: self }
    }

    /// No chunk has this address, so no challenge can make the pass a stamp for one.
    fn subject(&self) -> Address {
        Address(Hash::of("batch", self).0)
    }
}

impl Head {
    /// Whether a publisher of this network has signed it. The grant may have been revoked since.
    pub fn verify(&self, network: &Network) -> bool {
        self.pass.verify(network, self.batch.subject())
    }
}

/// A part of a response. Chunks are numbered by their place in the [`Batch`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The next confirmation, counted from 0. Many chunks may share it.
    Round(Arc<Confirmed>),
    /// The rest of a chunk's proof.
    Saved {
        /// Which chunk.
        chunk: usize,
        /// Which confirmation covers the receipts.
        round: usize,
        /// By their holders.
        receipts: BTreeMap<Address, Signature>,
    },
    /// This chunk is not saved. If it came without its bytes, they are needed.
    Unsaved(usize),
}

impl Answer {
    /// What carries the `proof` of `chunk`, in a response that has had these `rounds`.
    pub fn of(chunk: usize, proof: WriteProof, rounds: &mut Vec<Arc<Confirmed>>) -> Vec<Self> {
        let WriteProof { holders: receipts, confirmed, .. } = proof;
        if let Some(round) = rounds.iter().position(|round| Arc::ptr_eq(round, &confirmed)) {
            return vec![Self::Saved { chunk, round, receipts }];
        }
        rounds.push(confirmed.clone());
        vec![Self::Round(confirmed), Self::Saved { chunk, round: rounds.len() - 1, receipts }]
    }
}

/// `value` as a frame.
pub fn frame(value: &impl Serialize) -> Bytes {
    let encoded = codec::encode(value);
    [&(encoded.len() as u32).to_be_bytes()[..], &encoded].concat().into()
}

/// Reads a frame of at `most` so many bytes. One that is longer or no `T` is `InvalidData`.
pub async fn read_frame<T: DeserializeOwned>(
    input: &mut (impl AsyncRead + Unpin),
    most: usize,
) -> io::Result<T> {
    let len = input.read_u32().await?;
    codec::decode(&read_bytes(input, len, most).await?).map_err(|_| malformed())
}

/// Reads `len` bare bytes, unless that is more than `most`.
pub async fn read_bytes(
    input: &mut (impl AsyncRead + Unpin),
    len: u32,
    most: usize,
) -> io::Result<Bytes> {
    if len as usize > most {
        return Err(malformed());
    }
    let mut bytes = vec![0; len as usize];
    input.read_exact(&mut bytes).await?;
    Ok(bytes.into())
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, codec::Malformed)
}
