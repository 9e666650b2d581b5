use super::*;
use crate::history::{Authority, BadCertificate, Draft, Header, Outcome, Vote};
use crate::testing::key;

const ROOT: Prefix = Prefix::ROOT;

fn anywhere() -> Address {
    ROOT.first()
}

/// A root that has handed over so many more times, and made one entry since.
fn aged(handovers: usize) -> Past {
    let mut past = Past::new();
    (0..handovers).for_each(|_| drop(past.hand_over(ROOT)));
    past.idle(ROOT);
    past
}

fn only(section: Section) -> Correction {
    Correction { steps: Vec::new(), section: Some(section), contacts: Vec::new() }
}

#[test]
fn a_correction_carries_only_the_missing_steps() {
    let mut past = aged(3);
    let mut map = past.map();
    past.hand_over(ROOT);
    past.split(ROOT);
    past.idle(prefix("0"));
    let correction = past.correction(&anywhere(), map.tip(&anywhere()).generation);
    assert_eq!(correction.steps.len(), 2);
    assert_eq!(map.correct(past.network(), &correction), Ok(()));
    assert_eq!(map.section(&anywhere()), Some(past.section(&anywhere())));

    let sibling = map.anchor(&ROOT.last()).1;
    assert!(sibling.section().is_none() && sibling.last_seen.is_some(), "it is known as stale");
}

#[test]
fn a_large_section_travels_apart_from_its_steps() {
    let past = aged(1);
    let contact = Contact::new(past.network(), &key("node", 0), <_>::default(), 1);
    let mut proof_chain = ProofChain::default();
    past.steps.iter().for_each(|step| _ = proof_chain.insert(step));
    let answer = |since| {
        proof_chain.correction(past.section(&anywhere()), since, || vec![contact.clone(); 3000])
    };
    let page = answer(0);
    assert_eq!((&page.steps, &page.section), (&past.steps, &None));
    assert!(answer(page.steps[1].header.generation).section.is_some());
}

#[test]
fn a_proof_that_lacks_any_step_is_rejected() {
    let past = aged(3);
    let whole = past.correction(&anywhere(), 0);
    for missing in 0..whole.steps.len() {
        let (mut map, mut truncated) = (Map::new(past.network()), whole.clone());
        truncated.steps.remove(missing);
        assert_eq!(map.correct(past.network(), &truncated), Err(Rejected::Unconnected(ROOT)));
        assert_eq!(map.take_steps(), whole.steps[..missing]);
    }
}

#[test]
fn a_forged_certificate_or_state_moves_nothing() {
    let mut past = aged(0);
    let map = past.map();
    past.idle(ROOT);
    let genuine = past.section(&anywhere());
    let forge = |change: &dyn Fn(&mut Certified, &mut crate::history::State)| {
        let mut section = genuine.clone();
        let certified = Arc::make_mut(section.certified.as_mut().unwrap());
        change(certified, Arc::make_mut(&mut section.state));
        let mut map = map.clone();
        let verdict = map.correct(past.network(), &only(section));
        assert!(map.tip(&anywhere()).generation < genuine.generation);
        verdict.unwrap_err()
    };
    let (forged, few) = (BadCertificate::Forged.into(), BadCertificate::NoQuorum.into());
    assert_eq!(forge(&|c, _| _ = c.certificate.precommits.pop_last()), few);
    assert_eq!(forge(&|c, _| c.certificate.round += 1), forged);
    assert_eq!(forge(&|_, state| _ = state.members.pop_last()), Rejected::Malformed);
    let restated = forge(&|c, state| {
        state.members.pop_last();
        c.header.outcomes = vec![state.outcome()];
    });
    assert_eq!(restated, forged);

    let uncertified = only(Section { certified: None, ..genuine.clone() });
    assert_eq!(map.clone().correct(past.network(), &uncertified), Err(Rejected::Malformed));
}

#[test]
fn elders_cannot_certify_their_way_into_other_prefixes() {
    let mut past = aged(0);
    past.split(ROOT);
    let mut map = past.map();
    let one = past.section(&ROOT.last());
    let Draft { header, change } = one.draft(past.network(), Change::empty().into()).unwrap();
    for grabbed in [ROOT, prefix("0"), prefix("10")] {
        let authority = Authority { prefix: grabbed, ..Authority::clone(&one.authority) }.id();
        let outcomes = vec![Outcome { prefix: grabbed, authority, ..header.outcomes[0] }];
        let draft = Draft { header: Header { outcomes, ..header.clone() }, change: change.clone() };
        let steps = vec![past.cast.certify(draft).certified];
        let correction = Correction { steps, section: None, contacts: Vec::new() };
        assert_eq!(map.correct(past.network(), &correction), Err(Rejected::Malformed));
    }
    assert_eq!(map.anchors(), past.map().anchors());
}

/// The founder was once a quorum alone. It stays an elder among four, and precommits in a round
/// that fails. Nobody has lied, so that precommit must not pass for a certificate of its old term.
#[test]
fn s22_an_early_elders_precommit_from_a_failed_round_is_no_certificate() {
    let (past, founder) = (aged(0), key("node", 0));
    let (network, section) = (past.network(), past.section(&anywhere()));
    let draft = section.draft(network, Change::empty().into()).unwrap();
    let entry = past.cast.certify(draft);
    let failed = section.advance(network, &entry).unwrap().remove(0);
    let vote: Vote = entry.certified.precommit();
    let precommits = BTreeMap::from([(0, network.sign(&founder, &vote))]);

    let offer = |authority: &crate::history::Term| {
        let mut certified = Certified::clone(&entry.certified);
        certified.header.authority = authority.clone();
        certified.certificate.precommits = precommits.clone();
        let mut map = Map::new(network);
        let section = Section { certified: Some(certified.into()), ..failed.clone() };
        let verdict = map.correct(network, &only(section));
        assert_eq!(map.tip(&anywhere()).generation, 0);
        verdict
    };
    assert_eq!(offer(&section.authority), Err(Rejected::Unconnected(ROOT)));
    assert_eq!(offer(&Section::genesis(network).authority), Err(BadCertificate::Forged.into()));
}

/// The true past and, from the elders that it has retired, a longer fork.
pub(super) fn forked() -> (Past, Past) {
    let mut past = aged(1);
    let mut fork = past.clone();
    fork.idle(ROOT);
    (0..2).for_each(|_| drop(past.hand_over(ROOT)));
    (0..5).for_each(|_| drop(fork.hand_over(ROOT)));
    (past, fork)
}

#[test]
fn s23_a_later_checkpoint_refuses_a_forked_past() {
    let (past, fork) = forked();
    let mut map = past.checkpointed();
    let offered = fork.correction(&anywhere(), 0);
    assert_eq!(map.correct(past.network(), &offered), Err(Rejected::Unconnected(ROOT)));
    assert_eq!(map.anchors(), past.checkpointed().anchors());

    assert_eq!(map.correct(past.network(), &past.correction(&anywhere(), 0)), Ok(()));
    assert_eq!(map.section(&anywhere()), Some(past.section(&anywhere())));
    assert!(!map.is_forked(&anywhere()));
}

#[test]
fn s23_a_map_that_sees_both_pasts_raises_the_alarm_and_chooses_neither() {
    let (past, fork) = forked();
    for (first, second) in [(&past, &fork), (&fork, &past)] {
        let mut map = first.map();
        let offered = second.correction(&anywhere(), 0);
        assert_eq!(map.correct(past.network(), &offered), Err(Rejected::Fork));
        assert_eq!(map.anchors(), first.map().anchors());
        assert!(map.is_forked(&anywhere()));
    }
}

#[test]
fn two_entries_in_one_slot_are_a_fork_but_a_forged_one_is_no_alarm() {
    let mut past = aged(0);
    let mut fork = past.clone();
    past.idle(ROOT);
    let inactive = Observation::Inactive(past.cast.address(1));
    fork.decide(ROOT, |cast, section| cast.find(section, &[inactive]));
    let (mut map, mut section) = (past.map(), fork.section(&anywhere()).clone());

    Arc::make_mut(section.certified.as_mut().unwrap()).certificate.round += 1;
    assert_eq!(map.correct(past.network(), &only(section)), Err(BadCertificate::Forged.into()));
    assert!(!map.is_forked(&anywhere()));
    let certified = only(fork.section(&anywhere()).clone());
    assert_eq!(map.correct(past.network(), &certified), Err(Rejected::Fork));
}

#[test]
fn a_checkpoint_moves_a_map_forwards_only() {
    let mut past = aged(0);
    past.split(ROOT);
    let (mut zero_on, mut one_on) = (past.clone(), past);
    zero_on.split(prefix("0"));
    one_on.hand_over(prefix("1"));
    for (saved, checkpoint) in [(&zero_on, &one_on), (&one_on, &zero_on)] {
        let map = skipped(saved.map(), checkpoint);
        assert!(tiles(ROOT, map.anchors().keys().copied()));
        assert_eq!(map.tip(&ROOT.first()), zero_on.section(&ROOT.first()).tip());
        assert_eq!(map.tip(&ROOT.last()), one_on.section(&ROOT.last()).tip());
    }
}

#[test]
fn a_checkpoint_is_for_one_network_and_whole() {
    let mut past = aged(0);
    past.split(ROOT);
    let other = Cast::with_scheme(SMALL, 1, &crate::crypto::Ed25519).network;
    assert_eq!(Notices::newest(&other, [&past.notices(0)]).service().checkpoint(), None);
    let bytes = crate::codec::encode(&past.checkpoint());
    assert!((0..bytes.len()).all(|len| crate::codec::decode::<Checkpoint>(&bytes[..len]).is_err()));
    let mut points = past.checkpoint().points().clone();
    points.values_mut().for_each(|point| point.generation = Generation::MAX);
    assert_eq!(Checkpoint::new(points), None);
    let mut points = past.checkpoint().points().clone();
    points.pop_last();
    assert!(crate::codec::decode::<Checkpoint>(&crate::codec::encode(&points)).is_err());
}

#[test]
fn not_even_a_quorum_can_claim_the_last_generation() {
    let mut past = aged(0);
    let mut map = past.map();
    let entry = past.decide(ROOT, |_, _| Change::empty());
    let header = Header { generation: Generation::MAX, ..entry.header().clone() };
    let steps = vec![past.cast.certify(Draft { header, change: entry.change }).certified];
    let correction = Correction { steps, section: None, contacts: Vec::new() };
    assert_eq!(map.correct(past.network(), &correction), Err(Rejected::Malformed));
}
