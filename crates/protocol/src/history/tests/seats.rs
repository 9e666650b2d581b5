//! The sizes that the root's notice sets.

use std::sync::Arc;

use super::*;
use crate::Zone;
use crate::network::Seating;

fn adopt(cast: &Cast, section: &Section, seating: Seating) -> Section {
    let notices = Some(Box::new(cast.with_seating(&section.notices, seating)));
    next(cast, section, Change::Batch(Batch { notices, ..Batch::default() }))
}

fn upgrade(cast: &Cast, section: &Section) -> Section {
    next(cast, section, cast.find(section, &[Observation::Upgraded(5)]))
}

fn seats(section: &Section) -> usize {
    section.preferred(&Params::default(), section.prefix()).len()
}

/// A section that has just begun to go by the default seating.
fn reseated(adults: u32) -> (Cast, Section) {
    let (cast, section) = grown(Params::default(), adults);
    let section = adopt(&cast, &upgrade(&cast, &section), Seating::default());
    (cast, section)
}

#[test]
fn seats_grow_with_two_thirds_of_the_adults_from_19_to_43() {
    let (mut cast, mut section) = reseated(4);
    let mut first_with = BTreeMap::new();
    for adults in 5..=110 {
        section = cast.grow(&section, [adults - 1]).1;
        first_with.entry(seats(&section)).or_insert(adults);
    }
    assert!(first_with.keys().copied().eq((4..=43).step_by(3)));
    let adults = Vec::from_iter(first_with.into_values());
    assert_eq!(adults, [5, 7, 10, 13, 16, 19, 33, 38, 42, 47, 51, 56, 60, 65]);
}

#[test]
fn a_section_goes_by_the_notice_only_once_it_has_adopted_it_and_the_rules_of_protocol_5() {
    let (cast, old) = grown(Params::default(), 110);
    let adopted = adopt(&cast, &old, Seating::default());
    let outcomes = [upgrade(&cast, &old), adopted.clone(), upgrade(&cast, &adopted)]
        .map(|it| (seats(&it), it.due_split(&Params::default()).is_some()));
    assert_eq!(outcomes, [(19, true), (19, true), (43, false)]);
}

#[test]
fn a_section_splits_once_each_half_has_64_adults() {
    let (mut cast, mut section) = reseated(110);
    while section.due_split(&Params::default()).is_none() {
        section = cast.grow(&section, [section.members.len() as u32]).1;
    }
    let halves = split(&cast, &section).map(|it| (it.members.len(), it.authority.seats.len()));
    assert_eq!(halves.iter().min(), Some(&(64, 40)));
}

#[test]
fn no_further_seat_goes_to_an_adult_that_is_ranked_last() {
    let (_, section) = reseated(70);
    let with_active = |active| {
        let mut section = section.clone();
        let state = Arc::make_mut(&mut section.state);
        state.ranked_last.extend(state.members.keys().skip(active).map(|address| (*address, 1)));
        seats(&section)
    };
    assert_eq!([43, 42, 25, 19, 3].map(with_active), [43, 40, 25, 19, 19]);
}

/// The same section, with zones that have so many adults. All other adults are alone in theirs.
fn zoned(section: &Section, sizes: &[usize]) -> Section {
    let mut section = section.clone();
    let large = (0..).zip(sizes).flat_map(|(zone, size)| vec![Zone::Provider(zone); *size]);
    let zones = large.chain((100..).map(Zone::Provider));
    let members = Arc::make_mut(&mut section.state).members.values_mut();
    members.zip(zones).for_each(|(member, zone)| member.zone = zone);
    section
}

/// How many zones would leave the section no quorum, if so many `more` elders died beside one.
fn fatal_zones(section: &Section, more: usize) -> usize {
    let seats = section.preferred(&Params::default(), section.prefix());
    let mut held = BTreeMap::<Zone, usize>::new();
    seats.iter().for_each(|it| *held.entry(section.members[&it.address].zone).or_default() += 1);
    held.values().filter(|held| **held + more > seats.len() / 3).count()
}

#[test]
fn a_section_outlasts_as_many_of_its_zones_as_it_would_with_19_seats() {
    for adults in [40, 66, 98] {
        let (grown, steps) = (reseated(adults as u32).1, |most| (0..=most).step_by(3));
        let pairs = (1..=adults).flat_map(|a| steps(a.min(adults - a)).map(move |b| (a, b)));
        for sizes in pairs.flat_map(|(a, b)| [0, b.min(adults - a - b)].map(|c| [a, b, c])) {
            let new = zoned(&grown, &sizes);
            let mut old = new.clone();
            Arc::make_mut(&mut old.state).protocol = 4;
            let has_one_to_spare = (sizes[0] + sizes[1].max(1)) * 5 <= adults * 3;
            for more in 0..=has_one_to_spare.into() {
                let (now, before) = (fatal_zones(&new, more), fatal_zones(&old, more));
                assert!(now <= before, "zones of {sizes:?} among {adults}, and {more} more");
            }
        }
    }
}

#[test]
fn seats_are_given_up_only_where_that_outlasts_a_zone() {
    let (_, section) = reseated(98);
    let zones: [&[usize]; 8] = [&[], &[39, 39], &[69], &[70], &[78], &[85], &[86], &[44, 44]];
    assert_eq!(zones.map(|it| seats(&zoned(&section, it))), [43, 43, 43, 40, 28, 19, 43, 28]);
}

#[test]
fn sizes_that_cannot_work_count_as_none() {
    let (cast, section) = reseated(70);
    for (elders, split_at) in [(16, 64), (44, 64), (64, 64), (43, 19), (43, 501)] {
        let seating = adopt(&cast, &section, Seating { elders, split_at }).seating(&<_>::default());
        assert_eq!(seating, Seating { elders: 19, split_at: 45 });
    }
}

#[test]
fn a_re_founding_needs_19_candidates_and_seats_as_many_as_they_allow() {
    let (mut cast, section) = reseated(70);
    let section = next(&cast, &section, cast.succession(&section).unwrap());
    let seated = [18, 19, 50, 70].map(|count| {
        let order = cast.proposal(&section, 0..count).approve(&cast.network, cast.root(), 1)?;
        Ok(section.advance(&cast.network, &order)?[0].authority.seats.len())
    });
    assert_eq!(seated, [Err(Invalid::TooFewAdults), Ok(19), Ok(31), Ok(43)]);
}
