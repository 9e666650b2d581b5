//! When a checkpoint moves a map, and when a conflicting entry is no alarm.

use std::time::Duration;

use super::lookups::{Bench, is, look_up, proof};
use super::*;
use crate::history::Header;
use crate::testing::key;
use crate::{Contact, Peer};

const ROOT: Prefix = Prefix::ROOT;

impl Past {
    fn age(&mut self, at: Prefix, handovers: usize) {
        (0..handovers).for_each(|_| drop(self.hand_over(at)));
        self.idle(at);
    }

    /// The same as nodes have it that keep only its last steps.
    fn forgetful(&self) -> Self {
        Self { steps: self.steps[self.steps.len() - 2..].to_vec(), ..self.clone() }
    }

    /// A long history that parts from this one at the genesis. Its nodes have dropped its beginning,
    /// so it could as well have been made up by a thief of the service's key.
    pub(super) fn invented(handovers: usize) -> Self {
        let mut past = Self { invited: 1000, ..Self::new() };
        past.sections = [(ROOT, Section::genesis(past.network()))].into();
        past.steps.clear();
        past.grow(ROOT);
        past.age(ROOT, handovers);
        past
    }

    /// A map of this moment, and a past that has gone on for longer than nodes remember.
    fn left_behind() -> (Map, Self) {
        let mut past = Self::new();
        let map = past.map();
        past.age(ROOT, 6);
        (map, past.forgetful())
    }
}

fn head(map: &Map) -> crate::Hash {
    map.anchor(&ROOT.first()).1.head
}

fn offer(map: &mut Map, past: &Past, step: &Arc<Certified>) -> Result<(), Rejected> {
    let correction = Correction { steps: vec![step.clone()], section: None, contacts: Vec::new() };
    map.correct(past.network(), &correction)
}

#[test]
fn a_map_that_no_proof_reaches_starts_from_the_checkpoint() {
    let (map, mut past) = Past::left_behind();
    assert_eq!(look_up(map.clone(), &past, ROOT.first()).0, Err(LookupError::Unproved));
    let map = from_notices(map, &past.notices(0));
    past.age(ROOT, 1);
    let (result, map) = look_up(map, &past, ROOT.first());
    assert_eq!((result, head(&map)), (Ok(()), past.sections[&ROOT].head()));
    assert_eq!(map.anchor(&ROOT.first()).1.epoch, Some(0));
}

#[test]
fn an_old_checkpoint_that_comes_first_does_not_keep_a_blank_map_from_the_newest() {
    let mut past = Past::new();
    let map = past.checkpointed();
    past.split(ROOT);
    assert_eq!(from_notices(map, &past.notices(0)).anchors(), past.checkpointed().anchors());
}

#[test]
fn s48_one_honest_member_keeps_a_map_from_a_false_checkpoint_however_many_others_bear_it_out() {
    let (past, thief) = (Past::new(), Past::invented(8).forgetful());
    let keys = past.sections[&ROOT].keys();
    let contacts =
        (0..20).map(|n| Contact::new(past.network(), &key("node", n), <_>::default(), 1));
    let contacts = Vec::from_iter(contacts.filter(|contact| keys.contains(&contact.peer.key)));
    for honest in &contacts {
        let mut bench = Bench::new(&past, from_notices(past.map(), &thief.notices(0)), 20);
        for contact in &contacts {
            bench.resolver.book_mut().learn(past.network(), contact.clone());
        }
        let first = (0..5).map(super::lookups::peer).collect();
        let results = bench.want(ROOT.first(), 0, first).run(|who: &Peer, address, since| {
            proof(if *who == honest.peer { &past } else { &thief }, address, since)
        });
        assert_eq!((results, bench.resolver.map().anchors()), (vec![Ok(())], past.map().anchors()));
    }
}

#[test]
fn a_checkpoint_that_most_paths_do_not_bear_out_is_not_taken() {
    let ((map, past), thief) = (Past::left_behind(), Past::invented(8).forgetful());
    for (liars, is_moved) in [(1, false), (2, false), (3, true)] {
        let mut bench = Bench::new(&past, from_notices(map.clone(), &thief.notices(0)), 4);
        bench.want(ROOT.first(), 0, Vec::new()).run(|who, address, since| {
            proof(if (0..liars).any(|n| is(who, n)) { &thief } else { &past }, address, since)
        });
        assert_eq!(head(bench.resolver.map()) != head(&map), is_moved, "{liars}");
    }
}

#[test]
fn s48_a_party_that_was_current_today_is_not_moved_though_only_the_thief_answers() {
    let (past, thief) = (Past::new(), Past::invented(8).forgetful());
    let mut bench = Bench::new(&past, past.map(), 4);
    assert_eq!(bench.want(ROOT.first(), 0, Vec::new()).run_with(&past), [Ok(())]);
    bench.resolver.map_mut().handle_notices(&thief.notices(0));
    for (hours, result) in [(23, Err(LookupError::Unproved)), (2, Ok(()))] {
        bench.now = bench.now + Duration::from_secs(hours * 3600);
        assert_eq!(bench.want(ROOT.first(), 0, Vec::new()).run_with(&thief), [result]);
    }
}

#[test]
fn s48_a_new_key_undoes_a_false_checkpoint_and_leaves_true_maps_alone() {
    let (mut past, thief) = (Past::new(), Past::invented(8));
    let (misled, honest) =
        (look_up(thief.checkpointed(), &thief, ROOT.first()).1, past.checkpointed());
    past.age(ROOT, 1);
    let notices = past.notices(1);
    assert_eq!(from_notices(misled.clone(), &past.notices(0)).anchors(), misled.anchors());
    assert_eq!(head(&from_notices(misled, &notices)), past.sections[&ROOT].head());

    for handovers in 0..2 {
        past.age(ROOT, handovers);
        let honest = from_notices(look_up(honest.clone(), &past, ROOT.first()).1, &notices);
        assert_eq!(honest.section(&ROOT.first()), Some(&past.sections[&ROOT]));
        // The new key has vouched for it once, and its thief cannot move it.
        assert_eq!(from_notices(honest.clone(), &thief.notices(1)).anchors(), honest.anchors());
    }
    assert_eq!(from_notices(past.map(), &thief.notices(2)).anchors(), past.map().anchors());
}

#[test]
fn s46_a_fork_by_elders_who_retired_before_the_checkpoint_is_only_logged() {
    let (mut past, fork) = (Past::new(), Past::invented(1));
    past.age(ROOT, 1);
    for generation in [0, fork.steps[0].header.generation, 1 << 40] {
        let header = Header { generation: generation.max(1), ..fork.steps[0].header.clone() };
        let draft = crate::history::Draft { header, change: Change::empty().into() };
        let step = fork.cast.certify(draft).certified;
        assert_eq!(offer(&mut past.map(), &past, &step), Err(Rejected::Fork));
        let mut map = from_notices(past.map(), &past.notices(0));
        assert_eq!(offer(&mut map, &past, &step), Err(Rejected::Retired));
        assert_eq!((map.forks().count(), map.retired_forks().count()), (0, 1));
        assert_eq!(map.anchors(), past.map().anchors());
    }
}

#[test]
fn a_lookup_finds_a_fork_that_has_ended_the_first_term_sooner() {
    let (mut past, fork) = (Past::new(), Past::invented(2));
    past.sections = [(ROOT, Section::genesis(past.network()))].into();
    past.steps.clear();
    (0..3).for_each(|_| past.idle(ROOT));
    past.grow(ROOT);
    past.age(ROOT, 1);
    assert!(fork.steps[0].header.generation < past.steps[0].header.generation);
    assert_eq!(look_up(past.map(), &fork, ROOT.first()).0, Err(LookupError::Fork));
}

#[test]
fn s46_without_a_service_a_fork_is_only_logged_once_its_elders_are_long_retired() {
    let (mut past, mut fork) = (Past::new(), Past::new());
    fork.idle(ROOT);
    let [_, rival] = [&mut past, &mut fork].map(|past| past.hand_over(ROOT).certified);
    for (later, expected) in [(4095, Rejected::Fork), (4096, Rejected::Retired)] {
        let mut map = past.map();
        map.anchors.values_mut().for_each(|anchor| anchor.generation += later);
        assert_eq!(offer(&mut map, &past, &rival), Err(expected));
    }
}

/// A founder that is alone for long has several terms.
#[test]
fn the_root_can_retire_every_term_of_the_founder_before_there_is_an_alarm() {
    let mut past = Past::new();
    past.sections = [(ROOT, Section::genesis(past.network()))].into();
    past.steps.clear();
    let mut forks = Vec::new();
    for _ in 0..3 {
        let mut fork = Past { invited: 1000, ..past.clone() };
        fork.grow(ROOT);
        fork.age(ROOT, 1);
        forks.push(fork);
        (0..33).for_each(|_| past.idle(ROOT));
    }
    past.grow(ROOT);
    past.age(ROOT, 3);
    let (mut notices, ends) =
        (Notices::default(), Vec::from_iter(past.map().uncleared_lone_terms()));
    assert_eq!(ends.len(), 4);
    notices.amend_root(past.network(), past.cast.root(), |root| root.cleared = ends).unwrap();
    let informed = from_notices(past.map(), &notices);
    assert_eq!(informed.uncleared_lone_terms().count(), 0);
    for fork in forks {
        assert_eq!(look_up(informed.clone(), &fork, ROOT.first()).1.forks().count(), 0);
        // One that the founder has misled first must still find out.
        let misled = from_notices(fork.map(), &notices);
        assert_eq!(look_up(misled, &past, ROOT.first()).0, Err(LookupError::Fork));
    }
}

/// The founder forks in any of its terms, and makes that past so long that the true one would be only logged.
#[test]
fn a_new_map_that_is_shown_both_of_the_founders_pasts_takes_the_false_one_only_with_an_alarm() {
    let mut past = Past::new();
    past.sections = [(ROOT, Section::genesis(past.network()))].into();
    past.steps.clear();
    let mut forks = Vec::new();
    for _ in 0..2 {
        let mut fork = Past { invited: 1000, ..past.clone() };
        fork.grow(ROOT);
        fork.hand_over(ROOT);
        (0..4200).for_each(|_| fork.idle(ROOT));
        forks.push(fork);
        (0..33).for_each(|_| past.idle(ROOT));
    }
    past.grow(ROOT);
    past.age(ROOT, 3);
    let (network, address, mut notices) = (past.network(), ROOT.first(), Notices::default());
    let ends = Vec::from_iter(past.map().uncleared_lone_terms());
    notices.amend_root(network, past.cast.root(), |root| root.cleared = ends).unwrap();
    let begun = |notices: &Notices, shown: &[&Past]| {
        let mut map = from_notices(Map::new(network), notices);
        map.begin_with(network, shown.iter().map(|it| it.correction(&address, 0)).collect());
        map
    };
    assert_eq!(begun(&Notices::default(), &[&past, &past]).forks().count(), 0);
    for fork in &forks {
        assert_eq!(look_up(fork.map(), &past, address).1.forks().count(), 0, "it is not that long");
        for shown in [[fork, &past], [&past, fork]] {
            assert!(begun(&Notices::default(), &shown).is_forked(&address));
            let (found, map) = look_up(begun(&notices, &shown), &past, address);
            assert_eq!((found, map.forks().count()), (Ok(()), 0));
        }
    }
}

/// The nodes stand anywhere in a history with a split, a merge and re-foundings. A liar can spoil or shuffle a proof.
#[test]
fn no_stale_or_spoilt_proof_alarms_a_new_map_or_keeps_it_out() {
    let [zero, _] = ROOT.children().unwrap();
    for is_founder_lost in [false, true] {
        let mut past = Past::new();
        past.sections = [(ROOT, Section::genesis(past.network()))].into();
        past.steps.clear();
        let (mut proofs, ends) = (Vec::new(), [ROOT.first(), prefix("1").first()]);
        for moment in 0..10 {
            proofs.extend(ends.map(|address| past.correction(&address, 0)));
            match moment {
                0 => (0..20).for_each(|_| past.idle(ROOT)),
                1 => (0..13).for_each(|_| past.idle(ROOT)),
                2 => past.grow(ROOT),
                3 => {
                    // Its last word may have reached one node, and not the root.
                    let mut on = past.clone();
                    on.hand_over(ROOT);
                    proofs.push(on.correction(&ROOT.first(), 0));
                    if is_founder_lost { drop(past.refound(ROOT, 1)) } else { past = on }
                }
                4 | 6 => past.split(ROOT),
                5 => past.merge(ROOT),
                7 => drop(past.refound(zero, 2)),
                _ => past.idle(zero),
            }
        }
        proofs.dedup();
        for mut proof in proofs.clone() {
            proof.steps.reverse();
            proofs.push(proof.clone());
            proof.steps.iter_mut().for_each(|step| Arc::make_mut(step).header.parent.0[0] ^= 1);
            proofs.push(proof);
        }
        for pair in proofs.iter().flat_map(|a| proofs.iter().step_by(3).map(move |b| [a, b])) {
            let mut map = Map::new(past.network());
            map.begin_with(past.network(), pair.map(Clone::clone).into());
            assert_eq!(map.forks().count(), 0);
            let (found, map) = look_up(map, &past, ends[1]);
            assert_eq!((found, map.forks().count()), (Ok(()), 0));
        }
    }
}

/// Anyone can show both of the founder's pasts again. A write is refused before it looks anything up.
#[test]
fn a_fork_of_the_founder_that_a_re_founding_has_ended_alarms_no_new_map() {
    let (mut past, fork, address) = (Past::new(), Past::invented(1), ROOT.first());
    let mut replayed = fork.correction(&address, 0);
    replayed.steps.extend(past.steps.clone());
    past.refound(ROOT, 1);
    let once = past.correction(&address, 0);
    past.refound(ROOT, 2);
    past.idle(ROOT);
    let now = past.correction(&address, 0);
    for shown in [[&replayed, &once, &now], [&now, &once, &replayed]] {
        let mut map = Map::new(past.network());
        map.begin_with(past.network(), shown.map(Clone::clone).into());
        assert!(!map.is_forked(&address));
        let (found, map) = look_up(map, &past, address);
        assert_eq!((found, map.forks().count()), (Ok(()), 0));
    }
}

#[test]
fn no_checkpoint_silences_an_alarm_about_sitting_elders_or_clears_one() {
    let (mut past, mut fork, thief) = (Past::new(), Past::new(), Past::invented(8));
    past.idle(ROOT);
    let step = fork.hand_over(ROOT).certified;
    (0..8).for_each(|_| past.idle(ROOT));
    let mut map = from_notices(past.map(), &thief.notices(0));
    assert_eq!(offer(&mut map, &past, &step), Err(Rejected::Fork));
    past.age(ROOT, 2);
    let map = look_up(map, &past, ROOT.first()).1;
    assert!(from_notices(map, &past.notices(1)).is_forked(&ROOT.first()));
}

#[test]
fn the_root_clears_an_alarm_for_good_and_only_on_the_true_branch() {
    let (past, fork) = (Past::new(), Past::invented(1));
    let mut notices = Notices::default();
    let clear = |root: &mut RootNotice| root.cleared = vec![past.steps[0].header.hash()];
    notices.amend_root(past.network(), past.cast.root(), clear).unwrap();
    for (known, shown, again) in [(&past, &fork, Rejected::Retired), (&fork, &past, Rejected::Fork)]
    {
        let mut map = known.map();
        assert_eq!(offer(&mut map, &past, &shown.steps[0]), Err(Rejected::Fork));
        map.handle_notices(&notices);
        assert_eq!(map.is_forked(&ROOT.first()), again == Rejected::Fork);
        assert_eq!(offer(&mut map, &past, &shown.steps[0]), Err(again));
    }
}

#[test]
fn a_true_merge_is_no_alarm_in_a_map_that_has_skipped_only_one_side() {
    let mut past = Past::new();
    past.split(ROOT);
    let map = past.map();
    past.merge(ROOT);
    past.split(ROOT);
    past.age(prefix("1"), 1);
    let mut map = from_notices(map, &past.notices(0));
    map.skip(&ROOT.last());
    assert_eq!(map.correct(past.network(), &past.correction(&ROOT.first(), 0)).ok(), None);
    assert_eq!(map.forks().count(), 0);
    let (result, map) = look_up(map, &past, ROOT.first());
    assert_eq!((result, map.section(&ROOT.first())), (Ok(()), Some(past.section(&ROOT.first()))));
}

#[test]
fn a_proof_is_cut_only_behind_both_what_is_kept_and_a_true_checkpoint() {
    let (mut past, thief) = (Past::new(), Past::invented(20));
    past.age(ROOT, 3);
    let old = past.notices(0);
    past.age(ROOT, 6);
    let cases = [(Notices::default(), 10), (thief.notices(0), 10), (old, 6), (past.notices(0), 2)];
    for (notices, left) in cases {
        let mut proof_chain = ProofChain::default();
        past.steps.iter().for_each(|step| _ = proof_chain.insert(step));
        proof_chain.trim(&from_notices(past.map(), &notices), 2, 1);
        assert_eq!(proof_chain.proof(ROOT, past.sections[&ROOT].authority.id()).count(), left);
    }
}

#[test]
fn a_renewed_checkpoint_repeats_the_last_one_wherever_a_section_is_left_out() {
    let mut past = Past::new();
    past.split(ROOT);
    let last = past.checkpoint();
    past.split(prefix("1"));
    past.idle(prefix("0"));
    let mut fresh = past.checkpoint().points().clone();
    assert_eq!(Checkpoint::renew(Some(&last), &fresh), Some(past.checkpoint()));
    fresh.remove(&prefix("11"));
    assert_eq!(Checkpoint::renew(None, &fresh), None);
    let expected = [(prefix("0"), fresh[&prefix("0")]), (prefix("1"), last.points()[&prefix("1")])];
    assert_eq!(Checkpoint::renew(Some(&last), &fresh), Checkpoint::new(expected.into()));
}

/// It is up to date for the side that it asks about, and nodes have dropped what it lacks of the other.
#[test]
fn a_map_takes_the_checkpoint_for_either_side_of_a_merge_alone() {
    for (known, other) in [("0", "1"), ("1", "0")].map(|(a, b)| (prefix(a), prefix(b))) {
        let mut past = Past::new();
        past.split(ROOT);
        let map = past.map();
        [known, other].into_iter().for_each(|side| past.age(side, 8));
        let (map, notices) = (look_up(map, &past, known.first()).1, past.notices(0));
        past.age(other, 1);
        past.merge(ROOT);
        let mut proof_chain = ProofChain::default();
        past.steps.iter().for_each(|step| _ = proof_chain.insert(step));
        proof_chain.trim(&from_notices(past.map(), &notices), 2, 1);
        let (all, head) = (past.steps.len(), past.sections[&ROOT].head());
        past.steps = proof_chain.steps();
        assert!(past.steps.len() < all / 2);

        assert_eq!(look_up(map.clone(), &past, known.first()).0, Err(LookupError::Unproved));
        let (verdict, map) = look_up(from_notices(map, &notices), &past, known.first());
        assert_eq!((verdict, self::head(&map)), (Ok(()), head));
    }
}
