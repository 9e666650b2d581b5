//! Hashes, keys and signatures.

use std::fmt;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::codec::{self, hex_newtype};

/// A BLAKE3 hash of anything but a chunk.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hash(pub [u8; 32]);
hex_newtype!(Hash);

impl Hash {
    /// Hashes `value`. `purpose` keeps the hashes of different things apart.
    pub fn of<T: Serialize + ?Sized>(purpose: &str, value: &T) -> Self {
        // Keyed, so that no such hash is ever the address of a chunk.
        const KEY: &[u8; 32] = b"sectionstore structured hash v1.";
        let hash = |bytes: &[u8]| Self(blake3::keyed_hash(KEY, bytes).into());
        // Most values are small, and need no allocation.
        let (value, mut small) = ((purpose, value), [0; 256]);
        postcard::to_slice(&value, &mut small)
            .map_or_else(|_| hash(&codec::encode(&value)), |b| hash(b))
    }
}

/// An Ed25519 public key. A node's is also its identity on the transport.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);
hex_newtype!(PublicKey);

/// An Ed25519 signature, as its two halves.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Signature(pub [u8; 32], pub [u8; 32]);

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Hash(self.0).fmt(f)
    }
}

/// An Ed25519 secret key.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u8; 32]", into = "[u8; 32]")]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// The matching public key.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }
}

/// The bytes must come from a secure source of entropy.
impl From<[u8; 32]> for SecretKey {
    fn from(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }
}

impl From<SecretKey> for [u8; 32] {
    fn from(key: SecretKey) -> Self {
        key.0.to_bytes()
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "secret key of {:?}", self.public())
    }
}

/// Something that can be signed, with [`Network::sign`](crate::Network::sign).
pub trait Statement: Serialize {
    /// Unique to the type, so that a signature on one kind of statement fits no other.
    const PURPOSE: &'static str;
}

/// How digests are signed. Real networks use [`Ed25519`]; the simulator brings a cheap stand-in.
pub trait Scheme: fmt::Debug + Send + Sync {
    /// Signs `digest`.
    fn sign(&self, key: &SecretKey, digest: &Hash) -> Signature;
    /// Whether `signature` is `key`'s on `digest`.
    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool;
}

/// Ed25519 with the strict rule, one signature at a time: batch verification accepts
/// signatures that the strict rule rejects, and elders must never disagree on one.
#[derive(Debug)]
pub struct Ed25519;

impl Scheme for Ed25519 {
    fn sign(&self, key: &SecretKey, digest: &Hash) -> Signature {
        let signature = key.0.sign(&digest.0);
        Signature(*signature.r_bytes(), *signature.s_bytes())
    }

    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_components(signature.0, signature.1);
        VerifyingKey::from_bytes(&key.0)
            .is_ok_and(|key| key.verify_strict(&digest.0, &signature).is_ok())
    }
}

/// Unpredictable values, drawn from a secret seed that the driver supplies.
#[derive(Clone)]
pub struct Nonces {
    seed: [u8; 32],
    drawn: u64,
}

impl fmt::Debug for Nonces {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} nonces drawn", self.drawn)
    }
}

impl Nonces {
    /// `seed` must be fresh for every run of the program.
    pub fn new(seed: [u8; 32]) -> Self {
        Self { seed, drawn: 0 }
    }

    /// A value that nobody without the seed could have foreseen.
    pub fn draw(&mut self) -> Hash {
        self.drawn += 1;
        Hash(blake3::keyed_hash(&self.seed, &self.drawn.to_le_bytes()).into())
    }

    /// A fast generator for jitter and other choices that need not be secret.
    pub fn rng(&mut self) -> fastrand::Rng {
        fastrand::Rng::with_seed(u64::from_le_bytes(self.draw().0.as_chunks().0[0]))
    }
}
