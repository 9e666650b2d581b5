//! The proof that a chunk was saved.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::history::{BadCertificate, SeatIndex, Section};
use crate::network::RECEIPTS;
use crate::wire::{Confirmation, Receipt};
use crate::{Address, Hash, Network, Signature};

/// A quorum's word that a generation was current after some evidence had been gathered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmed {
    /// The generation.
    pub section: Section,
    /// A hash from each operation that shared the round. The round's nonce is made from these.
    pub covers: Vec<Hash>,
    /// The elders' signatures on the [`Confirmation`].
    pub signatures: BTreeMap<SeatIndex, Signature>,
}

impl Confirmed {
    /// What the elders sign.
    pub fn statement(&self) -> Confirmation {
        Confirmation { slot: self.section.slot(), nonce: Self::nonce(&self.covers) }
    }

    /// The nonce of a round.
    pub(super) fn nonce(covers: &[Hash]) -> Hash {
        Hash::of("round", covers)
    }
}

/// Receipts from four holders of a generation that was confirmed after they were signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteProof {
    /// What the holders signed: the chunk's address and the writer's nonce.
    pub receipt: Receipt,
    /// Their signatures, by their addresses.
    pub holders: BTreeMap<Address, Signature>,
    /// The generation in which they were holders.
    pub confirmed: Arc<Confirmed>,
}

/// Why a [`WriteProof`] proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum BadProof {
    #[error("the section is not the certified one, or takes no writes of this chunk")]
    Section,
    #[error("there are no {RECEIPTS} receipts from the chunk's holders")]
    Receipts,
    #[error("the confirmation was not asked for after these receipts")]
    Unbound,
    #[error("the generation is not confirmed: {0}")]
    Confirmation(BadCertificate),
}

impl WriteProof {
    /// What a round of confirmation must cover, to show that it began after these receipts.
    pub fn digest(receipt: &Receipt, holders: &BTreeMap<Address, Signature>) -> Hash {
        Hash::of("receipts", &(receipt, holders))
    }

    /// Checks the proof, offline. Anyone can invent a section, so the caller must also know that
    /// the head of `confirmed.section` is in the network's history.
    pub fn verify(&self, network: &Network) -> Result<(), BadProof> {
        let Confirmed { section, covers, signatures } = &*self.confirmed;
        let chunk = &self.receipt.address;
        if !(section.matches_header() && section.prefix().covers(chunk) && section.takes_writes()) {
            return Err(BadProof::Section);
        }
        let signed = section.holders(chunk).into_iter().filter(|(address, key)| {
            self.holders.get(address).is_some_and(|s| network.verify(key, &self.receipt, s))
        });
        if signed.count() < RECEIPTS {
            return Err(BadProof::Receipts);
        }
        if !covers.contains(&Self::digest(&self.receipt, &self.holders)) {
            return Err(BadProof::Unbound);
        }
        let statement = self.confirmed.statement();
        section
            .authority
            .verify_quorum(network, &statement, signatures)
            .map_err(BadProof::Confirmation)
    }
}
