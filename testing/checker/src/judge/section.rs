//! The judge's own idea of a section, and of what an entry does to one.

use std::collections::BTreeMap;

use sectionstore_protocol::crypto::Statement;
use sectionstore_protocol::history::{
    self, Batch, Change, Intent, Observation, Ready, Report, Role, Slot,
};
use sectionstore_protocol::{Address, Hash, Network, Prefix, PublicKey, Radius, Signature, codec};

/// A section at one generation: the entry that made it, and its prefix.
pub type Head = (Hash, Prefix);

#[derive(Clone, Copy)]
pub struct Member {
    pub key: PublicKey,
    pub is_adult: bool,
    /// The greatest distance that it covers, in the leading 64 bits.
    pub radius: u64,
    /// The generation that last changed its role or its radius.
    since: u64,
}

/// A radius is signed as a number of steps, of which 16 equal ones halve it.
const STEPS_TO_HALF: u32 = 16;
/// The least radius is that of a section, halved so many times.
const LEAST_HALVINGS: u32 = 10;

/// It is read from the signed bytes, as the protocol's own arithmetic could be wrong.
fn steps(radius: Radius) -> u32 {
    let steps = postcard::from_bytes::<u16>(&codec::encode(&radius));
    steps.expect("a radius is encoded as its steps").into()
}

fn greatest_distance(steps: u32) -> u64 {
    let thirty_seconds = u128::from(2 * STEPS_TO_HALF - steps % STEPS_TO_HALF);
    let whole = (1 << u64::BITS) * thirty_seconds / u128::from(2 * STEPS_TO_HALF) - 1;
    whole.checked_shr(steps / STEPS_TO_HALF).unwrap_or(0) as u64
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
        Self::founded(&history::Section::genesis(network))
    }

    /// A state that follows from no entry: the genesis, or a re-founding.
    pub fn founded(state: &history::Section) -> Self {
        let member = |&history::Member { key, role, radius, since, .. }| {
            let radius = greatest_distance(steps(radius));
            Member { key, is_adult: role == Role::Adult, radius, since }
        };
        Self {
            prefix: state.prefix(),
            generation: state.generation,
            slot: state.slot(),
            seats: state.authority.seats.iter().map(|seat| (seat.address, seat.key)).collect(),
            members: state.members.iter().map(|(address, m)| (*address, member(m))).collect(),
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

    /// The adults in the order of `chunk`: those whose radius covers it, closest first, and then the
    /// rest, by distance divided by the square of the radius. The first five are its holders.
    pub fn order(&self, chunk: &Address) -> Vec<Address> {
        let mut adults = Vec::from_iter(self.members.iter().filter(|(_, member)| member.is_adult));
        adults.sort_by_cached_key(|(adult, member)| {
            let distance = std::array::from_fn::<_, 32, _>(|i| adult.0[i] ^ chunk.0[i]);
            let leading = u64::from_be_bytes(distance.as_chunks().0[0]);
            let weighted =
                (u128::from(leading) << 64) / u128::from((member.radius >> 32) + 1).pow(2);
            ((leading > member.radius).then_some(weighted), distance)
        });
        adults.into_iter().map(|(address, _)| *address).collect()
    }

    /// The section or the two that `change` makes, still with this one's slot. A merge commit needs the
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
            Change::PrepareMerge { .. } | Change::Refound { .. } => {}
            Change::Seal { .. } => next.is_sealed = true,
            Change::CommitMerge { .. } => {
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
            let member =
                Member { key: join.key, is_adult: false, radius: u64::MAX, since: self.generation };
            self.members.insert(join.invitation.address(network), member);
        }
        for member_request in &batch.member_requests {
            match member_request.intent {
                Intent::Serve(radius) | Intent::Trim(radius) => {
                    self.change(member_request.address, true, greatest_distance(steps(radius)))
                }
                Intent::Leave => drop(self.members.remove(&member_request.address)),
            }
        }
        for observation in &batch.observations {
            match observation {
                Observation::Unreachable(address) | Observation::Revoked(address) => {
                    self.members.remove(address);
                }
                Observation::Refuses(address) => self.change(*address, false, u64::MAX),
                _ => {}
            }
        }
    }

    fn change(&mut self, address: Address, is_adult: bool, radius: u64) {
        if let Some(member) = self.members.get_mut(&address) {
            *member = Member { is_adult, radius, since: self.generation, ..*member };
        }
    }

    /// What in `change` lacks its evidence, if anything does.
    pub fn unproved(&self, network: &Network, change: &Change) -> Option<String> {
        let unreported = |reports, observation| self.unreported(network, reports, [&observation]);
        match change {
            Change::Batch(batch) => self.unproved_in(network, batch),
            Change::Handover { ready } => self.unready(network, ready, &[self.prefix]),
            Change::Split { ready } => {
                let children = self.prefix.children().map_or(Vec::new(), Vec::from);
                self.unready(network, ready, &children)
            }
            Change::PrepareMerge { .. } => None,
            Change::Refound { .. } => Some("a re-founding without a mandate".into()),
            Change::Seal { reports } => unreported(reports, Observation::SiblingWaits),
            Change::CommitMerge { sealed, reports } => {
                unreported(reports, Observation::SiblingSealed(sealed.head()))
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

    /// One of `observations` that no quorum has reported for this slot.
    fn unreported<'a>(
        &self,
        network: &Network,
        reports: &BTreeMap<u8, Report>,
        observations: impl IntoIterator<Item = &'a Observation>,
    ) -> Option<String> {
        let reports = reports.iter().filter(|(seat, report)| {
            let seat = self.seats.get(usize::from(**seat));
            seat.is_some_and(|(_, key)| report.verify(network, key, self.slot))
        });
        let reports: Vec<_> = reports.map(|(_, report)| &report.observations).collect();
        let witnesses =
            |observation| reports.iter().filter(|report| report.contains(observation)).count();
        let observation =
            observations.into_iter().find(|observation| witnesses(*observation) < self.quorum());
        observation.map(|observation| format!("{observation:?}"))
    }

    fn unproved_in(&self, network: &Network, batch: &Batch) -> Option<String> {
        if let Some(address) = batch.revoked().next() {
            return Some(format!("the revocation of {address}, which no run orders"));
        }
        for join in &batch.joins {
            let address = join.invitation.address(network);
            let is_free = self.prefix.covers(&address) && !self.members.contains_key(&address);
            if !is_free || !join.verify(network) {
                return Some(format!("the admission of {address}"));
            }
        }
        for member_request in &batch.member_requests {
            // One that names an earlier change of the member is a replay.
            let member = self
                .members
                .get(&member_request.address)
                .filter(|m| m.since == member_request.since);
            if !member.is_some_and(|member| member_request.verify(network, &member.key)) {
                return Some(format!("the request of {}", member_request.address));
            }
            let most = (u32::from(self.prefix.depth()) + LEAST_HALVINGS) * STEPS_TO_HALF;
            if matches!(member_request.intent, Intent::Serve(radius) | Intent::Trim(radius) if steps(radius) > most)
            {
                return Some(format!("so small a radius for {}", member_request.address));
            }
        }
        let ban = batch.bans.iter().find(|ban| !ban.verify(network));
        self.unreported(network, &batch.reports, &batch.observations)
            .or(ban.map(|_| "a ban".into()))
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::history::Seat;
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

    #[test]
    fn an_adult_comes_last_beyond_its_radius_which_only_a_fresh_member_request_above_the_floor_changes()
     {
        let mut cast = Cast::new(Params::default());
        let (entries, grown) = cast.grow(&history::Section::genesis(&cast.network), 1..8);
        let network = &cast.network;
        let after =
            |section: &Section, change: &Change| section.after(network, change, None).remove(0);
        let before = entries.iter().fold(Section::genesis(network), |s, e| after(&s, &e.change));
        let node = cast.address(1);
        let shrink = |steps: u16| {
            let radius = postcard::from_bytes(&codec::encode(&steps)).unwrap();
            let member_requests = vec![cast.member_request(&grown, node, Intent::Serve(radius))];
            Change::Batch(Batch { member_requests, ..Batch::default() })
        };
        let at = |distance: u64| {
            let mut chunk = node;
            chunk.0.iter_mut().zip(distance.to_be_bytes()).for_each(|(byte, by)| *byte ^= by);
            chunk
        };

        // Nine halvings, and half of the way to the tenth.
        let (shrunk, edge) = (after(&before, &shrink(152)), (3 << 53) - 1);
        assert_eq!(before.order(&at(edge + 1)).first(), Some(&node));
        assert_eq!(shrunk.order(&at(edge)).first(), Some(&node));
        assert_eq!(shrunk.order(&at(edge + 1)).last(), Some(&node));

        assert_eq!(before.unproved(network, &shrink(160)), None);
        assert!(before.unproved(network, &shrink(161)).is_some());
        assert!(shrunk.unproved(network, &shrink(16)).is_some());
    }
}
