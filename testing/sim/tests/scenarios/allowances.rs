//! Nodes whose owners limit their month's traffic.

use std::cmp::Reverse;

use sectionstore_protocol::allowance::{Allowance, Level};
use sectionstore_protocol::client::{OpOutcome, ReadError};
use sectionstore_protocol::wire::custody::{self, Need};
use sectionstore_protocol::wire::{Class, Forwarded, Refusal, Request, Response};
use sectionstore_protocol::{Address, Hash};
use sectionstore_sim::{Envelope, HostId, Op, Setup, World, millis, secs};

use crate::words::{adults, entries, is_removal, one_section};

const LIMIT: u64 = 50_000_000_000;
/// Each chunk weighs 1 MiB on a link.
const CHUNK: usize = 16 * 1024;

fn is_short(answer: &Envelope) -> bool {
    matches!(answer.message.response(), Some(Response::Refused(Refusal::Allowance { .. })))
}

fn heavy(setup: Setup) -> Setup {
    Setup { chunk_weight: 64, zones: 7, ..setup }
}

fn percent(percent: u64) -> u64 {
    Allowance::new(Some(LIMIT), 0, 1).usable() / 100 * percent
}

fn closest(world: &World, chunk: &Address, count: usize) -> Vec<HostId> {
    let closest = world.history().section(chunk).closest(chunk, count);
    closest.iter().map(|(address, _)| world.node_at(address)).collect()
}

/// Readers that never stop.
struct Readers {
    clients: Vec<HostId>,
    chunks: Vec<Address>,
    reads: Vec<Op>,
}

impl Readers {
    /// A second of reads, one of them of the first chunk.
    fn second(&mut self, world: &mut World) {
        for (number, client) in self.clients.iter().enumerate() {
            let chunk = if number == 0 { 0 } else { world.dice.usize(..self.chunks.len()) };
            self.reads.push(world.begin_read(*client, self.chunks[chunk], None));
        }
        world.run_for(secs(1));
    }
}

/// The two nodes that share the most chunks with the `low` ones, which must then help to repair them.
/// Each chunk keeps a running keeper that is not low, or no read of it could succeed. None if they
/// share so few that other sources might do all of the repair.
fn victims(world: &World, low: &[HostId], chunks: &[Address]) -> Option<Vec<HostId>> {
    let kept = chunks.iter().map(|chunk| world.keepers(chunk));
    let kept = Vec::from_iter(kept.filter(|keepers| keepers.iter().any(|it| low.contains(it))));
    let mut others = world.nodes();
    others.retain(|node| !low.contains(node));
    others.sort_by_key(|node| Reverse(kept.iter().filter(|it| it.contains(node)).count()));
    let mut victims = Vec::new();
    for node in others {
        let serves = |it: &HostId| *it != node && !low.contains(it) && !victims.contains(it);
        if victims.len() < 2 && kept.iter().all(|keepers| keepers.iter().any(serves)) {
            victims.push(node);
        }
    }
    let shared = kept.iter().filter(|keepers| victims.iter().any(|it| keepers.contains(it)));
    (shared.count() >= 20).then_some(victims)
}

/// Six of sixty nodes, which `choose` picks, have nothing left for readers while others die, and then
/// too little for their part.
fn a_tenth_runs_low(seed: u32, choose: fn(&mut World, &Address) -> Vec<HostId>) {
    let mut world = World::grown(heavy(Setup::new(seed).sections(7, 22, 9)), 60);
    let mut chunks = world.stock(400, CHUNK);
    let case = (0..chunks.len()).find_map(|record| {
        chunks.swap(0, record);
        let low = choose(&mut world, &chunks[0]);
        victims(&world, &low, &chunks).map(|victims| (low, victims))
    });
    let (low, victims) = case.expect("some record's keepers share chunks with others");
    low.iter().for_each(|node| world.set_allowance(*node, LIMIT, percent(80)));
    let clients = (100..104).map(|zone| world.add_client_in(zone)).collect();
    let mut readers = Readers { clients, chunks, reads: Vec::new() };
    let (from, to) = (low.clone(), readers.clients.clone());
    let answers = world.record(move |e| from.contains(&e.from) && to.contains(&e.to));
    let from = low.clone();
    let copies = world.record(move |e| from.contains(&e.from) && e.message.chunk_bytes() == CHUNK);

    victims.iter().for_each(|node| world.kill(*node));
    let (stopped, mut seconds) = (world.now(), 0..60);
    while !world.is_repaired_since(stopped) || seconds.next().is_some() {
        readers.second(&mut world);
    }
    let answers = answers.take();
    assert!(answers.iter().any(is_short));
    assert!(answers.iter().all(|e| e.message.chunk_bytes() == 0));
    assert!(copies.count() > 0 && low.iter().all(|node| world.is_adult(*node)));

    low.iter().for_each(|node| world.set_allowance(*node, LIMIT, percent(92) - 1000));
    let began = world.now();
    while low.iter().any(|node| world.node(*node).is_some()) {
        assert!(world.now() - began < World::CALM_TIME, "one has not stepped aside");
        readers.second(&mut world);
        assert!(readers.chunks.iter().all(|chunk| world.keepers(chunk).len() >= 4));
    }
    let stopped = world.now();
    while !world.is_repaired_since(stopped) {
        readers.second(&mut world);
    }
    for node in &low {
        assert_eq!(world.allowance(*node).unwrap().level(), Level::SteppingAside);
        assert!(!world.is_member(*node));
    }
    world.settle();
    for read in readers.reads {
        let outcome = world.finish(read);
        assert!(world.succeeded(read), "{outcome:?}");
    }

    // The next month.
    for node in low {
        world.set_allowance(node, LIMIT, 0);
        world.restart(node);
    }
    world.settle();
}

#[test]
fn with_any_tenth_of_all_nodes_run_low_no_read_fails_and_repair_is_on_time() {
    a_tenth_runs_low(1, |world, _| {
        let nodes = world.nodes();
        world.dice.choose_multiple(nodes, 6)
    });
}

#[test]
fn no_read_fails_if_all_but_one_of_a_records_keepers_have_run_low() {
    a_tenth_runs_low(2, |world, chunk| closest(world, chunk, 6));
}

#[test]
fn no_one_source_can_use_up_the_readers_share_and_so_hide_a_record() {
    let mut world = World::grown(heavy(Setup::new(3).one_section(4)), 7);
    let (publisher, chunk) = (world.add_client(), world.new_chunk(CHUNK));
    world.write(publisher, chunk.clone()).unwrap();
    world.run_for(secs(60));
    let (address, nodes) = (chunk.0, world.nodes());
    nodes.iter().for_each(|node| world.set_allowance(*node, LIMIT, 0));
    let keys = Vec::from_iter((0..4).map(|_| world.add_client_in(100)));
    let reader = world.add_client_in(101);
    let to = keys.clone();
    let answers = world.record(move |e| to.contains(&e.to));
    // It reads, fetches as if it repaired, and uploads what the nodes have already.
    let reads = [
        Request::Read { address, range: None },
        custody::Request::Fetch { address, need: Need::Urgent { copies: 1 } }.into(),
    ];
    let upload = [Request::Write { address, nonce: Hash([0; 32]), chunk: Some(chunk.1) }];
    let flood = |world: &mut World, requests: &[Request]| {
        for (key, request) in keys.iter().cycle().zip(requests.iter().cycle()).take(200) {
            nodes.iter().for_each(|node| world.inject_call(*key, *node, request.clone()));
            world.run_for(millis(500));
        }
    };
    for hour in 1..=2 {
        let used = |world: &World| {
            Vec::from_iter(nodes.iter().map(|node| world.allowance(*node).unwrap().used()))
        };
        let before = used(&world);
        flood(&mut world, &reads);
        let last = answers.take().pop().unwrap();
        assert!(is_short(&last));
        assert!(world.read(reader, address).is_ok());

        flood(&mut world, &upload);
        answers.take();
        flood(&mut world, &[Request::Ping]);
        assert_eq!(answers.count(), 0, "the source is not shut out");
        for _ in 0..10 {
            assert!(world.read(reader, address).is_ok());
        }
        let budget = percent(75) / 719;
        assert!(used(&world).iter().zip(before).all(|(now, before)| now - before < budget));
        world.run_for(secs(hour * 3600 + 2) - world.now().0);
    }
}

#[test]
fn no_source_can_use_up_the_readers_share_by_having_members_pass_its_requests_on() {
    let mut world = World::grown(heavy(Setup::new(4).one_section(4)), 7);
    let (publisher, (address, chunk)) = (world.add_client(), world.new_chunk(CHUNK));
    world.write(publisher, (address, chunk.clone())).unwrap();
    let (holder, stranger) = (world.holders(&address)[0], world.add_client_in(100));
    let member = world.holders(&address)[1];
    world.run_for(secs(60));
    let passed_on = world.record(move |e| {
        e.to == holder && matches!(e.message.request(), Some(Request::Write { .. }))
    });
    let request = Forwarded::Write { address, nonce: Hash([0; 32]), chunk: Some(chunk) };
    let forward = Request::Forward { to: world.key(holder), request };
    for _ in 0..2000 {
        world.inject_call(stranger, member, forward.clone());
        world.run_for(millis(200));
    }
    let passed_on = passed_on.take();
    assert!((1024..1100).contains(&passed_on.len()), "{}", passed_on.len());
    assert!(passed_on.iter().all(|write| write.message.chunk_bytes() == 0));

    // Chunks that get stored are not rationed.
    let (publisher, mut stored) = (world.add_client_in(101), 0);
    let receipts = world.record(move |e| {
        e.to == publisher && matches!(e.message.response(), Some(Response::Receipt(_)))
    });
    while stored < 1200 {
        let (address, chunk) = world.new_chunk(16);
        if world.holders(&address).contains(&holder) {
            let request = Forwarded::Write { address, nonce: Hash([0; 32]), chunk: Some(chunk) };
            let forward = Request::Forward { to: world.key(holder), request };
            world.inject_call(publisher, member, forward);
            world.run_for(millis(300));
            stored += 1;
        }
    }
    assert_eq!(receipts.count(), stored);
}

/// Open: journal/allowance.md. A hand-over would pass the limit further.
#[test]
#[should_panic(expected = "it has stopped without handing over")]
fn a_node_whose_allowance_is_lowered_below_what_it_has_used_hands_over() {
    let mut world = one_section(0, 4, 14);
    world.stock(40, 64);
    let (start, node) = (world.now(), adults(&world)[0]);
    world.set_allowance(node, LIMIT, LIMIT + 1);
    world.run_until("it is gone", secs(120), |w| !w.is_member(node));
    let removals = entries(&world, start, is_removal);
    assert!(removals.is_empty(), "it has stopped without handing over");
}

/// A gateway with a grant, in front of nodes that all have an allowance.
struct Gateway {
    host: HostId,
    chunks: Vec<Address>,
}

impl Gateway {
    fn new(seed: u32) -> (World, Self) {
        let mut world = World::grown(heavy(Setup::new(seed).one_section(7)), 20);
        let chunks = world.stock(100, CHUNK);
        world.nodes().iter().for_each(|node| world.set_allowance(*node, LIMIT, 0));
        let host = world.add_client_in(100);
        world.set_shows_grant(host, true);
        (world, Self { host, chunks })
    }

    fn begin(&self, world: &mut World, class: Class) -> Op {
        let chunk = self.chunks[world.dice.usize(..self.chunks.len())];
        world.begin_read_as(self.host, class, chunk, CHUNK as u32)
    }

    /// Reads until so many in a row are refused for the allowances, and gives the last wait in seconds.
    fn exhaust(&self, world: &mut World, class: Class) -> u64 {
        let mut refused = 0;
        for _ in 0..5000 {
            let read = self.begin(world, class);
            match world.finish(read) {
                OpOutcome::Read(Ok(_)) => refused = 0,
                OpOutcome::Read(Err(ReadError::Allowance { wait })) if refused == 100 => {
                    return wait.as_secs();
                }
                OpOutcome::Read(Err(ReadError::Allowance { .. })) => refused += 1,
                other => panic!("{other:?}"),
            }
        }
        panic!("the allowances never run short");
    }
}

#[test]
fn people_read_and_repair_is_in_time_while_a_crawl_takes_each_hour() {
    for seed in 0..2 {
        let (mut world, gateway) = Gateway::new(seed);
        for hour in 1..=2 {
            let wait = gateway.exhaust(&mut world, Class::Bulk);
            assert!((world.now().0.as_secs() + wait).abs_diff(3600 * hour) <= 3, "{wait}");

            let host = gateway.host;
            let refusals = world.record(move |it| {
                let answer = it.message.response().map(|it| it.clone().split_left().0);
                it.to == host
                    && matches!(answer, Some(Response::Refused(Refusal::Allowance { .. })))
            });
            let victims = closest(&world, &gateway.chunks[0], 2);
            victims.iter().for_each(|node| world.kill(*node));
            let (stopped, mut people, mut seconds) = (world.now(), Vec::new(), 0);
            while !world.is_repaired_since(stopped) || seconds < 180 {
                people.push(gateway.begin(&mut world, Class::Person));
                (0..10).for_each(|_| _ = gateway.begin(&mut world, Class::Bulk));
                world.run_for(secs(1));
                seconds += 1;
            }
            world.run_for(secs(30));
            assert!(people.iter().all(|read| world.succeeded(*read)), "seed {seed}, hour {hour}");
            assert!(refusals.count() < 200, "{} of 1,800 bulk reads reach nodes", refusals.count());
            world.run_for(secs(3600 * hour + 5) - world.now().0);
        }
    }
}

#[test]
fn a_gateway_whose_grant_is_revoked_borrows_no_more_and_its_people_hear_why() {
    let (mut world, gateway) = Gateway::new(2);
    let debt = |world: &World| -> u64 {
        world.nodes().into_iter().map(|node| world.allowance(node).unwrap().month().debt).sum()
    };
    gateway.exhaust(&mut world, Class::Bulk);
    for _ in 0..100 {
        let read = gateway.begin(&mut world, Class::Person);
        assert!(matches!(world.finish(read), OpOutcome::Read(Ok(_))));
    }
    let borrowed = debt(&world);
    assert!(borrowed > 80 << 20, "{borrowed}");
    world.set_shows_grant(gateway.host, false);
    gateway.exhaust(&mut world, Class::Person);
    assert!(debt(&world) < borrowed + borrowed / 100);
}

#[test]
fn a_write_does_not_wait_for_holders_whose_share_the_gateway_has_read() {
    for (seed, short) in [(3, 2), (4, 3), (5, 5)] {
        let (mut world, Gateway { host, chunks }) = Gateway::new(seed);
        let (chunk, answers) = (world.new_chunk(CHUNK), world.record(move |it| it.to == host));
        for holder in world.holders(&chunk.0).into_iter().take(short) {
            let address = *chunks.iter().find(|it| world.holders(it).contains(&holder)).unwrap();
            while !answers.take().iter().any(is_short) {
                world.inject_call(host, holder, Request::Read { address, range: None });
                world.run_for(secs(2));
            }
        }
        let began = world.now();
        world.write(host, chunk).unwrap();
        let time = world.now() - began;
        assert!(time < secs(10), "the write has taken {time:?} with {short} such holders");
    }
}

#[test]
fn a_refused_read_waits_for_the_first_keeper_that_has_more_and_not_for_most() {
    let mut world = World::grown(heavy(Setup::new(0).one_section(4)), 6);
    let chunks = world.stock(20, CHUNK);
    for (number, node) in world.nodes().into_iter().enumerate() {
        world.set_allowance(node, LIMIT, if number < 4 { LIMIT / 5 * 4 } else { 0 });
    }
    let gateway = Gateway { host: world.add_client_in(100), chunks };
    let wait = gateway.exhaust(&mut world, Class::Bulk);
    assert!(wait <= 3600, "{wait}");
}
