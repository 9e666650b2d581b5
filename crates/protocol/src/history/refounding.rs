//! Re-founding a stopped section: the one entry that no elders certify.
//!
//! It is openly outside promises 3 and 4. Like the genesis it has no parent, because all who had
//! the last entry may be gone. It brings a whole state. In place of a certificate it has a
//! [`RefoundingApproval`]: the root's signature, and the consent of each node that it seats.
//!
//! A node gives that consent only when it is shown the root's [`Summons`], for the slot that it is still at. Before,
//! it makes an *offer*, which no map accepts. So an order that nobody delivers is void once its section goes on.
//!
//! The root numbers its re-foundings across the network, and number n starts at generation
//! n × [`JUMP`]. Elders cannot count past such a multiple, so a re-founding outranks all that the old
//! elders have signed or will sign, and each party can obey it without knowing what it replaces.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    Ancestry, Authority, BadCertificate, Certificate, Certified, Change, Entry, Generation, Header,
    Invalid, Join, Member, Role, Section, Slot, State,
};
use crate::crypto::Statement;
use crate::release::PROTOCOL;
use crate::{Address, Hash, Network, Prefix, PublicKey, SecretKey, Signature};

/// The generations between two re-foundings. A section makes under 100,000 entries a year.
pub const JUMP: Generation = 1_000_000_000;

/// A node's statement that it has long failed to reach a quorum of those who decide this slot.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Consent(pub Slot);

impl Statement for Consent {
    const PURPOSE: &'static str = "consent";
}

/// A node's statement that it would give that [`Consent`] if it were summoned.
#[derive(Serialize)]
struct Offer(Slot);

impl Statement for Offer {
    const PURPOSE: &'static str = "offer";
}

/// The root's statement that it has signed an order on this node's [`Offer`].
#[derive(Serialize)]
struct Summoning(PublicKey, Slot);

impl Statement for Summoning {
    const PURPOSE: &'static str = "summons";
}

/// What has a node turn its offer into a consent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summons {
    /// That of the offer.
    pub slot: Slot,
    /// The root's.
    pub signature: Signature,
}

impl Summons {
    /// Has `root` summon the `node` that has made an offer at `slot`.
    pub fn new(network: &Network, root: &SecretKey, node: PublicKey, slot: Slot) -> Self {
        Self { slot, signature: network.sign(root, &Summoning(node, slot)) }
    }

    /// Whether the root has signed it for `node`.
    #[track_caller]
    pub fn verify(&self, network: &Network, node: PublicKey) -> bool {
        network.verify(&network.genesis().root, &Summoning(node, self.slot), &self.signature)
    }
}

/// A [`Consent`] with its signature, or the offer of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedConsent {
    /// The slot after the last entry that the node has.
    pub slot: Slot,
    /// By its node key.
    pub signature: Signature,
}

impl SignedConsent {
    /// Signs a consent.
    pub fn new(network: &Network, key: &SecretKey, slot: Slot) -> Self {
        Self { slot, signature: network.sign(key, &Consent(slot)) }
    }

    /// Signs only the offer of one.
    pub fn offer(network: &Network, key: &SecretKey, slot: Slot) -> Self {
        Self { slot, signature: network.sign(key, &Offer(slot)) }
    }

    /// Whether `key` signed it, and not as an offer.
    #[track_caller]
    pub fn verify(&self, network: &Network, key: &PublicKey) -> bool {
        network.verify(key, &Consent(self.slot), &self.signature)
    }
}

/// A node that is willing to be an adult of a re-founded section, whether or not it was a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    /// Proves its address, its key and its zone.
    pub join: Join,
    /// Its consent, or its offer.
    pub consent: SignedConsent,
}

impl Candidate {
    /// Whether it is invited, and consents or offers to.
    #[track_caller]
    pub fn verify(&self, network: &Network) -> bool {
        let Self { join, consent } = self;
        join.verify(network)
            && (consent.verify(network, &join.key)
                || network.verify(&join.key, &Offer(consent.slot), &consent.signature))
    }
}

/// The root's word that it has used a number for a prefix. States keep these, so that a
/// re-founding shows long after its entry is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Refounding {
    /// From 1, across the whole network.
    pub number: u32,
    /// The section.
    pub prefix: Prefix,
    /// The root's.
    pub signature: Signature,
}

#[derive(Serialize)]
struct Numbered(u32, Prefix);

impl Statement for Numbered {
    const PURPOSE: &'static str = "re-founding number";
}

impl Refounding {
    /// The longest list that a map searches before it has verified the order that brings it.
    pub const FEW: usize = 16;

    /// The generation at which it began.
    pub fn generation(&self) -> Generation {
        Generation::from(self.number) * JUMP
    }

    /// Whether it lets the merge commit `header` pass a multiple of [`JUMP`]. It must be another section's,
    /// or deposed elders could use the very number that deposed them.
    #[track_caller]
    pub(super) fn permits(&self, network: &Network, header: &Header) -> bool {
        header.generation / JUMP == Generation::from(self.number)
            && !self.prefix.overlaps(header.authority.prefix)
            && self.verify(network)
    }

    /// Whether the root has signed it.
    #[track_caller]
    fn verify(&self, network: &Network) -> bool {
        network.verify(
            &network.genesis().root,
            &Numbered(self.number, self.prefix),
            &self.signature,
        )
    }
}

/// The root's statement that the entry with this hash shall re-found its section, and that its state
/// has these re-foundings behind it.
#[derive(Serialize)]
struct Approving<'a>(Hash, &'a BTreeSet<Refounding>);

impl Statement for Approving<'_> {
    const PURPOSE: &'static str = "re-founding";
}

/// A re-founding that the root has yet to number and sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefoundingProposal {
    /// The addresses that the new section will own.
    pub prefix: Prefix,
    /// The last states that are known under the prefix. Bans, names and radii are taken over.
    pub stopped: Vec<Section>,
    /// Any section under the prefix's sibling. It knows the splits that made the prefix, without which
    /// the new section could never merge. It is needed only if no stopped state is known.
    pub neighbour: Option<Section>,
    /// All of the new section's members. Whoever is left out joins again, with its chunks.
    pub candidates: Vec<Candidate>,
}

impl RefoundingProposal {
    /// How many candidates it takes: a full set of elders. A young network has never had one, and
    /// needs only as many as can lose one of their number.
    pub fn needed(&self, network: &Network) -> usize {
        let full = usize::from(network.params().elders);
        let root = self.stopped.iter().find(|section| section.prefix() == Prefix::ROOT);
        let young = root.map(|root| root.authority.seats.len()).filter(|seats| *seats < full);
        young.map_or(full, |seats| seats.min(4))
    }

    /// The lowest number that is above all that the proposal has heard of.
    pub fn least_number(&self) -> u32 {
        let known = self.stopped.iter().chain(&self.neighbour);
        known.map(|section| section.refounding_number()).max().unwrap_or(0).saturating_add(1)
    }

    /// Has the `root` approve it. The `number` must be higher than any that the root has used. The section
    /// starts under this program's rules, so every candidate must know them.
    ///
    /// Maps obey it only once each elder's offer has [become a consent](Entry::add_consent).
    pub fn approve(
        &self,
        network: &Network,
        root: &SecretKey,
        number: u32,
    ) -> Result<Entry, Invalid> {
        self.approve_under(network, root, number, PROTOCOL)
    }

    /// [`Self::approve`], as a program of this `protocol` did it.
    pub(crate) fn approve_under(
        &self,
        network: &Network,
        root: &SecretKey,
        number: u32,
        protocol: u32,
    ) -> Result<Entry, Invalid> {
        if number < self.least_number() {
            return Err(Invalid::Stale);
        } else if self.candidates.len() < self.needed(network) {
            return Err(Invalid::TooFewAdults);
        }
        let prefix = self.prefix;
        let signature = network.sign(root, &Numbered(number, prefix));
        let refounding = Refounding { number, prefix, signature };
        let generation = refounding.generation();

        let mut state = self.inheritance(network)?;
        state.members = self.members(network, &state, generation)?;
        state.banned.retain(|address| !state.members.contains_key(address));
        state.drop_invented_refoundings(network);
        state.refoundings.insert(refounding);
        let seats = state.preferred(network.params(), prefix);
        let (origin, split_at) =
            state.splits.last().copied().unwrap_or((network.id(), generation - 1));
        let term = |since| Authority { prefix, since, origin, seats: seats.clone() }.into();
        (state.generation, state.authority) = (generation, term(generation));
        state.protocol = state.protocol.max(protocol);
        state.close_all_numbers(network);
        state.shed(network);

        let consent_of =
            |key| self.candidates.iter().find(|c| c.join.key == key).map(|c| c.consent);
        let consents = seats.iter().filter_map(|seat| consent_of(seat.key)).collect();
        let (outcomes, refoundings) = (vec![state.outcome()], state.refoundings.clone());
        let change = Arc::new(Change::Refound(state.into()));
        // The header's authority never sat. It names the nodes whose consents the approval has, and
        // dates the prefix: a wider section of that generation or a later one comes from a merge.
        let (authority, parent) = (term(split_at), network.id());
        let (permit, earlier, merge) = Default::default();
        let hash = change.hash();
        let header = Header {
            authority,
            generation,
            parent,
            change: hash,
            outcomes,
            permit,
            earlier,
            merge,
        };
        let by_root = network.sign(root, &Approving(header.hash(), &refoundings));
        let approval = Some(Arc::new(RefoundingApproval { consents, refoundings, by_root }));
        let certificate = Certificate::default();
        Ok(Entry { certified: Arc::new(Certified { header, certificate, approval }), change })
    }

    /// All that the new state takes over from the old ones.
    fn inheritance(&self, network: &Network) -> Result<State, Invalid> {
        let (prefix, depth) = (self.prefix, usize::from(self.prefix.depth()));
        let is_beside =
            |other: &Section| prefix.sibling().is_some_and(|s| s.contains(other.prefix()));
        if !self.stopped.iter().all(|section| prefix.contains(section.prefix()))
            || !self.neighbour.iter().all(is_beside)
        {
            return Err(Invalid::WrongSection);
        }
        let genesis = (prefix == Prefix::ROOT).then(|| Section::genesis(network));
        let first = self.stopped.first().or(self.neighbour.as_ref()).or(genesis.as_ref());
        let mut state = State::clone(first.ok_or(Invalid::WrongSection)?);
        state.restrict(network, prefix);
        let splits = self.neighbour.as_ref().map_or(&state.splits, |beside| &beside.splits);
        let splits = splits.get(..depth).ok_or(Invalid::WrongSection)?.to_vec();
        for other in self.stopped.iter().skip(1) {
            state.absorb(other, prefix)?;
        }
        if let Some((beside, &(_, split_at))) = self.neighbour.as_ref().zip(splits.last()) {
            // What came before the split is taken from the same state as the split. What the neighbour
            // has obeyed since is not, or its old elders could absorb this section and seem to have
            // obeyed that too.
            state.refoundings.retain(|it| it.generation() > split_at && prefix.contains(it.prefix));
            let before_split = beside.refoundings.iter().filter(|it| it.generation() < split_at);
            state.refoundings.extend(before_split);
        }
        Ok(State {
            splits,
            // The entries before it do not conflict with whatever the old elders went on to decide.
            ancestry: Ancestry::default(),
            departures: BTreeSet::new(),
            prepared_merge: state.prepared_merge.filter(|depth| *depth < prefix.depth()),
            sealed: false,
            ..state
        })
    }

    /// Every candidate is an adult at once, or the next handover would unseat it.
    fn members(
        &self,
        network: &Network,
        old: &State,
        since: Generation,
    ) -> Result<BTreeMap<Address, Member>, Invalid> {
        let mut members = BTreeMap::<Address, Member>::new();
        for candidate @ Candidate { join, .. } in &self.candidates {
            let address = join.invitation.address(network);
            let fresh = Member::new(join.key, Role::Adult, since, join.zone);
            let member = old.members.get(&address).filter(|member| member.key == join.key);
            let epoch = join.invitation.issuer.epoch;
            let member = Member { role: Role::Adult, since, epoch, ..*member.unwrap_or(&fresh) };
            if !candidate.verify(network) {
                return Err(Invalid::Forged);
            } else if !self.prefix.covers(&address) {
                return Err(Invalid::WrongSection);
            } else if members.values().any(|other| other.key == join.key) {
                return Err(Invalid::KeyInUse);
            } else if members.insert(address, member).is_some() {
                return Err(Invalid::AddressInUse);
            }
        }
        Ok(members)
    }
}

/// What a re-founding has in place of its elders' votes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefoundingApproval {
    /// The consent of each elder in the header. These guard against a mistake. They are no defence
    /// against the root, which can invite nodes of its own.
    pub consents: Vec<SignedConsent>,
    /// The new state's, for a map that has only the header.
    pub refoundings: BTreeSet<Refounding>,
    /// The root's.
    pub by_root: Signature,
}

impl RefoundingApproval {
    /// Checks that it approves `certified`. That must have an empty certificate, as nobody would
    /// verify any votes in it.
    #[track_caller]
    pub(super) fn verify(
        &self,
        network: &Network,
        Certified { header, certificate, .. }: &Certified,
    ) -> Result<(), BadCertificate> {
        let seats = &header.authority.seats;
        let approving = Approving(header.hash(), &self.refoundings);
        let holds = *certificate == Certificate::default()
            && network.verify(&network.genesis().root, &approving, &self.by_root)
            && self.consents.len() == seats.len()
            && seats.iter().zip(&self.consents).all(|(seat, said)| said.verify(network, &seat.key));
        holds.then_some(()).ok_or(BadCertificate::NotApproved)
    }
}

impl Certified {
    /// The consent of `key`, if this is a re-founding that seats it.
    pub(crate) fn consent_of(&self, key: &PublicKey) -> Option<&SignedConsent> {
        let seat = self.header.authority.seats.iter().position(|seat| seat.key == *key)?;
        self.approval.as_ref()?.consents.get(seat)
    }

    /// Whether `section`, as it was at generation `at`, cannot have led to the split that made the prefix
    /// of this re-founding. It is then either past that split, or on a branch that another re-founding
    /// has parted from it. Generations alone cannot tell, as each branch counts its own.
    pub(crate) fn rules_out(&self, section: &State, at: Generation) -> bool {
        let split_at = self.header.authority.since;
        let is_foreign = |own: &Refounding| {
            let approval = self.approval.as_ref();
            approval
                .is_some_and(|it| !has_obeyed(&it.refoundings, split_at, own.number, own.prefix))
        };
        at > split_at
            || section.refoundings.iter().filter(|it| it.generation() <= at).any(is_foreign)
    }
}

/// Whether the re-foundings that are `kept`, up to generation `until`, have started all of `prefix` again
/// with this `number` or higher ones.
fn has_obeyed(kept: &BTreeSet<Refounding>, until: Generation, number: u32, prefix: Prefix) -> bool {
    let later = || kept.iter().filter(|it| it.number >= number && it.generation() <= until);
    let halves = prefix.children().filter(|_| later().any(|it| it.prefix.overlaps(prefix)));
    later().any(|it| it.prefix.contains(prefix))
        || halves.is_some_and(|halves| halves.iter().all(|it| has_obeyed(kept, until, number, *it)))
}

impl Entry {
    /// Puts the `consent` of the elder with this `key` in the place of its offer, if this is a re-founding.
    pub fn add_consent(&mut self, key: &PublicKey, consent: SignedConsent) {
        let Certified { header, approval, .. } = Arc::make_mut(&mut self.certified);
        let consents = approval.iter_mut().flat_map(|it| &mut Arc::make_mut(it).consents);
        let seated = header.authority.seats.iter().zip(consents);
        seated.filter(|(seat, _)| seat.key == *key).for_each(|(_, own)| *own = consent);
    }

    /// The section that this entry starts, if it is a re-founding. Checks no signature.
    pub fn refounded(&self) -> Option<Section> {
        let Change::Refound(state) = &*self.change else { return None };
        let section = Section { certified: Some(self.certified.clone()), state: state.clone() };
        (self.certified.approval.is_some() && section.matches_header()).then_some(section)
    }
}

impl State {
    /// The number of the latest re-founding in the history behind this state, or 0.
    pub fn refounding_number(&self) -> u32 {
        (self.generation / JUMP).try_into().unwrap_or(u32::MAX)
    }

    /// Whether the history behind this state has a re-founding in it.
    pub fn was_refounded(&self) -> bool {
        self.generation >= JUMP
    }

    /// Whether its history has the re-founding of `prefix` with this `number` in it, or higher ones for
    /// all of those addresses.
    pub fn has_obeyed(&self, number: u32, prefix: Prefix) -> bool {
        has_obeyed(&self.refoundings, Generation::MAX, number, prefix)
    }

    /// Whether the old elders who are not among `consenting` are a quorum. If so, they may only be
    /// cut off and still at work, and may have saved chunks that the re-founded section will never
    /// hear of.
    pub fn may_have_gone_on(&self, consenting: &BTreeSet<Address>) -> bool {
        let absent = self.authority.seats.iter().filter(|seat| !consenting.contains(&seat.address));
        absent.count() >= self.authority.quorum()
    }

    /// Whether an honest history could have given its `sibling` the re-foundings that it lists: those before
    /// their split, later ones for its own addresses, and last the one that its generation counts from.
    /// A merge takes the list over, and maps go by it to tell whether the merged section must stop.
    pub(crate) fn believes_refoundings_of(&self, sibling: &Self) -> bool {
        let split_at = self.splits.last().map_or(0, |(_, generation)| *generation);
        let is_shared = |order: &&Refounding| order.generation() < split_at;
        let (own, theirs) = (&self.refoundings, &sibling.refoundings);
        own.iter().filter(is_shared).eq(theirs.iter().filter(is_shared))
            && theirs
                .iter()
                .all(|order| is_shared(&order) || sibling.prefix().contains(order.prefix))
            && theirs.last().map_or(0, |order| order.number) == sibling.refounding_number()
    }

    /// Drops the re-foundings that the root has not signed. A state that is taken over may be a captured
    /// section's. No true one may go: an order that was forgotten could not be told from one that the
    /// section has merged past.
    pub(super) fn drop_invented_refoundings(&mut self, network: &Network) {
        self.refoundings.retain(|refounding| refounding.verify(network));
    }
}
