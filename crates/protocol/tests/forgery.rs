//! What is signed or hashed cannot be forged, swapped or replayed. These use real signatures, and
//! only what the crate exports. Attacks that need running nodes are among the simulator's scenarios.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;

use sectionstore_protocol::chunk::{BadChunk, Slice};
use sectionstore_protocol::history::*;
use sectionstore_protocol::testing::{Cast, assert_tamper_proof, key};
use sectionstore_protocol::{Address, Genesis, Hash, Network, Params, Zone};

const SMALL: Params = Params { elders: 4, split_at: 6, merge_at: 5, spares: 0, chunk_kib: 1 };

/// The root with so many adults, for which a handover is due.
fn young(params: Params, adults: u32) -> (Cast, Section) {
    let mut cast = Cast::new(params);
    let (_, section) = cast.grow(&Section::genesis(&cast.network), 1..adults);
    (cast, section)
}

/// The same after that handover.
fn grown(params: Params, adults: u32) -> (Cast, Section) {
    let (cast, section) = young(params, adults);
    let section = next(&cast, &section, handover(&cast, &section));
    (cast, section)
}

fn handover(cast: &Cast, section: &Section) -> Change {
    let seats = section.due_handover(cast.network.params()).unwrap();
    Change::Handover { ready: cast.ready(section, &seats) }
}

fn next(cast: &Cast, section: &Section, change: Change) -> Section {
    cast.decide(section, change).1.remove(0)
}

fn judge(cast: &Cast, section: &Section, change: Change) -> Result<(), Invalid> {
    section.draft(&cast.network, change.into()).map(drop)
}

fn batch(fill: impl FnOnce(&mut Batch)) -> Change {
    let mut batch = Batch::default();
    fill(&mut batch);
    Change::Batch(batch)
}

/// A 0-child that has prepared to merge, and its change that absorbs its sealed sibling.
fn about_to_absorb() -> (Cast, Section, Change) {
    let (cast, root) = grown(SMALL, 24);
    let children = cast.decide(&root, cast.succession(&root).unwrap()).1;
    let [zero, one] = [0, 1].map(|side| {
        let reports = cast.reports(&children[side], &[Observation::MergeAsked(0)]);
        next(&cast, &children[side], Change::PrepareMerge { depth: 0, reports })
    });
    let reports = cast.reports(&one, &[Observation::SiblingWaits]);
    let sealed = next(&cast, &one, Change::Seal { reports });
    let reports = cast.reports(&zero, &[Observation::SiblingSealed(sealed.head())]);
    (cast, zero, Change::CommitMerge { sealed, reports })
}

/// Two genuine votes of the first elder that contradict each other.
fn double_vote(cast: &Cast, section: &Section) -> Equivocation {
    let voter = cast.secret(&section.authority.seats[0].key);
    let [first, second] = [None, Some(Hash([1; 32]))].map(|value| {
        let vote = Vote { slot: section.slot(), round: 0, kind: VoteKind::Prevote, value };
        SignedVote::new(&cast.network, voter, vote)
    });
    Equivocation(first, second)
}

#[test]
fn a_change_with_any_byte_altered_is_refused() {
    let check = |cast: &Cast, section: &Section, change: Change| {
        assert_tamper_proof(&change, |change| judge(cast, section, change.clone()).is_ok());
    };
    let (cast, section) = young(SMALL, 5);
    check(&cast, &section, handover(&cast, &section));

    let (mut cast, section) = grown(SMALL, 24);
    let (join, leaver) = (cast.join(&section, 99, None), cast.address(3));
    check(&cast, &section, batch(|b| b.joins.push(join.clone())));
    check(&cast, &section, batch(|b| b.bans.push(double_vote(&cast, &section))));
    check(&cast, &section, cast.find(&section, &[Observation::Unreachable(leaver)]));
    check(&cast, &section, cast.succession(&section).unwrap());
    let section = next(&cast, &section, batch(|b| b.joins.push(join)));
    let member_request = cast.member_request(
        &section,
        cast.address(99),
        Intent::Serve(sectionstore_protocol::Radius::UNLIMITED),
    );
    check(&cast, &section, batch(|b| b.member_requests.push(member_request)));

    let (cast, section, absorb) = about_to_absorb();
    check(&cast, &section, absorb);
}

#[test]
fn an_entry_with_any_byte_altered_is_refused() {
    let (cast, section) = grown(SMALL, 5);
    let removal = cast.find(&section, &[Observation::Unreachable(cast.address(3))]);
    let entry = cast.decide(&section, removal).0;
    assert_tamper_proof(&entry, |entry| entry.verify(&cast.network).is_ok());

    let refounding =
        cast.clone().proposal(&section, 0..4).approve(&cast.network, cast.root(), 1).unwrap();
    assert_tamper_proof(&refounding, |entry| entry.verify(&cast.network).is_ok());
}

#[test]
fn two_thirds_of_the_elders_or_fewer_certify_nothing() {
    for elders in (4..=Params::MAX_ELDERS).step_by(3) {
        let params = Params { elders, split_at: 500, merge_at: 40, ..SMALL };
        let (cast, section) = grown(params, elders.into());
        let mut certified = Certified::clone(&cast.decide(&section, Change::empty()).0.certified);
        let (vote, seats) = (certified.precommit(), section.authority.indexed());
        let all = seats.map(|(at, seat)| (at, cast.network.sign(cast.secret(&seat.key), &vote)));
        certified.certificate.precommits = all.collect();
        while !certified.certificate.precommits.is_empty() {
            let signers = certified.certificate.precommits.len();
            let passes = certified.verify(&cast.network).is_ok();
            assert_eq!(passes, 3 * signers > 2 * usize::from(elders), "{signers} of {elders}");
            certified.certificate.precommits.pop_last();
        }
    }
}

#[test]
fn one_elders_signature_under_other_seats_is_refused() {
    let (cast, section) = grown(SMALL, 5);
    let genuine = cast.decide(&section, Change::empty()).0.certified;
    for seat in 1..3 {
        let mut forged = Certified::clone(&genuine);
        forged.certificate.precommits.insert(seat, genuine.certificate.precommits[&0]);
        assert_eq!(forged.verify(&cast.network), Err(BadCertificate::Forged));
    }
    let observation = [Observation::Unreachable(cast.address(3))];
    let Change::Batch(mut removal) = cast.find(&section, &observation) else { panic!() };
    removal.reports.insert(2, removal.reports[&0].clone());
    assert_eq!(judge(&cast, &section, Change::Batch(removal)), Err(Invalid::NoEvidence));
}

#[test]
fn an_invite_or_a_grant_from_another_network_of_the_same_steward_is_refused() {
    let cast = Cast::new(SMALL);
    let genesis = Genesis { founder: key("node", 1).public(), ..cast.network.genesis().clone() };
    let other = Network::new(genesis).unwrap();
    assert!(!cast.invite(1, None).invitation().verify(&other));
    assert!(cast.grant().verify(&cast.network) && !cast.grant().verify(&other));
}

#[test]
fn a_ready_is_refused_as_a_consent() {
    let (mut cast, section) = grown(SMALL, 5);
    let mut proposal = cast.proposal(&section, 0..4);
    let ready = cast.network.sign(&key("node", 0), &Ready(section.slot()));
    proposal.candidates[0].consent.signature = ready;
    assert_eq!(proposal.approve(&cast.network, cast.root(), 1), Err(Invalid::Forged));
}

#[test]
fn a_re_founding_holds_only_once_each_offer_is_a_consent_and_a_summons_fits_one_node() {
    let (mut cast, section) = grown(SMALL, 5);
    let (mut proposal, network, slot) =
        (cast.proposal(&section, 0..4), &cast.network, section.slot());
    let nodes = [0, 1, 2, 3].map(|number| key("node", number));
    for (candidate, node) in proposal.candidates.iter_mut().zip(&nodes) {
        candidate.consent = SignedConsent::offer(network, node, slot);
    }
    assert_tamper_proof(&proposal.candidates[0], |it| it.verify(network));
    let mut entry = proposal.approve(network, cast.root(), 1).unwrap();
    for node in &nodes {
        assert!(entry.verify(network).is_err());
        entry.add_consent(&node.public(), SignedConsent::new(network, node, slot));
    }
    assert!(entry.verify(network).is_ok());
    let summoned = (Summons::new(network, cast.root(), nodes[0].public(), slot), nodes[0].public());
    assert_tamper_proof(&summoned, |(summons, node)| summons.verify(network, *node));
}

#[test]
fn a_ready_from_an_earlier_slot_of_the_same_term_is_refused() {
    let (cast, section) = young(SMALL, 5);
    let later = next(&cast, &section, Change::empty());
    assert_eq!(judge(&cast, &later, handover(&cast, &later)), Ok(()));
    assert_eq!(judge(&cast, &later, handover(&cast, &section)), Err(Invalid::NotReady));
}

#[test]
fn a_ready_in_anothers_name_is_refused() {
    let (cast, section) = young(SMALL, 5);
    let Change::Handover { ready } = handover(&cast, &section) else { panic!() };
    let first = *ready.values().next().unwrap();
    let ready: BTreeMap<_, _> = ready.into_keys().map(|address| (address, first)).collect();
    assert_eq!(judge(&cast, &section, Change::Handover { ready }), Err(Invalid::NotReady));
}

#[test]
fn a_merge_commit_of_another_state_than_the_sealed_one_is_refused() {
    let (cast, section, mut absorb) = about_to_absorb();
    let Change::CommitMerge { sealed, .. } = &mut absorb else { panic!() };
    std::sync::Arc::make_mut(&mut sealed.state).members.pop_first();
    assert_eq!(judge(&cast, &section, absorb), Err(Invalid::Forged));
}

#[test]
fn a_member_request_in_anothers_name_is_refused() {
    let (mut cast, section) = grown(SMALL, 5);
    let join = cast.join(&section, 9, None);
    let section = next(&cast, &section, batch(|b| b.joins.push(join)));
    let MemberRequest { address, since, intent, .. } = cast.member_request(
        &section,
        cast.address(9),
        Intent::Serve(sectionstore_protocol::Radius::UNLIMITED),
    );
    let forged = MemberRequest::new(&cast.network, &key("node", 1), address, since, intent);
    assert_eq!(
        judge(&cast, &section, batch(|b| b.member_requests.push(forged))),
        Err(Invalid::Forged)
    );
}

#[test]
fn a_ban_on_one_genuine_vote_is_refused() {
    let (cast, section) = grown(SMALL, 5);
    let Equivocation(genuine, other) = double_vote(&cast, &section);
    let forged = SignedVote { signature: genuine.signature, ..other };
    for evidence in [Equivocation(genuine, forged), Equivocation(forged, genuine)] {
        assert_eq!(judge(&cast, &section, batch(|b| b.bans.push(evidence))), Err(Invalid::Forged));
    }
}

#[test]
fn a_join_with_a_public_invitation_but_without_its_key_is_refused() {
    let (cast, section) = grown(SMALL, 5);
    let (invitation, thief) = (cast.invite(9, None).invitation(), key("thief", 0));
    let join =
        Join::signed(&cast.network, invitation, &thief, &thief, Zone::Unknown, section.generation);
    assert_eq!(judge(&cast, &section, batch(|b| b.joins.push(join))), Err(Invalid::Forged));
}

#[test]
fn a_refounding_that_one_of_its_elders_has_not_consented_to_is_refused() {
    let (mut cast, section) = grown(SMALL, 8);
    let entry = cast.proposal(&section, 0..4).approve(&cast.network, cast.root(), 1).unwrap();
    let mut certified = Certified::clone(&entry.certified);
    assert!(certified.verify(&cast.network).is_ok());
    std::sync::Arc::make_mut(certified.approval.as_mut().unwrap()).consents.pop();
    assert!(certified.verify(&cast.network).is_err());
}

#[test]
fn an_empty_slice_is_refused_for_any_chunk_but_the_empty_one() {
    let empty = Slice { chunk_len: 0, encoded: Default::default() };
    assert_eq!(empty.verify(Address::of_chunk(b"record"), &(0..6)), Err(BadChunk::WrongBytes));
    assert_eq!(empty.verify(Address::of_chunk(b""), &(0..6)), Ok(Default::default()));
}
