//! Hashes, keys and signatures.

use std::fmt;
use std::panic::Location;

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
    /// Hears which line has refused a signature, so that a test can demand that every check refuses
    /// something. The `verify` methods are `#[track_caller]`, which makes it their caller's line.
    fn note_refusal(&self, _purpose: &'static str, _check: &'static Location<'static>) {}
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::path::Path;

    use super::*;
    use crate::Address;
    use crate::testing::{assert_tamper_proof, key};

    #[test]
    fn a_signature_is_refused_if_its_key_its_digest_or_itself_is_altered() {
        let (key, digest) = (key("node", 1), Hash([1; 32]));
        assert_tamper_proof(&(key.public(), digest, Ed25519.sign(&key, &digest)), |(k, d, s)| {
            Ed25519.verify(k, d, s)
        });
    }

    /// By the lax rule, this signature of the neutral point's is good for every digest.
    #[test]
    fn a_key_of_small_order_signs_nothing() {
        let neutral = std::array::from_fn(|at| u8::from(at == 0));
        assert!(!Ed25519.verify(&PublicKey(neutral), &Hash([1; 32]), &Signature(neutral, [0; 32])));
    }

    #[test]
    fn a_hash_covers_its_purpose_and_every_byte_and_is_no_chunks_address() {
        for len in [32, 250, 600] {
            let value = ("purpose".to_string(), vec![7u8; len]);
            let hash = Hash::of(&value.0, &value.1);
            assert_tamper_proof(&value, |(purpose, bytes)| Hash::of(purpose, bytes) == hash);
            assert_ne!(hash.0, Address::of_chunk(&codec::encode(&value)).0);
        }
    }

    #[test]
    fn no_nonce_repeats_within_a_run_or_between_runs() {
        let draws = [[1; 32], [2; 32]].map(Nonces::new).map(|mut n| [(); 50].map(|()| n.draw()));
        assert_eq!(BTreeSet::from_iter(draws.as_flattened()).len(), 100);
    }

    /// Several statements encode alike: a receipt, a "ready" and a consent are each two hashes. Most
    /// of the types are private, so this reads the source, and no new one can be forgotten.
    #[test]
    fn no_two_statements_share_a_purpose() {
        let mut paths = vec![Path::new(env!("CARGO_MANIFEST_DIR")).join("src")];
        let mut purposes = BTreeSet::new();
        while let Some(path) = paths.pop() {
            if path.is_dir() {
                paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
                continue;
            }
            for line in std::fs::read_to_string(&path).unwrap().lines() {
                if let Some(purpose) = line.trim().strip_prefix("const PURPOSE: &'static str = ") {
                    assert!(purpose.starts_with('"'), "{purpose} in {path:?} is no literal");
                    assert!(purposes.insert(purpose.to_owned()), "{purpose} again in {path:?}");
                }
            }
        }
        assert!(purposes.contains("\"vote\";"), "the search finds the statements");
    }
}
