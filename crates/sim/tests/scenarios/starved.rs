//! Nodes that share too little processor time must not make more work for each other.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use sectionstore_sim::{Envelope, Fate, HostId, Kind, World, millis, secs};

use crate::words::*;

const NODES: usize = 90;

fn pair(envelope: &Envelope) -> (HostId, HostId) {
    (envelope.from.min(envelope.to), envelope.from.max(envelope.to))
}

/// Runs the network for four minutes on one machine that gives each node `permille` of a core. A
/// handshake takes 10 ms of a core and a message 0.1 ms, and all wait in one queue. Gives the time
/// after which that queue stayed short.
fn starve(world: &mut World, permille: u32) -> Duration {
    let start = world.now();
    let (clock, backlog) = (Rc::new(Cell::new(start)), Rc::new(Cell::new(start)));
    let (now, idle_at, mut connections) = (clock.clone(), backlog.clone(), BTreeMap::new());
    world.filter(move |envelope| {
        let now = now.get();
        let work = |micros| {
            let time = Duration::from_micros(micros) * 1000 / (NODES as u32 * permille);
            idle_at.set(idle_at.get().max(now) + time);
            idle_at.get() - now
        };
        let opens = *connections.entry(pair(envelope)).or_insert_with(|| now + 2 * work(10_000));
        Fate::Delay(work(100).max(opens - now))
    });
    let mut busy = Duration::ZERO;
    while world.now() - start < secs(240) {
        world.run_for(millis(10));
        clock.set(world.now());
        if backlog.get() - world.now() > millis(500) {
            busy = world.now() - start;
        }
    }
    busy
}

/// Restarts a whole section on that machine. Gives the time to calm, the peers that a node has
/// talked with, and those of them that it has talked with about chunks.
fn restart_starved(permille: u32) -> (Duration, usize, usize) {
    let mut world = one_section(0, 13, NODES);
    world.stock(1000, 64);
    let (start, sent) = (world.now(), world.record(|e| e.message.response().is_none()));
    world.nodes().into_iter().for_each(|node| world.restart(node));
    let busy = starve(&mut world, permille);

    let sent = sent.take();
    let peers = |wanted: fn(Kind) -> bool| {
        2 * BTreeSet::from_iter(sent.iter().filter(|e| wanted(e.kind)).map(pair)).len() / NODES
    };
    let (all, custody) = (peers(|_| true), peers(|kind| kind == Kind::Custody));
    println!("calm after {busy:?}, with {all} peers for each node, {custody} of them about chunks");
    assert!(entries(&world, start, is_removal).is_empty());
    (busy, all, custody)
}

#[test]
fn a_section_that_restarts_on_little_processor_time_makes_no_mesh() {
    let (_, peers, _) = restart_starved(12);
    assert!(peers < NODES / 3);
}

#[test]
fn doubts_do_not_spread_through_a_section_that_is_starved_for_minutes() {
    let (busy, _, custody) = restart_starved(5);
    assert!(busy < secs(170) && custody < NODES / 3);
}
