//! Entries that only publish shorten no penalty.

use std::sync::Arc;

use super::*;

/// The section after so many entries with one version each.
fn busy(cast: &Cast, mut section: Section, entries: u64) -> Section {
    let mut newest = None;
    for _ in 0..entries {
        let versions = vec![cast.version("maps", newest.as_ref(), "")];
        newest = Some(versions[0].version.clone());
        section = next(cast, &section, Change::Batch(Batch { versions, ..Batch::default() }));
    }
    section
}

#[test]
fn versions_end_no_rank_penalty_and_change_no_order_from_protocol_5_on() {
    for (protocol, left) in [(4, 0), (5, 2)] {
        let (cast, mut section) = grown(SMALL, 9);
        Arc::make_mut(&mut section.state).protocol = protocol;
        let [first, second] = [0, 1].map(|index| section.authority.seats[index].address);
        for slow in [first, second] {
            section = next(&cast, &section, cast.find(&section, &[Observation::Inactive(slow)]));
        }
        let section = next(&cast, &busy(&cast, section, State::RANKED_LAST_FOR), Change::empty());
        assert_eq!(section.ranked_last.len(), left);
        assert!(left == 0 || section.ranked_last[&first] < section.ranked_last[&second]);
        assert!(!section.is_ranked_last(&second), "it can be found inactive again");
    }
}

/// Only one that is remembered can be banned for its votes.
#[test]
fn versions_make_a_section_forget_no_departure_from_protocol_5_on() {
    for (protocol, left) in [(4, 0), (5, 1)] {
        let (cast, mut section) = grown(SMALL, 9);
        Arc::make_mut(&mut section.state).protocol = protocol;
        let gone = Observation::Unreachable(section.authority.seats[0].address);
        let section = next(&cast, &section, cast.find(&section, &[gone]));
        assert_eq!(busy(&cast, section, 2 * State::JOIN_WINDOW).departures.len(), left);
    }
}

#[test]
fn versions_end_no_rank_penalty_of_one_that_leaves_and_joins_again() {
    let (mut cast, mut section) = grown(SMALL, 9);
    Arc::make_mut(&mut section.state).protocol = 5;
    let slow = cast.address(3);
    let section = next(&cast, &section, cast.find(&section, &[Observation::Inactive(slow)]));
    let section = next(&cast, &section, grant(cast.member_request(&section, slow, LEAVE)));
    let join = cast.join(&section, 3, None);
    let section = busy(&cast, next(&cast, &section, admit(&join)), State::RANKED_LAST_FOR);
    assert!(section.ranked_last.contains_key(&slow) && section.demoted().next().is_none());
}

/// Its date is what marks it as demoted, and so cannot move.
#[test]
#[should_panic(expected = "the penalty has ended")]
fn versions_end_no_rank_penalty_of_a_demoted_member() {
    let (cast, mut section) = grown(SMALL, 9);
    Arc::make_mut(&mut section.state).protocol = 5;
    let refuses = Observation::Refuses(cast.address(3));
    let section = next(&cast, &section, cast.find(&section, &[refuses]));
    let section = busy(&cast, section, State::RANKED_LAST_FOR);
    assert!(!section.ranked_last.is_empty(), "the penalty has ended");
}
