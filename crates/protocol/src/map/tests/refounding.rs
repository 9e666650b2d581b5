//! What a map makes of a re-founding.

use std::collections::BTreeSet;

use super::*;
use crate::disk::{Identity, Journal, Record};
use crate::history::{BadCertificate, Draft, Invalid, JUMP, Refounding, RefoundingProposal, Tip};
use crate::node::chain::Chain;
use crate::testing::key;
use crate::{Peer, Release};

const ROOT: Prefix = Prefix::ROOT;

impl Past {
    /// Seats four nodes that have never been members.
    pub(super) fn proposal(&mut self, at: Prefix) -> RefoundingProposal {
        let cast = self.cast.clone();
        let numbers = (self.invited..).filter(|number| at.covers(&cast.address(*number)));
        let numbers = Vec::from_iter(numbers.take(4));
        self.invited = numbers[3] + 1;
        let first = self.section(&at.first()).clone();
        let stopped = self.sections.values().filter(|s| at.contains(s.prefix())).cloned().collect();
        RefoundingProposal { prefix: at, stopped, ..self.cast.proposal(&first, numbers) }
    }

    pub(super) fn refound(&mut self, at: Prefix, number: u32) -> Entry {
        let entry = self.proposal(at).approve(self.network(), self.cast.root(), number).unwrap();
        self.sections.retain(|part, _| !at.contains(*part));
        self.sections.insert(at, entry.refounded().unwrap());
        self.steps.push(entry.certified.clone());
        entry
    }

    fn show(&self, map: &mut Map, at: Prefix) -> Result<(), Rejected> {
        map.correct(self.network(), &self.correction(&at.first(), 0))
    }
}

fn offer(past: &Past, map: &mut Map, step: Arc<Certified>) -> Result<(), Rejected> {
    map.correct(past.network(), &Correction { steps: vec![step], section: None, contacts: vec![] })
}

#[test]
fn a_re_founding_needs_the_root_and_its_elders_and_is_never_voted_on() {
    let mut past = Past::new();
    let (proposal, network) = (past.proposal(ROOT), past.network());
    let offer = |entry: Entry| offer(&past, &mut past.map(), entry.certified);
    let unapproved = Err(BadCertificate::NotApproved.into());
    for signer in [key("node", 0), key("steward", 0)] {
        assert_eq!(offer(proposal.approve(network, &signer, 1).unwrap()), unapproved);
    }
    let sound = proposal.approve(network, past.cast.root(), 1).unwrap();
    assert_eq!(offer(sound.clone()), Ok(()));

    let mut bare = sound.clone();
    let approval = Arc::make_mut(&mut bare.certified).approval.as_mut().unwrap();
    Arc::make_mut(approval).consents.clear();
    assert_eq!(offer(bare), unapproved);

    let section = &past.sections[&ROOT];
    let empty = section.draft(network, Change::empty().into()).unwrap();
    let header = crate::history::Header { change: sound.change.hash(), ..empty.header };
    let draft = Draft { header, change: sound.change };
    assert_eq!(section.check(network, &draft), Err(Invalid::NotDue));
    assert_eq!(section.advance(network, &past.cast.certify(draft)), Err(Invalid::Uncertified));
}

#[test]
fn any_branch_yields_to_a_re_founding_in_either_order_and_without_an_alarm() {
    let ways: [fn(&mut Past); 4] = [
        |past| past.split(ROOT),
        |past| (0..200).for_each(|_| past.idle(ROOT)),
        |past| drop(past.refound(ROOT, 1)),
        |past| (past.split(ROOT), past.merge(ROOT)).0,
    ];
    for go_on in ways {
        let (mut old, mut new) = (Past::new(), Past::new());
        old.hand_over(ROOT);
        go_on(&mut old);
        new.refound(ROOT, 2);
        new.grow(ROOT);
        new.hand_over(ROOT);
        for mut map in [old.map(), old.checkpointed(), new.map(), Map::new(new.network())] {
            assert_eq!(new.show(&mut map, ROOT), Ok(()));
            assert_ne!(old.show(&mut map, prefix("1")), Err(Rejected::Fork));
            assert_eq!(map.section(&ROOT.last()), Some(&new.sections[&ROOT]));
            assert_eq!(map.forks().count(), 0);
        }
    }
}

#[test]
fn a_re_founded_section_proves_itself_to_a_map_that_knows_only_the_genesis() {
    let mut past = Past::new();
    past.split(ROOT);
    past.split(prefix("1"));
    let step = past.refound(prefix("10"), 1).certified;
    past.refound(prefix("10"), 2);
    let mut map = Map::new(past.network());
    assert_eq!(offer(&past, &mut map, step), Err(Rejected::Unconnected(prefix("10"))));
    assert_eq!(past.show(&mut map, prefix("10")), Ok(()));
    assert_eq!(map.section(&prefix("10").first()), Some(&past.sections[&prefix("10")]));
}

#[test]
fn a_side_that_has_been_absorbed_is_re_founded_only_as_part_of_its_parent() {
    let mut past = Past::new();
    past.split(ROOT);
    let steps = ["0", "1"].map(|side| past.clone().refound(prefix(side), 1).certified);
    past.merge(ROOT);
    let mut map = past.map();
    for step in steps {
        assert_eq!(offer(&past, &mut map, step), Err(Rejected::Fork));
        assert_eq!(map.anchors(), past.map().anchors());
    }
    past.refound(ROOT, 2);
    assert_eq!(past.show(&mut map, ROOT), Ok(()));
    assert_eq!(map.forks().count(), 0);
}

/// The proof of a merged section leads through the merge target, and skips the other side's steps.
#[test]
fn a_re_founding_that_is_shown_after_its_side_was_absorbed_is_no_alarm() {
    for follows_old_elders in [false, true] {
        let mut past = Past::new();
        past.split(ROOT);
        past.idle(prefix("1"));
        let mut abandoned = past.clone();
        abandoned.hand_over(prefix("1"));
        let mut map = if follows_old_elders { abandoned.map() } else { past.map() };
        past.refound(prefix("1"), 1);
        let stale = past.clone();
        past.merge(ROOT);
        assert_eq!(past.show(&mut map, ROOT), Ok(()));
        assert_ne!(stale.show(&mut map, prefix("1")), Err(Rejected::Fork));
        assert_eq!(map.forks().count(), 0);
        assert_eq!(map.section(&ROOT.last()), Some(&past.sections[&ROOT]));
    }
}

#[test]
fn one_number_used_twice_is_an_alarm_and_a_higher_one_clears_it_for_good() {
    let (mut early, mut late) = (Past::new(), Past::new());
    late.grow(ROOT);
    early.refound(ROOT, 1);
    late.refound(ROOT, 1);
    let mut map = early.map();
    assert_eq!(early.show(&mut late.map(), ROOT), Err(Rejected::Fork));
    assert_eq!(late.show(&mut map, ROOT), Err(Rejected::Fork));
    early.refound(ROOT, 2);
    assert_eq!(early.show(&mut map, ROOT), Ok(()));
    assert_ne!(late.show(&mut map, ROOT), Err(Rejected::Fork));
    assert_eq!(map.forks().count(), 0);
}

#[test]
fn a_re_founding_clears_the_alarm_of_a_fork_under_it_and_a_replay_does_not_raise_it_again() {
    let mut past = Past::new();
    past.split(ROOT);
    let (one, mut fork) = (prefix("1"), past.clone());
    past.hand_over(one);
    fork.grow(one);
    fork.hand_over(one);
    let mut map = past.map();
    assert_eq!(fork.show(&mut map, one), Err(Rejected::Fork));
    past.refound(prefix("0"), 1);
    past.show(&mut map, prefix("0")).unwrap();
    assert!(map.is_forked(&one.first()));
    past.refound(one, 2);
    past.show(&mut map, one).unwrap();
    assert_ne!(fork.show(&mut map, one), Err(Rejected::Fork));
    assert_eq!(map.forks().count(), 0);
}

#[test]
fn captured_elders_cannot_count_past_the_re_founding_that_would_replace_them() {
    let mut past = Past::new();
    past.split(ROOT);
    let permit = |side, number| {
        let section = past.clone().refound(prefix(side), number).refounded().unwrap();
        section.refoundings.last().copied().map(Box::new)
    };
    let claim = |generation, permit| {
        let section = &past.sections[&prefix("0")];
        let mut draft = section.draft(past.network(), Change::empty().into()).unwrap();
        (draft.header.generation, draft.header.permit) = (generation, permit);
        offer(&past, &mut past.map(), past.cast.certify(draft).certified)
    };
    let unapproved = Err(BadCertificate::NotApproved.into());
    assert_eq!(claim(JUMP - 1, None), Ok(()));
    assert_eq!(claim(JUMP, None), Err(Rejected::Malformed));
    assert_eq!(claim(2 * JUMP - 1, permit("1", 1)), Ok(()));
    assert_eq!(claim(2 * JUMP, permit("1", 1)), unapproved);
    assert_eq!(claim(JUMP + 1, permit("0", 1)), unapproved, "their own re-founding");
    let mut forged = permit("1", 1);
    forged.as_mut().unwrap().number = 2;
    assert_eq!(claim(2 * JUMP, forged), unapproved);
}

/// The command refuses such a re-founding if it can tell. But it may be signed all the same.
#[test]
fn a_merged_section_yields_to_a_re_founding_of_one_of_its_sides() {
    let mut past = Past::new();
    past.split(ROOT);
    let mut apart = past.clone();
    apart.refound(prefix("1"), 1);
    past.merge(ROOT);
    let (mut map, address) = (past.map(), ROOT.last());
    apart.show(&mut map, prefix("1")).ok();
    let yields = map.is_forked(&address) || map.section(&address) != Some(&past.sections[&ROOT]);
    assert!(yields, "the merged section does not yield");
}

#[test]
fn only_a_merge_without_a_genuine_re_founding_stops_a_section() {
    let (mut past, one) = (Past::new(), prefix("1"));
    let stops = |past: &Past, mut map: Map, order: &Arc<Certified>| {
        offer(past, &mut map, order.clone()).ok();
        let has_stopped = map.bypassed_refounding(&ROOT.first()).is_some();
        assert_eq!(map.is_forked(&ROOT.first()), has_stopped);
        has_stopped
    };
    past.split(ROOT);
    past.merge(ROOT);
    let before_the_split = past.map();
    past.split(ROOT);
    let mut apart = past.clone();
    let order = apart.refound(one, 1).certified;
    assert!(!stops(&past, before_the_split, &order));

    // The other side's own re-founding takes the merged section past the order's generation.
    let mut outranking = past.clone();
    outranking.refound(prefix("0"), 2);
    [&mut past, &mut apart, &mut outranking].into_iter().for_each(|past| past.merge(ROOT));
    assert!(stops(&past, past.map(), &order) && stops(&past, past.checkpointed(), &order));
    assert!(stops(&past, outranking.map(), &order));
    assert!(!stops(&past, apart.map(), &order));

    let mut forged = Certified::clone(&order);
    forged.header.generation += JUMP;
    assert!(!stops(&past, past.map(), &forged.into()));
    past.refound(ROOT, 2);
    assert!(!stops(&past, past.map(), &order));
}

/// The first order is then in no proof, and the states that the second starts from are far past the merge.
#[test]
fn a_merged_section_stops_although_its_side_has_been_re_founded_twice() {
    let (mut past, one) = (Past::new(), prefix("1"));
    past.split(ROOT);
    let mut apart = past.clone();
    apart.refound(one, 1);
    let order = apart.refound(one, 2).certified;
    past.merge(ROOT);
    for mut map in [past.map(), past.checkpointed()] {
        assert_eq!(offer(&past, &mut map, order.clone()), Err(Rejected::Fork));
        assert!(map.bypassed_refounding(&ROOT.first()).is_some());
    }
}

/// The other side's own re-founding has taken the new half past the order, so that it cannot yield.
#[test]
fn a_half_of_a_merged_section_stops_if_it_has_outranked_the_re_founding_of_its_prefix() {
    let (mut past, one) = (Past::new(), prefix("1"));
    past.split(ROOT);
    let mut apart = past.clone();
    let order = apart.refound(one, 1).certified;
    let stopped = |past: &Past| {
        let mut map = past.map();
        offer(past, &mut map, order.clone()).ok();
        [ROOT.first(), one.first(), one.last()].map(|at| map.bypassed_refounding(&at).is_some())
    };
    for history in [&mut past, &mut apart] {
        history.refound(prefix("0"), 2);
        history.merge(ROOT);
        history.split(ROOT);
    }
    assert_eq!(stopped(&past), [false, true, true], "two sections own these addresses");
    assert_eq!(stopped(&apart), [false; 3]);
    past.split(one);
    assert_eq!(stopped(&past), [false, true, true]);
    past.refound(ROOT, 3);
    past.split(ROOT);
    assert_eq!(stopped(&past), [false; 3]);
}

#[test]
fn each_section_that_has_outranked_a_re_founding_of_its_addresses_gets_an_alarm() {
    let (mut past, one) = (Past::new(), prefix("1"));
    past.split(ROOT);
    let order = past.clone().refound(one, 1).certified;
    past.refound(prefix("0"), 2);
    past.merge(ROOT);
    past.split(ROOT);
    past.split(one);
    let mut map = past.map();
    assert_eq!(offer(&past, &mut map, order), Err(Rejected::Fork));
    let addresses = [ROOT.first(), one.first(), one.last()];
    assert_eq!(addresses.map(|at| map.is_forked(&at)), [false, true, true]);

    // A new start for one of the two is none for the other.
    past.refound(prefix("10"), 3);
    past.show(&mut map, prefix("10")).unwrap();
    assert_eq!(addresses.map(|at| map.bypassed_refounding(&at).is_some()), [false, false, true]);
}

/// The re-founded 0-side knows the seal that its old elders have absorbed, and absorbs it again.
#[test]
fn a_half_of_a_merged_section_stops_if_a_re_founded_sibling_can_absorb_its_old_seal() {
    let (mut past, zero, one) = (Past::new(), prefix("0"), prefix("1"));
    past.split(ROOT);
    past.prepare_merge(zero);
    past.seal(one);
    let sealed = past.sections[&one].clone();
    let absorb = |past: &mut Past| {
        past.sections.remove(&one);
        past.decide(zero, |cast, section| Change::CommitMerge {
            reports: cast.reports(section, &[Observation::SiblingSealed(sealed.head())]),
            sealed: sealed.clone(),
        });
    };
    let mut apart = past.clone();
    let order = apart.refound(zero, 1).certified;
    let stops = |past: &Past, mut map: Map| {
        offer(past, &mut map, order.clone()).unwrap();
        assert!(map.tip(&zero.first()).generation >= JUMP && !map.is_forked(&zero.first()));
        assert_eq!(map.is_forked(&one.last()), map.bypassed_refounding(&one.last()).is_some());
        map.is_forked(&one.last())
    };
    assert!(!stops(&past, past.map()));
    [&mut past, &mut apart].into_iter().for_each(absorb);
    past.split(ROOT);
    let mut map = past.map();
    apart.show(&mut map, ROOT).ok();
    assert!(map.bypassed_refounding(&one.last()).is_some(), "two sections own these addresses");
    past.split(one);
    assert!(stops(&past, past.map()));

    // Neither a half that comes from the order is stopped, nor one that the root has started since.
    apart.split(ROOT);
    assert!(!stops(&apart, apart.map()) && !stops(&apart, apart.checkpointed()));
    past.refound(one, 2);
    assert!(!stops(&past, past.map()));
}

/// The 1-side's own re-founding came before the merge, and so is no new start for its half.
#[test]
fn both_halves_stop_if_they_have_outranked_the_re_founding_of_the_0_side() {
    let (mut past, zero, one) = (Past::new(), prefix("0"), prefix("1"));
    past.split(ROOT);
    let mut apart = past.clone();
    let order = apart.refound(zero, 1);
    let stopped = |past: &Past| {
        let mut map = past.map();
        offer(past, &mut map, order.certified.clone()).ok();
        [zero, one].map(|half| half.first()).map(|at| {
            assert_eq!(map.is_forked(&at), map.bypassed_refounding(&at).is_some());
            map.is_forked(&at)
        })
    };
    for history in [&mut past, &mut apart] {
        history.refound(one, 2);
        assert_eq!(stopped(history), [false; 2]);
        history.merge(ROOT);
        history.split(ROOT);
    }
    assert_eq!(stopped(&apart), [false; 2]);
    assert_eq!(stopped(&past), [true; 2], "two sections own these addresses");
    past.refound(one, 3);
    assert_eq!(stopped(&past), [true, false]);
}

/// The new elders can absorb one old seal after the other.
#[test]
fn every_section_stops_that_has_merged_with_the_old_elders_of_a_0_side() {
    let (mut past, zero) = (Past::new(), prefix("0"));
    past.split(ROOT);
    past.split(zero);
    let mut apart = past.clone();
    let order = apart.refound(prefix("00"), 1).certified;
    let stopped = |past: &Past| {
        let mut map = past.map();
        offer(past, &mut map, order.clone()).unwrap();
        ["00", "01", "1"].map(|bits| map.bypassed_refounding(&prefix(bits).first()).is_some())
    };
    assert_eq!(stopped(&past), [false; 3]);
    let mut near = past.clone();
    near.merge(zero);
    near.split(zero);
    assert_eq!(stopped(&near), [false, true, false]);
    for history in [&mut past, &mut apart] {
        history.merge(zero);
        history.merge(ROOT);
        history.split(ROOT);
        history.split(zero);
    }
    assert_eq!(stopped(&apart), [false; 3]);
    assert_eq!(stopped(&past), [false, true, true], "two sections own these addresses");
}

/// A node of the 1-half need not have the 0-half's state, which alone shows that this has bypassed the order.
#[test]
fn a_half_stops_although_its_map_has_only_the_steps_of_a_0_half_that_is_past_the_order() {
    let (mut past, zero, one) = (Past::new(), prefix("0"), prefix("1"));
    past.split(ROOT);
    let (mut apart, mut replaced) = (past.clone(), past.clone());
    let order = apart.refound(zero, 1).certified;
    let stops = |past: &Past, order: &Arc<Certified>| {
        let mut followed = Map::new(past.network());
        past.steps.iter().for_each(|step| followed.adopt_step(step).unwrap());
        [followed, past.checkpointed()].map(|mut map| {
            map.adopt(&past.sections[&one]).unwrap();
            assert!(map.section(&zero.first()).is_none());
            offer(past, &mut map, order.clone()).ok();
            assert_eq!(
                map.is_forked(&one.first()),
                map.bypassed_refounding(&one.first()).is_some()
            );
            map.is_forked(&one.first())
        })
    };
    for history in [&mut past, &mut apart] {
        history.refound(one, 2);
        history.merge(ROOT);
        history.split(ROOT);
    }
    assert_eq!(stops(&past, &order), [true; 2], "the order is ignored");
    assert_eq!(stops(&apart, &order), [false; 2]);
    let mut forged = Certified::clone(&order);
    forged.header.parent = past.sections[&one].head();
    assert_eq!(stops(&past, &forged.into()), [false; 2]);

    // Here the 0-half is past the order by a higher one. The new elders may have split before that, and
    // their 1-half is then a second owner which the higher order does not end.
    replaced.merge(ROOT);
    replaced.split(ROOT);
    replaced.refound(zero, 2);
    assert_eq!(stops(&replaced, &order), [true; 2]);
}

/// The second order comes from the first, so it does not stop the new elders' 1-half.
#[test]
fn a_half_stops_although_its_map_has_obeyed_a_later_order_for_the_0_side_first() {
    let (mut past, zero, one) = (Past::new(), prefix("0"), prefix("1"));
    past.split(ROOT);
    past.prepare_merge(zero);
    past.seal(one);
    let mut apart = past.clone();
    let first = apart.refound(zero, 1).certified;
    for history in [&mut past, &mut apart] {
        history.absorb_seal(ROOT);
        history.split(ROOT);
    }
    let last = apart.refound(zero, 2).certified;
    let stops = [&past, &apart].map(|history| {
        let mut map = history.map();
        [&last, &first].into_iter().for_each(|order| _ = offer(history, &mut map, order.clone()));
        map.bypassed_refounding(&one.first()).is_some()
    });
    assert_eq!(stops, [true, false], "two sections own /1");
}

/// The last order is dated by a split that lies ahead of the section which has absorbed the old seal. Only the
/// re-foundings that it lists show that this section is on another branch, and not one that has yet to split.
#[test]
fn one_owner_is_left_if_a_stopped_half_is_re_founded_alone_and_the_old_seal_is_absorbed_again() {
    let (mut past, zero, one) = (Past::new(), prefix("0"), prefix("1"));
    past.split(ROOT);
    past.refound(one, 2);
    past.prepare_merge(zero);
    past.seal(one);
    let mut apart = past.clone();
    let first = apart.refound(zero, 1).certified;
    for history in [&mut past, &mut apart] {
        history.absorb_seal(ROOT);
    }
    past.split(ROOT);
    let both_go_on = [zero, one].map(|half| {
        let mut past = past.clone();
        let last = past.refound(half, 3).certified;
        [(&past, &first), (&apart, &last)].into_iter().all(|(history, order)| {
            let (mut map, at) = (history.map(), half.first());
            offer(history, &mut map, order.clone()).ok();
            map.bypassed_refounding(&at).is_none() && map.section(&at) == Some(history.section(&at))
        })
    });
    assert!(both_go_on == [false; 2], "two sections own the re-founded half: {both_go_on:?}");
}

/// The 0-side's state is lost, so its order starts from the state of the re-founded 1-side.
#[test]
fn a_merged_section_stops_for_a_re_founding_that_only_the_neighbour_of_its_0_side_had_obeyed() {
    let (mut past, zero, one) = (Past::new(), prefix("0"), prefix("1"));
    past.split(ROOT);
    let order = past.clone().refound(one, 1);
    let proposal =
        RefoundingProposal { stopped: vec![], neighbour: order.refounded(), ..past.proposal(zero) };
    let entry = proposal.approve(past.network(), past.cast.root(), 2).unwrap();
    past.sections.insert(zero, entry.refounded().unwrap());
    past.steps.push(entry.certified);
    past.merge(ROOT);
    let mut map = past.map();
    assert_eq!(offer(&past, &mut map, order.certified), Err(Rejected::Fork));
    assert!(map.bypassed_refounding(&one.first()).is_some());
}

/// The map cannot obey the first order any more, as it is past that for the 1-half.
#[test]
fn the_rest_of_a_re_founded_prefix_stops_if_a_higher_order_for_a_part_came_first() {
    let (mut past, zero, one) = (Past::new(), prefix("0"), prefix("1"));
    let mut apart = past.clone();
    let order = apart.refound(ROOT, 1).certified;
    [&mut past, &mut apart].into_iter().for_each(|history| history.split(ROOT));
    for mut history in [past.clone(), apart.clone()] {
        let mut map = past.map();
        offer(&past, &mut map, history.refound(one, 2).certified).unwrap();
        let mut forged = Certified::clone(&order);
        forged.header.parent = past.sections[&one].head();
        offer(&past, &mut map, forged.into()).ok();
        assert_eq!(map.bypassed_refounding(&zero.first()), None);

        offer(&past, &mut map, order.clone()).unwrap();
        assert_eq!(map.bypassed_refounding(&zero.first()), Some(&order), "two sections own /0");
        assert_eq!((map.bypassed_refounding(&one.first()), map.forks().count()), (None, 0));
        offer(&past, &mut map, history.refound(zero, 3).certified).unwrap();
        assert_eq!(map.bypassed_refounding(&zero.first()), None);
    }

    // Had the two halves merged instead, the higher order would not stand for the whole.
    past.refound(one, 2);
    past.merge(ROOT);
    assert_eq!(offer(&past, &mut past.map(), order), Err(Rejected::Fork));
}

#[test]
fn a_node_that_a_late_order_has_stopped_is_still_stopped_after_a_restart() {
    let (mut past, zero) = (Past::new(), prefix("0"));
    let order = past.clone().refound(ROOT, 1).certified;
    past.split(ROOT);
    past.refound(prefix("1"), 2);
    let number = (1..).find(|number| zero.covers(&past.cast.address(*number))).unwrap();
    let start = |journal: &Journal| {
        let identity =
            Identity { key: key("node", number), invite: past.cast.invite(number, None) };
        let rng = fastrand::Rng::with_seed(0);
        Chain::new(past.network().clone(), identity, Release::OWN, journal, rng)
    };
    let (head, steps) = (Some(past.sections[&zero].clone()), past.steps.clone());
    let mut journal = Journal { head, steps, ..Journal::default() };
    let mut chain = start(&journal);
    chain.compare(&order);
    assert_eq!(chain.bypassed_refounding(), Some(&order));
    for record in chain.take_steps() {
        match record {
            Record::Base(base) => {
                journal.base = Some(crate::codec::decode(&crate::codec::encode(&base)).unwrap());
                journal.steps.clear();
            }
            Record::OldStep(step) => journal.old_steps.push(step),
            Record::Step(step) => journal.steps.push(step),
            other => panic!("{other:?} is no part of a map"),
        }
    }
    assert_eq!(start(&journal).bypassed_refounding(), Some(&order), "two sections own /0");
    journal.steps.clear();
    assert_eq!(start(&journal).bypassed_refounding(), None, "the stored map alone has it");
}

/// One order and no liar: the 1-half had sealed unseen, and its sibling has missed the delivery.
#[test]
fn a_sibling_that_has_absorbed_a_deposed_seal_stops_for_the_order() {
    for entries in [0, 3] {
        let (mut past, [zero, one]) = (Past::new(), ROOT.children().unwrap());
        past.split(ROOT);
        (0..entries).for_each(|_| past.idle(one));
        past.prepare_merge(zero);
        let before_the_seal = past.clone().refound(one, 1).certified;
        past.seal(one);
        let after_it = past.clone().refound(one, 1).certified;
        past.absorb_seal(ROOT);
        assert!(past.stops_for(before_the_seal) && past.stops_for(after_it), "two sections own /1");
    }
}

/// A state once kept only the latest orders, and took every older one for obeyed.
#[test]
fn a_merged_section_stops_although_it_remembers_only_later_re_foundings() {
    let stops = [Refounding::FEW - 1, Refounding::FEW].map(|later| {
        let mut past = Past::new();
        past.split(ROOT);
        let order = past.clone().refound(prefix("1"), 1).certified;
        (2..).take(later).for_each(|number| _ = past.refound(prefix("0"), number));
        past.merge(ROOT);
        let mut map = past.map();
        offer(&past, &mut map, order).ok();
        map.bypassed_refounding(&ROOT.last()).is_some()
    });
    assert!(stops == [true; 2], "stops after 15 and after 16 later orders: {stops:?}");
}

/// Re-founds `at` and each part of it down to depth 5, and merges them again.
fn refound_parts(past: &mut Past, at: Prefix, number: &mut u32) {
    *number += 1;
    past.refound(at, *number);
    if at.depth() < 5 {
        past.split(at);
        at.children().unwrap().into_iter().for_each(|half| refound_parts(past, half, number));
        past.merge(at);
    }
}

/// Each of the later orders is for another prefix, so that none of them makes another needless.
#[test]
fn a_section_tells_an_order_that_it_has_obeyed_from_one_that_it_has_not_after_many_more() {
    for has_obeyed in [false, true] {
        let mut past = Past::new();
        past.split(ROOT);
        let mut apart = past.clone();
        let order = apart.refound(prefix("1"), 1).certified;
        let mut past = if has_obeyed { apart } else { past };
        refound_parts(&mut past, prefix("0"), &mut 1);
        past.merge(ROOT);
        let mut map = past.checkpointed();
        past.show(&mut map, ROOT).unwrap();
        offer(&past, &mut map, order).ok();
        assert_eq!(map.bypassed_refounding(&ROOT.last()).is_none(), has_obeyed);
    }
}

/// Any of them may be the one that the other section has merged past.
#[test]
fn a_node_shows_a_wider_section_every_order_in_its_proof() {
    let (mut past, zero, mut orders) = (Past::new(), prefix("0"), 0);
    past.split(ROOT);
    refound_parts(&mut past, zero, &mut orders);
    let (head, steps) = (Some(past.sections[&zero].clone()), past.steps.clone());
    let journal = Journal { head, steps, ..Journal::default() };
    let identity = Identity { key: key("node", 1), invite: past.cast.invite(1, None) };
    let peer = Peer { key: key("node", 2).public(), reach: Default::default() };
    let rng = fastrand::Rng::with_seed(0);
    let mut chain = Chain::new(past.network().clone(), identity, Release::OWN, &journal, rng);
    chain.show_refounding(peer, Tip { prefix: ROOT, generation: 100 });
    assert_eq!((orders, std::iter::from_fn(|| chain.out.poll_net()).count()), (31, 31));
}

/// The stopped state is from before the first order, so only the neighbour can tell of that.
#[test]
fn an_order_from_an_old_state_beside_a_much_re_founded_neighbour_alarms_no_map_that_lags() {
    let (mut past, zero, one) = (Past::new(), prefix("0"), prefix("1"));
    past.split(ROOT);
    let old = past.sections[&zero].clone();
    past.refound(ROOT, 1);
    let mut lagging = past.map();
    past.split(ROOT);
    (2..).take(Refounding::FEW).for_each(|number| _ = past.refound(one, number));
    let neighbour = Some(past.sections[&one].clone());
    let proposal = RefoundingProposal { stopped: vec![old], neighbour, ..past.proposal(zero) };
    let order = proposal.approve(past.network(), past.cast.root(), 100).unwrap();
    assert_eq!(offer(&past, &mut lagging, order.certified), Err(Rejected::Unconnected(zero)));
    assert_eq!(lagging.forks().next(), None);
}

/// A map keeps only the first alarm for each prefix. So one that outlasts its cause may stand for a real fork.
#[test]
fn a_fork_is_not_forgotten_because_a_merge_past_a_re_founding_raised_the_alarm_first() {
    let (mut past, zero, one) = (Past::new(), prefix("0"), prefix("1"));
    past.split(ROOT);
    let (mut apart, mut early) = (past.clone(), past.clone());
    let order = apart.refound(one, 1).certified;
    let mut obeyed = apart.map();
    early.idle(zero);
    past.grow(zero);
    past.show(&mut obeyed, zero).unwrap();
    past.merge(ROOT);
    assert_eq!(past.show(&mut obeyed, ROOT), Err(Rejected::Fork));
    assert_eq!(early.show(&mut obeyed, zero), Err(Rejected::Fork));

    let (mut merged, mut late) = (past.map(), past.clone());
    assert_eq!(offer(&past, &mut merged, order), Err(Rejected::Fork));
    late.idle(ROOT);
    past.split(ROOT);
    past.show(&mut merged, zero).unwrap();
    assert_eq!(late.show(&mut merged, ROOT), Err(Rejected::Fork));
    for mut map in [obeyed, merged] {
        past.show(&mut map, zero).ok();
        apart.show(&mut map, one).unwrap();
        assert!(map.is_forked(&zero.first()));
    }
}

/// Open: journal/bugs/alarm-after-a-merge-and-a-split.md. One map has obeyed the order before the merge, and the
/// other hears of it between the merge and the next split.
#[test]
#[should_panic(expected = "alarms outlast the conflict: [true, true]")]
fn no_alarm_is_left_once_a_merged_section_has_split_again_and_its_half_has_yielded() {
    let (mut past, one) = (Past::new(), prefix("1"));
    past.split(ROOT);
    let mut apart = past.clone();
    let order = apart.refound(one, 1).certified;
    past.merge(ROOT);
    let mut alarmed = past.map();
    assert_eq!(offer(&past, &mut alarmed, order), Err(Rejected::Fork));
    past.split(ROOT);
    let alarms = [apart.map(), alarmed].map(|mut map| {
        past.show(&mut map, prefix("0")).ok();
        apart.show(&mut map, one).unwrap();
        assert_eq!(map.section(&one.first()), Some(&apart.sections[&one]));
        map.is_forked(&ROOT.first())
    });
    assert!(alarms == [false; 2], "alarms outlast the conflict: {alarms:?}");
}

impl Past {
    /// Seals the captured 1-half, after it has edited its list of re-foundings.
    fn seal_captured(&mut self, edit: impl FnOnce(&mut BTreeSet<Refounding>)) {
        let [zero, one] = ROOT.children().unwrap();
        self.prepare_merge(zero);
        self.prepare_merge(one);
        edit(&mut Arc::make_mut(&mut self.sections.get_mut(&one).unwrap().state).refoundings);
        self.decide(one, |cast, section| Change::Seal {
            reports: cast.reports(section, &[Observation::SiblingWaits]),
        });
    }

    /// Absorbs the seal if honest elders would, and says whether they have.
    fn absorb_honestly(&mut self) -> bool {
        let [zero, one] = ROOT.children().unwrap().map(|side| &self.sections[&side]);
        let absorbs = zero.merge_observation(one) == Some(Observation::SiblingSealed(one.head()));
        if absorbs {
            self.absorb_seal(ROOT);
        }
        absorbs
    }

    /// Whether the section of the last address stops when it is shown `order`.
    fn stops_for(&self, order: Arc<Certified>) -> bool {
        let mut map = self.map();
        offer(self, &mut map, order).ok();
        map.bypassed_refounding(&ROOT.last()).is_some()
    }
}

/// Whoever has seen an order has the root's signature on its number, and so have the elders that it deposes.
#[test]
fn a_merged_section_stops_although_its_captured_side_lists_the_order_that_deposed_it() {
    for (side, is_target_refounded) in [("1", false), ("1", true), ("0", false)] {
        let mut past = Past::new();
        past.split(ROOT);
        let order = past.clone().refound(prefix(side), 1).certified;
        if is_target_refounded {
            past.refound(prefix("0"), 2);
        }
        past.seal_captured(|list| list.extend(&order.approval.as_ref().unwrap().refoundings));
        past.absorb_seal(ROOT);
        assert!(past.stops_for(order), "two sections own /{side}");
    }
}

/// The side's generation allows for any lower number.
#[test]
fn no_side_is_absorbed_that_lists_an_order_for_its_sibling() {
    let mut past = Past::new();
    past.split(ROOT);
    let order = past.clone().refound(prefix("0"), 1).certified;
    past.refound(prefix("1"), 2);
    let mut honest = past.clone();
    honest.seal_captured(|_| {});
    assert!(honest.absorb_honestly() && honest.stops_for(order.clone()));
    past.seal_captured(|list| list.extend(&order.approval.as_ref().unwrap().refoundings));
    assert!(!past.absorb_honestly(), "two sections own /0");
}

#[test]
fn no_side_is_absorbed_that_lists_another_order_from_before_the_split() {
    let mut past = Past::new();
    past.split(ROOT);
    let order = past.clone().refound(prefix("0"), 1).certified;
    past.refound(prefix("1"), 2);
    past.merge(ROOT);
    past.split(ROOT);
    past.seal_captured(|list| list.extend(&order.approval.as_ref().unwrap().refoundings));
    assert!(!past.absorb_honestly(), "two sections own /0");
}

#[test]
fn no_side_is_absorbed_that_hides_its_last_order() {
    let mut past = Past::new();
    past.split(ROOT);
    past.refound(prefix("1"), 1);
    past.refound(prefix("0"), 2);
    past.seal_captured(BTreeSet::clear);
    assert!(!past.absorb_honestly(), "a replay stops the merged section");
}

/// Open: journal/bugs/refound-after-a-merge.md. An honest side could have this list.
#[test]
#[should_panic(expected = "two sections own /10")]
fn a_merged_section_stops_although_its_captured_side_lists_a_lower_order_for_a_part_of_itself() {
    let mut past = Past::new();
    [ROOT, prefix("1")].into_iter().for_each(|at| past.split(at));
    let order = past.clone().refound(prefix("10"), 1).certified;
    past.refound(prefix("11"), 2);
    past.merge(prefix("1"));
    past.seal_captured(|list| list.extend(&order.approval.as_ref().unwrap().refoundings));
    assert!(!past.absorb_honestly() || past.stops_for(order), "two sections own /10");
}

/// Any header may count up to another section's number, with that order for a permit.
#[test]
fn no_deposed_side_is_absorbed_that_borrows_the_number_of_the_other() {
    let (mut past, [zero, one]) = (Past::new(), ROOT.children().unwrap());
    past.split(ROOT);
    let order = past.clone().refound(one, 1).certified;
    let permit = past.refound(zero, 2).refounded().unwrap().refoundings.last().copied();
    past.prepare_merge(zero);
    past.prepare_merge(one);
    let mut captured = past.sections[&one].clone();
    let state = Arc::make_mut(&mut captured.state);
    state.generation = 2 * JUMP;
    state.refoundings.extend(&order.approval.as_ref().unwrap().refoundings);
    let reports = past.cast.reports(&captured, &[Observation::SiblingWaits]);
    let (seal, mut sealed) = past.cast.decide(&captured, Change::Seal { reports });
    let mut draft = Draft { header: seal.header().clone(), change: seal.change };
    draft.header.permit = permit.map(Box::new);
    let seal = past.cast.certify(draft).certified;
    past.sections.insert(one, Section { certified: Some(seal.clone()), ..sealed.remove(0) });
    past.steps.push(seal);
    past.show(&mut Map::new(past.network()), one).unwrap();
    assert!(!past.absorb_honestly(), "two sections own /1");
}
