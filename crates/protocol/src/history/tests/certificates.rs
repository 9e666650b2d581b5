//! What a certificate must be, and what it covers.

use std::sync::Arc;

use super::*;
use crate::testing::assert_tamper_proof;
use crate::{SecretKey, Signature};

/// An authority whose seat `n` has the key of node `n`.
fn authority(seats: u8) -> Authority {
    let seat = |n| Seat { address: Address([n; 32]), key: key("node", n.into()).public() };
    let seats = (0..seats).map(seat).collect();
    Authority { prefix: Prefix::ROOT, since: 1, origin: Hash([1; 32]), seats }
}

#[test]
fn two_quorums_share_an_honest_elder_and_the_honest_make_a_quorum() {
    let largest = authority(Params::MAX_ELDERS);
    for seats in 1..=largest.seats.len() {
        let authority = Authority { seats: largest.seats[..seats].to_vec(), ..largest.clone() };
        let (f, quorum) = (authority.tolerated(), authority.quorum());
        assert!(3 * f < seats && seats <= 3 * f + 3, "{seats} seats");
        assert!(2 * quorum > seats + f && quorum <= seats - f, "{seats} seats");
    }
}

#[test]
fn a_quorum_is_refused_if_one_signature_is_missing_or_not_its_seats_own() {
    let cast = Cast::new(SMALL);
    let slot = Section::genesis(&cast.network).slot();
    let by = |signer: &SecretKey| cast.network.sign(signer, &Ready(slot));
    let node = |n: u8| key("node", n.into());
    for (seats, quorum) in [(1, 1), (4, 3), (7, 5), (13, 9)] {
        let authority = authority(seats);
        let judge = |signatures: &BTreeMap<SeatIndex, Signature>| {
            authority.verify_quorum(&cast.network, &Ready(slot), signatures)
        };
        let first = |count| BTreeMap::from_iter((0..count).map(|n| (n, by(&node(n)))));
        assert_eq!(judge(&first(quorum)), Ok(()));
        assert_eq!(judge(&first(quorum - 1)), Err(BadCertificate::NoQuorum));
        // Seat `quorum` is one more than is needed, and seat `seats` does not exist.
        for index in [0, quorum / 2, quorum - 1, quorum, seats] {
            let forgeries = [
                ("a stranger's", by(&node(seats))),
                ("another elder's", by(&node(u8::from(index == 0)))),
                ("for another purpose", cast.network.sign(&node(index), &Consent(slot))),
                ("for another network", cast.other_network().sign(&node(index), &Ready(slot))),
            ];
            for (what, forgery) in forgeries {
                let mut signatures = first(quorum);
                signatures.insert(index, forgery);
                assert_eq!(judge(&signatures), Err(BadCertificate::Forged), "{what} at {index}");
            }
        }
    }
}

#[test]
fn a_vote_is_refused_if_any_field_is_altered() {
    let network = Cast::new(SMALL).network;
    let (slot, value) = (Section::genesis(&network).slot(), Some(Hash([1; 32])));
    let vote = Vote { slot, round: 3, kind: VoteKind::Prevote, value };
    let signed = SignedVote::new(&network, &key("node", 1), vote);
    assert_tamper_proof(&signed, |signed| signed.verify(&network));
    assert!(!SignedVote { vote: Vote { value: None, ..vote }, ..signed }.verify(&network));
}

#[test]
fn an_entry_is_refused_if_its_header_certificate_or_change_is_altered() {
    let (mut cast, section) = grown(SMALL, 5);
    let join = cast.join(&section, 9, None);
    let (entry, _) = cast.decide(&section, admit(&join));
    assert_tamper_proof(&entry, |entry| entry.verify(&cast.network).is_ok());
}

#[test]
fn a_headers_hash_covers_every_field_and_its_outcomes_the_whole_state() {
    let (cast, root) = grown(SMALL, 24);
    let [_, one] = split(&cast, &root);
    let header = &one.certified.as_ref().unwrap().header;
    assert_tamper_proof(header, |other| other.hash() == header.hash());
    let slot = |(authority, parent): &(Term, Hash)| {
        Header { authority: authority.clone(), parent: *parent, ..header.clone() }.slot()
    };
    assert_tamper_proof(&(header.authority.clone(), header.parent), |s| slot(s) == root.slot());

    let inactive = Observation::Inactive(one.authority.seats[0].address);
    let gone = Observation::Unreachable(one.authority.seats[1].address);
    let sealed = seal(&cast, &next(&cast, &one, cast.find(&one, &[inactive, gone])));
    assert_tamper_proof(&sealed.state, |state| {
        Section { state: state.clone(), ..sealed.clone() }.matches_header()
    });
    assert!(!Section { certified: None, ..sealed }.matches_header());
}

#[test]
fn only_precommits_for_the_entry_itself_make_its_certificate() {
    let (cast, section) = grown(SMALL, 5);
    let certified = cast.decide(&section, Change::empty()).0.certified;
    let (slot, value) = (section.slot(), Some(certified.header.hash()));
    let sound = Vote { slot, round: 0, kind: VoteKind::Precommit, value };
    let cases = [
        Vote { kind: VoteKind::Prevote, ..sound },
        Vote { value: None, ..sound },
        Vote { value: Some(certified.header.change), ..sound },
        Vote { round: 1, ..sound },
        Vote { slot: Slot { parent: Hash([1; 32]), ..slot }, ..sound },
        Vote { slot: Slot { authority: Hash([1; 32]), ..slot }, ..sound },
        sound,
    ];
    for vote in cases {
        let sign = |seat: &Seat| cast.network.sign(cast.secret(&seat.key), &vote);
        let precommits = section.authority.indexed().map(|(i, seat)| (i, sign(seat))).collect();
        let certificate = Certificate { round: 0, precommits };
        let verdict =
            Certified { certificate, ..Certified::clone(&certified) }.verify(&cast.network);
        assert_eq!(verdict.is_ok(), vote == sound, "{vote:?}");
    }
}

#[test]
fn not_even_a_quorum_can_pass_a_header_that_its_change_does_not_give() {
    let (cast, section) = grown(SMALL, 5);
    let sound = section.draft(&cast.network, Change::empty().into()).unwrap();
    assert_tamper_proof(&sound.header, |header| {
        section.check(&cast.network, &Draft { header: header.clone(), ..sound.clone() }).is_ok()
    });
    let alone = Authority { seats: section.authority.seats[..1].to_vec(), ..authority(0) };
    let lies: [&dyn Fn(&mut Header); 8] = [
        &|header| header.generation += 1,
        &|header| header.parent = Hash([1; 32]),
        &|header| header.authority = alone.clone().into(),
        &|header| header.outcomes[0].state = Hash([1; 32]),
        &|header| header.outcomes[0].authority = alone.id(),
        &|header| header.outcomes[0].prefix = "0".parse().unwrap(),
        &|header| header.outcomes.push(header.outcomes[0]),
        &|header| header.outcomes.clear(),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let mut draft = sound.clone();
        lie(&mut draft.header);
        assert_eq!(section.check(&cast.network, &draft), Err(Invalid::WrongHeader), "{number}");
        let verdict = section.advance(&cast.network, &cast.certify(draft));
        assert_eq!(verdict, Err(Invalid::WrongHeader), "{number}");
    }
}

#[test]
fn not_even_a_quorum_can_pass_a_change_that_is_not_due() {
    let (cast, section) = grown(SMALL, 5);
    let header = section.draft(&cast.network, Change::empty().into()).unwrap().header;
    let (ready, reports) = (Default::default, Default::default);
    let changes = [
        Change::Handover { ready: ready() },
        Change::Split { ready: ready() },
        Change::PrepareMerge { depth: 0, reports: reports() },
        Change::Seal { reports: reports() },
    ];
    for change in changes.map(Arc::new) {
        let header = Header { change: change.hash(), ..header.clone() };
        let entry = cast.certify(Draft { header, change });
        assert_eq!(section.advance(&cast.network, &entry), Err(Invalid::NotDue), "{entry:?}");
    }
    let change = Arc::new(grant(MemberRequest {
        since: 0,
        ..cast.member_request(&section, cast.address(1), LEAVE)
    }));
    let entry = cast.certify(Draft { header: Header { change: change.hash(), ..header }, change });
    assert_eq!(section.advance(&cast.network, &entry), Err(Invalid::Stale));
}
