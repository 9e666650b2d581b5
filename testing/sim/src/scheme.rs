//! Signatures that cost nothing.

use sectionstore_protocol::crypto::Scheme;
use sectionstore_protocol::{Hash, PublicKey, SecretKey, Signature};

/// A signature is the digest and the signer's public key, side by side. It has the real size,
/// and fits one key and one statement. Anyone could write down another's, but no liar does: they
/// forge only in the ways that Ed25519 leaves open too.
#[derive(Debug)]
pub struct Transparent;

impl Scheme for Transparent {
    fn sign(&self, key: &SecretKey, digest: &Hash) -> Signature {
        Signature(digest.0, key.public().0)
    }

    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        *signature == Signature(digest.0, key.0)
    }
}
