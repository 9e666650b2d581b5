//! What up to f lying elders can make of the shortcuts and the patience in others' verdicts.

use std::collections::BTreeMap;

use sectionstore_protocol::consensus::Message as Consensus;
use sectionstore_protocol::history::{Batch, Change, Observation, Report};
use sectionstore_protocol::wire::{Note, NoteBody};
use sectionstore_sim::{Fate, HostId, Kind, Message, World, millis, secs};

use crate::words::*;

fn tell_elders(world: &mut World, liar: HostId, body: NoteBody) {
    let note = Note { tip: root(world).tip(), body };
    for elder in elders(world).into_iter().filter(|elder| *elder != liar) {
        world.inject(liar, elder, Message::Note(note.clone()));
    }
}

fn accusation(world: &World, liar: HostId, member: HostId) -> Report {
    let observations = [Observation::Unreachable(world.address(member))].into();
    Report::new(world.network(), world.secret_key(liar), root(world).slot(), observations)
}

/// Two of them are all whom one honest elder watches, and as the liars report nothing, its word is needed.
#[test]
fn elders_that_answer_late_do_not_keep_a_dead_one_in_its_seat_for_minutes() {
    let sat = [2, 4, 7, 20, 55].map(|late| {
        let mut world = one_section(0, 13, 13);
        let sitting = elders(&world);
        let (liars, dead) = (sitting[1..4].to_vec(), sitting[8]);
        world.filter(move |e| match e.kind {
            Kind::Report if liars.contains(&e.from) || liars.contains(&e.to) => Fate::Drop,
            Kind::Ping
                if liars.contains(&e.from)
                    && e.to == sitting[0]
                    && e.message.response().is_some() =>
            {
                Fate::Delay(secs(late))
            }
            _ => Fate::Deliver,
        });
        world.run_for(secs(200));
        let start = world.now();
        world.kill(dead);
        world.run_until("it is removed", secs(900), |w| !w.is_member(dead));
        world.now() - start
    });
    assert!(sat.iter().all(|sat| *sat < secs(30)), "it sat for {sat:?}");
}

/// With the four that cannot reach the member, the six liars are most of the 19 elders.
#[test]
fn liars_cannot_remove_a_member_for_a_pause_of_four_seconds() {
    let mut world = one_section(1, 19, 24);
    let (start, sitting, member) = (world.now(), elders(&world), adults(&world)[0]);
    let (liars, apart) = (sitting[..6].to_vec(), sitting[6..10].to_vec());
    world.drop_messages(move |e| e.from == member && apart.contains(&e.to));
    for second in 0..40 {
        match second {
            20 => world.pause(member),
            24 => world.resume(member),
            _ => {}
        }
        for &liar in &liars {
            let report = accusation(&world, liar, member);
            tell_elders(&mut world, liar, NoteBody::Report(report));
        }
        world.run_for(secs(1));
    }
    assert_eq!(entries(&world, start, is_removal).len(), 0);
}

/// The member answers 13 of the 19 elders at every moment. `afterwards` befalls the first six as their cut ends.
/// The first in `order` lies.
fn two_cuts_do_not_add_up(order: fn(&World) -> Vec<HostId>, afterwards: fn(&mut World, HostId)) {
    let mut world = one_section(1, 19, 24);
    world.run_for(secs(30));
    let (start, sitting, member) = (world.now(), order(&world), adults(&world)[0]);
    let (liar, address) = (sitting[0], world.address(member));
    let (section, own) = (root(&world), accusation(&world, liar, member));
    let seat = |world: &World, elder| section.authority.index_of(&world.key(elder)).unwrap();
    let heard = world.record(move |e| e.to == liar && e.kind == Kind::Report);
    let mut reports = BTreeMap::from([(seat(&world, liar), own.clone())]);
    for six in sitting[1..13].chunks(6) {
        let (apart, goal) = (six.to_vec(), reports.len() + 6);
        let cut = world.drop_messages(move |e| e.from == member && apart.contains(&e.to));
        let until = world.now() + secs(15);
        while reports.len() < goal && world.now() < until {
            let note = Note { tip: root(&world).tip(), body: NoteBody::Suspect(vec![address]) };
            six.iter().for_each(|to| world.inject(liar, *to, Message::Note(note.clone())));
            world.run_for(millis(100));
            for envelope in heard.take() {
                if let Some(NoteBody::Report(report)) = body(&envelope)
                    && report.observations == own.observations
                    && root(&world).slot() == section.slot()
                {
                    reports.insert(seat(&world, envelope.from), report.clone());
                }
            }
        }
        world.unfilter(cut);
        if six[0] == sitting[1] {
            assert_eq!(reports.len(), goal, "the first six have missed the member");
            six.iter().for_each(|elder| afterwards(&mut world, *elder));
        }
    }
    let batch = Batch { observations: own.observations, reports, ..Batch::default() };
    if let Ok(draft) = section.draft(world.network(), Change::Batch(batch).into()) {
        tell_elders(&mut world, liar, NoteBody::Consensus(Consensus::Work(draft)));
    }
    world.run_for(secs(10));
    assert_eq!(entries(&world, start, is_removal).len(), 0);
}

#[test]
fn one_liar_cannot_add_up_a_cut_and_another_that_follows_at_once() {
    two_cuts_do_not_add_up(elders, |_, _| {});
}

#[test]
fn one_liar_cannot_add_up_two_cuts_if_the_first_accusers_restart() {
    two_cuts_do_not_add_up(elders, World::restart);
}

/// Only their neighbours have seen the first six reports too.
#[test]
fn a_lying_collector_cannot_add_up_two_cuts() {
    two_cuts_do_not_add_up(in_turn, |_, _| {});
    two_cuts_do_not_add_up(in_turn, World::restart);
}
