//! The judge's own idea of a section, and of what an entry does to one.

use std::collections::BTreeMap;

use sectionstore_protocol::crypto::Statement;
use sectionstore_protocol::history::{Batch, Change, Finding, Ready, Report, Slot, Wish};
use sectionstore_protocol::{Address, Hash, Network, Prefix, PublicKey, Signature};

/// A section at one generation: the entry that made it, and its prefix.
pub type Head = (Hash, Prefix);

#[derive(Clone, Copy)]
pub struct Member {
    pub key: PublicKey,
    pub is_adult: bool,
}

#[derive(Clone)]
pub struct Section {
    pub prefix: Prefix,
    pub generation: u64,
    /// What the votes for its next entry, and its confirmations, must name.
    pub slot: Slot,
    /// In the order of their addresses.
    pub seats: Vec<(Address, PublicKey)>,
    pub members: BTreeMap<Address, Member>,
    pub is_sealed: bool,
    /// The entries that follow it. More than one is a fork.
    pub next: Vec<Hash>,
}

impl Section {
    pub fn genesis(network: &Network) -> Self {
        let (address, key) = (network.founder(), network.genesis().founder);
        Self {
            prefix: Prefix::ROOT,
            generation: 0,
            slot: sectionstore_protocol::history::Section::genesis(network).slot(),
            seats: vec![(address, key)],
            members: BTreeMap::from([(address, Member { key, is_adult: true })]),
            is_sealed: false,
            next: Vec::new(),
        }
    }

    pub fn quorum(&self) -> usize {
        2 * self.seats.len() / 3 + 1
    }

    /// The elders whose `signatures` on `statement` are good.
    pub fn signers(
        &self,
        network: &Network,
        statement: &impl Statement,
        signatures: &BTreeMap<u8, Signature>,
    ) -> Vec<Address> {
        let signer = |(seat, signature): (&u8, _)| {
            let (address, key) = self.seats.get(usize::from(*seat))?;
            network.verify(key, statement, signature).then_some(*address)
        };
        signatures.iter().filter_map(signer).collect()
    }

    /// The adults, closest to `chunk` first.
    pub fn closest(&self, chunk: &Address) -> Vec<Address> {
        let adults = self.members.iter().filter(|(_, member)| member.is_adult);
        let mut adults: Vec<_> = adults.map(|(address, _)| *address).collect();
        adults.sort_by_cached_key(|adult| {
            std::array::from_fn::<_, 32, _>(|i| adult.0[i] ^ chunk.0[i])
        });
        adults
    }

    /// The section or the two that `change` makes, still with this one's slot. An absorb needs the
    /// `sealed` sibling.
    pub fn after(&self, network: &Network, change: &Change, sealed: Option<&Self>) -> Vec<Self> {
        let mut next = Self { generation: self.generation + 1, next: Vec::new(), ..self.clone() };
        match change {
            Change::Batch(batch) => next.apply(network, batch),
            Change::Handover { ready } => next.seat(ready),
            Change::Split { ready, .. } => {
                let child = |prefix: Prefix| {
                    let mut child = Self { prefix, ..next.clone() };
                    child.members.retain(|address, _| prefix.covers(address));
                    child.seat(ready);
                    child
                };
                return self.prefix.children().into_iter().flatten().map(child).collect();
            }
            Change::Pledge { .. } | Change::Refound { .. } => {}
            Change::Seal { .. } => next.is_sealed = true,
            Change::Absorb { .. } => {
                let (Some(sealed), Some(parent)) = (sealed, self.prefix.parent()) else {
                    return Vec::new();
                };
                next.prefix = parent;
                next.generation = next.generation.max(sealed.generation + 1);
                next.members.extend(&sealed.members);
            }
        }
        vec![next]
    }

    fn seat(&mut self, ready: &BTreeMap<Address, Option<Signature>>) {
        let adults = self
            .members
            .iter()
            .filter(|(address, member)| member.is_adult && ready.contains_key(address));
        self.seats = adults.map(|(address, member)| (*address, member.key)).collect();
    }

    fn apply(&mut self, network: &Network, batch: &Batch) {
        for ban in &batch.bans {
            let seat = self.seats.iter().find(|(_, key)| *key == ban.voter());
            self.members.retain(|address, member| {
                member.key != ban.voter() && seat.is_none_or(|(seated, _)| seated != address)
            });
        }
        for join in &batch.joins {
            let member = Member { key: join.key, is_adult: false };
            self.members.insert(join.invitation.address(network), member);
        }
        for petition in &batch.petitions {
            match petition.wish {
                Wish::Serve(_) => self.set_adult(petition.address, true),
                Wish::Leave => drop(self.members.remove(&petition.address)),
            }
        }
        for finding in &batch.findings {
            match finding {
                Finding::Unreachable(address) => drop(self.members.remove(address)),
                Finding::Refuses(address) => self.set_adult(*address, false),
                _ => {}
            }
        }
    }

    fn set_adult(&mut self, address: Address, is_adult: bool) {
        self.members.entry(address).and_modify(|member| member.is_adult = is_adult);
    }

    /// What in `change` lacks its evidence, if anything does.
    pub fn unproved(&self, network: &Network, change: &Change) -> Option<String> {
        let unreported = |reports, finding| self.unreported(network, reports, [&finding]);
        match change {
            Change::Batch(batch) => self.unproved_in(network, batch),
            Change::Handover { ready } => self.unready(network, ready, &[self.prefix]),
            Change::Split { ready } => {
                let children = self.prefix.children().map_or(Vec::new(), Vec::from);
                self.unready(network, ready, &children)
            }
            Change::Pledge { .. } => None,
            Change::Refound { .. } => Some("a re-founding, which no run orders".into()),
            Change::Seal { reports } => unreported(reports, Finding::SiblingWaits),
            Change::Absorb { sealed, reports } => {
                unreported(reports, Finding::SiblingSealed(sealed.head()))
            }
        }
    }

    /// An elder-to-be who is no adult or whose "ready" is forged, or one of the new `sections` in
    /// which no more than two thirds have said it for this slot.
    fn unready(
        &self,
        network: &Network,
        ready: &BTreeMap<Address, Option<Signature>>,
        sections: &[Prefix],
    ) -> Option<String> {
        let unsound = ready.iter().find(|(address, signature)| {
            let adult = self.members.get(address).filter(|member| member.is_adult);
            !adult.is_some_and(|adult| {
                signature.is_none_or(|said| network.verify(&adult.key, &Ready(self.slot), &said))
            })
        });
        let short = sections.iter().find(|prefix| {
            let set = ready.iter().filter(|(address, _)| prefix.covers(address));
            3 * set.clone().filter(|(_, said)| said.is_some()).count() <= 2 * set.count()
        });
        let unsound = unsound.map(|(address, _)| format!("the readiness of {address}"));
        unsound.or(short.map(|prefix| format!("the readiness of the elders of {prefix:?}")))
    }

    /// One of `findings` that no quorum has reported for this slot.
    fn unreported<'a>(
        &self,
        network: &Network,
        reports: &BTreeMap<u8, Report>,
        findings: impl IntoIterator<Item = &'a Finding>,
    ) -> Option<String> {
        let reports = reports.iter().filter(|(seat, report)| {
            let seat = self.seats.get(usize::from(**seat));
            seat.is_some_and(|(_, key)| report.verify(network, key, self.slot))
        });
        let reports: Vec<_> = reports.map(|(_, report)| &report.findings).collect();
        let witnesses = |finding| reports.iter().filter(|report| report.contains(finding)).count();
        let finding = findings.into_iter().find(|finding| witnesses(*finding) < self.quorum());
        finding.map(|finding| format!("{finding:?}"))
    }

    fn unproved_in(&self, network: &Network, batch: &Batch) -> Option<String> {
        for join in &batch.joins {
            let address = join.invitation.address(network);
            let is_free = self.prefix.covers(&address) && !self.members.contains_key(&address);
            if !is_free || !join.verify(network) {
                return Some(format!("the admission of {address}"));
            }
        }
        for petition in &batch.petitions {
            let member = self.members.get(&petition.address);
            if !member.is_some_and(|member| petition.verify(network, &member.key)) {
                return Some(format!("the petition of {}", petition.address));
            }
        }
        let ban = batch.bans.iter().find(|ban| !ban.verify(network));
        self.unreported(network, &batch.reports, &batch.findings).or(ban.map(|_| "a ban".into()))
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::history::{self, Seat};
    use sectionstore_protocol::testing::Cast;

    use super::*;

    /// A run's record may have no handover that keeps an elder, so it cannot show this.
    #[test]
    fn a_handover_or_split_needs_a_supermajority_of_each_new_set() {
        let mut cast = Cast::new(Params::default());
        let (entries, grown) = cast.grow(&history::Section::genesis(&cast.network), 1..4);
        let network = &cast.network;
        let after =
            |section: &Section, change: &Change| section.after(network, change, None).remove(0);
        let founded = entries.iter().fold(Section::genesis(network), |s, e| after(&s, &e.change));
        let founded = Section { slot: grown.slot(), ..founded };
        let seats = grown.due_handover(network.params()).unwrap();
        let (kept, new): (Vec<Seat>, Vec<Seat>) =
            seats.iter().partition(|seat| seat.address == network.founder());
        let without = |silent: &[Seat]| {
            let mut ready = cast.ready(&grown, &seats);
            ready.extend(silent.iter().map(|seat| (seat.address, None)));
            ready
        };
        let allows = |section: &Section, silent: &[Seat]| {
            section.unproved(network, &Change::Handover { ready: without(silent) }).is_none()
        };
        assert!(allows(&founded, &kept) && allows(&founded, &new[..1]));
        assert!(!allows(&founded, &new[..2]) && !allows(&founded, &[new[0], kept[0]]));

        // Three of four are a supermajority of the whole, but not of the half with the fourth.
        let split = |silent| Change::Split { ready: without(silent) };
        let is_few = |seat: &&Seat| {
            seats.iter().filter(|s| Prefix::of(&seat.address, 1).covers(&s.address)).count() < 4
        };
        assert_eq!(founded.unproved(network, &split(&[])), None);
        let silent = [*seats.iter().find(is_few).unwrap()];
        assert!(founded.unproved(network, &split(&silent)).is_some());
    }
}
