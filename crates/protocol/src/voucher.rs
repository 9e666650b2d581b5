//! A holder's signed word that it has had some chunks on its disk.
//!
//! A stamp has no date, so under a revoked grant it cannot show that a chunk is no new one. A voucher
//! can. It counts only while its signer's invite is live. Whoever has such an invite could hand the chunk
//! over anyway, and the steward can still stop that by revoking it.

use serde::{Deserialize, Serialize};

use crate::crypto::Statement;
use crate::history::Join;
use crate::notice::Credential;
use crate::{Address, Network, SecretKey, Signature};

/// The most chunks in one voucher. It is sent whole with any one of them, and this is 4 KB.
pub const MAX_VOUCHED: usize = 128;

/// One holder's word for some chunks. It can be verified from the genesis alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// Ties the signer's key to its invite.
    pub join: Join,
    /// What it has had.
    #[serde(deserialize_with = "crate::codec::at_most::<MAX_VOUCHED, _, _>")]
    pub chunks: Vec<Address>,
    /// By the join's node key.
    pub signature: Signature,
}

#[derive(Serialize)]
struct Vouched<'a>(&'a [Address]);

impl Statement for Vouched<'_> {
    const PURPOSE: &'static str = "voucher";
}

impl Voucher {
    /// Signs for `chunks` with `key`, which is the node key of `join`.
    pub fn new(network: &Network, key: &SecretKey, join: Join, chunks: Vec<Address>) -> Self {
        Self { signature: network.sign(key, &Vouched(&chunks)), join, chunks }
    }

    /// What a notice would revoke the signer's invite by.
    pub fn credential(&self, network: &Network) -> Credential {
        self.join.invitation.credential(network)
    }

    /// Whether a node with an invite of this network signed it. That may have been revoked since.
    #[track_caller]
    pub fn verify(&self, network: &Network) -> bool {
        self.join.verify(network)
            && network.verify(&self.join.key, &Vouched(&self.chunks), &self.signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Cast, assert_tamper_proof, key};
    use crate::{Params, Zone};

    #[test]
    fn a_voucher_is_refused_if_altered_or_signed_with_anothers_join() {
        let (cast, node) = (Cast::new(Params::default()), key("node", 1));
        let (network, chunks) = (&cast.network, vec![Address([1; 32]), Address([2; 32])]);
        let join = Join::new(network, &cast.invite(1, None), &node, Zone::V4([192, 0]), 0);
        let voucher = Voucher::new(network, &node, join.clone(), chunks.clone());
        assert_tamper_proof(&voucher, |voucher| voucher.verify(network));
        assert!(!voucher.verify(&cast.other_network()));
        assert!(!Voucher::new(network, &key("node", 2), join, chunks).verify(network));
    }
}
