//! Re-founding a section whose quorum is gone for good: the one entry that no elders certify.
//!
//! It is openly outside promises 3 and 4. In place of a certificate it has a [`Mandate`]: the
//! consents of more than half of its parent's adults, and the steward's signature. The mandate
//! carries the parent, so that whoever follows headers alone can check it in full. The steward
//! chooses nothing but whose consents to use, as the entry follows from those and the parent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    BadCertificate, Certificate, Certified, Change, Draft, Entry, Generation, Header, Invalid,
    Section, Slot, State,
};
use crate::crypto::Statement;
use crate::{Address, Hash, Network, SecretKey, Signature};

/// How far a re-founding moves the generation on. No branch that it abandons gets this far, so no
/// number repeats, and it outranks them all.
pub const JUMP: Generation = 1_000_000_000;

/// In a section that has dwindled, one or two adults must not be enough.
const FEWEST_CONSENTS: usize = 3;

/// An adult's statement that it has long failed to reach a quorum of those who decide this slot.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Consent(pub Slot);

impl Statement for Consent {
    const PURPOSE: &'static str = "consent";
}

/// The steward's statement that the entry with this hash shall re-found its section.
#[derive(Serialize)]
struct Order(Hash);

impl Statement for Order {
    const PURPOSE: &'static str = "re-founding";
}

/// A section, and those of its adults who consent to its re-founding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Motion {
    /// Its last entry. A [`Certified`] could hold a mandate in turn, and a peer nest them without end.
    last: (Header, Certificate),
    state: Arc<State>,
    /// Each adult's signature on the [`Consent`].
    pub consents: BTreeMap<Address, Signature>,
}

impl Motion {
    /// None at the genesis, whose only adult is its only elder.
    pub fn new(section: &Section, consents: BTreeMap<Address, Signature>) -> Option<Self> {
        let Certified { header, certificate, .. } = Certified::clone(section.certified.as_ref()?);
        Some(Self { last: (header, certificate), state: section.state.clone(), consents })
    }

    /// The section that would be re-founded.
    pub fn parent(&self) -> Section {
        let (header, certificate) = self.last.clone();
        let certified = Some(Arc::new(Certified { header, certificate, mandate: None }));
        Section { certified, state: self.state.clone() }
    }

    /// The entry that follows from the motion, if that holds. A parent that installed its own
    /// elders was certified by others, so the caller must have another reason to trust that one.
    pub fn draft(&self, network: &Network) -> Result<Draft, Invalid> {
        let parent = self.parent();
        if !parent.matches_header() {
            return Err(Invalid::WrongHeader);
        }
        if let Some(last) = parent.certified.as_ref().filter(|_| self.installer().is_none()) {
            last.verify(network)?;
        }
        let consent = Consent(parent.slot());
        let verify = network.verifier(&consent);
        let is_genuine = |(address, signature)| {
            parent.members.get(address).is_some_and(|member| verify(&member.key, signature))
        };
        if !self.consents.iter().all(is_genuine) {
            return Err(Invalid::Forged);
        }
        let consenting = self.consents.keys().copied().collect();
        parent.apply(network, Change::Refound { consenting }.into())
    }

    /// The parent's header, if other elders than the parent's own have signed it.
    pub fn installer(&self) -> Option<&Header> {
        Some(&self.last.0).filter(|header| header.authority.id() != self.state.authority.id())
    }

    /// Has the steward order the re-founding.
    pub fn order(self, network: &Network, steward: &SecretKey) -> Result<Entry, Invalid> {
        let Draft { header, change } = self.draft(network)?;
        let order = network.sign(steward, &Order(header.hash()));
        let mandate = Some(Arc::new(Mandate { motion: self, order }));
        let certificate = Certificate::default();
        Ok(Entry { certified: Arc::new(Certified { header, certificate, mandate }), change })
    }
}

/// What a re-founding has in place of its elders' votes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    /// The adults' part.
    pub motion: Motion,
    /// The steward's.
    pub order: Signature,
}

impl Mandate {
    /// Checks that it is for `certified`, which must claim no votes: nobody would verify them.
    #[track_caller]
    pub(super) fn verify(
        &self,
        network: &Network,
        Certified { header, certificate, .. }: &Certified,
    ) -> Result<(), BadCertificate> {
        let holds = *certificate == Certificate::default()
            && network.verify(&network.genesis().steward, &Order(header.hash()), &self.order)
            && self.motion.draft(network).is_ok_and(|draft| draft.header == *header);
        holds.then_some(()).ok_or(BadCertificate::NoMandate)
    }
}

impl State {
    /// How many adults must consent to a re-founding.
    pub fn consents_needed(&self) -> usize {
        FEWEST_CONSENTS.max(self.adults().count() / 2 + 1)
    }

    /// Whether the history behind this state has a re-founding in it.
    pub fn was_refounded(&self) -> bool {
        self.generation >= JUMP
    }

    /// Whether the elders who are not among `consenting` are a quorum. They may then have gone on
    /// by themselves, and saved chunks at any address that the others have never heard of.
    pub fn may_have_gone_on(&self, consenting: &BTreeSet<Address>) -> bool {
        let absent = self.authority.seats.iter().filter(|seat| !consenting.contains(&seat.address));
        absent.count() >= self.authority.quorum()
    }
}
