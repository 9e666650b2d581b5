//! What a map makes of a re-founding.

use super::*;
use crate::history::{BadCertificate, Consent, Invalid, Motion};
use crate::testing::key;

const ROOT: Prefix = Prefix::ROOT;

impl Past {
    fn motion(&self, at: Prefix, consents: usize) -> Motion {
        let section = &self.sections[&at];
        let sign = |key| self.network().sign(self.cast.secret(key), &Consent(section.slot()));
        let consents = section.adults().take(consents).map(|(a, member)| (*a, sign(&member.key)));
        Motion::new(section, consents.collect()).unwrap()
    }

    pub(super) fn refound(&mut self, at: Prefix, consents: usize) -> Entry {
        let entry = self.motion(at, consents).order(self.network(), &key("steward", 0)).unwrap();
        let next = self.sections[&at].advance(self.network(), &entry).unwrap().remove(0);
        self.sections.insert(at, next);
        self.steps.push(entry.certified.clone());
        entry
    }

    fn show(&self, map: &mut Map, at: Prefix) -> Result<(), Rejected> {
        map.correct(self.network(), &self.correction(&at.first(), 0))
    }
}

#[test]
fn a_re_founding_needs_the_steward_and_most_adults_and_is_never_voted_on() {
    let past = Past::new();
    let (network, steward) = (past.network(), key("steward", 0));
    let offer = |entry: Entry| {
        let correction =
            Correction { steps: vec![entry.certified], section: None, contacts: vec![] };
        past.map().correct(network, &correction)
    };
    let unmandated = Err(BadCertificate::NoMandate.into());
    assert_eq!(past.motion(ROOT, 3).order(network, &steward), Err(Invalid::TooFewAdults));
    assert_eq!(offer(past.motion(ROOT, 4).order(network, &key("node", 0)).unwrap()), unmandated);
    let sound = past.motion(ROOT, 4).order(network, &steward).unwrap();
    assert_eq!(offer(sound.clone()), Ok(()));

    let mut later = past.clone();
    later.idle(ROOT);
    let reused = Motion::new(&later.sections[&ROOT], past.motion(ROOT, 4).consents).unwrap();
    assert_eq!(reused.order(network, &steward), Err(Invalid::Forged));
    let mut bare = sound.clone();
    let mandate = Arc::make_mut(&mut bare.certified).mandate.as_mut().unwrap();
    Arc::make_mut(mandate).motion.consents.clear();
    assert_eq!(offer(bare), unmandated);

    let (section, draft) = (&past.sections[&ROOT], past.motion(ROOT, 4).draft(network).unwrap());
    assert_eq!(section.check(network, &draft), Err(Invalid::NotDue));
    assert_eq!(section.advance(network, &past.cast.certify(draft)), Err(Invalid::Uncertified));
}

#[test]
fn the_steward_cannot_invent_the_adults_of_a_trusted_term() {
    let (past, mut invented) = (Past::new(), Past::new());
    invented.grow(ROOT);
    let mut map = past.map();
    // Its header is uncertified either way: as the term's own entry, or as the one that began it.
    for signers in [&past.sections[&ROOT], &Section::genesis(past.network())] {
        let mut forger = invented.clone();
        let last = forger.sections.get_mut(&ROOT).unwrap().certified.as_mut().unwrap();
        let Certified { header, certificate, .. } = Arc::make_mut(last);
        (header.authority, *certificate) = (signers.authority.clone(), Default::default());
        let order = forger.motion(ROOT, 99).order(past.network(), &key("steward", 0));
        let steps = Vec::from_iter(order.map(|entry| entry.certified));
        map.correct(past.network(), &Correction { steps, section: None, contacts: vec![] }).ok();
        assert!(!map.section(&ROOT.first()).unwrap().was_refounded());
    }
}

#[test]
fn a_branch_with_a_split_yields_to_a_re_founding_in_either_order() {
    let (mut old, mut new) = (Past::new(), Past::new());
    old.hand_over(ROOT);
    old.split(ROOT);
    new.refound(ROOT, 4);
    new.hand_over(ROOT);
    for mut map in [old.map(), new.map()] {
        assert_eq!(new.show(&mut map, ROOT), Ok(()));
        assert_ne!(old.show(&mut map, prefix("1")), Err(Rejected::Rival));
        assert_eq!(map.section(&ROOT.last()), Some(&new.sections[&ROOT]));
        assert_eq!(map.rivals().count(), 0);
    }
}

#[test]
fn a_re_founding_is_an_alarm_after_another_a_long_history_or_a_merge() {
    let mut start = Past::new();
    start.split(ROOT);
    let one = prefix("1");
    let ways: [fn(&mut Past); 3] = [
        |past| drop(past.refound(prefix("1"), past.sections[&prefix("1")].consents_needed())),
        |past| (0..65).for_each(|_| past.idle(prefix("1"))),
        |past| past.merge(ROOT),
    ];
    for go_on in ways {
        let (mut first, mut late) = (start.clone(), start.clone());
        go_on(&mut first);
        late.refound(one, 99);
        assert_eq!(late.show(&mut first.map(), one), Err(Rejected::Rival));
    }
}

/// The proof of a merged section leads through the absorber, and skips the other side's steps.
#[test]
fn a_re_founding_that_is_shown_after_its_side_was_absorbed_is_no_alarm() {
    let mut past = Past::new();
    past.split(ROOT);
    past.idle(prefix("1"));
    let mut map = past.map();
    past.refound(prefix("1"), 99);
    let stale = past.clone();
    past.merge(ROOT);
    assert_eq!(past.show(&mut map, ROOT), Ok(()));
    assert_ne!(stale.show(&mut map, prefix("1")), Err(Rejected::Rival));
    assert_eq!(map.rivals().count(), 0);
    assert_eq!(map.section(&ROOT.last()), Some(&past.sections[&ROOT]));
}

#[test]
fn two_re_foundings_of_one_term_are_an_alarm_in_either_order() {
    let (mut early, mut late) = (Past::new(), Past::new());
    late.idle(ROOT);
    early.refound(ROOT, 4);
    late.refound(ROOT, 4);
    assert_eq!(early.show(&mut late.map(), ROOT), Err(Rejected::Rival));
    assert_eq!(late.show(&mut early.map(), ROOT), Err(Rejected::Rival));
}

#[test]
fn retired_elders_cannot_date_a_re_founding_after_their_term() {
    let (mut real, mut forged) = (Past::new(), Past::new());
    real.hand_over(ROOT);
    (0..100).for_each(|_| real.idle(ROOT));
    (0..200).for_each(|_| forged.idle(ROOT));
    forged.refound(ROOT, 4);
    assert_eq!(forged.show(&mut real.map(), ROOT), Err(Rejected::Rival));
}

/// The steward has held the founder's key, and can invite whom it likes.
#[test]
fn the_founders_term_cannot_be_re_founded() {
    let mut past = Past::new();
    past.sections.insert(ROOT, Section::genesis(past.network()));
    past.grow(ROOT);
    let order = past.motion(ROOT, 99).order(past.network(), &key("steward", 0));
    assert_eq!(order.err(), Some(Invalid::NotDue));
}
