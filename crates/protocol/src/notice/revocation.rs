//! Which invites and grants are still good.
//!
//! One that is *genuine* was signed by some steward's key, and stays so for ever. It is *live* unless
//! the steward has revoked it, or the root has replaced the key that signed it and has not kept it.
//! Disks and repair ask only whether a stamp is genuine. Joining and publishing need a live one.

use super::{Epoch, Item, List, ListProof, Notices};
use crate::{Address, Hash, Name, PublicKey, Zone};

/// An invite or a grant, as the lists know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Credential {
    /// That of the steward's key that signed it.
    pub epoch: Epoch,
    /// An invite's address, or a grant's public key.
    pub item: Item,
    /// What the root must have kept if that key is replaced. Its thief can still sign for a kept address or
    /// grant, so where terms are relied on, this is their hash. Otherwise it is the same as `item`.
    pub terms: Item,
}

impl Credential {
    /// An invite or a grant on any terms.
    pub fn new(epoch: Epoch, item: Item) -> Self {
        Self { epoch, item, terms: item }
    }

    /// The invite for `address`, on any terms.
    pub fn invite(epoch: Epoch, address: Address) -> Self {
        Self::new(epoch, address.0)
    }

    /// This invite, as far as it admits `node` to `zone`.
    #[must_use]
    pub fn admitting(self, zone: Option<Zone>, node: Option<PublicKey>) -> Self {
        Self { terms: Hash::of("invite's terms", &(self.item, zone, node)).0, ..self }
    }

    /// This grant, as far as it publishes `name`.
    #[must_use]
    pub fn publishing(self, name: &Name) -> Self {
        Self { terms: Hash::of("grant's terms", &(self.item, name)).0, ..self }
    }
}

impl Notices {
    /// Whether `credential` is live under these notices, whose lists are looked up in `at_hand`.
    /// None while a piece is missing there.
    pub fn is_live(&self, credential: Credential, at_hand: &Self) -> Option<bool> {
        self.judge(credential, |list, item| at_hand.contains(list, item))
    }

    /// Whether `credential` is known not to be live. While the newest list has not come, the last whole
    /// one counts.
    pub fn has_revoked(&self, credential: Credential) -> bool {
        let was_revoked = || self.contains(&self.whole.revoked, &credential.item) == Some(true);
        self.is_live(credential, self).map_or_else(was_revoked, |is_live| !is_live)
    }

    /// Like [`Self::is_live`], by `proofs` alone, so that whoever has an entry comes to the same verdict.
    pub fn is_proved_live(&self, credential: Credential, proofs: &[ListProof]) -> Option<bool> {
        self.judge(credential, |list, item| list.contains(item, proofs))
    }

    /// What [`Self::is_proved_live`] needs, as far as the pieces are `at_hand`.
    pub fn proofs(&self, credential: Credential, at_hand: &Self) -> Vec<ListProof> {
        let mut proofs = Vec::new();
        self.judge(credential, |list, item| {
            proofs.extend(at_hand.prove(list, item));
            at_hand.contains(list, item)
        });
        proofs
    }

    /// Whether the two could judge some credential differently.
    pub fn revokes_otherwise(&self, other: &Self) -> bool {
        (self.epoch(), &self.root().kept, &self.steward().revoked)
            != (other.epoch(), &other.root().kept, &other.steward().revoked)
    }

    /// Whether every piece that revocations rest on is at hand.
    pub fn has_revocations(&self) -> bool {
        self.revocations().iter().all(|list| self.first_missing(list).is_none())
    }

    /// The lists that credentials are judged by.
    pub(super) fn revocations(&self) -> [&List; 2] {
        [&self.root().kept, &self.steward().revoked]
    }

    fn epoch(&self) -> Epoch {
        self.root().steward.map_or(0, |steward| steward.epoch)
    }

    fn judge(
        &self,
        credential: Credential,
        mut is_on: impl FnMut(&List, &Item) -> Option<bool>,
    ) -> Option<bool> {
        // The root has vouched for a later key than these notices know. Their steward may be a thief.
        if credential.epoch > self.epoch() {
            return Some(true);
        }
        let is_void =
            credential.epoch < self.epoch() && !is_on(&self.root().kept, &credential.terms)?;
        Some(!is_void && !is_on(&self.steward().revoked, &credential.item)?)
    }
}
