//! A node deletes a sound copy only after five adults have each proved theirs to it. There must be one
//! generation that neither the node nor any of them had left behind when its proof came. Each must have
//! been ahead of the node in the chunk's order from the generation of its proof up to that one.
//!
//! No proof is believed. One counts only if the prover's disk really had a sound copy.
//! [`Copies`](super::Copies) notices a careless deletion only if it takes the very last copy.

use std::collections::{BTreeMap, BTreeSet};

use sectionstore_protocol::history::{Generation, Tip};
use sectionstore_protocol::io::CallId;
use sectionstore_protocol::{Address, Prefix, PublicKey};

use super::promised::{HOLDERS, order};
use super::{History, Verdict, Violation, ensure};
use crate::HostId;

/// A call: its caller, which of the caller's lives, and its id there.
pub type Call = (HostId, u32, CallId);

/// In which generation of which section a chunk was proved, and by whom. Last comes the later of
/// that generation and the one at which the node was when the proof came.
type Proof = (Prefix, Generation, PublicKey, Generation);

#[derive(Default)]
pub struct Deletions {
    /// True proofs that are on their way: of which chunk, and by whom. A call that the network has
    /// duplicated is answered twice, perhaps in two generations.
    sent: BTreeMap<(Call, Prefix, Generation), (Address, PublicKey)>,
    /// For each node and chunk, those that have reached it since it last deleted the chunk.
    proofs: BTreeMap<(Address, Address), BTreeSet<Proof>>,
}

impl Deletions {
    /// The `prover`, whose disk has `chunk`, has answered `call` with a proof of that.
    pub fn sent(&mut self, call: Call, chunk: Address, at: Tip, prover: PublicKey) {
        self.sent.insert((call, at.prefix, at.generation), (chunk, prover));
    }

    /// An answer to `call`, which was made `at` some generation, has reached `node`, which is at `own`.
    pub fn arrived(&mut self, call: Call, at: Tip, node: Address, own: Tip) {
        if let Some((chunk, prover)) = self.sent.remove(&(call, at.prefix, at.generation)) {
            let latest = if own.prefix.covers(&chunk) && own.is_ahead_of(at) { own } else { at };
            let proof = (at.prefix, at.generation, prover, latest.generation);
            self.proofs.entry((node, chunk)).or_default().insert(proof);
        }
    }

    pub fn deleted(&mut self, history: &History, node: Address, chunk: Address) -> Verdict {
        let proofs = self.proofs.remove(&(node, chunk)).unwrap_or_default();
        let is_ahead = |prefix: Prefix, generation, prover: &PublicKey| {
            history.section_at(Tip { prefix, generation }).is_some_and(|section| {
                // One that is no adult there is behind them all.
                let mut ahead = order(section, &chunk).into_iter().take_while(|it| it.0 != node);
                prefix.covers(&chunk) && ahead.any(|(_, key)| key == *prover)
            })
        };
        // A section may split and merge again, or merge and split, and so get its prefix back. In between
        // the chunk has another section, or none in the generations that a merge skips.
        let stays_ahead = |generation, prover: &PublicKey| {
            let mut prefixes = (0..=Prefix::MAX_DEPTH).map(|depth| Prefix::of(&chunk, depth));
            let own =
                prefixes.find(|&prefix| history.section_at(Tip { prefix, generation }).is_some());
            own.is_none_or(|prefix| is_ahead(prefix, generation, prover))
        };
        let count_beside = |&(prefix, _, _, last): &Proof| {
            let counts = |(its_prefix, first, prover, latest): &&Proof| {
                *its_prefix == prefix
                    && *latest <= last
                    && [*first, last]
                        .into_iter()
                        .all(|generation| is_ahead(prefix, generation, prover))
                    && (first + 1..last).all(|generation| stays_ahead(generation, prover))
            };
            BTreeSet::from_iter(proofs.iter().filter(counts).map(|proof| proof.2)).len()
        };
        let most = proofs.iter().map(count_beside).max().unwrap_or(0);
        ensure(most >= HOLDERS, Violation::UnprovedDeletion(chunk, most))
    }
}
