//! Rivals that share no slot with an entry that the map has been shown.

use super::lookups::look_up;
use super::*;
use crate::history::{Ancestry, Draft};

const ROOT: Prefix = Prefix::ROOT;

/// Two histories that have just parted, in entries that are no steps.
fn parted() -> (Past, Past) {
    let mut past = Past::new();
    let mut rival = past.clone();
    past.idle(ROOT);
    rival.grow(ROOT);
    (past, rival)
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
fn a_rival_that_ends_before_a_handover_raises_the_alarm() {
    let (mut past, rival) = parted();
    for _ in 0..3 {
        past.hand_over(ROOT);
        assert_alarm(&past, &rival);
    }
}

#[test]
fn rivals_in_one_term_raise_the_alarm_whichever_is_longer() {
    let (mut past, rival) = parted();
    while past.sections[&ROOT].generation
        < rival.sections[&ROOT].generation + Ancestry::LENGTH as u64
    {
        past.idle(ROOT);
        if past.sections[&ROOT].generation >= rival.sections[&ROOT].generation {
            assert_alarm(&past, &rival);
        }
    }
}

#[test]
fn a_rival_from_before_a_split_or_a_merge_raises_the_alarm() {
    let (mut past, rival) = parted();
    past.split(ROOT);
    past.idle(prefix("0"));
    assert_alarm(&past, &rival);
    past.merge(ROOT);
    assert_alarm(&past, &rival);
}

#[test]
fn a_checkpoint_tells_a_longer_rival_in_its_own_term() {
    let (past, mut rival) = parted();
    (0..3).for_each(|_| rival.idle(ROOT));
    assert_eq!(look_up(past.checkpointed(), &rival, ROOT.first()).0, Err(LookupError::Fork));
}

#[test]
fn an_old_entry_is_an_alarm_only_if_it_is_a_certified_rival() {
    let (mut past, mut rival) = parted();
    let own = past.decide(ROOT, |_, _| Change::empty()).certified;
    let other = rival.decide(ROOT, |_, _| Change::empty()).certified;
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
    let (mut past, mut rival) = parted();
    let (old, one) = (past.section(&ROOT.first()).clone(), prefix("1"));
    past.split(ROOT);
    rival.idle(ROOT);
    let mut map = past.map();
    let Draft { mut header, change } =
        past.sections[&one].draft(past.network(), Change::empty().into()).unwrap();
    past.idle(one);
    let mut state = past.sections[&one].state.clone();
    Arc::make_mut(&mut state).ancestry = rival.sections[&ROOT].ancestry.clone();
    header.outcomes = vec![state.outcome()];
    let certified = Some(past.cast.certify(Draft { header, change }).certified);
    map.adopt(&Section { certified, state }).unwrap();

    let stale = Correction { steps: Vec::new(), section: Some(old), contacts: Vec::new() };
    assert_eq!(map.correct(past.network(), &stale), Err(Rejected::Rival));
    assert!(map.is_forked(&ROOT.last()) && !map.is_forked(&ROOT.first()));
}

#[test]
fn a_rival_from_one_side_of_a_merged_section_raises_the_alarm_only_for_that_side() {
    let mut past = Past::new();
    past.split(ROOT);
    let mut rival = past.clone();
    rival.idle(prefix("1"));
    past.merge(ROOT);
    let (result, map) = look_up(past.map(), &rival, ROOT.last());
    assert_eq!(result, Err(LookupError::Fork));
    assert!(map.is_forked(&ROOT.last()) && !map.is_forked(&ROOT.first()));
}
