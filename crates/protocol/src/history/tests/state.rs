//! What a state says of who holds, who sits, and what is due.

use super::*;
use crate::Radius;

/// The section after these adults have shrunk as far as they may.
fn shrunk(cast: &Cast, section: &Section, adults: impl Iterator<Item = Address>) -> Section {
    let intent = Intent::Serve(Radius::least(section.prefix()));
    let member_requests =
        adults.map(|address| cast.member_request(section, address, intent)).collect();
    next(cast, section, Change::Batch(Batch { member_requests, ..Batch::default() }))
}

#[test]
fn the_holders_are_the_five_closest_adults_and_never_a_newcomer() {
    let (mut cast, section) = grown(SMALL, 9);
    let join = cast.join(&section, 9, None);
    let section = next(&cast, &section, admit(&join));
    for chunk in (0..10).map(|n| cast.address(n)) {
        let mut adults = Vec::from_iter((0..9).map(|n| (cast.address(n), key("node", n).public())));
        adults.sort_by_key(|(address, _)| address.distance(&chunk));
        assert_eq!(section.holders(&chunk), adults[..5]);
        for count in [0, 8, 9, 10] {
            assert_eq!(section.closest(&chunk, count), adults[..count.min(9)]);
        }
    }
}

#[test]
fn an_adult_whose_radius_does_not_cover_a_chunk_comes_after_all_whose_does() {
    let (cast, section) = grown(SMALL, 9);
    let chunk = cast.address(0);
    let mut order = section.closest(&chunk, 9);
    let section = shrunk(&cast, &section, order[..3].iter().map(|(address, _)| *address));
    // The first is at the chunk's own address, and so still covers it.
    order[1..].rotate_left(2);
    assert_eq!(section.closest(&chunk, 9), order);
    assert_eq!(section.holders(&chunk), order[..5]);
}

#[test]
fn of_those_that_do_not_cover_a_chunk_a_large_radius_comes_before_a_small_one_that_is_closer() {
    let (cast, section) = grown(SMALL, 9);
    let chunk = cast.address(0);
    let mut order = section.closest(&chunk, 9);
    let [(near, _), .., (far, _)] = order[1..] else { unreachable!() };
    let mut radii = std::iter::successors(Some(Radius::UNLIMITED), |radius| Some(radius.smaller()));
    let intent = Intent::Serve(radii.find(|radius| !radius.covers(&far, &chunk)).unwrap());
    let section = next(&cast, &section, grant(cast.member_request(&section, far, intent)));
    order[1..].rotate_left(1);
    assert_eq!(shrunk(&cast, &section, [near].into_iter()).closest(&chunk, 9), order);
}

#[test]
fn a_section_is_tight_unless_more_adults_cover_each_address_than_it_plans_copies() {
    let params = Params { spares: 2, merge_at: 7, split_at: 99, ..SMALL };
    for (adults, planned) in [(9, 5), (12, 6), (20, 7)] {
        let (cast, section) = grown(params, adults);
        for (unlimited, tight) in [(planned + 1, false), (planned, true)] {
            let small = shrunk(&cast, &section, section.members.keys().copied().skip(unlimited));
            assert_eq!(small.is_tight(&params), tight, "{unlimited} of {adults}");
        }
    }
}

#[test]
fn no_split_is_due_while_either_half_needs_the_other_to_cover_its_addresses() {
    let (cast, root) = grown(SMALL, 24);
    for half in Prefix::ROOT.children().unwrap() {
        for (unlimited, due) in [(5, true), (4, false)] {
            let small = root.members.keys().copied().filter(|at| half.covers(at)).skip(unlimited);
            assert_eq!(shrunk(&cast, &root, small).due_split(&SMALL).is_some(), due);
        }
    }
}

#[test]
fn a_section_that_is_sealed_or_has_four_adults_takes_no_writes() {
    let (mut cast, four) = grown(SMALL, 4);
    let join = cast.join(&four, 4, None);
    assert!(!next(&cast, &four, admit(&join)).takes_writes());
    assert!(grown(SMALL, 5).1.takes_writes());
    let (cast, root) = grown(SMALL, 24);
    let [_, one] = split(&cast, &root);
    assert!(prepare_merge(&cast, &one).takes_writes() && !seal(&cast, &one).takes_writes());
}

#[test]
fn a_stranger_a_former_member_and_a_former_key_are_not_members() {
    let (cast, section) = grown(SMALL, 8);
    let elder = section.authority.seats[0];
    let (&address, adult) = section.adults().find(|(_, m)| !section.authority.has(&m.key)).unwrap();
    assert!(section.is_member(&address, &adult.key) && !section.is_member(&address, &elder.key));
    assert!(section.is_present(&elder) && !section.is_present(&Seat { key: adult.key, ..elder }));
    assert!(section.knows(&adult.key) && section.keys().contains(&adult.key));

    let gone = [elder.address, address].map(Observation::Unreachable);
    let section = next(&cast, &section, cast.find(&section, &gone));
    assert!(!section.is_present(&elder));
    assert!(section.knows(&elder.key) && section.keys().contains(&elder.key), "it still sits");
    assert!(!section.knows(&adult.key) && !section.keys().contains(&adult.key));
}

#[test]
fn no_split_is_due_while_either_half_lacks_one_adult() {
    let (cast, root) = grown(SMALL, 24);
    for half in Prefix::ROOT.children().unwrap() {
        for (left, due) in [(6, true), (5, false)] {
            let demoted = root.adults().filter(|(address, _)| half.covers(address)).skip(left);
            let observations =
                Vec::from_iter(demoted.map(|(address, _)| Observation::Refuses(*address)));
            let section = next(&cast, &root, cast.find(&root, &observations));
            assert_eq!(section.due_split(&SMALL).is_some(), due, "{left} adults in {half:?}");
        }
    }
}

#[test]
fn only_a_merge_prepare_from_the_same_split_asks_for_a_merge_and_only_a_sibling_finishes_it() {
    let (cast, root) = grown(SMALL, 60);
    let [zero, one] = split(&cast, &root);
    let ([a, b], [_, cousin]) = (split(&cast, &zero), split(&cast, &one));
    let prepared = |section: &Section, depth| {
        let reports = cast.reports(section, &[Observation::MergeAsked(depth)]);
        next(&cast, section, Change::PrepareMerge { depth, reports })
    };
    let sealed = seal(&cast, &b);
    let cases = [
        (a.clone(), b.clone(), None),
        (a.clone(), prepared(&b, 1), Some(Observation::MergeAsked(1))),
        (a.clone(), prepared(&cousin, 1), None),
        (a.clone(), prepared(&cousin, 0), Some(Observation::MergeAsked(0))),
        (prepared(&a, 1), prepared(&b, 0), Some(Observation::MergeAsked(0))),
        (prepared(&a, 1), prepared(&b, 1), None),
        (prepared(&b, 1), prepared(&a, 1), Some(Observation::SiblingWaits)),
        (prepared(&b, 0), prepared(&cousin, 0), None),
        (prepared(&a, 0), seal(&cast, &cousin), None),
        (prepared(&a, 0), sealed.clone(), Some(Observation::SiblingSealed(sealed.head()))),
    ];
    for (number, (own, other, expected)) in cases.into_iter().enumerate() {
        assert_eq!(own.merge_observation(&other), expected, "case {number}");
    }
    assert!(!zero.shares_split(&zero, 1), "it has not split at that depth");
}

#[test]
fn a_tip_is_ahead_only_if_it_is_later_and_shares_addresses() {
    let tip = |bits: &str, generation| Tip { prefix: bits.parse().unwrap(), generation };
    let cases = [
        ("0", 6, true),
        ("", 6, true),
        ("01", 6, true),
        ("0", 5, false),
        ("0", 4, false),
        ("1", 6, false),
    ];
    for (bits, generation, ahead) in cases {
        assert_eq!(tip(bits, generation).is_ahead_of(tip("0", 5)), ahead, "{bits} {generation}");
    }
}

#[test]
fn only_an_adult_that_was_found_inactive_in_this_term_is_ranked_last_and_it_is_not_demoted() {
    let (cast, section) = grown(SMALL, 8);
    let slow = section.authority.seats[0].address;
    let section = next(&cast, &section, cast.find(&section, &[Observation::Inactive(slow)]));
    assert!(section.is_ranked_last(&slow) && section.demoted().next().is_none());
    let section = next(&cast, &section, cast.succession(&section).unwrap());
    assert!(!section.is_ranked_last(&slow));
    assert!(section.authority.seats.is_sorted());
}

#[test]
fn a_sealed_section_has_no_handover_due() {
    let (cast, root) = grown(SMALL, 24);
    let [_, one] = split(&cast, &root);
    let one = next(
        &cast,
        &one,
        cast.find(&one, &[Observation::Inactive(one.authority.seats[0].address)]),
    );
    assert!(one.due_handover(&SMALL).is_some() && seal(&cast, &one).due_handover(&SMALL).is_none());
}

#[test]
fn the_protocol_rises_by_one_on_a_quorums_word_and_writes_stop_two_ahead_of_the_program() {
    let (cast, mut section) = grown(SMALL, 6);
    let first = section.protocol;
    for wrong in [first - 1, first, first + 2] {
        let change = cast.find(&section, &[Observation::Upgraded(wrong)]);
        assert_eq!(judge(&cast, &section, change), Err(Invalid::NotDue));
    }
    let unreported =
        Batch { observations: [Observation::Upgraded(first + 1)].into(), ..Batch::default() };
    assert_eq!(judge(&cast, &section, Change::Batch(unreported)), Err(Invalid::NoEvidence));
    for protocol in first + 1..=crate::release::PROTOCOL + 2 {
        assert!(section.takes_writes());
        section = next(&cast, &section, cast.find(&section, &[Observation::Upgraded(protocol)]));
        assert_eq!(section.protocol, protocol);
    }
    assert!(!section.takes_writes());
}

#[test]
fn being_ranked_last_outlasts_a_departure_and_expires() {
    let (cast, section) = grown(SMALL, 9);
    let [slow, gone] = [0, 1].map(|index| section.authority.seats[index].address);
    let marked =
        next(&cast, &section, cast.find(&section, &[slow, gone].map(Observation::Inactive)));
    let mut section = next(&cast, &marked, cast.find(&marked, &[Observation::Unreachable(gone)]));
    let is_preferred = |section: &Section| {
        section.preferred(&SMALL, Prefix::ROOT).iter().any(|seat| seat.address == slow)
    };
    while section.generation < marked.generation + State::RANKED_LAST_FOR {
        assert!(section.ranked_last.len() == 2 && !is_preferred(&section));
        section = next(&cast, &section, Change::empty());
    }
    assert!(section.ranked_last.is_empty() && is_preferred(&section));
}
