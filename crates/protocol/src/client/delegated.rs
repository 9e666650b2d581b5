//! Writes that a gateway makes for a publisher, who does not trust it.
//!
//! The publisher draws the nonce. Holders sign it in their receipts, and the elders' confirmation covers
//! those receipts, so all of a [`WriteProof`](super::WriteProof) is younger than the nonce. What a proof
//! cannot show by itself is that its elders are the true ones. The publisher's own map says that.

use super::op::Kind;
use super::write::{Write, WriteOptions};
use super::{Client, Confirmed, OpId};
use crate::chunk::Chunk;
use crate::map::{Correction, Map, Rejected};
use crate::{Address, Hash, Network, Time};

/// Why a publisher does not go by a confirmation that someone else has fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Untrusted {
    /// Either party's map may be behind, so this alone shows no lie.
    #[error("its elders are not those of this publisher's map")]
    Elders,
    /// No honest gateway passes this on.
    #[error("its section is not the one that the elders have signed")]
    Forged,
}

impl Client {
    /// Like [`Self::write`], with another publisher's `nonce`. Without a `chunk`, it fails as soon as the
    /// holders need one. If the holders change during a slow write, its proof has another nonce.
    pub fn write_for(
        &mut self,
        now: Time,
        address: Address,
        nonce: Hash,
        chunk: Option<Chunk>,
    ) -> OpId {
        let options = WriteOptions { ask_first: chunk.is_none(), patient: false };
        self.start(now, address, Kind::Write(Box::new(Write::new(address, nonce, chunk, options))))
    }

    /// Adds the bytes of chunks that have been sent to a gateway to the [`Stats`](super::Stats).
    pub fn count_delegated(&mut self, bytes: u64) {
        self.shared.stats.written_bytes += bytes;
    }
}

impl Confirmed {
    /// Checks that a quorum of the elders who sit in `map` has signed this, and that the map allows writes there.
    pub fn check(&self, network: &Network, mut map: Map) -> Result<(), Untrusted> {
        let (section, prefix) = (&self.section, self.section.prefix());
        if map.anchors().get(&prefix).is_none_or(|it| it.authority != section.authority.id())
            || !map.is_past_founding(&prefix.first())
            || map.forks().any(|fork| fork.prefix.overlaps(prefix))
        {
            return Err(Untrusted::Elders);
        }
        let signed = section.authority.verify_quorum(network, &self.statement(), &self.signatures);
        let shown =
            Correction { steps: Vec::new(), section: Some(section.clone()), contacts: Vec::new() };
        let is_sound = signed.is_ok()
            && section.matches_header()
            && map.correct(network, &shown) != Err(Rejected::Fork);
        is_sound.then_some(()).ok_or(Untrusted::Forged)
    }
}
