//! A section does all its other work while a name of its own gets a version every second.

use std::time::Duration;

use sectionstore_protocol::client::OpOutcome;
use sectionstore_protocol::names::Version;
use sectionstore_protocol::{Prefix, Time};
use sectionstore_sim::liar::{Refuser, Silent};
use sectionstore_sim::{Conditions, HostId, Op, Setup, World, millis, secs};

use crate::words::*;

/// Publishes each version as soon as the last is decided, but not ahead of its `pace`.
pub struct BusyName {
    name: String,
    pace: Duration,
    client: HostId,
    due: Time,
    newest: Option<Version>,
    open: Option<(Op, Version)>,
}

impl BusyName {
    pub fn new(world: &mut World, name: &str, pace: Duration) -> Self {
        let (client, due) = (world.add_client(), world.now());
        Self { name: name.into(), pace, client, due, newest: None, open: None }
    }

    fn step(&mut self, world: &mut World) {
        if let Some((op, version)) = self.open.take_if(|(op, _)| world.outcome(*op).is_some()) {
            let OpOutcome::Published(head) = world.finish(op) else { unreachable!() };
            assert_eq!(head, Ok(version.head()));
            self.newest = Some(version);
        }
        if self.open.is_none() && self.due <= world.now() {
            let next = world.cast().version(&self.name, self.newest.as_ref(), "link");
            self.open = Some((world.begin_publish(self.client, next.clone()), next.version));
            self.due = self.due + self.pace;
        }
    }

    pub fn run_for(&mut self, world: &mut World, time: Duration) {
        let end = world.now() + time;
        wait(world, std::slice::from_mut(self), ("the end", time), |world| world.now() >= end);
    }
}

/// Keeps `names` busy until `is_done`, which must be within the limit.
fn wait(
    world: &mut World,
    names: &mut [BusyName],
    (what, limit): (&str, Duration),
    is_done: impl Fn(&World) -> bool,
) {
    let began = world.now();
    while !is_done(world) {
        assert!(world.now() - began <= limit, "{what} takes over {limit:?}");
        names.iter_mut().for_each(|name| name.step(world));
        world.run_for(millis(20));
    }
    println!("{what}: {:.1?}", world.now() - began);
}

/// One section, which lacks two adults under 1 for a split.
fn about_to_split(setup: Setup) -> World {
    let split_at = setup.seating.map_or(setup.params.split_at, |it| it.split_at).into();
    sides(setup, [split_at, split_at - 2])
}

/// Has the section of [`about_to_split`] do each of its jobs.
fn assert_keeps_up(world: &mut World, names: &mut [BusyName]) {
    let (client, chunk) = (world.add_client(), chunk_under(world, prefix("0")));
    let (address, write) = (chunk.0, world.begin_write(client, chunk));
    wait(world, names, ("a new client's write", secs(30)), |world| world.succeeded(write));

    let dead = elders(world)[0];
    world.kill(dead);
    wait(world, names, ("replacing a dead elder", secs(30)), |world| !world.is_elder(dead));
    let silent = elders(world)[1];
    world.corrupt(silent, Silent);
    wait(world, names, ("replacing a silent elder", secs(60)), |world| !world.is_elder(silent));
    world.reform(silent);

    let holder = world.holders(&address).into_iter().find(|it| world.disk(*it).has(&address));
    let (holder, copies) = (holder.unwrap(), world.setup.params.copies());
    let closer =
        Vec::from_iter((0..copies).map(|_| world.add_node_under(Prefix::of(&address, 12))));
    wait(world, names, ("joining", secs(60)), |world| closer.iter().all(|it| world.is_adult(*it)));
    let capacity = world.disk(holder).used_bytes() * 9 / 10;
    world.set_capacity(holder, capacity);
    wait(world, names, ("deleting", secs(30)), |world| world.disk(holder).used_bytes() <= capacity);
    world.set_capacity(holder, None);

    fill(world, prefix("1"), root(world).seating(&world.setup.params).split_at.into());
    let (end, has_split) = (world.now() + secs(60), |world: &World| world.sections().len() == 2);
    wait(world, names, ("enough adults for a split", secs(60)), |world| {
        has_split(world) || root(world).due_split(&world.setup.params).is_some()
    });
    wait(world, names, ("a split", end - world.now()), has_split);
}

/// Every node has every entry, so an audit finds no gap, whomever it asks.
fn assert_has_no_gap(world: &mut World) {
    world.run_for(secs(900));
    let decisions = world.history().decisions().iter();
    let shared = decisions.filter(|it| it.entry.header().authority.prefix == Prefix::ROOT);
    let hashes = Vec::from_iter(shared.map(|decision| decision.entry.header().hash()));
    for node in world.nodes() {
        assert!(hashes.iter().all(|hash| world.disk(node).has_entry(hash)), "{node:?} has a gap");
    }
}

/// For the full four hours, set `SIM_BUSY_MINUTES=240`.
#[test]
fn a_section_keeps_up_after_a_long_time_of_a_version_a_second() {
    let minutes = std::env::var("SIM_BUSY_MINUTES").map_or(10, |it| it.parse().unwrap());
    let (world, time) = (&mut about_to_split(Setup::new(1).sections(4, 7, 7)), secs(60 * minutes));
    let mut name = BusyName::new(world, "maps", secs(1));
    let sent = |world: &World| {
        [elders(world), adults(world)].map(|nodes| {
            nodes.iter().map(|it| world.sent_by(*it).total().bytes).sum::<u64>()
                / nodes.len() as u64
        })
    };
    let before = sent(world);
    name.run_for(world, time);
    let versions = name.newest.as_ref().unwrap().number;
    let [elder, adult] = [0, 1].map(|at| (sent(world)[at] - before[at]) / time.as_secs());
    println!("{versions} versions; an elder sends {elder} B/s, and another adult {adult}");
    assert!(versions + 2 >= time.as_secs(), "{versions} versions in {time:?}");
    assert_keeps_up(world, &mut [name]);
    assert_has_no_gap(world);
}

#[test]
fn a_section_on_slow_links_keeps_up_with_publishers_that_never_pause() {
    for (seed, delay) in [(2, 25), (3, 150), (4, 300)] {
        let (delay, jitter) = (millis(delay), millis(delay));
        let conditions = Conditions { delay, jitter, ..Conditions::HOME };
        let world = &mut about_to_split(Setup { conditions, ..Setup::new(seed) });
        let names = &mut ["a", "b", "c", "d"].map(|it| BusyName::new(world, it, Duration::ZERO));
        assert_keeps_up(world, names);
        nodes_under(world, prefix("1")).split_off(8).into_iter().for_each(|it| world.leave(it));
        wait(world, names, ("a merge", secs(60)), |world| world.sections().len() == 1);
    }
}

/// Entries that only publish have no pause between them, so here the name's burst goes as fast as the elders can vote.
#[test]
fn a_section_on_quick_links_keeps_up_during_a_lone_publishers_burst() {
    for seed in 6..9 {
        let conditions = Conditions { delay: millis(1), jitter: millis(2), ..Conditions::HOME };
        let world = &mut about_to_split(Setup { conditions, ..Setup::new(seed) });
        let mut name = BusyName::new(world, "maps", Duration::ZERO);
        name.run_for(world, secs(2));
        let versions = name.newest.as_ref().unwrap().number;
        assert!(versions >= 20, "{versions} versions in 2 s");

        let (names, client) = (&mut [name], world.add_client());
        let chunk = world.new_chunk(100);
        let write = world.begin_write(client, chunk);
        wait(world, names, ("a write", secs(1)), |world| world.succeeded(write));
        let joiner = world.add_node_under(prefix("0"));
        wait(world, names, ("joining", secs(10)), |world| world.is_adult(joiner));
        assert!(names[0].newest.as_ref().unwrap().number < 500, "the burst has ended first");
        assert_keeps_up(world, names);
    }
}

/// Five adults cannot demote one, so their reports stay due.
#[test]
fn work_that_stays_due_and_a_run_of_other_entries_do_not_stop_a_name() {
    let world = &mut one_section(5, 4, 5);
    let (client, refuser) = (world.add_client(), adults(world)[0]);
    world.corrupt(refuser, Refuser);
    let (mut name, mut numbers) = (BusyName::new(world, "maps", secs(1)), Vec::new());
    let began = world.now();
    for round in 0..60 {
        let chunk = world.new_chunk(100);
        world.begin_write(client, chunk);
        let (mut notices, contacts) = (world.notices().clone(), vec![format!("c{round}:80")]);
        let (network, key) = (world.network(), world.cast().root());
        notices.amend_root(network, key, |it| it.contacts = contacts).unwrap();
        world.announce(&notices);
        name.run_for(world, secs(4));
        numbers.push(name.newest.as_ref().map_or(0, |it| it.number));
    }
    assert!(entries(world, began, |change| !change.only_publishes()).len() >= 50);
    assert!(numbers.is_sorted_by(|a, b| a < b), "4 s without a version: {numbers:?}");
}
