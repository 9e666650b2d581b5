//! A node deletes a sound copy only after five adults that are ahead of it in the chunk's order
//! have each proved theirs to it, all in one generation that the node had not left behind.
//!
//! No proof is believed. One counts only if the prover's disk really had a sound copy.
//! [`Copies`](super::Copies) notices a careless deletion only if it takes the very last copy.

use std::collections::BTreeMap;

use sectionstore_protocol::history::Mark;
use sectionstore_protocol::{Address, PublicKey};

use super::promised::{HOLDERS, order};
use super::{History, Verdict, Violation, ensure};

/// For each node and chunk, who has proved a copy to it since it last deleted it, and in which
/// generation.
#[derive(Default)]
pub struct Deletions(BTreeMap<(Address, Address), Vec<(Mark, PublicKey)>>);

impl Deletions {
    /// The `prover`, whose disk has `chunk`, has shown that to the node `to`.
    pub fn proved(&mut self, prover: PublicKey, at: Mark, chunk: Address, to: Address) {
        let proofs = self.0.entry((to, chunk)).or_default();
        if !proofs.contains(&(at, prover)) {
            proofs.push((at, prover));
        }
    }

    pub fn deleted(&mut self, history: &History, node: Address, chunk: Address) -> Verdict {
        let proofs = self.0.remove(&(node, chunk)).unwrap_or_default();
        let count_at = |mark: Mark| {
            let section = history.section_at(mark).filter(|_| mark.prefix.covers(&chunk))?;
            // One that is no adult there is behind them all.
            let ahead = order(section, &chunk).into_iter().take_while(|(adult, _)| *adult != node);
            Some(ahead.filter(|(_, key)| proofs.contains(&(mark, *key))).count())
        };
        let most = proofs.iter().filter_map(|(mark, _)| count_at(*mark)).max().unwrap_or(0);
        ensure(most >= HOLDERS, Violation::UnprovedDeletion(chunk, most))
    }
}
