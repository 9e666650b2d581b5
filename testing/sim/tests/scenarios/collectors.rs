//! Votes and reports go through a collector, who may be dead, hold them back, or be the only one to have seen them.

use std::collections::BTreeSet;

use sectionstore_protocol::Hash;
use sectionstore_protocol::consensus::Message;
use sectionstore_protocol::history::{Vote, VoteKind};
use sectionstore_protocol::node::Stall;
use sectionstore_protocol::wire::{NoteBody, Request, Response};
use sectionstore_sim::liar::{Silent, Withholder};
use sectionstore_sim::{Envelope, Fate, HostId, Kind, Recording, Setup, World, millis, secs};

use crate::words::*;

/// The pairs of elders that agree with each other on an adult's death, after whatever `also` happens.
fn pairs_for_a_death(setup: Setup, also: fn(&mut World)) -> usize {
    let mut world = World::grown(setup.one_section(43), 70);
    world.run_for(secs(30));
    let told = world.record(|e| matches!(e.kind, Kind::Consensus | Kind::Report | Kind::Ready));
    also(&mut world);
    let dead = adults(&world)[0];
    remove(&mut world, &[dead]);
    world.run_for(secs(30));
    BTreeSet::from_iter(told.take().iter().map(|e| (e.from.min(e.to), e.from.max(e.to)))).len()
}

/// There are 903 pairs, of which 86 are neighbours.
#[test]
fn a_death_connects_few_of_43_elders_once_the_section_has_the_rules_of_protocol_6() {
    let pairs = pairs_for_a_death(Setup::new(1), |_| {});
    assert!(pairs <= 300, "{pairs} pairs");
    assert_eq!(pairs_for_a_death(Setup { protocol: 5, ..Setup::new(1) }, |_| {}), 903);
}

#[test]
fn the_next_collector_stands_in_for_one_that_returns_no_votes() {
    let pairs = pairs_for_a_death(Setup::new(1), |world| {
        world.corrupt(in_turn(world)[0], Withholder::default());
    });
    assert!(pairs <= 300, "{pairs} pairs");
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

/// Six collectors in a row leave one elder's votes out, or send it no proposal.
#[test]
fn collectors_cannot_make_an_elder_look_silent() {
    frame(|e| (!votes(e).is_empty()).then_some((e.to, e.from)));
    frame(|e| proposed(e).map(|_| (e.from, e.to)));
}

/// `lost` gives the collector and the elder between whom a message may get lost.
fn frame(lost: fn(&Envelope) -> Option<(HostId, HostId)>) {
    let mut world = one_section(2, 19, 30);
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
    assert!(root(&world).ranked_last.is_empty(), "an elder that votes is ranked last");
}

/// One's votes are late, and the collector passes them on. Another gets no proposal, and is asked.
#[test]
fn elders_that_are_late_once_cost_no_empty_entry() {
    let mut world = one_section(2, 19, 30);
    let (sitting, start) = (in_turn(&world), root(&world).generation);
    let (slow, missed) = (sitting[8], sitting[12]);
    world.filter(move |e| match e.kind {
        Kind::Consensus if e.to == missed && proposed(e).is_some() => Fate::Drop,
        Kind::Consensus if e.from == slow => Fate::Delay(millis(500)),
        _ => Fate::Deliver,
    });
    let asks =
        world.record(|e| matches!(body(e), Some(NoteBody::Consensus(Message::Heartbeat(_)))));
    world.leave(adults(&world)[0]);
    world.run_for(secs(60));
    assert_eq!(root(&world).generation, start + 1);
    assert_eq!(BTreeSet::from_iter(asks.take().iter().map(|e| e.to)), [missed].into());
}

#[test]
fn an_elder_that_never_votes_loses_its_seat_although_votes_are_collected() {
    let mut world = one_section(2, 19, 30);
    let (silent, leaver) = (in_turn(&world)[12], adults(&world)[0]);
    world.corrupt(silent, Silent);
    world.leave(leaver);
    world.run_until("it is unseated", secs(90), |w| !w.is_elder(silent));
}

/// It answers probes and gets every entry, but its votes never leave.
#[test]
fn an_elder_whose_disk_hangs_loses_its_seat_although_votes_are_collected() {
    let mut world = one_section(2, 19, 30);
    let (stuck, leaver) = (in_turn(&world)[12], adults(&world)[0]);
    world.slow_disk(stuck, Some(secs(600)));
    world.leave(leaver);
    world.run_until("it is unseated", secs(90), |w| !w.is_elder(stuck));
}

/// Among 13 elders, one casts a vote of this `kind` while `hidden` messages are lost. The collector then dies, and the
/// elder is restored from before the slot. No elder hears another's votes after that. Gives what the elder had cast.
fn restore_after(
    kind: VoteKind,
    hidden: impl Fn(&Envelope, [HostId; 2]) -> bool + 'static,
) -> (World, HostId, Vec<Vote>, Recording) {
    let mut world = one_section(3, 13, 24);
    let sitting = in_turn(&world);
    let (collector, elder) = (sitting[0], sitting[6]);
    let (backup, key) = (world.disk(elder).clone(), world.key(elder));
    let cast = world.record(move |e| e.from == elder && votes(e).iter().any(|it| it.voter == key));
    world.drop_messages(move |e| hidden(e, [collector, elder]));
    let lost =
        world.drop_messages(|e| votes(e).iter().any(|it| it.vote.kind == VoteKind::Precommit));
    let last =
        world.record(move |e| e.from == elder && votes(e).iter().any(|it| it.vote.kind == kind));
    world.leave(adults(&world)[0]);
    world.step_until("it has voted", secs(20), |_| last.count() > 0);
    world.run_for(millis(100));
    [collector, elder].into_iter().for_each(|node| world.kill(node));
    world.unfilter(lost);
    world.drop_messages(move |e| e.kind == Kind::Consensus && e.to != elder);
    let forgotten = own_votes(&cast);
    assert!(forgotten.iter().all(|vote| vote.value.is_some()));
    world.restart_from(elder, backup);
    (world, elder, forgotten, cast)
}

/// What has been recorded since the last call, without repeats.
fn own_votes(cast: &Recording) -> Vec<Vote> {
    let sent = cast.take();
    let single = sent.iter().map(votes).filter(|votes| votes.len() == 1);
    Vec::from_iter(BTreeSet::from_iter(single.map(|votes| votes[0].vote)))
}

/// Its neighbours have missed its votes, and the polka is without it.
#[test]
fn a_restored_elder_casts_the_votes_again_that_nobody_can_show_it() {
    for kind in [VoteKind::Prevote, VoteKind::Precommit] {
        let (mut world, elder, forgotten, cast) =
            restore_after(kind, move |e, [collector, elder]| {
                let is_polka = e.from == collector && votes(e).len() > 1;
                e.from == elder && !votes(e).is_empty() || is_polka && kind == VoteKind::Prevote
            });
        world.drop_messages(move |e| e.to == elder && e.kind == Kind::Consensus);
        let asked = world.record(move |e| e.from == elder && e.kind == Kind::OwnVotes);
        world.step_until("it asks for its votes", secs(20), |_| asked.count() > 0);
        let reply = world.ask(elder, Request::Confirm { nonce: Hash([7; 32]) });
        let confirms = matches!(reply.map(|it| it.response), Ok(Response::Confirmed(_)));
        assert!(kind == VoteKind::Prevote || !confirms, "it confirms despite its precommit");
        world.run_for(secs(10));
        assert_eq!(own_votes(&cast), forgotten, "it has not cast its forgotten votes");
    }
}

/// Its neighbours have missed its prevote. It would otherwise propose again, and perhaps something else.
#[test]
fn any_elder_shows_a_restored_proposer_that_it_has_proposed() {
    let mut world = one_section(3, 13, 24);
    let sitting = in_turn(&world);
    let (proposer, far) = (sitting[0], sitting[6]);
    let backup = world.disk(proposer).clone();
    let proposals = world.record(move |e| e.from == proposer && proposed(e).is_some());
    world.drop_messages(move |e| !votes(e).is_empty() && (e.from, e.to) != (proposer, far));
    world.leave(adults(&world)[0]);
    world.step_until("it has proposed", secs(20), |_| proposals.count() > 0);
    world.run_for(millis(200));
    world.kill(proposer);
    world.restart_from(proposer, backup);
    world.run_for(secs(10));
    assert_eq!(world.node(proposer).unwrap().stall(world.now()), Some(Stall::Abstaining));
}

/// The collector has shown its proposal to this elder alone.
#[test]
fn its_neighbours_show_a_restored_elder_the_vote_that_a_collector_has_drawn_from_it() {
    let (mut world, elder, _, cast) = restore_after(VoteKind::Prevote, |e, [collector, elder]| {
        e.from == collector && e.to != elder && e.kind == Kind::Consensus
    });
    world.drop_messages(|e| e.kind == Kind::Consensus);
    world.run_for(secs(10));
    assert_eq!(own_votes(&cast), [], "it votes again where it has forgotten a vote");
    assert_eq!(world.node(elder).unwrap().stall(world.now()), Some(Stall::Abstaining));
}
