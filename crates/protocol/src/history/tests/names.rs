//! Which versions an entry may have, and where names go.

use std::sync::Arc;

use super::*;
use crate::names::{STRIDE, StampedVersion, Version, most_names};

fn publish(versions: &[&StampedVersion]) -> Change {
    let versions = versions.iter().copied().cloned().collect();
    Change::Batch(Batch { versions, ..Batch::default() })
}

#[test]
fn a_version_must_follow_the_newest_in_its_number_and_in_every_pointer() {
    let (cast, mut section) = grown(SMALL, 5);
    let mut chain = Vec::<Version>::new();
    for _ in 0..3 {
        let version = cast.version("maps", chain.last(), "true");
        section = next(&cast, &section, publish(&[&version]));
        chain.push(version.version);
    }
    let fourth = cast.version("maps", chain.last(), "true");
    assert_eq!(judge(&cast, &section, publish(&[&fourth])), Ok(()));

    let loser = cast.version("maps", Some(&chain[1]), "lost");
    let competitor = cast.version("maps", chain.last(), "rival");
    let fifth = cast.version("maps", Some(&fourth.version), "true");
    let after_loser = cast.version("maps", Some(&loser.version), "pipelined");
    let first = cast.version("maps", None, "again");
    let unnamed = cast.version("other", Some(&chain[0]), "second");
    let batches: [&[_]; 7] = [
        &[&loser],
        &[&after_loser],
        &[&fifth],
        &[&first],
        &[&unnamed],
        &[&fourth, &competitor],
        &[&fourth, &fifth],
    ];
    for versions in batches {
        assert_eq!(judge(&cast, &section, publish(versions)), Err(Invalid::NotNext));
    }

    let head = section.names.values().next();
    assert_eq!(fourth.version.earlier, [chain[2].address(), chain[1].address()]);
    let earlier = vec![chain[2].address(), loser.version.address()];
    assert!(!Version { earlier, ..fourth.version.clone() }.follows(head));
    assert!(!Version { number: 5, ..fourth.version.clone() }.follows(head));
    assert!(!Version { earlier: vec![chain[0].address()], ..first.version }.follows(None));
    assert!(!Version { earlier: Vec::new(), ..unnamed.version }.follows(None));

    let mut forged = fourth;
    forged.version.time += 1;
    assert_eq!(judge(&cast, &section, publish(&[&forged])), Err(Invalid::Forged));
}

#[test]
fn names_follow_their_addresses_through_a_split_and_a_merge() {
    let (cast, root) = grown(SMALL, 24);
    let firsts = Vec::from_iter((0..16).map(|n| cast.version(&format!("n{n}"), None, "one")));
    let root = next(&cast, &root, publish(&Vec::from_iter(&firsts)));
    let [mut zero, one] = split(&cast, &root);
    assert!(!zero.names.is_empty() && !one.names.is_empty());
    assert_eq!(zero.names.len() + one.names.len(), 16);

    let mut expected = root.names.clone();
    for first in firsts.iter().map(|first| &first.version) {
        let second = cast.version(&first.name.to_string(), Some(first), "two");
        if zero.prefix().covers(&first.name.address(&cast.network)) {
            assert_eq!(judge(&cast, &one, publish(&[&second])), Err(Invalid::WrongSection));
            zero = next(&cast, &zero, publish(&[&second]));
            expected.insert(first.name.clone(), second.version.head());
        }
    }
    let (zero, sealed) = (prepare_merge(&cast, &zero), seal(&cast, &one));
    assert_eq!(next(&cast, &zero, absorb(&cast, &zero, &sealed)).names, expected);
}

#[test]
fn a_section_takes_only_so_many_names_and_they_leave_its_state_room_in_a_message() {
    let (cast, mut section) = grown(SMALL, 5);
    let [first, second, third] = ["a", "b", "c"].map(|name| cast.version(name, None, "one"));
    let names = (1..most_names(Prefix::ROOT)).map(|n| format!("{n:040}").parse().unwrap());
    let state = std::sync::Arc::make_mut(&mut section.state);
    state.names.extend(names.map(|name| (name, first.version.head())));
    assert!(crate::codec::encoded_len(state) < crate::wire::MAX_CONTROL_BYTES / 4);

    assert_eq!(judge(&cast, &section, publish(&[&first, &second])), Err(Invalid::TooManyNames));
    let full = next(&cast, &section, publish(&[&first]));
    assert_eq!(judge(&cast, &full, publish(&[&third])), Err(Invalid::TooManyNames));
    let later = cast.version("a", Some(&first.version), "two");
    assert_eq!(judge(&cast, &full, publish(&[&later])), Ok(()));
    let at = |depth| most_names(Prefix::of(&Address([0; 32]), depth));
    assert_eq!([0, 1, 2, 5, 9, 64].map(at), [1000, 1000, 500, 62, 24, 24]);
}

/// Otherwise an honest elder's proposal could be invalid.
#[test]
fn the_fullest_batch_is_within_the_limit_on_a_change_and_that_within_a_message() {
    use crate::codec::encoded_len;
    use crate::notice::{RootNotice, Series, StewardNotice};

    let elders = Params::MAX_ELDERS;
    let (cast, section) = grown(Params { elders, split_at: 40, merge_at: 40, ..SMALL }, 40);
    // A version is the largest kind of change. These allow for the lengths of lists, too.
    let stamp = encoded_len(&cast.version("a", None, "").stamp);
    let changes = Batch::MAX_CHANGES * (crate::names::Version::MAX_BYTES + stamp + 8);
    let reports = usize::from(elders) * (Report::MAX_OBSERVATIONS * 33 + 72);
    let notices = RootNotice::MAX_BYTES + StewardNotice::MAX_BYTES + 256;
    assert!(changes + reports + notices + Batch::MAX_PROOFS * 460 < Change::MAX_BYTES);

    // Even if all sign, and not just a quorum.
    let signed = encoded_len(&cast.decide(&section, Change::empty()).0.certified);
    assert!(Change::MAX_BYTES + 2 * signed < crate::wire::MAX_CONTROL_BYTES);

    for seats in (34..=usize::from(crate::network::Seating::MAX_ELDERS)).step_by(3) {
        let reports = seats * (Report::most_observations(seats) * 33 + 72);
        assert!(changes + reports + notices + Batch::MAX_PROOFS * 460 < Change::MAX_BYTES);
        assert!(Change::MAX_BYTES + 2 * signed * seats / 31 < crate::wire::MAX_CONTROL_BYTES);
    }
}

#[test]
fn a_change_that_would_not_fit_a_message_is_invalid() {
    let (cast, root) = grown(SMALL, 30);
    let [zero, one] = split(&cast, &root);
    let zero = prepare_merge(&cast, &zero);
    assert_eq!(judge(&cast, &zero, absorb(&cast, &zero, &seal(&cast, &one))), Ok(()));
    let banned = (0..Change::MAX_BYTES / 32).map(|n| Address(Hash::of("banned", &n).0));
    // Honest elders would shed them, so the seal is made by hand.
    let mut sealed = seal(&cast, &one);
    std::sync::Arc::make_mut(&mut sealed.state).banned.extend(banned);
    let mut header = sealed.certified.take().unwrap().header.clone();
    header.outcomes = vec![sealed.outcome()];
    sealed.certified =
        Some(cast.certify(Draft { header, change: Change::empty().into() }).certified);
    let commit = absorb(&cast, &zero, &sealed);
    assert_eq!(judge(&cast, &zero, commit), Err(Invalid::BadBatch));
}

#[test]
fn a_version_skips_only_the_numbers_that_an_order_has_closed_and_only_from_protocol_5() {
    let (mut cast, section) = grown(SMALL, 5);
    let first = cast.version("maps", None, "one");
    let section = next(&cast, &section, publish(&[&first]));
    let (proposal, network) = (cast.proposal(&section, 1..5), &cast.network);
    let approve = |protocol| proposal.approve_under(network, cast.root(), 3, protocol).unwrap();
    // 0.3.0 closes no numbers, and cannot judge a skip.
    let (order, old) = (approve(5), approve(4));
    // Nor are its numbers closed once the section has moved on.
    let mut bare = old.refounded().unwrap();
    Arc::make_mut(&mut bare.state).protocol = 6;
    let after = |order: &Entry| section.advance(network, order).unwrap().remove(0);
    let skipping = |name, strides, previous: Option<&Version>| {
        let grant = cast.grant_for(name);
        grant.version_above(network, strides * STRIDE, previous, "two".into(), 0).unwrap()
    };
    let second = skipping("maps", 3, Some(&first.version));
    assert_eq!(after(&order).closed_numbers(network, &first.version.name), 3 * STRIDE);
    for unclosed in [&section, &after(&old), &bare] {
        assert_eq!(judge(&cast, unclosed, publish(&[&second])), Err(Invalid::NotNext));
    }
    let rival = cast.version("maps", None, "rival").version;
    for wrong in [
        skipping("maps", 4, Some(&first.version)),
        skipping("maps", 3, Some(&rival)),
        skipping("maps", 3, None),
        skipping("plans", 3, None),
    ] {
        assert_eq!(judge(&cast, &after(&order), publish(&[&wrong])), Err(Invalid::NotNext));
    }

    let mut section = next(&cast, &after(&order), publish(&[&second]));
    let mut last = second.version.clone();
    for _ in 0..9 {
        let later = skipping("maps", 3, Some(&last));
        (section, last) = (next(&cast, &section, publish(&[&later])), later.version);
        assert_eq!(last.towards(1), Some((3 * STRIDE, first.version.address())));
    }
    assert_eq!(last.number, 3 * STRIDE + 10);
    let again = skipping("maps", 3, Some(&first.version));
    assert_eq!(judge(&cast, &section, publish(&[&again])), Err(Invalid::NotNext));
}

/// A section after an order with the number 3, which has `maps` in it if that `is_known`.
fn refounded(is_known: bool) -> (Cast, Section) {
    let (mut cast, mut section) = grown(SMALL, 5);
    if is_known {
        section = next(&cast, &section, publish(&[&cast.version("maps", None, "one")]));
    }
    let order = cast.proposal(&section, 1..5).approve(&cast.network, cast.root(), 3).unwrap();
    (cast, order.refounded().unwrap())
}

/// The deposed elders may give it a version 1 too.
#[test]
fn a_name_that_the_order_has_not_heard_of_skips_too() {
    let (cast, section) = refounded(false);
    let (network, first) = (&cast.network, cast.version("maps", None, "one"));
    assert!(section.is_closed(network, &first.version), "maps@1 can get a second meaning");
    let skipping = |previous| {
        cast.grant_for("maps")
            .version_above(network, 3 * STRIDE, previous, "two".into(), 0)
            .unwrap()
    };
    assert_eq!(judge(&cast, &section, publish(&[&skipping(None)])), Ok(()));

    // The deposed elders' version 1 comes back, and they may have decided a version 2 as well.
    let section = next(&cast, &section, publish(&[&first]));
    let second = cast.version("maps", Some(&first.version), "two").version;
    assert!(section.is_closed(network, &second));
    assert_eq!(judge(&cast, &section, publish(&[&skipping(Some(&first.version))])), Ok(()));
}

#[test]
fn a_state_that_sheds_bans_keeps_its_closed_numbers() {
    let (cast, mut section) = refounded(true);
    let first = cast.version("maps", None, "one").version;
    assert!(section.is_closed(&cast.network, &first));
    let low =
        |n: u32| Address(std::array::from_fn(|at| n.unbounded_shr(8 * (31 - at as u32)) as u8));
    Arc::make_mut(&mut section.state).banned.extend((0..13_000).map(low));
    let shed = next(&cast, &section, Change::empty());
    assert!(shed.banned.len() < 13_000);
    assert!(shed.is_closed(&cast.network, &first), "the mark is shed");
}
