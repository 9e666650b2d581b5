//! The steward's and the service's keys, which the root can replace.

use serde::{Deserialize, Serialize};

use crate::crypto::Statement;
use crate::{Network, PublicKey, SecretKey, Signature};

/// How often the root has replaced a key. The genesis names the keys of epoch 0.
pub type Epoch = u32;

/// The steward's or the service's key, with its epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleKey {
    /// How many keys the role had before.
    pub epoch: Epoch,
    /// The key.
    pub key: PublicKey,
}

/// The root's word that a key was made the steward's. It says nothing of whether it still is.
///
/// Every invite, grant and stamp carries one. So whether one of them is genuine can be told from
/// the genesis alone, and never changes: a stored chunk stays sound whatever is revoked later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issuer {
    /// The key's epoch. It has a fixed width, as a stamp has a fixed size on disk.
    #[serde(with = "postcard::fixint::le")]
    pub epoch: Epoch,
    /// The steward's key.
    pub key: PublicKey,
    /// The root's.
    pub signature: Signature,
}

#[derive(Serialize)]
struct Delegated(Epoch, PublicKey);

impl Statement for Delegated {
    const PURPOSE: &'static str = "steward's key";
}

impl Issuer {
    /// Has `root` vouch for a steward's key.
    pub fn new(network: &Network, root: &SecretKey, RoleKey { epoch, key }: RoleKey) -> Self {
        Self { epoch, key, signature: network.sign(root, &Delegated(epoch, key)) }
    }

    /// Whether this network's root signed it.
    #[track_caller]
    pub fn verify(&self, network: &Network) -> bool {
        let statement = Delegated(self.epoch, self.key);
        network.verify_cached(&network.genesis().root, &statement, &self.signature)
    }
}

/// What the steward signs with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StewardKey {
    /// The key.
    pub secret: SecretKey,
    /// The root's word for it.
    pub issuer: Issuer,
}

impl StewardKey {
    /// Has `root` vouch for `secret` as the steward's key of `epoch`.
    pub fn new(network: &Network, root: &SecretKey, epoch: Epoch, secret: SecretKey) -> Self {
        Self { issuer: Issuer::new(network, root, RoleKey { epoch, key: secret.public() }), secret }
    }
}
