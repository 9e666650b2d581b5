//! Nodes that share too little processor time must not make more work for each other.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::time::Duration;

use sectionstore_protocol::Time;
use sectionstore_sim::{
    Bandwidth, Direction, Envelope, Fate, HostId, Kind, Setup, World, millis, secs,
};

use crate::words::*;

const NODES: usize = 90;

fn pair(envelope: &Envelope) -> (HostId, HostId) {
    (envelope.from.min(envelope.to), envelope.from.max(envelope.to))
}

/// Runs the network for four minutes on one machine that gives each node `permille` of a core. A
/// handshake takes 10 ms of a core and a message 0.1 ms, and all wait in one queue. Gives the time
/// after which that queue stayed short.
fn starve(world: &mut World, permille: u32) -> Duration {
    let (start, nodes) = (world.now(), world.nodes().len() as u32);
    let (clock, backlog) = (Rc::new(Cell::new(start)), Rc::new(Cell::new(start)));
    let (now, idle_at, mut connections) = (clock.clone(), backlog.clone(), BTreeMap::new());
    world.filter(move |envelope| {
        let now = now.get();
        let work = |micros| {
            let time = Duration::from_micros(micros) * 1000 / (nodes * permille);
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

/// A section whose nodes have only just joined.
fn fresh() -> World {
    one_section(0, 13, NODES)
}

fn rested() -> World {
    let mut world = fresh();
    world.run_for(secs(60));
    world
}

/// Restarts a whole section on that machine. Gives the time to calm, the peers that a node has
/// talked with, and those of them that it has talked with about chunks.
fn restart_starved(mut world: World, permille: u32) -> (Duration, usize, usize) {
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
    let (_, peers, _) = restart_starved(rested(), 12);
    assert!(peers < NODES / 3);
}

/// Open: journal/protocol-6.md. Each fetches the entries that it has skipped as it joined, from any member.
#[test]
#[should_panic(expected = "they make a mesh")]
fn a_section_that_restarts_on_little_processor_time_just_after_its_joins_makes_no_mesh() {
    let (_, peers, _) = restart_starved(fresh(), 12);
    assert!(peers < NODES / 2, "the mesh has grown: {peers}");
    assert!(peers < NODES / 3, "they make a mesh");
}

#[test]
fn suspicions_do_not_spread_through_a_section_that_is_starved_for_minutes() {
    for world in [fresh(), rested()] {
        let (busy, _, custody) = restart_starved(world, 5);
        assert!(busy < secs(170) && custody < NODES / 3);
    }
}

/// The elders' probes and repeated questions alone once took all of the machine, for good.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_section_with_43_elders_settles_after_a_restart_on_a_two_hundredth_of_a_core_for_each_node() {
    let mut world = one_section(0, 43, 128);
    world.stock(1000, 64);
    let start = world.now();
    world.nodes().into_iter().for_each(|node| world.restart(node));
    let busy = starve(&mut world, 5);
    assert!(busy < secs(170), "it is still busy after {busy:?}");
    assert!(entries(&world, start, is_removal).is_empty());
    assert_eq!(elders(&world).len(), 43);
}

/// Gives each zone one machine, with `permille` of a core for each of its nodes. A handshake takes
/// each end 7 ms of a core and a message 0.3 ms, and a connection lasts until it is unused for 30 s.
/// A dial across the cut takes 2 ms and 4 s. Gives a function that lets time pass, with or without
/// zone 0 cut off, and gives the longest that anything has waited for a machine.
fn crowd(
    world: &mut World,
    permille: u32,
) -> impl Fn(&mut World, bool, Duration) -> Duration + use<> {
    let zones: BTreeMap<_, _> = world.nodes().into_iter().map(|n| (n, world.zone(n))).collect();
    let cut_off = Vec::from_iter(zones.keys().copied().filter(|node| zones[node] == Some(0)));
    let share = cut_off.len() as u32 * permille;
    let (state, worst) =
        (Rc::new(Cell::new((world.now(), false))), Rc::<Cell<Duration>>::default());
    let (shared, waited) = (state.clone(), worst.clone());
    let (mut idle_at, mut dialled, mut used) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    world.filter(move |envelope| {
        let ((now, is_cut), ends) = (shared.get(), [envelope.from, envelope.to].map(|n| zones[&n]));
        let mut work = |machines: &[Option<u16>], micros| {
            let wait = |machine: &Option<u16>| {
                let at: &mut Time = idle_at.entry(*machine).or_default();
                *at = now.max(*at) + Duration::from_micros(micros) * 1000 / share;
                waited.set(waited.get().max(*at - now));
                *at - now
            };
            machines.iter().map(wait).max().unwrap()
        };
        if is_cut && (ends[0] == Some(0)) != (ends[1] == Some(0)) {
            let last: &mut Time = dialled.entry((envelope.from, envelope.to)).or_default();
            if now - *last > secs(4) {
                *last = now;
                work(&ends[..1], 2000);
            }
            return Fate::Drop;
        }
        let (opens, last): &mut (Time, Time) = used.entry(pair(envelope)).or_default();
        if now - std::mem::replace(last, now) > secs(30) {
            *opens = now + 2 * work(&ends, 7000);
        }
        Fate::Delay(work(&ends, 300).max(*opens - now))
    });
    move |world, is_cut, time| {
        if is_cut {
            world.partition(&cut_off, Direction::Both)
        } else {
            world.heal()
        }
        for _ in 0..time.as_millis() / 10 {
            state.set((world.now(), is_cut));
            world.run_for(millis(10));
        }
        worst.take()
    }
}

/// The simulator itself checks that no healthy node is removed.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn crowded_machines_calm_down_after_a_fifth_of_the_nodes_has_been_cut_off() {
    let mut world = World::grown(Setup { zones: 5, ..Setup::new(1).sections(13, 20, 14) }, 200);
    world.stock(2000, 64);
    world.run_for(secs(60));
    let run = crowd(&mut world, 25);
    run(&mut world, false, secs(40));
    let waits =
        [(true, 52), (false, 60), (false, 30)].map(|(cut, s)| run(&mut world, cut, secs(s)));
    println!("the longest waits, during the cut, after it and a minute later: {waits:?}");
    assert!(waits[2] < secs(1) && world.nodes().into_iter().all(|node| world.is_adult(node)));
}

/// Lets `time` pass, with the `clock` of a filter following. The simulator itself fails the run if a healthy
/// node is removed. That gets a message of its own only for one of the `starved`, after a verdict's seven probes.
fn run_starved(world: &mut World, clock: &Cell<Time>, starved: &[HostId], time: Duration) {
    let start = world.now();
    let run = || {
        while world.now() - start < time {
            world.run_for(millis(10));
            clock.set(world.now());
        }
    };
    let Err(failure) = catch_unwind(AssertUnwindSafe(run)) else { return };
    let said = failure.downcast_ref::<String>().cloned().unwrap_or_default();
    let is_named =
        |node: &HostId| said.contains(&format!("healthy {node:?} was found Unreachable"));
    let is_the_bug = starved.iter().any(is_named) && clock.get() - start >= secs(7);
    assert!(!is_the_bug, "a starved node is removed");
    resume_unwind(failure)
}

/// Open: journal/bugs/starved-machines-and-owners-limits.md.
#[test]
#[should_panic(expected = "a starved node is removed")]
fn no_healthy_node_is_removed_from_a_machine_that_is_far_too_crowded() {
    let mut world = World::grown(Setup { zones: 5, ..Setup::new(1).one_section(13) }, 60);
    world.run_for(secs(60));
    let starved = &adults(&world)[..15];
    let crowded = starved.to_vec();
    // As in `crowd`, but for these alone, with a thousandth of a core each.
    let (start, clock) = (world.now(), Rc::new(Cell::new(world.now())));
    let (now, mut idle_at, mut connections) = (clock.clone(), start, BTreeSet::new());
    world.filter(move |envelope| {
        if !crowded.contains(&envelope.from) && !crowded.contains(&envelope.to) {
            return Fate::Delay(Duration::ZERO);
        }
        let micros = if connections.insert(pair(envelope)) { 7000 } else { 300 };
        idle_at = idle_at.max(now.get()) + Duration::from_micros(micros) * 1000 / 15;
        Fate::Delay(idle_at - now.get())
    });
    run_starved(&mut world, &clock, starved, secs(180));
}

/// Gives one elder of 44 nodes a hundredth of a core for two minutes, while so many others leave. A message
/// takes it 0.3 ms of a core. No link is slow.
fn starve_an_elder_beside(leavers: usize) {
    let mut world = one_section(0, 7, 44);
    world.stock(1200, 1024);
    world.run_for(secs(60));
    let (elder, start) = (elders(&world)[0], world.now());
    let clock = Rc::new(Cell::new(start));
    let (now, mut idle_at) = (clock.clone(), start);
    world.filter(move |envelope| {
        if envelope.from != elder && envelope.to != elder {
            return Fate::Delay(Duration::ZERO);
        }
        idle_at = idle_at.max(now.get()) + Duration::from_micros(300) * 100;
        Fate::Delay(idle_at - now.get())
    });
    let others = world.nodes().into_iter().filter(|node| *node != elder);
    others.take(leavers).for_each(|node| world.leave(node));
    run_starved(&mut world, &clock, &[elder], secs(120));
    assert!(world.is_adult(elder));
}

#[test]
fn an_elder_with_a_hundredth_of_a_core_is_not_removed() {
    starve_an_elder_beside(0);
}

/// Open: journal/bugs/leavers-overload-a-starved-elder.md.
#[test]
#[should_panic(expected = "a starved node is removed")]
fn a_starved_elder_is_not_removed_while_most_of_its_section_leaves() {
    starve_an_elder_beside(32);
}

/// A calm section of 19 elders, in which every message from now on takes so much longer.
fn lagging(delay: Duration) -> World {
    let mut world = one_section(0, 19, 24);
    world.run_for(secs(10));
    world.filter(move |_| Fate::Delay(delay));
    world
}

/// Demands one entry. An adult without chunks needs nothing else to leave.
fn assert_decides(world: &mut World, within: Duration) {
    let leaver = adults(world)[0];
    world.leave(leaver);
    world.run_until("an entry is decided", within, |w| !w.is_member(leaver));
}

/// Elders that have just been seated ask in the same way, so a growing section meets this often.
#[test]
fn elders_that_ask_for_their_own_votes_take_late_answers() {
    let mut world = lagging(secs(2));
    elders(&world).into_iter().for_each(|elder| world.restart(elder));
    assert_decides(&mut world, secs(120));
}

/// The request, the proposal and two votes take 12 s.
#[test]
fn late_messages_do_not_cost_each_entry_a_minute_of_failed_rounds() {
    let mut world = lagging(secs(3));
    world.run_for(secs(60));
    (0..3).for_each(|_| assert_decides(&mut world, secs(25)));
}

/// As behind a slow disk or uplink. Probes are prompt, so each entry takes more than f + 1 rounds.
#[test]
fn a_section_whose_proposals_are_always_late_still_admits_nodes() {
    for seats in [4, 7] {
        let mut world = one_section(0, seats, 10);
        world.filter(|e| if proposed(e).is_some() { Fate::Delay(secs(4)) } else { Fate::Deliver });
        let node = world.add_node();
        world.run_until("it is admitted", secs(600), |w| w.is_member(node));
    }
}

/// A proposal with all the joins takes its sender 10 s, and longer if it is sent again meanwhile.
#[test]
fn elders_on_slow_uplinks_admit_a_crowd() {
    let mut world = one_section(0, 13, 30);
    let crowd = Vec::from_iter((0..50).map(|_| world.add_node()));
    let held = world.drop_messages(|e| e.kind == Kind::Join);
    world.run_for(secs(2));
    for elder in elders(&world) {
        world.set_bandwidth(elder, Bandwidth { up: 30_000, ..Bandwidth::HOME });
    }
    world.unfilter(held);
    world.run_until("all are admitted", secs(180), |w| crowd.iter().all(|node| w.is_member(*node)));
}

/// Open: journal/bugs/stalls-and-stranded-nodes.md. An idle node needs about this share of a core.
#[test]
#[should_panic(expected = "nothing was decided for")]
fn a_section_that_grows_on_a_starved_machine_goes_on_deciding() {
    let mut world = one_section(0, 13, 30);
    let mut last = world.now();
    (30..NODES).for_each(|_| _ = world.add_node());
    starve(&mut world, 3);
    let waiting = world.nodes().into_iter().any(|node| !world.is_adult(node));
    let entries = world.history().since(last).iter().map(|decision| decision.at);
    for at in entries.chain(waiting.then_some(world.now())) {
        let gap = at - std::mem::replace(&mut last, at);
        assert!(gap < secs(30), "nothing was decided for {gap:?}");
    }
}

#[test]
fn a_large_section_admits_a_stream_of_joins_by_at_most_an_entry_a_second() {
    let mut world = one_section(0, 25, 40);
    world.run_for(secs(10));
    let mut add = |_| {
        world.run_for(millis(250));
        world.add_node()
    };
    let joiners = Vec::from_iter((0..20).map(&mut add));
    world.run_until("all are adults", secs(60), |w| joiners.iter().all(|node| w.is_adult(*node)));
    let section = root(&world);
    let since = joiners.iter().map(|node| section.members[&world.address(*node)].since);
    let entries = BTreeSet::from_iter(since).len();
    assert!(entries <= 6, "{entries} entries");
}

/// The request can make no entry, so it is offered every second or so for the whole minute.
#[test]
fn a_note_that_has_arrived_is_repeated_ever_more_rarely() {
    let mut world = one_section(0, 7, 12);
    let (leaver, elder) = (world.plain_adults(&root(&world))[0], elders(&world)[0]);
    world.drop_messages(|e| proposed(e).is_some());
    let asked = world.record(move |e| (e.from, e.to) == (leaver, elder) && e.is_member_request());
    world.leave(leaver);
    world.run_for(secs(60));
    assert!((5..=10).contains(&asked.count()), "{} requests", asked.count());
}

/// The founder's uplink is full of states for them, so they fall behind, and their "ready" is for old slots.
#[test]
#[ignore = "slow: .ci/run runs it"]
fn a_founder_ranks_nobody_last_in_a_crowd_that_is_still_catching_up() {
    for seed in [13, 15] {
        let world = World::grown(Setup { zones: 5, ..Setup::new(seed).sections(13, 24, 16) }, 260);
        for section in world.sections() {
            assert_eq!(section.members.keys().filter(|it| section.is_ranked_last(it)).count(), 0);
        }
    }
}
