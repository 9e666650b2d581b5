//! Each of the map's checks, in a case that it alone refuses.
//!
//! A map's ancestries would catch many of these lies too. So most are shown as bare headers, to a
//! map that started from a checkpoint and has none.

use super::*;
use crate::Hash;
use crate::history::{Authority, BadCertificate, Draft, Header, JUMP, MergePart, Outcome};

const ROOT: Prefix = Prefix::ROOT;
const FORGED: Result<(), Rejected> = Err(Rejected::Certificate(BadCertificate::Forged));

impl Past {
    /// A network of the sections 0 and 1.
    fn halves() -> Self {
        let mut past = Self::new();
        past.split(ROOT);
        past
    }

    /// The header of an empty entry at `bits`, as `lie` leaves it, with a quorum's certificate.
    fn lie(&self, bits: &str, lie: impl FnOnce(&mut Header)) -> Arc<Certified> {
        let empty = self.sections[&prefix(bits)].draft(self.network(), Change::empty().into());
        let mut draft = empty.unwrap();
        lie(&mut draft.header);
        self.cast.certify(draft).certified
    }

    /// What `map` says to a header. It must not move unless it accepts, nor raise the alarm
    /// unless it says so.
    fn offer(&self, map: &mut Map, step: &Arc<Certified>) -> Result<(), Rejected> {
        let (steps, before) = (vec![step.clone()], map.anchors().clone());
        let verdict = map.correct(self.network(), &Correction { steps, ..nothing() });
        assert!(verdict.is_ok() || *map.anchors() == before);
        assert_eq!(map.forks().count() > 0, verdict == Err(Rejected::Fork));
        verdict
    }

    /// Asserts that a header is an alarm, and that a forgery of it is none.
    #[track_caller]
    fn assert_fork(&self, map: &Map, step: &Arc<Certified>) {
        assert_eq!(self.offer(&mut map.clone(), &forged(step)), FORGED);
        assert_eq!(self.offer(&mut map.clone(), step), Err(Rejected::Fork));
    }

    /// Asserts that a header is old news.
    #[track_caller]
    fn assert_ignored(&self, map: &Map, step: &Arc<Certified>) {
        let mut after = map.clone();
        assert_eq!(self.offer(&mut after, step), Ok(()));
        assert_eq!(after.anchors(), map.anchors());
    }
}

fn nothing() -> Correction {
    Correction { steps: Vec::new(), section: None, contacts: Vec::new() }
}

/// The same header, with signatures that are not on it.
fn forged(certified: &Certified) -> Arc<Certified> {
    let mut forged = certified.clone();
    forged.certificate.round += 1;
    forged.into()
}

/// An outcome that installs new elders at `bits`.
fn renewed(bits: &str) -> Outcome {
    Outcome { prefix: prefix(bits), authority: Hash::of("term", bits), state: Hash([0; 32]) }
}

/// Makes a header a handover at this generation.
fn handover(generation: Generation) -> impl Fn(&mut Header) {
    move |header| {
        header.generation = generation;
        header.outcomes = vec![renewed(&header.authority.prefix.to_string())];
    }
}

#[test]
fn a_proof_is_accepted_only_up_to_its_first_forged_step() {
    let mut past = Past::new();
    past.hand_over(ROOT);
    past.split(ROOT);
    past.merge(ROOT);
    let whole = past.correction(&ROOT.first(), 0);
    for at in 0..whole.steps.len() {
        let (mut map, mut proof) = (Map::new(past.network()), whole.clone());
        proof.steps[at] = forged(&proof.steps[at]);
        assert_eq!(map.correct(past.network(), &proof), FORGED);
        assert_eq!(map.take_steps(), whole.steps[..at]);
    }
}

#[test]
fn invented_elders_move_nothing_and_raise_no_alarm() {
    let mut past = Past::new();
    let (map, section) = (past.map(), past.sections[&ROOT].clone());
    let seats = section.authority.seats[..1].to_vec();
    let invented = Authority { seats, ..Authority::clone(&section.authority) };
    let step = |past: &Past, generation| {
        past.lie("", |header| {
            header.authority = invented.clone().into();
            handover(generation)(header);
        })
    };
    let next = step(&past, section.generation + 1);
    assert_eq!(past.offer(&mut map.clone(), &next), Err(Rejected::Unconnected(ROOT)));
    past.idle(ROOT);
    for generation in 1..=section.generation + 1 {
        past.assert_ignored(&past.map(), &step(&past, generation));
    }
}

#[test]
fn a_state_is_refused_if_it_is_not_of_its_headers_generation() {
    let mut past = Past::new();
    let (before, map) = (past.clone(), past.map());
    past.idle(ROOT);
    let mut state = past.sections[&ROOT].state.clone();
    Arc::make_mut(&mut state).generation += 1;
    let certified = Some(before.lie("", |header| header.outcomes = vec![state.outcome()]));
    let section = Section { certified, state };
    assert_eq!(map.clone().adopt(&section), Err(Rejected::Malformed));
    let correction = Correction { section: Some(section), ..nothing() };
    assert_eq!(map.clone().correct(past.network(), &correction), Err(Rejected::Malformed));
}

#[test]
fn a_trusted_header_with_a_forged_certificate_is_not_kept_to_be_passed_on() {
    let past = Past::new();
    let genuine = &past.sections[&ROOT];
    let certified = genuine.certified.as_deref().map(forged);
    let correction =
        Correction { section: Some(Section { certified, ..genuine.clone() }), ..nothing() };
    let mut unfilled = past.checkpointed();
    assert_eq!(unfilled.correct(past.network(), &correction), FORGED);
    assert_eq!(unfilled.section(&ROOT.first()), None);
    let mut filled = past.map();
    assert_eq!(filled.correct(past.network(), &correction), Ok(()));
    assert_eq!(filled.section(&ROOT.first()), Some(genuine));
}

#[test]
fn an_older_section_never_takes_the_place_of_a_later_one() {
    let mut past = Past::new();
    past.idle(ROOT);
    let older = Correction { section: Some(past.sections[&ROOT].clone()), ..nothing() };
    past.idle(ROOT);
    for mut map in [past.map(), past.checkpointed()] {
        let before = map.anchors().clone();
        assert_eq!(map.correct(past.network(), &older), Ok(()));
        assert_eq!(*map.anchors(), before);
    }
}

#[test]
fn a_header_is_refused_unless_it_keeps_splits_or_absorbs_its_prefix() {
    let mut past = Past::halves();
    past.split(prefix("0"));
    let open = past.clone();
    past.seal(prefix("01"));
    let seal = past.sections[&prefix("01")].certified.clone().unwrap();
    let generation = seal.header.generation + 1;
    // With a `=`, the signers stay in their term.
    let cases: [(&str, &[&str], bool); 16] = [
        ("00", &["=00"], true),
        ("00", &["00"], true),
        ("00", &["0"], true),
        ("00", &["000", "001"], true),
        ("00", &[], false),
        ("00", &["=0"], false),
        ("00", &[""], false),
        ("00", &["01"], false),
        ("01", &["0"], false),
        ("00", &["000"], false),
        ("00", &["=000", "001"], false),
        ("00", &["000", "=001"], false),
        ("00", &["001", "000"], false),
        ("00", &["000", "01"], false),
        ("00", &["00", "01"], false),
        ("00", &["000", "001", "1"], false),
    ];
    for (signers, outcomes, possible) in cases {
        let authority = past.sections[&prefix(signers)].authority.id();
        let outcome = |bits: &&str| match bits.strip_prefix('=') {
            Some(bits) => Outcome { authority, ..renewed(bits) },
            None => renewed(bits),
        };
        let step = open.lie(signers, |header| {
            (header.generation, header.outcomes) =
                (generation, outcomes.iter().map(outcome).collect());
            header.merge = Some(MergePart::Commit(seal.header.digest()));
        });
        let expected = if possible { Ok(()) } else { Err(Rejected::Malformed) };
        assert_eq!(past.offer(&mut past.checkpointed(), &step), expected, "{signers} {outcomes:?}");
    }
}

#[test]
fn a_generation_that_leaves_no_room_to_count_on_is_refused() {
    let past = Past::new();
    let offer = |generation| past.offer(&mut past.map(), &past.lie("", handover(generation)));
    assert_eq!(offer(JUMP - 1), Ok(()));
    assert_eq!(offer(JUMP), Err(Rejected::Malformed));
}

#[test]
fn sitting_elders_cannot_go_back_or_skip_the_entry_that_is_known() {
    let mut past = Past::new();
    (0..2).for_each(|_| past.idle(ROOT));
    let (map, now) = (past.checkpointed(), past.sections[&ROOT].generation);
    past.assert_fork(&map, &past.lie("", |header| header.generation = now));
    past.assert_fork(&map, &past.lie("", |header| header.parent = Hash([1; 32])));
    past.assert_fork(&map, &past.lie("", handover(now)));
    past.assert_fork(&map, &past.lie("", handover(now - 1)));
    past.assert_ignored(&map, &past.lie("", |header| header.generation = now - 1));
}

#[test]
fn retired_elders_can_neither_go_on_nor_end_their_term_otherwise() {
    let mut past = Past::new();
    (0..2).for_each(|_| past.idle(ROOT));
    let (retired, mut map) = (past.clone(), past.checkpointed());
    let step = past.hand_over(ROOT).certified;
    assert_eq!(past.offer(&mut map, &step), Ok(()));
    let end = step.header.generation;
    for generation in [end, end + 1, end + 100] {
        past.assert_fork(&map, &retired.lie("", |header| header.generation = generation));
    }
    for generation in [end - 1, end, end + 1] {
        past.assert_fork(&map, &retired.lie("", handover(generation)));
    }
    past.assert_ignored(&map, &step);
    past.assert_fork(&map, &retired.lie("", |header| header.generation = end - 1));
    past.assert_ignored(&map, retired.sections[&ROOT].certified.as_ref().unwrap());
}

#[test]
fn a_sealed_section_cannot_go_on() {
    let mut past = Past::halves();
    let (one, open) = (prefix("1"), past.clone());
    past.seal(one);
    let sealed = &past.sections[&one];
    let after = open.lie("1", |header| {
        (header.generation, header.parent) = (sealed.generation + 1, sealed.head());
    });
    past.assert_fork(&past.map(), &after);
}

#[test]
fn a_merge_commit_cannot_undo_its_siblings_entries_nor_the_sibling_outlive_it() {
    let mut past = Past::halves();
    (0..3).for_each(|_| past.idle(prefix("1")));
    let open = past.clone();
    past.seal(prefix("1"));
    let seal = past.sections[&prefix("1")].certified.as_ref().unwrap();
    let (mut map, last) = (open.checkpointed(), seal.header.generation);
    assert_eq!(past.offer(&mut map, seal), Ok(()));
    let absorb = |generation| {
        past.lie("0", |header| {
            (header.generation, header.outcomes) = (generation, vec![renewed("")]);
            header.merge = Some(MergePart::Commit(seal.header.digest()));
        })
    };
    past.assert_fork(&map, &absorb(last));
    assert_eq!(past.offer(&mut map, &absorb(last + 2)), Ok(()));
    assert!(map.anchors().keys().eq([&ROOT]));
    let mut informed = past.map();
    assert_eq!(past.offer(&mut informed, &absorb(last + 2)), Ok(()));
    assert_eq!(informed.anchor(&ROOT.last()).1.last_seen, None, "it was only a half");

    past.assert_ignored(&map, open.sections[&prefix("1")].certified.as_ref().unwrap());
    for generation in [last - 1, last + 1, last + 2] {
        past.assert_fork(&map, &open.lie("1", handover(generation)));
    }
}

#[test]
fn a_merge_commit_needs_the_seal_that_the_sibling_stands_at() {
    let (mut past, one) = (Past::halves(), prefix("1"));
    past.idle(one);
    let open = past.clone();
    past.seal(one);
    let digest = |past: &Past| past.sections[&one].certified.as_ref().unwrap().header.digest();
    let absorb = |known: &Past, named: Option<Hash>| {
        let commit = past.lie("0", |header| {
            (header.generation, header.outcomes) = (header.generation + 100, vec![renewed("")]);
            header.merge = named.map(MergePart::Commit);
        });
        [known.map(), known.checkpointed()].map(|mut map| past.offer(&mut map, &commit))
    };
    let refused = [Err(Rejected::Unconnected(one)); 2];
    assert_eq!(absorb(&past, Some(digest(&past))), [Ok(()); 2]);
    assert_eq!(absorb(&past, None), refused);
    assert_eq!(absorb(&open, Some(digest(&past))), refused);
    assert_eq!(absorb(&open, Some(digest(&open))), refused, "that entry is no seal");
}

#[test]
fn a_header_is_refused_if_it_is_an_impossible_seal_or_lists_too_many_entries() {
    let past = Past::halves();
    let offer = |bits, lie: &dyn Fn(&mut Header)| past.offer(&mut past.map(), &past.lie(bits, lie));
    let seal = |header: &mut Header| header.merge = Some(MergePart::Seal);
    assert_eq!([offer("1", &seal), offer("0", &seal)], [Ok(()), Err(Rejected::Malformed)]);
    for outcomes in [vec![renewed("1")], vec![renewed("10"), renewed("11")]] {
        let lie = |header: &mut Header| (seal(header), header.outcomes = outcomes.clone()).0;
        assert_eq!(offer("1", &lie), Err(Rejected::Malformed));
    }
    let lists = |count| offer("1", &|header| header.earlier = vec![Hash([0; 32]); count]);
    assert_eq!([31, 32].map(lists), [Ok(()), Err(Rejected::Malformed)]);
}

/// A header names the terms that it installs only by their ids, so it can name anyone's.
#[test]
fn a_captured_section_cannot_end_another_sections_term() {
    for dated_ahead in [0, 100] {
        let mut past = Past::halves();
        (0..5).for_each(|_| past.idle(prefix("0")));
        let (mut map, captured) = (past.map(), past.sections[&prefix("1")].clone());
        let victim = past.sections[&prefix("0")].authority.id();
        let own = Authority { prefix: prefix("10"), ..Authority::clone(&captured.authority) };
        let split = past.lie("1", |header| {
            header.generation += dated_ahead;
            let outcome = |bits, authority| Outcome { authority, ..renewed(bits) };
            header.outcomes = vec![outcome("10", own.id()), outcome("11", victim)];
        });
        let absorb = past.lie("1", |header| {
            header.merge = Some(MergePart::Commit(split.header.digest()));
            header.earlier = vec![split.header.hash()];
            (header.authority, header.parent) = (own.into(), split.header.hash());
            (header.generation, header.outcomes) =
                (split.header.generation + 1, vec![renewed("1")]);
        });
        assert_eq!(past.offer(&mut map, &split), Ok(()));
        assert_eq!(past.offer(&mut map, &absorb), Err(Rejected::Unconnected(prefix("11"))));
        // The root's order ends whatever terms the map has under its prefix.
        let order = past.clone().refound(prefix("1"), 1).certified;
        assert_eq!(past.offer(&mut map, &order), Ok(()));
        past.idle(prefix("0"));
        assert_eq!(map.correct(past.network(), &past.correction(&ROOT.first(), 0)), Ok(()));
        assert_eq!(map.section(&ROOT.first()), Some(past.section(&ROOT.first())));
    }
}

/// A node of section 1 keeps the steps of section 0, which may one day absorb it.
#[test]
fn a_captured_section_can_neither_spoil_anothers_proof_nor_make_it_endless() {
    let mut past = Past::halves();
    (0..2).for_each(|_| past.idle(prefix("1")));
    let section = past.section(&ROOT.last());
    for term in [section.authority.id(), Section::genesis(past.network()).authority.id()] {
        let mut spoilt = past.clone();
        spoilt.steps.push(past.lie("0", |header| header.outcomes[0].authority = term));
        assert_eq!(spoilt.correction(&ROOT.last(), 0), past.correction(&ROOT.last(), 0));
    }
}

#[test]
fn the_genesis_and_the_step_that_a_checkpoint_stands_at_are_not_refused() {
    let (mut refounded, halves) = (Past::new(), Past::halves());
    refounded.refound(ROOT, 1);
    for past in [refounded, halves] {
        let mut map = past.checkpointed();
        let genesis = Section::genesis(past.network());
        for section in past.sections.values().chain(past.sections.values()).chain([&genesis]) {
            let correction = Correction { section: Some(section.clone()), ..nothing() };
            assert_eq!(map.correct(past.network(), &correction), Ok(()));
        }
        map.anchors.values_mut().for_each(|anchor| anchor.epoch = None);
        assert_eq!(map.anchors(), past.map().anchors());
    }
}

#[test]
fn a_checkpoint_from_a_forked_past_leaves_no_overlap_and_no_section_that_is_too_narrow() {
    let mut halves = Past::halves();
    let mut whole = Past::new();
    while whole.sections[&ROOT].generation <= halves.sections[&prefix("0")].generation {
        whole.idle(ROOT);
    }
    let map = skipped(halves.map(), &whole);
    assert!(map.anchors().keys().eq([&ROOT]));
    assert_eq!(map.anchor(&ROOT.last()).1.last_seen, None);

    (0..5).for_each(|_| halves.idle(prefix("1")));
    assert!(skipped(halves.map(), &whole).anchors().keys().eq(halves.sections.keys()));
    assert!(skipped(whole.map(), &halves).anchors().keys().eq([&ROOT]), "one half would go back");
    (0..5).for_each(|_| halves.idle(prefix("0")));
    assert!(skipped(whole.map(), &halves).anchors().keys().eq(halves.sections.keys()));
}

#[test]
fn anchors_with_a_gap_or_an_overlap_make_no_map() {
    let anchor = Past::new().map().anchor(&ROOT.first()).1.clone();
    let cases: [(&[&str], bool); 10] = [
        (&[""], true),
        (&["0", "10", "11"], true),
        (&["000", "001", "01", "1"], true),
        (&[], false),
        (&["0"], false),
        (&["1"], false),
        (&["0", "11"], false),
        (&["00", "1"], false),
        (&["", "0", "1"], false),
        (&["0", "00", "01", "1"], false),
    ];
    for (parts, tile) in cases {
        let anchors = parts.iter().map(|bits| (prefix(bits), anchor.clone())).collect();
        assert_eq!(Map::from_anchors(anchors).is_some(), tile, "{parts:?}");
    }
}

#[test]
fn only_the_oldest_ended_terms_are_forgotten() {
    let past = Past::new();
    let (mut map, section) = (past.map(), &past.sections[&ROOT]);
    let Draft { header, .. } = section.draft(past.network(), Change::empty().into()).unwrap();
    let term = |since| Authority { prefix: ROOT, since, origin: Hash([0; 32]), seats: Vec::new() };
    let mut step = Certified { header, certificate: Default::default(), approval: None };
    for _ in 0..33_000 {
        let next = term(step.header.generation);
        step.header.outcomes[0].authority = next.id();
        map.adopt_step(&step.clone().into()).unwrap();
        step.header.authority = next.into();
        step.header.generation += 1;
        step.header.parent = map.anchor(&ROOT.first()).1.head;
    }
    let remembered = step.header.generation - map.start().unwrap();
    assert!((24 * 1024..=32 * 1024).contains(&remembered), "{remembered} terms");
}
