//! Conflicting entries that share no slot with an entry that the map has been shown.

use super::lookups::look_up;
use super::*;
use crate::history::{Ancestry, Authority, Draft};

const ROOT: Prefix = Prefix::ROOT;

/// Two histories that have just parted, in entries that are no steps.
fn parted() -> (Past, Past) {
    let mut past = Past::new();
    let mut fork = past.clone();
    past.idle(ROOT);
    fork.grow(ROOT);
    (past, fork)
}

/// Asserts that a reader of either history raises the alarm at a node of the other.
fn assert_alarm(one: &Past, other: &Past) {
    for (known, shown) in [(one, other), (other, one)] {
        for address in [ROOT.first(), ROOT.last()] {
            let (result, map) = look_up(known.map(), shown, address);
            assert_eq!(result, Err(LookupError::Fork));
            assert!(map.is_forked(&address));
            assert_ne!(map.section(&address), Some(shown.section(&address)));
        }
    }
}

#[test]
fn a_fork_that_ends_before_a_handover_raises_the_alarm() {
    let (mut past, fork) = parted();
    for _ in 0..3 {
        past.hand_over(ROOT);
        assert_alarm(&past, &fork);
    }
}

#[test]
fn forks_in_one_term_raise_the_alarm_whichever_is_longer() {
    let (mut past, fork) = parted();
    while past.sections[&ROOT].generation
        < fork.sections[&ROOT].generation + Ancestry::LENGTH as u64
    {
        past.idle(ROOT);
        if past.sections[&ROOT].generation >= fork.sections[&ROOT].generation {
            assert_alarm(&past, &fork);
        }
    }
}

#[test]
fn a_fork_from_before_a_split_or_a_merge_raises_the_alarm() {
    let (mut past, fork) = parted();
    past.split(ROOT);
    past.idle(prefix("0"));
    assert_alarm(&past, &fork);
    past.merge(ROOT);
    assert_alarm(&past, &fork);
}

#[test]
fn a_checkpoint_tells_a_longer_fork_in_its_own_term() {
    let (past, mut fork) = parted();
    (0..3).for_each(|_| fork.idle(ROOT));
    assert_eq!(look_up(past.checkpointed(), &fork, ROOT.first()).0, Err(LookupError::Fork));
}

#[test]
fn an_old_entry_is_an_alarm_only_if_it_is_a_certified_fork() {
    let (mut past, mut fork) = parted();
    let own = past.decide(ROOT, |_, _| Change::empty()).certified;
    let other = fork.decide(ROOT, |_, _| Change::empty()).certified;
    (0..4).for_each(|_| past.idle(ROOT));
    past.hand_over(ROOT);
    let show = |step: Certified| {
        let (steps, mut map) = (vec![step.into()], past.map());
        let correction = Correction { steps, section: None, contacts: Vec::new() };
        (map.correct(past.network(), &correction).is_ok(), map.is_forked(&ROOT.first()))
    };
    assert_eq!(show(Certified::clone(&own)), (true, false));
    assert_eq!(show(Certified::clone(&other)), (false, true));
    let forged = Certified { certificate: own.certificate.clone(), ..Certified::clone(&other) };
    assert_eq!(show(forged), (false, false));
}

#[test]
fn a_captured_section_that_lies_about_the_roots_past_raises_the_alarm_only_for_itself() {
    let (mut past, mut fork) = parted();
    let (old, one) = (past.section(&ROOT.first()).clone(), prefix("1"));
    past.split(ROOT);
    fork.idle(ROOT);
    let mut map = past.map();
    let Draft { mut header, change } =
        past.sections[&one].draft(past.network(), Change::empty().into()).unwrap();
    past.idle(one);
    let mut state = past.sections[&one].state.clone();
    Arc::make_mut(&mut state).ancestry = fork.sections[&ROOT].ancestry.clone();
    header.outcomes = vec![state.outcome()];
    let certified = Some(past.cast.certify(Draft { header, change }).certified);
    map.adopt(&Section { certified, state }).unwrap();

    let stale = Correction { steps: Vec::new(), section: Some(old), contacts: Vec::new() };
    assert_eq!(map.correct(past.network(), &stale), Err(Rejected::Fork));
    assert!(map.is_forked(&ROOT.last()) && !map.is_forked(&ROOT.first()));
}

#[test]
fn a_fork_from_one_side_of_a_merged_section_raises_the_alarm_only_for_that_side() {
    let mut past = Past::new();
    past.split(ROOT);
    let mut fork = past.clone();
    fork.idle(prefix("1"));
    past.merge(ROOT);
    let (result, map) = look_up(past.map(), &fork, ROOT.last());
    assert_eq!(result, Err(LookupError::Fork));
    assert!(map.is_forked(&ROOT.last()) && !map.is_forked(&ROOT.first()));
}

#[test]
fn a_fork_raises_the_alarm_however_far_apart_its_branches_are() {
    let mut past = Past::new();
    let mut fork = past.clone();
    fork.grow(ROOT);
    (0..Ancestry::LENGTH + 8).for_each(|_| past.idle(ROOT));
    let verdicts = [(&fork, &past), (&past, &fork)]
        .map(|(known, shown)| look_up(known.map(), shown, ROOT.first()).0);
    assert_eq!(verdicts, [Err(LookupError::Fork); 2], "shown the longer, and shown the shorter");
}

#[test]
fn a_captured_section_cannot_absorb_a_sibling_that_has_not_sealed() {
    let (mut past, [zero, one]) = (Past::new(), ["0", "1"].map(prefix));
    past.split(ROOT);
    past.idle(one);
    // The liars make a real merge in private, with an invented sibling that has their own keys.
    let mut lie = past.clone();
    let (mut sibling, own) = (past.sections[&one].clone(), &past.sections[&zero].authority);
    let seats = Authority { prefix: one, ..Authority::clone(own) };
    let state = Arc::make_mut(&mut sibling.state);
    (state.authority, state.generation) = (seats.into(), state.generation + 1000);
    lie.sections.insert(one, sibling);
    lie.merge(ROOT);

    // A proof with the invented seal is refused for that already, so they also leave it out.
    let mut bare = lie.clone();
    bare.steps.retain(|step| !step.header.is_seal());
    for lie in [lie, bare] {
        let (verdict, map) = look_up(past.map(), &lie, ROOT.last());
        let sibling = map.section(&ROOT.last());
        assert_eq!(sibling, Some(&past.sections[&one]), "the lookup gave {verdict:?}");
    }
}

#[test]
fn a_fork_raises_the_alarm_wherever_it_lies_in_its_term_and_however_the_term_ends() {
    let one = prefix("1");
    let ends: [fn(&mut Past); 4] = [
        |_| {},
        |past| drop(past.hand_over(prefix("1"))),
        |past| past.split(prefix("1")),
        |past| past.merge(ROOT),
    ];
    for (before, end) in [0, 1, 29, 30, 31, 32].into_iter().flat_map(|n| ends.map(|end| (n, end))) {
        let mut past = Past::new();
        past.split(ROOT);
        (0..before).for_each(|_| past.idle(one));
        let mut fork = past.clone();
        let elder = fork.sections[&one].authority.seats[0].address;
        fork.decide(one, |cast, section| cast.find(section, &[Observation::Inactive(elder)]));
        past.idle(one);
        end(&mut past);
        let last = past.section(&ROOT.last()).prefix();
        (0..3 * Ancestry::LENGTH).for_each(|_| past.idle(last));
        for (known, shown) in [(&fork, &past), (&past, &fork)] {
            let (verdict, map) = look_up(known.map(), shown, ROOT.last());
            let found = (verdict, map.is_forked(&ROOT.last()));
            assert_eq!(
                found,
                (Err(LookupError::Fork), true),
                "after {before} entries, in {last:?}"
            );
        }
    }
}

/// Both sides have had many terms with the same generations, and the map knows little of one.
#[test]
fn a_long_proof_through_both_sides_of_a_merge_comes_in_pages() {
    let (mut past, sides) = (Past::new(), ["0", "1"].map(prefix));
    past.split(ROOT);
    let mut maps = vec![past.map()];
    let start = past.clone();
    for _ in 0..150 {
        sides.into_iter().for_each(|side| drop(past.hand_over(side)));
    }
    maps.extend(sides.map(|side| look_up(start.map(), &past, side.first()).1));
    past.merge(ROOT);
    for (map, side) in maps.iter().flat_map(|map| sides.map(|side| (map.clone(), side))) {
        let (verdict, map) = look_up(map, &past, side.first());
        assert_eq!((verdict, map.anchors()), (Ok(()), past.map().anchors()));
    }
}
