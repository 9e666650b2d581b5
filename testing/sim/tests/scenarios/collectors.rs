//! Reports go through a collector, who may be dead or hold them back. Votes do not.

use std::collections::BTreeSet;

use sectionstore_protocol::history::{Vote, VoteKind};
use sectionstore_protocol::node::Stall;
use sectionstore_sim::liar::{Silent, Withholder};
use sectionstore_sim::{Envelope, Fate, HostId, Kind, Recording, Setup, World, millis, secs};

use crate::words::*;

/// The pairs of elders between which the reports of an adult's death pass.
fn pairs_for_a_death(setup: Setup) -> usize {
    let mut world = World::grown(setup.one_section(43), 70);
    world.run_for(secs(30));
    let told = world.record(|e| e.kind == Kind::Report);
    let dead = adults(&world)[0];
    remove(&mut world, &[dead]);
    world.run_for(secs(30));
    BTreeSet::from_iter(told.take().iter().map(|e| (e.from.min(e.to), e.from.max(e.to)))).len()
}

/// There are 903 pairs, of which 86 are neighbours.
#[test]
fn reports_pass_between_few_of_43_elders_once_the_section_has_the_rules_of_protocol_6() {
    let pairs = pairs_for_a_death(Setup::new(1));
    assert!(pairs <= 300, "{pairs} pairs");
    assert!(pairs_for_a_death(Setup { protocol: 5, ..Setup::new(1) }) > 800);
}

/// Six of 19 have their turns in a row.
#[test]
fn lying_collectors_hold_no_removal_up_for_long() {
    for kind in 0..3 {
        let mut world = one_section(2, 19, 30);
        let sitting = in_turn(&world);
        let shown = BTreeSet::from_iter(sitting[6..11].iter().map(|elder| world.key(*elder)));
        for &liar in &sitting[..6] {
            match kind {
                0 => world.corrupt(liar, Silent),
                1 => world.corrupt(liar, Withholder::default()),
                _ => world.corrupt(liar, Withholder { shown: shown.clone() }),
            }
        }
        let dead = adults(&world)[0];
        world.kill(dead);
        world.run_until("it is removed", secs(60), |w| !w.is_member(dead));
        assert_works(&mut world);
    }
}

/// They get no report, and so fill their slots with whatever else there is.
#[test]
fn collectors_that_ignore_reports_censor_no_removal_in_a_busy_section() {
    let mut world = one_section(2, 19, 30);
    let (liars, dead) = (in_turn(&world)[..6].to_vec(), adults(&world)[0]);
    world.drop_messages(move |e| e.kind == Kind::Report && liars.contains(&e.to));
    world.kill(dead);
    for _ in 0..20 {
        world.add_node();
        world.run_for(millis(1500));
    }
    assert!(!world.is_member(dead));
}

/// Six collectors in a row get none of one elder's votes.
#[test]
fn collectors_cannot_make_an_elder_look_silent() {
    assert!(!is_framed(Setup::new(2), |e| (!votes(e).is_empty()).then_some((e.to, e.from))));
}

/// Open: journal/bugs/proposers-frame-an-elder.md.
#[test]
#[should_panic(expected = "an elder that votes is ranked last")]
fn proposers_that_send_an_elder_no_proposal_do_not_cost_it_its_seat() {
    let lost = |e: &Envelope| proposed(e).map(|_| (e.from, e.to));
    for seed in 1..=30 {
        assert!(!is_framed(Setup::new(seed), lost), "an elder that votes is ranked last");
    }
}

/// `lost` gives the collector and the elder between whom a message may get lost.
fn is_framed(setup: Setup, lost: fn(&Envelope) -> Option<(HostId, HostId)>) -> bool {
    let mut world = World::grown(setup.one_section(19), 30);
    let (sitting, start) = (in_turn(&world), root(&world).generation);
    let (liars, victim) = (sitting[..6].to_vec(), sitting[12]);
    world.drop_messages(move |e| {
        lost(e).is_some_and(|(by, of)| of == victim && liars.contains(&by))
    });
    for leaver in adults(&world).into_iter().take(6) {
        world.leave(leaver);
        world.run_for(secs(8));
    }
    world.run_for(secs(60));
    assert!(root(&world).generation >= start + 6);
    !root(&world).ranked_last.is_empty()
}

#[test]
fn an_elder_that_never_votes_loses_its_seat_in_a_section_that_collects() {
    let mut world = one_section(2, 19, 30);
    let (silent, leaver) = (in_turn(&world)[12], adults(&world)[0]);
    world.corrupt(silent, Silent);
    world.leave(leaver);
    world.run_until("it is unseated", secs(90), |w| !w.is_elder(silent));
}

/// It answers probes and gets every entry, but its votes never leave.
#[test]
fn an_elder_whose_disk_hangs_loses_its_seat_in_a_section_that_collects() {
    let mut world = one_section(2, 19, 30);
    let (stuck, leaver) = (in_turn(&world)[12], adults(&world)[0]);
    world.slow_disk(stuck, Some(secs(600)));
    world.leave(leaver);
    world.run_until("it is unseated", secs(90), |w| !w.is_elder(stuck));
}

/// It gets every entry, but its votes come long after each.
#[test]
fn an_elder_whose_votes_are_always_far_too_late_loses_its_seat() {
    let mut world = one_section(2, 19, 30);
    let (late, leaver) = (in_turn(&world)[12], adults(&world)[0]);
    world.filter(move |e| match e.from == late && !votes(e).is_empty() {
        true => Fate::Delay(secs(600)),
        false => Fate::Deliver,
    });
    world.leave(leaver);
    world.run_until("it is unseated", secs(90), |w| !w.is_elder(late));
}

/// What has been recorded since the last call, without repeats.
fn own_votes(cast: &Recording) -> Vec<Vote> {
    let sent = cast.take();
    let single = sent.iter().map(votes).filter(|votes| votes.len() == 1);
    Vec::from_iter(BTreeSet::from_iter(single.map(|votes| votes[0].vote)))
}

/// The collector shows its proposal to this elder alone. Just after its prevote the elder is restored from before the
/// slot, and the collector and all four neighbours keep that vote to themselves. They are fewer than f.
#[test]
fn a_collector_and_the_neighbours_cannot_hide_a_vote_from_an_elder_that_has_forgotten_it() {
    let mut world = one_section(2, 19, 30);
    let sitting = in_turn(&world);
    let (collector, elder) = (sitting[0], sitting[9]);
    let hiding = [0, 7, 8, 10, 11].map(|turn| sitting[turn]);
    let (backup, key) = (world.disk(elder).clone(), world.key(elder));
    let cast = world.record(move |e| e.from == elder && votes(e).iter().any(|it| it.voter == key));
    world.drop_messages(move |e| e.from == collector && e.to != elder && e.kind == Kind::Consensus);
    world.leave(adults(&world)[0]);
    world.step_until("it has voted", secs(20), |_| cast.count() > 0);
    world.run_for(millis(200));
    world.kill(elder);
    let forgotten = own_votes(&cast);
    assert!(matches!(forgotten[..], [Vote { kind: VoteKind::Prevote, value: Some(_), .. }]));
    world.drop_messages(move |e| {
        e.kind == Kind::Consensus || e.kind == Kind::OwnVotes && hiding.contains(&e.to)
    });
    world.restart_from(elder, backup);
    world.run_for(secs(10));
    assert_eq!(own_votes(&cast), [], "it votes again where it has forgotten a vote");
    assert_eq!(world.node(elder).unwrap().stall(world.now()), Some(Stall::Abstaining));
}
