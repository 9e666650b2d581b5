//! A node deletes a sound copy only after five adults that are ahead of it in the chunk's order
//! have each proved theirs to it, all in one generation that the node had not left behind
//! when they came.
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

/// In which generation of which section a chunk was proved, and by whom.
type Proof = (Prefix, Generation, PublicKey);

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
        if let Some((chunk, prover)) = self.sent.remove(&(call, at.prefix, at.generation))
            && !(own.prefix.covers(&chunk) && own.is_ahead_of(at))
        {
            self.proofs.entry((node, chunk)).or_default().insert((
                at.prefix,
                at.generation,
                prover,
            ));
        }
    }

    pub fn deleted(&mut self, history: &History, node: Address, chunk: Address) -> Verdict {
        let proofs = self.proofs.remove(&(node, chunk)).unwrap_or_default();
        let count_beside = |&(prefix, generation, _): &Proof| {
            let section = history.section_at(Tip { prefix, generation })?;
            // One that is no adult there is behind them all.
            let ahead = order(section, &chunk).into_iter().take_while(|(adult, _)| *adult != node);
            let provers = ahead.filter(|(_, key)| proofs.contains(&(prefix, generation, *key)));
            prefix.covers(&chunk).then(|| provers.count())
        };
        let most = proofs.iter().filter_map(count_beside).max().unwrap_or(0);
        ensure(most >= HOLDERS, Violation::UnprovedDeletion(chunk, most))
    }
}
