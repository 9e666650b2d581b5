//! The signed evidence in a change, each piece by itself.

use std::collections::BTreeSet;

use super::*;
use crate::testing::assert_tamper_proof;

#[test]
fn a_join_is_refused_if_altered_or_put_together_from_other_joins() {
    let cast = Cast::new(SMALL);
    let join = |invite, node| {
        let (invite, node) = (cast.invite(invite, None), key("node", node));
        Join::new(&cast.network, &invite, &node, Zone::V4([8, 8]), 6)
    };
    assert_tamper_proof(&join(1, 1), |join| join.verify(&cast.network));
    assert!(!join(1, 1).verify(&cast.other_network()));

    let seen = join(1, 1);
    let cases = [
        ("another's invite for one's own key", Join { by_invite: seen.by_invite, ..join(1, 2) }),
        ("another's key for one's own invite", Join { by_node: seen.by_node, ..join(2, 1) }),
        ("the node signs for the invite", Join { by_invite: seen.by_node, ..seen }),
        ("the invite signs for the node", Join { by_node: seen.by_invite, ..seen }),
    ];
    for (what, join) in cases {
        assert!(!join.verify(&cast.network), "{what}");
    }
}

#[test]
fn a_join_is_refused_if_it_names_a_label_that_the_steward_did_not_give() {
    let cast = Cast::new(SMALL);
    let [north, south] = ["north", "south"].map(|label| Zone::labelled(label).unwrap());
    let cases = [
        (Some(north), north, true),
        (Some(north), south, false),
        (Some(north), Zone::V4([8, 8]), false),
        (Some(north), Zone::Unknown, false),
        (None, north, false),
        (None, Zone::V4([8, 8]), true),
    ];
    for (given, named, accepted) in cases {
        let join = Join::new(&cast.network, &cast.invite(1, given), &key("node", 1), named, 0);
        assert_eq!(join.verify(&cast.network), accepted, "{given:?} given, {named} named");
    }
}

#[test]
fn a_member_request_is_refused_if_altered_or_another_members() {
    let (cast, section) = grown(SMALL, 5);
    let signer = key("node", 1).public();
    let member_request = cast.member_request(&section, cast.address(1), PROMOTE);
    assert_tamper_proof(&(member_request, signer), |(member_request, key)| {
        member_request.verify(&cast.network, key)
    });
    let leave = cast.member_request(&section, cast.address(1), LEAVE);
    assert_tamper_proof(&leave, |member_request| member_request.verify(&cast.network, &signer));
    assert!(!MemberRequest { intent: LEAVE, ..member_request }.verify(&cast.network, &signer));
}

#[test]
fn a_report_is_refused_if_altered_too_long_or_for_another_slot() {
    let network = Cast::new(SMALL).network;
    let (elder, slot) = (key("node", 1), Section::genesis(&network).slot());
    let report = |count: usize| {
        let observations = (0..count as u8).map(|n| Observation::Unreachable(Address([n; 32])));
        Report::new(&network, &elder, slot, BTreeSet::from_iter(observations))
    };
    assert_tamper_proof(&(report(2), elder.public(), slot), |(report, key, slot)| {
        report.verify(&network, key, *slot)
    });
    assert!(report(Report::MAX_OBSERVATIONS).verify(&network, &elder.public(), slot));
    assert!(!report(Report::MAX_OBSERVATIONS + 1).verify(&network, &elder.public(), slot));
}

#[test]
fn two_votes_that_an_honest_elder_could_cast_are_no_equivocation() {
    let network = Cast::new(SMALL).network;
    let slot = Section::genesis(&network).slot();
    let by = |voter, vote| SignedVote::new(&network, &key("node", voter), vote);
    let vote = Vote { slot, round: 0, kind: VoteKind::Prevote, value: Some(Hash([1; 32])) };
    let other = Vote { value: Some(Hash([2; 32])), ..vote };
    let first = by(1, vote);
    assert_tamper_proof(&Equivocation(first, by(1, other)), |evidence| evidence.verify(&network));

    let elsewhere = |slot| by(1, Vote { slot, ..other });
    let cases = [
        ("the same vote", first),
        ("another voter", by(2, other)),
        ("another round", by(1, Vote { round: 1, ..other })),
        ("another step", by(1, Vote { kind: VoteKind::Precommit, ..other })),
        ("another parent", elsewhere(Slot { parent: Hash([3; 32]), ..slot })),
        ("another term", elsewhere(Slot { authority: Hash([3; 32]), ..slot })),
        ("the accuser's signature", SignedVote { voter: first.voter, ..by(2, other) }),
        ("the first vote's signature", SignedVote { vote: other, ..first }),
    ];
    for (what, second) in cases {
        assert!(!Equivocation(first, second).verify(&network), "{what}");
        assert!(!Equivocation(second, first).verify(&network), "{what}");
    }
}
