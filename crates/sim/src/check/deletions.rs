//! A node deletes a sound copy only after five closer nodes have each proved theirs to it.
//!
//! [`Copies`](super::Copies) notices a careless deletion only if it takes the very last copy.

use std::collections::{BTreeMap, BTreeSet};

use sectionstore_protocol::Address;

use super::promised::HOLDERS;
use super::{Verdict, Violation, ensure};

/// For each node and chunk, the closer nodes that have sent it a proof since it last deleted it.
#[derive(Default)]
pub struct Deletions(BTreeMap<(Address, Address), BTreeSet<Address>>);

impl Deletions {
    pub fn proved(&mut self, prover: Address, chunk: Address, to: Address) {
        if prover.distance(&chunk) < to.distance(&chunk) {
            self.0.entry((to, chunk)).or_default().insert(prover);
        }
    }

    pub fn deleted(&mut self, node: Address, chunk: Address) -> Verdict {
        let proofs = self.0.remove(&(node, chunk)).map_or(0, |provers| provers.len());
        ensure(proofs >= HOLDERS, Violation::UnprovedDeletion(chunk, proofs))
    }
}
