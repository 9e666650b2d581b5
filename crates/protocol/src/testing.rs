//! Keys, invites and histories made from small numbers, for tests here and in other crates.
//! Every secret in it is public knowledge.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::crypto::{Ed25519, Scheme};
use crate::history::{
    Batch, Candidate, Certificate, Certified, Change, Draft, Entry, Intent, Join, MemberRequest,
    Observation, Ready, RefoundingProposal, Report, Seat, SeatIndex, Section, SignedConsent, Vote,
    VoteKind,
};
use crate::names::{StampedVersion, Version};
use crate::network::Seating;
use crate::notice::{
    self, BadNotice, Checkpoint, Epoch, Notices, SecondKey, StewardKey, StewardNotice,
};
use crate::{
    Address, Genesis, Grant, Hash, Invite, Network, Params, PublicKey, Radius, SecretKey,
    Signature, Ticket, Zone, codec,
};

/// The key with this role and number.
pub fn key(role: &str, number: u32) -> SecretKey {
    Hash::of(role, &number).0.into()
}

/// A steward's key for which only it itself vouches.
pub fn impostor(network: &Network, key: &SecretKey) -> StewardKey {
    StewardKey::new(network, key, 0, key.clone())
}

/// A steward's notice with any epoch and number, as a thief of `key` would sign it.
pub fn steward_notice(
    network: &Network,
    key: &SecretKey,
    version: (Epoch, u64),
    content: &StewardNotice,
) -> Notices {
    notice::forge_steward(network, key, version, content)
}

/// Every value whose encoding differs from that of `value` in the lowest bit of one byte. Between
/// them they change each field, so a check that refuses them all covers fields added later too.
pub fn alterations<T: Serialize + DeserializeOwned + PartialEq>(value: &T) -> Vec<T> {
    let bytes = codec::encode(value);
    assert!(codec::decode(&bytes).as_ref() == Ok(value), "the encoding leaves a field out");
    let flip = |at: usize| {
        let mut bytes = bytes.clone();
        bytes[at] ^= 1;
        codec::decode(&bytes).ok()
    };
    let altered: Vec<T> =
        (0..bytes.len()).filter_map(flip).filter(|other| other != value).collect();
    assert!(altered.len() > bytes.len() / 2, "most alterations decode");
    altered
}

/// Asserts that `accepts` holds for `genuine`, and for none of its [`alterations`].
#[track_caller]
pub fn assert_tamper_proof<T: Serialize + DeserializeOwned + PartialEq + Debug>(
    genuine: &T,
    mut accepts: impl FnMut(&T) -> bool,
) {
    assert!(accepts(genuine), "the genuine one is refused");
    for altered in alterations(genuine) {
        assert!(!accepts(&altered), "accepted {altered:?} in the place of {genuine:?}");
    }
}

/// A network whose founder is node 0, with the keys of every node that has been named.
#[derive(Clone, Debug)]
pub struct Cast {
    /// The network.
    pub network: Network,
    steward: StewardKey,
    keys: BTreeMap<PublicKey, SecretKey>,
}

impl Cast {
    /// A network with real signatures.
    pub fn new(params: Params) -> Self {
        Self::with_scheme(params, 0, &Ed25519)
    }

    /// One of many networks, told apart by `seed`.
    pub fn with_scheme(params: Params, seed: u32, scheme: &'static dyn Scheme) -> Self {
        let founder = key("node", 0);
        let [root, steward, service] = ["root", "steward", "service"].map(|role| key(role, seed));
        let genesis = Genesis {
            root: root.public(),
            steward: steward.public(),
            service: service.public(),
            params,
            founder: founder.public(),
            founder_invite: key("invite", 0).public(),
            founder_zone: Zone::Unknown,
        };
        let network = Network::with_scheme(genesis, scheme).expect("a test's parameters are sound");
        let steward = StewardKey::new(&network, &root, 0, steward);
        let keys = [founder, root, steward.secret.clone(), service];
        Self { network, steward, keys: keys.map(|key| (key.public(), key)).into() }
    }

    /// The root key.
    pub fn root(&self) -> &SecretKey {
        self.secret(&self.network.genesis().root)
    }

    /// The steward's first key.
    pub fn steward(&self) -> &StewardKey {
        &self.steward
    }

    /// The service's first key.
    pub fn service(&self) -> &SecretKey {
        self.secret(&self.network.genesis().service)
    }

    /// The second key that goes with the service's key in `notices`.
    pub fn second_key(&self, notices: &Notices) -> SecondKey {
        let service = notices.service_key(&self.network);
        SecondKey::new(&self.network, self.root(), service, key("second", service.epoch))
    }

    /// Signs `checkpoint` with the `service`'s key, and with the second key that goes with it.
    pub fn sign_checkpoint(
        &self,
        notices: &mut Notices,
        service: &SecretKey,
        checkpoint: Checkpoint,
    ) -> Result<(), BadNotice> {
        let proposal = notices.propose(&self.network, service, checkpoint)?;
        notices.countersign(&self.network, &self.second_key(notices), proposal)
    }

    /// `notices`, after the root has set the `seating`.
    pub fn with_seating(&self, notices: &Notices, seating: Seating) -> Notices {
        let mut notices = notices.clone();
        let signed =
            notices.amend_root(&self.network, self.root(), |it| it.seating = Some(seating));
        signed.expect("it is the root's key");
        notices
    }

    /// Another network with the same steward and founder, so that only its id tells it apart.
    pub fn other_network(&self) -> Network {
        let genesis = Genesis { founder_zone: Zone::V4([1, 1]), ..self.network.genesis().clone() };
        Network::new(genesis).expect("the parameters are the same")
    }

    /// The secret of a key that this cast has used.
    pub fn secret(&self, key: &PublicKey) -> &SecretKey {
        &self.keys[key]
    }

    /// A ticket that names no peers.
    pub fn ticket(&self) -> Ticket {
        Ticket {
            genesis: self.network.genesis().clone(),
            peers: vec![],
            notices: Notices::default(),
        }
    }

    /// The invite of node `number`.
    pub fn invite(&self, number: u32, zone: Option<Zone>) -> Invite {
        Invite::issue(&self.network, &self.steward, self.ticket(), key("invite", number), zone)
    }

    /// The address of node `number`.
    pub fn address(&self, number: u32) -> Address {
        self.invite(number, None).invitation().address(&self.network)
    }

    /// A publisher's grant.
    pub fn grant(&self) -> Grant {
        Grant::issue(&self.network, &self.steward, key("grant", 0))
    }

    /// A grant that is for `name` too.
    pub fn grant_for(&self, name: &str) -> Grant {
        self.grant().for_name(
            &self.network,
            &self.steward,
            name.parse().expect("a test's name is sound"),
        )
    }

    /// The version of `name` after `previous`, with `link` in the place of a link.
    pub fn version(&self, name: &str, previous: Option<&Version>, link: &str) -> StampedVersion {
        let version =
            self.grant_for(name).version(&self.network, previous, link.to_owned().into(), 0);
        version.expect("the grant is for a name")
    }

    /// The version after `previous` of the register of grant `number`. That of [`Self::grant`] is 0.
    pub fn listing(&self, number: u32, previous: Option<&Version>, link: &str) -> StampedVersion {
        let grant = Grant::issue(&self.network, &self.steward, key("grant", number));
        grant.listing(&self.network, previous, link.to_owned().into(), 0)
    }

    /// The request of node `number` to join `section`.
    pub fn join(&mut self, section: &Section, number: u32, zone: Option<Zone>) -> Join {
        let node = key("node", number);
        self.keys.insert(node.public(), node.clone());
        let invite = self.invite(number, zone);
        Join::new(&self.network, &invite, &node, zone.unwrap_or(Zone::Unknown), section.generation)
    }

    /// The consent of node `number`, which has got as far as `section`, to a re-founding.
    pub fn candidate(&mut self, section: &Section, number: u32) -> Candidate {
        let consent = SignedConsent::new(&self.network, &key("node", number), section.slot());
        Candidate { join: self.join(section, number, None), consent }
    }

    /// The proposal to re-found `section` with these nodes.
    pub fn proposal(
        &mut self,
        section: &Section,
        numbers: impl IntoIterator<Item = u32>,
    ) -> RefoundingProposal {
        let candidates = numbers.into_iter().map(|n| self.candidate(section, n)).collect();
        let (prefix, stopped) = (section.prefix(), vec![section.clone()]);
        RefoundingProposal { prefix, stopped, neighbour: None, candidates }
    }

    /// A member's request.
    pub fn member_request(
        &self,
        section: &Section,
        address: Address,
        intent: Intent,
    ) -> MemberRequest {
        let member = section.members[&address];
        let since = member.since;
        MemberRequest::new(&self.network, self.secret(&member.key), address, since, intent)
    }

    /// A bare quorum's reports of `observations`.
    pub fn reports(
        &self,
        section: &Section,
        observations: &[Observation],
    ) -> BTreeMap<SeatIndex, Report> {
        let observations: BTreeSet<_> = observations.iter().copied().collect();
        let report = |seat: &Seat| {
            Report::new(&self.network, self.secret(&seat.key), section.slot(), observations.clone())
        };
        let quorum = section.authority.indexed().take(section.authority.quorum());
        quorum.map(|(index, seat)| (index, report(seat))).collect()
    }

    /// A batch that acts on `observations`.
    pub fn find(&self, section: &Section, observations: &[Observation]) -> Change {
        let reports = self.reports(section, observations);
        Change::Batch(Batch {
            observations: observations.iter().copied().collect(),
            reports,
            ..Batch::default()
        })
    }

    /// The "ready" statements of `seats`.
    pub fn ready(&self, section: &Section, seats: &[Seat]) -> BTreeMap<Address, Option<Signature>> {
        let sign = |seat: &Seat| self.network.sign(self.secret(&seat.key), &Ready(section.slot()));
        seats.iter().map(|seat| (seat.address, Some(sign(seat)))).collect()
    }

    /// The split that is due, or else the handover that is.
    pub fn succession(&self, section: &Section) -> Option<Change> {
        let params = self.network.params();
        if let Some([(_, zero), (_, one)]) = section.due_split(params) {
            let ready = self.ready(section, &[zero, one].concat());
            return Some(Change::Split { ready });
        }
        Some(Change::Handover { ready: self.ready(section, &section.due_handover(params)?) })
    }

    /// Has a bare quorum of the draft's authority sign it, valid or not.
    pub fn certify(&self, Draft { header, change }: Draft) -> Entry {
        let (slot, value) = (header.slot(), Some(header.hash()));
        let vote = Vote { slot, round: 0, kind: VoteKind::Precommit, value };
        let precommits = (header.authority.indexed().take(header.authority.quorum()))
            .map(|(index, seat)| (index, self.network.sign(self.secret(&seat.key), &vote)))
            .collect();
        let certificate = Certificate { round: 0, precommits };
        Entry { certified: Arc::new(Certified { header, certificate, approval: None }), change }
    }

    /// Decides a valid change, and gives its entry and the resulting sections.
    pub fn decide(&self, section: &Section, change: Change) -> (Entry, Vec<Section>) {
        let draft = section.draft(&self.network, change.into()).expect("the change is valid");
        let entry = self.certify(draft);
        let next = section.advance(&self.network, &entry).expect("the entry is certified");
        (entry, next)
    }

    /// Admits and promotes those of `numbers` that `section` covers, in two entries.
    pub fn grow(
        &mut self,
        section: &Section,
        numbers: impl IntoIterator<Item = u32>,
    ) -> (Vec<Entry>, Section) {
        let mut joins: Vec<_> = numbers.into_iter().map(|n| self.join(section, n, None)).collect();
        joins.retain(|join| section.prefix().covers(&join.invitation.address(&self.network)));
        let addresses: Vec<_> = joins.iter().map(|j| j.invitation.address(&self.network)).collect();
        let (admit, next) =
            self.decide(section, Change::Batch(Batch { joins, ..Batch::default() }));
        let member_requests = addresses
            .iter()
            .map(|a| self.member_request(&next[0], *a, Intent::Serve(Radius::UNLIMITED)))
            .collect();
        let (promote, mut next) =
            self.decide(&next[0], Change::Batch(Batch { member_requests, ..Batch::default() }));
        (vec![admit, promote], next.remove(0))
    }
}
