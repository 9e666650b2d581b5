//! Each rule for a change, in a case that it alone refuses.

use std::sync::Arc;

use super::*;
use crate::Radius;
use crate::testing::assert_tamper_proof;

/// A batch of all that is in these batches. Only one may have observations.
fn together(changes: impl IntoIterator<Item = Change>) -> Change {
    let mut all = Batch::default();
    for change in changes {
        let Change::Batch(batch) = change else { unreachable!() };
        all.joins.extend(batch.joins);
        all.member_requests.extend(batch.member_requests);
        all.bans.extend(batch.bans);
        all.observations.extend(batch.observations);
        all.reports.extend(batch.reports);
    }
    Change::Batch(all)
}

fn ban(cast: &Cast, section: &Section, number: u32) -> Change {
    let [first, second] = [None, Some(Hash([1; 32]))].map(|value| {
        let vote = Vote { slot: section.slot(), round: 0, kind: VoteKind::Prevote, value };
        SignedVote::new(&cast.network, &key("node", number), vote)
    });
    Change::Batch(Batch { bans: vec![Equivocation(first, second)], ..Batch::default() })
}

/// A join with this invite and this node key, by a node that has `seen` that generation.
fn join(cast: &Cast, invite: u32, node: u32, seen: Generation) -> Change {
    let (invite, node) = (cast.invite(invite, None), key("node", node));
    admit(&Join::new(&cast.network, &invite, &node, Zone::Unknown, seen))
}

fn intent(cast: &Cast, section: &Section, number: u32, intent: Intent) -> Change {
    grant(cast.member_request(section, cast.address(number), intent))
}

/// The first `N` numbers from `start` on whose addresses `section` covers.
fn covered<const N: usize>(cast: &Cast, section: &Section, start: u32) -> [u32; N] {
    let mut numbers = (start..).filter(|n| section.prefix().covers(&cast.address(*n)));
    [(); N].map(|()| numbers.next().unwrap())
}

/// A section as `lie` leaves it, which the elders who certified the real one have certified.
fn restated(cast: &Cast, section: &Section, lie: impl FnOnce(&mut State)) -> Section {
    let mut state = State::clone(section);
    lie(&mut state);
    let header = &section.certified.as_ref().unwrap().header;
    let header = Header { outcomes: vec![state.outcome()], ..header.clone() };
    let certified = cast.certify(Draft { header, change: Change::empty().into() }).certified;
    Section { certified: Some(certified), state: state.into() }
}

fn prepare_merge_to(cast: &Cast, section: &Section, depth: u8) -> Change {
    Change::PrepareMerge {
        depth,
        reports: cast.reports(section, &[Observation::MergeAsked(depth)]),
    }
}

#[test]
fn a_batch_is_refused_if_any_byte_of_any_of_its_evidence_is_altered() {
    let (cast, section) = grown(SMALL, 8);
    let pairs = [
        [8, 9].map(|n| join(&cast, n, n, section.generation)),
        [1, 2].map(|n| intent(&cast, &section, n, LEAVE)),
        [1, 2].map(|n| ban(&cast, &section, n)),
    ];
    let observations = [1, 2].map(|n| Observation::Inactive(cast.address(n)));
    for change in pairs.map(together).into_iter().chain([cast.find(&section, &observations)]) {
        assert_tamper_proof(&change, |change| judge(&cast, &section, change.clone()).is_ok());
    }
}

#[test]
fn a_batch_of_more_than_128_changes_is_refused() {
    let (cast, section) = grown(SMALL, 10);
    let leavers = [1, 2].map(|n| intent(&cast, &section, n, LEAVE));
    let bans = [3, 4, 7].map(|n| ban(&cast, &section, n));
    let inactive = cast.find(&section, &[5, 6].map(|n| Observation::Inactive(cast.address(n))));
    let joins = (100..221).map(|n| join(&cast, n, n, section.generation));
    let full = together(joins.chain(leavers).chain(bans).chain([inactive]));
    assert_eq!(judge(&cast, &section, full.clone()), Ok(()));
    let over = together([full, join(&cast, 99, 99, section.generation)]);
    assert_eq!(judge(&cast, &section, over), Err(Invalid::BadBatch));
}

#[test]
fn a_batch_that_names_an_address_or_a_key_twice_is_refused() {
    let (mut cast, section) = grown(SMALL, 8);
    let (address, seen) = (cast.address(1), section.generation);
    let find = |observations: &[fn(Address) -> Observation]| {
        cast.find(
            &section,
            &Vec::from_iter(observations.iter().map(|observation| observation(address))),
        )
    };
    let (leave, ban) = (intent(&cast, &section, 1, LEAVE), ban(&cast, &section, 1));
    let cases = [
        together([join(&cast, 8, 8, seen), join(&cast, 8, 9, seen)]),
        together([leave.clone(), leave.clone()]),
        together([leave.clone(), ban.clone()]),
        together([ban, find(&[Observation::Unreachable])]),
        together([leave, find(&[Observation::Refuses])]),
        find(&[Observation::Refuses, Observation::Inactive]),
    ];
    for change in cases {
        assert_eq!(judge(&cast, &section, change.clone()), Err(Invalid::BadBatch), "{change:?}");
    }
    let twins = together([join(&cast, 8, 8, seen), join(&cast, 9, 8, seen)]);
    assert_eq!(judge(&cast, &section, twins), Err(Invalid::KeyInUse));

    let request = cast.join(&section, 8, None);
    let joined = next(&cast, &section, admit(&request));
    let both = together([PROMOTE, LEAVE].map(|wanted| intent(&cast, &joined, 8, wanted)));
    assert_eq!(judge(&cast, &joined, both), Err(Invalid::BadBatch));
}

#[test]
fn an_observation_is_refused_unless_a_quorum_has_reported_that_very_one() {
    let (cast, section) = grown(SMALL, 8);
    let [first, second] = [1, 2].map(|n| Observation::Unreachable(cast.address(n)));
    let report = |seat: usize, observations: &[Observation]| {
        let key = cast.secret(&section.authority.seats[seat].key);
        Report::new(&cast.network, key, section.slot(), observations.iter().copied().collect())
    };
    let both = [first, second];
    // What is added to the reports of seats 0 and 1, who have found both.
    let cases = [
        (vec![(2, report(2, &both))], true),
        (vec![(2, report(2, &[first])), (3, report(3, &[second]))], true),
        (vec![], false),
        (vec![(2, report(2, &[first])), (3, report(3, &[first]))], false),
        (vec![(2, report(2, &[second])), (3, report(3, &[second]))], false),
        (vec![(2, report(2, &[first, Observation::Inactive(cast.address(2))]))], false),
        (vec![(2, report(1, &both))], false),
        (vec![(4, report(0, &both))], false),
        (vec![(2, report(2, &both)), (3, report(0, &[]))], false),
    ];
    for (number, (more, accepted)) in cases.into_iter().enumerate() {
        let reports = [(0, report(0, &both)), (1, report(1, &both))].into_iter().chain(more);
        let batch =
            Batch { observations: both.into(), reports: reports.collect(), ..Batch::default() };
        let expected = if accepted { Ok(()) } else { Err(Invalid::NoEvidence) };
        assert_eq!(judge(&cast, &section, Change::Batch(batch)), expected, "case {number}");
    }
}

#[test]
fn an_observation_ban_or_member_request_is_refused_if_it_fits_no_member() {
    let (cast, section) = grown(SMALL, 8);
    let section = next(&cast, &section, ban(&cast, &section, 1));
    assert_eq!(section.key_of(&cast.address(1)), None);
    let section = next(&cast, &section, join(&cast, 8, 8, section.generation));
    let (newcomer, stranger) = (cast.address(8), cast.address(9));
    let cases = [
        cast.find(&section, &[Observation::Unreachable(stranger)]),
        cast.find(&section, &[Observation::Refuses(newcomer)]),
        cast.find(&section, &[Observation::Inactive(newcomer)]),
        cast.find(&section, &[Observation::SiblingWaits]),
        ban(&cast, &section, 9),
        ban(&cast, &section, 1),
        grant(MemberRequest::new(&cast.network, &key("node", 9), stranger, 0, LEAVE)),
    ];
    for change in cases {
        let verdict = judge(&cast, &section, change.clone());
        assert_eq!(verdict, Err(Invalid::NoSuchMember), "{change:?}");
    }
}

#[test]
fn a_member_request_is_refused_from_another_key_and_after_the_members_next_change() {
    let (mut cast, section) = grown(SMALL, 8);
    let request = cast.join(&section, 8, None);
    let joined = next(&cast, &section, admit(&request));
    let sign = |node, since| {
        grant(MemberRequest::new(
            &cast.network,
            &key("node", node),
            cast.address(8),
            since,
            PROMOTE,
        ))
    };
    let since = joined.generation;
    assert_eq!(judge(&cast, &joined, sign(1, since)), Err(Invalid::Forged));
    assert_eq!(judge(&cast, &joined, sign(8, since + 1)), Err(Invalid::Stale));
    assert!(!joined.is_adult(&cast.address(8)));

    let promoted = next(&cast, &joined, sign(8, since));
    assert!(promoted.is_adult(&cast.address(8)));
    assert!(judge(&cast, &promoted, sign(8, promoted.generation)).is_err(), "it is an adult");
    let refuses = cast.find(&promoted, &[Observation::Refuses(cast.address(8))]);
    let demoted = next(&cast, &promoted, refuses);
    assert!(demoted.demoted().eq([&cast.address(8)]));
    assert_eq!(judge(&cast, &demoted, sign(8, since)), Err(Invalid::Stale));
}

#[test]
fn a_radius_is_refused_if_too_small_unchanged_altered_or_replayed() {
    let (cast, root) = grown(SMALL, 24);
    let [section, _] = split(&cast, &root);
    let ([number], least) = (covered(&cast, &section, 0), Radius::least(section.prefix()));
    let serve = |section: &Section, radius| intent(&cast, section, number, Intent::Serve(radius));
    let shrink = serve(&section, least);
    assert_tamper_proof(&shrink, |change| judge(&cast, &section, change.clone()).is_ok());
    for radius in [least.smaller(), Radius::UNLIMITED] {
        assert_eq!(judge(&cast, &section, serve(&section, radius)), Err(Invalid::BadRadius));
    }
    let shrunk = next(&cast, &section, shrink.clone());
    assert_eq!(shrunk.members[&cast.address(number)].radius, least);
    let regrown = next(&cast, &shrunk, serve(&shrunk, Radius::UNLIMITED));
    assert_eq!(judge(&cast, &regrown, shrink), Err(Invalid::Stale));
}

#[test]
fn a_trim_is_refused_if_it_leaves_too_few_with_those_before_it() {
    let (cast, mut section) = grown(SMALL, 9);
    let (planned, least) = (section.planned_copies(&SMALL), Radius::least(section.prefix()));
    let trim =
        |section: &Section, n| cast.member_request(section, cast.address(n), Intent::Trim(least));
    let together = |count: usize| {
        let member_requests = (0..count as u32).map(|n| trim(&section, n)).collect();
        judge(&cast, &section, Change::Batch(Batch { member_requests, ..Batch::default() }))
    };
    assert!(together(9 - planned).is_ok());
    assert_eq!(together(10 - planned), Err(Invalid::TooFewAdults));

    let last = trim(&section, 8);
    for n in 0..9 - planned as u32 {
        assert!(judge(&cast, &section, grant(last)).is_ok());
        section = next(&cast, &section, grant(trim(&section, n)));
    }
    assert_eq!(judge(&cast, &section, grant(last)), Err(Invalid::TooFewAdults));
    assert!(judge(&cast, &section, intent(&cast, &section, 8, Intent::Serve(least))).is_ok());
    let growth = intent(&cast, &section, 0, Intent::Trim(Radius::UNLIMITED));
    assert_eq!(judge(&cast, &section, growth), Err(Invalid::BadRadius));
}

#[test]
fn a_join_is_refused_if_too_old_from_the_future_or_from_before_a_departure() {
    let (cast, mut section) = grown(SMALL, 8);
    for _ in 0..State::JOIN_WINDOW {
        section = next(&cast, &section, Change::empty());
    }
    let section = next(&cast, &section, intent(&cast, &section, 2, LEAVE));
    let section = next(&cast, &section, intent(&cast, &section, 1, LEAVE));
    let (now, oldest) = (section.generation, section.generation - State::JOIN_WINDOW);
    let cases = [
        (8, oldest, true),
        (8, oldest - 1, false),
        (8, now + 1, false),
        (1, now, true),
        (1, now - 1, false),
    ];
    for (number, seen, accepted) in cases {
        let expected = if accepted { Ok(()) } else { Err(Invalid::Stale) };
        let verdict = judge(&cast, &section, join(&cast, number, number, seen));
        assert_eq!(verdict, expected, "node {number} has seen {seen} of {now}");
    }
}

/// With a second address, an elder's key could take two seats, or slip out of its ban.
#[test]
fn a_key_gets_no_second_address_while_it_has_a_seat_or_has_lately_left() {
    let (cast, section) = grown(SMALL, 8);
    let sits = |n: &u32| section.authority.has(&key("node", *n).public());
    let (elder, adult) = ((0..8).find(sits).unwrap(), (0..8).find(|n| !sits(n)).unwrap());
    let leavers = together([elder, adult].map(|n| intent(&cast, &section, n, LEAVE)));
    let mut section = next(&cast, &section, leavers);
    let again =
        |section: &Section, node| judge(&cast, section, join(&cast, 9, node, section.generation));
    for _ in 0..=State::JOIN_WINDOW {
        assert_eq!(again(&section, adult), Err(Invalid::KeyInUse));
        section = next(&cast, &section, Change::empty());
    }
    section = next(&cast, &section, Change::empty());
    assert_eq!((again(&section, adult), again(&section, elder)), (Ok(()), Err(Invalid::KeyInUse)));
    assert_eq!(judge(&cast, &section, ban(&cast, &section, elder)), Ok(()));
}

#[test]
fn no_batch_lets_an_adult_go_unless_five_remain_or_the_network_is_smaller_already() {
    let leave = |cast: &Cast, section: &Section, left: usize| {
        let leavers = section.adults().skip(left).map(|(address, _)| *address);
        let member_requests = leavers.map(|it| cast.member_request(section, it, LEAVE)).collect();
        judge(cast, section, Change::Batch(Batch { member_requests, ..Batch::default() }))
    };
    let (cast, root) = grown(SMALL, 24);
    for section in [&split(&cast, &root)[0], &root] {
        assert_eq!(leave(&cast, section, 5), Ok(()));
        assert_eq!(leave(&cast, section, 4), Err(Invalid::TooFewAdults));
    }
    let (cast, young) = grown(SMALL, 4);
    assert_eq!(leave(&cast, &young, 1), Ok(()));
}

#[test]
fn no_batch_takes_the_last_adult_and_no_demotion_goes_more_than_one_below_merge_at() {
    let (cast, root) = grown(SMALL, 24);
    let [zero, _] = split(&cast, &root);
    let leave = |left: usize, observation: fn(Address) -> Observation| {
        let observations = Vec::from_iter(zero.adults().skip(left).map(|(a, _)| observation(*a)));
        judge(&cast, &zero, cast.find(&zero, &observations))
    };
    assert_eq!(leave(1, Observation::Unreachable), Ok(()));
    assert_eq!(leave(0, Observation::Unreachable), Err(Invalid::TooFewAdults));
    assert_eq!(leave(4, Observation::Refuses), Ok(()));
    assert_eq!(leave(3, Observation::Refuses), Err(Invalid::TooFewAdults));
}

#[test]
fn a_handover_or_split_is_refused_if_a_ready_is_altered_missing_or_one_too_many() {
    let mut cast = Cast::new(SMALL);
    let genesis = Section::genesis(&cast.network);
    for adults in [5, 24] {
        let section = cast.grow(&genesis, 1..adults).1;
        let sound = cast.succession(&section).unwrap();
        assert_tamper_proof(&sound, |change| judge(&cast, &section, change.clone()).is_ok());
        for lie in ["missing", "one too many", "another's", "unsigned"] {
            let mut change = sound.clone();
            let (Change::Handover { ready } | Change::Split { ready, .. }) = &mut change else {
                unreachable!()
            };
            let newly_seated = ready.iter().filter(|(at, _)| **at != cast.address(0));
            let said = Vec::from_iter(newly_seated.map(|(at, said)| (*at, *said)));
            match lie {
                "missing" => ready.remove(&said[0].0),
                "one too many" => ready.insert(cast.address(99), said[0].1),
                "another's" => ready.insert(said[0].0, said[1].1),
                // One more than f, and in a split both of one child.
                _ => ready.insert(said[0].0, None).and(ready.insert(said[1].0, None)),
            };
            assert_eq!(judge(&cast, &section, change), Err(Invalid::NotReady), "{lie} of {adults}");
        }
    }
}

#[test]
fn no_set_of_7_or_13_elders_is_seated_with_more_than_f_of_them_not_ready() {
    for (elders, f, adults) in [(7, 2, 14), (13, 4, 14), (7, 2, 50), (13, 4, 50)] {
        let params = Params { elders, split_at: 13, merge_at: 13, ..SMALL };
        let mut cast = Cast::new(params);
        let section = cast.grow(&Section::genesis(&cast.network), 1..adults).1;
        let sets = match section.due_split(&params) {
            Some(halves) => halves.map(|(_, seats)| seats).to_vec(),
            None => vec![section.due_handover(&params).unwrap()],
        };
        assert_eq!(sets.len() == 2, adults == 50);
        for (set, silent) in sets.iter().flat_map(|set| [(set, f), (set, f + 1)]) {
            let mut change = cast.succession(&section).unwrap();
            let (Change::Handover { ready } | Change::Split { ready }) = &mut change else {
                unreachable!()
            };
            ready.extend(set[..silent].iter().map(|seat| (seat.address, None)));
            let expected = if silent == f { Ok(()) } else { Err(Invalid::NotReady) };
            assert_eq!(judge(&cast, &section, change), expected, "{silent} of {elders}");
        }
    }
}

#[test]
fn a_split_leaves_each_child_only_its_own_and_a_merge_loses_none_of_it() {
    let (cast, root) = grown(SMALL, 30);
    let mut changes = Vec::new();
    let mut inactive = Vec::new();
    for half in split(&cast, &root) {
        let [liar, slow] = covered(&cast, &half, 0);
        changes.push(ban(&cast, &root, liar));
        inactive.push(Observation::Inactive(cast.address(slow)));
    }
    let root =
        next(&cast, &root, together(changes.into_iter().chain([cast.find(&root, &inactive)])));
    let [zero, one] = split(&cast, &root);
    for child in [&zero, &one] {
        assert_eq!([child.banned.len(), child.ranked_last.len(), child.departures.len()], [1; 3]);
        let seated = child.authority.seats.iter().map(|seat| &seat.address);
        let named = child.members.keys().chain(&child.banned).chain(child.ranked_last.keys());
        assert!(named.chain(seated).all(|address| child.prefix().covers(address)));
    }
    let [outsider] = covered(&cast, &one, 100);
    let verdict = judge(&cast, &zero, join(&cast, outsider, outsider, zero.generation));
    assert_eq!(verdict, Err(Invalid::WrongSection));

    // This time the merge target is the one that has come further.
    let zero =
        (0..3).fold(prepare_merge(&cast, &zero), |zero, _| next(&cast, &zero, Change::empty()));
    let one = next(&cast, &one, Change::empty());
    let sealed = seal(&cast, &one);
    let merged = next(&cast, &zero, absorb(&cast, &zero, &sealed));
    let (generation, authority, ancestry) =
        (zero.generation + 1, merged.authority.clone(), merged.ancestry.clone());
    assert_eq!(*merged.state, State { generation, authority, ancestry, ..State::clone(&root) });
    let origin = Hash::of("origin", &(zero.head(), absorb(&cast, &zero, &sealed).hash()));
    assert_eq!((merged.authority.since, merged.authority.origin), (generation, origin));
    for side in [&zero, &sealed, &one] {
        assert_eq!(merged.ancestry.conflict_with(side.tip(), Hash([1; 32])), Some(side.head()));
    }
}

#[test]
fn a_key_that_is_on_both_sides_of_a_merge_counts_once() {
    let (cast, root) = grown(SMALL, 24);
    let [zero, one] = split(&cast, &root);
    let ([node], [invite]) = (covered(&cast, &zero, 0), covered(&cast, &one, 100));
    let one = next(&cast, &one, join(&cast, invite, node, one.generation));
    let zero = prepare_merge(&cast, &zero);
    assert_eq!(next(&cast, &zero, absorb(&cast, &zero, &seal(&cast, &one))).members, root.members);
}

#[test]
fn a_merge_prepare_is_refused_unless_it_goes_further_up_and_is_asked_for_or_the_section_is_small() {
    let (cast, root) = grown(SMALL, 60);
    let [large, _] = split(&cast, &split(&cast, &root)[0]);
    let shrink = |left: usize| {
        let gone =
            Vec::from_iter(large.adults().skip(left).map(|(a, _)| Observation::Unreachable(*a)));
        next(&cast, &large, cast.find(&large, &gone))
    };
    let (enough, small) = (shrink(5), shrink(4));
    let prepared = next(&cast, &large, prepare_merge_to(&cast, &large, 1));
    let unasked = |depth| Change::PrepareMerge { depth, reports: BTreeMap::new() };
    let reports = cast.reports(&large, &[Observation::MergeAsked(1)]);
    let cases = [
        (&small, unasked(1), Ok(())),
        (&small, unasked(0), Err(Invalid::NoEvidence)),
        (&enough, unasked(1), Err(Invalid::NoEvidence)),
        (&large, Change::PrepareMerge { depth: 0, reports }, Err(Invalid::NoEvidence)),
        (&large, prepare_merge_to(&cast, &large, 2), Err(Invalid::NotDue)),
        (&prepared, prepare_merge_to(&cast, &prepared, 1), Err(Invalid::NotDue)),
        (&prepared, prepare_merge_to(&cast, &prepared, 0), Ok(())),
    ];
    for (number, (section, change, expected)) in cases.into_iter().enumerate() {
        assert_eq!(judge(&cast, section, change), expected, "case {number}");
    }
    assert_eq!(next(&cast, &small, unasked(1)).due_merge_depth(&SMALL), None);
}

#[test]
fn a_seal_is_refused_unless_a_prepared_1_child_has_found_its_sibling_waiting() {
    let (cast, root) = grown(SMALL, 24);
    let [zero, one] = split(&cast, &root);
    let seal = |section: &Section, observation| {
        judge(&cast, section, Change::Seal { reports: cast.reports(section, &[observation]) })
    };
    assert_eq!(seal(&prepare_merge(&cast, &one), Observation::SiblingWaits), Ok(()));
    assert_eq!(
        seal(&prepare_merge(&cast, &one), Observation::MergeAsked(0)),
        Err(Invalid::NoEvidence)
    );
    assert_eq!(seal(&one, Observation::SiblingWaits), Err(Invalid::NotDue));
    assert_eq!(seal(&prepare_merge(&cast, &zero), Observation::SiblingWaits), Err(Invalid::NotDue));
}

#[test]
fn a_merge_commit_is_refused_unless_it_has_the_1_siblings_certified_and_reported_seal() {
    let (cast, root) = grown(SMALL, 100);
    let [zero, one] = split(&cast, &root);
    let ([a, b], [_, cousin]) = (split(&cast, &zero), split(&cast, &one));
    let [_, nephew] = split(&cast, &b);
    let (prepared, sealed) = (prepare_merge(&cast, &a), seal(&cast, &b));
    let mut shrunk = sealed.clone();
    Arc::make_mut(&mut shrunk.state).members.pop_first();
    let mut unsigned = sealed.clone();
    Arc::make_mut(unsigned.certified.as_mut().unwrap()).certificate.round += 1;
    let cases = [
        ("its sibling", sealed.clone(), Ok(())),
        ("another state", shrunk, Err(Invalid::Forged)),
        ("no header", Section { certified: None, ..sealed.clone() }, Err(Invalid::Forged)),
        ("a forged certificate", unsigned, Err(Invalid::Uncertified)),
        ("only prepared", prepare_merge(&cast, &b), Err(Invalid::NotDue)),
        ("a cousin", seal(&cast, &cousin), Err(Invalid::Stale)),
        ("a nephew", seal(&cast, &nephew), Err(Invalid::Stale)),
        ("an uncle", seal(&cast, &one), Err(Invalid::Stale)),
        (
            "the last generation",
            restated(&cast, &sealed, |s| s.generation = Generation::MAX),
            Err(Invalid::Forged),
        ),
    ];
    for (what, sealed, expected) in cases {
        assert_eq!(judge(&cast, &prepared, absorb(&cast, &prepared, &sealed)), expected, "{what}");
    }
    let reports = cast.reports(&prepared, &[Observation::SiblingSealed(b.head())]);
    let unreported = Change::CommitMerge { sealed, reports };
    assert_eq!(judge(&cast, &prepared, unreported), Err(Invalid::NoEvidence));

    let (one_child, sealed) =
        (prepare_merge(&cast, &b), restated(&cast, &prepared, |s| s.sealed = true));
    assert_eq!(judge(&cast, &one_child, absorb(&cast, &one_child, &sealed)), Err(Invalid::Stale));
}

#[test]
fn a_merged_section_keeps_the_further_of_its_halves_merge_depths() {
    let (cast, root) = grown(SMALL, 60);
    let [a, b] = split(&cast, &split(&cast, &root)[0]);
    for (depths, kept) in [([1, 1], None), ([0, 1], Some(0)), ([1, 0], Some(0))] {
        let a = next(&cast, &a, prepare_merge_to(&cast, &a, depths[0]));
        let b = next(&cast, &b, prepare_merge_to(&cast, &b, depths[1]));
        let reports = cast.reports(&b, &[Observation::SiblingWaits]);
        let sealed = next(&cast, &b, Change::Seal { reports });
        assert_eq!(next(&cast, &a, absorb(&cast, &a, &sealed)).prepared_merge, kept, "{depths:?}");
    }
}
